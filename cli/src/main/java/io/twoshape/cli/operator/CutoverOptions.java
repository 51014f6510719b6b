package io.twoshape.cli.operator;

import io.twoshape.orchestrator.api.DecisionSite;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of every command that can switch sites. */
final class CutoverOptions {
  @Option(
      names = "--allow-saturated",
      description =
          "Switch sites although a store node is saturated, and without warming the target. Writes may pause for over 2 s.")
  boolean allowSaturated;

  @Option(
      names = "--decide-at",
      paramLabel = "SITE",
      description =
          "Which site decides a cutover on the row store: target (default), or source, which lengthens the pause by a round trip but can abort without the target.")
  @Nullable DecisionSite decideAt;
}
