package io.twoshape.cli.operator;

import picocli.CommandLine.Option;

/** The options of every command that can switch sites. */
final class SwitchOptions {
  @Option(
      names = "--allow-saturated",
      description =
          "Switch sites although a store node is saturated. Writes may pause for over 2 s.")
  boolean allowSaturated;
}
