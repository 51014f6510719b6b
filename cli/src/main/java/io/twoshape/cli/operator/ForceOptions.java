package io.twoshape.cli.operator;

import picocli.CommandLine.Option;

/** The options of every command that can refuse a shape. */
final class ForceOptions {
  @Option(
      names = "--force",
      description =
          "Skip confirmation and the wait for a shape's traffic to end, and end a PostgreSQL"
              + " transaction that holds up a cutover. It skips no data-safety gate.")
  boolean force;

  @Option(
      names = {"-y", "--yes"},
      description = "Skip confirmation only.")
  boolean yes;

  boolean isConfirmed() {
    return force || yes;
  }
}
