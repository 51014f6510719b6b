package io.twoshape.cli.plan;

import static io.twoshape.core.driver.ByteSizes.formatBytes;

import io.twoshape.cli.CommandException;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.plan.Plan;
import io.twoshape.protocol.ShardMap;
import java.io.PrintWriter;
import java.util.Locale;
import picocli.CommandLine.Option;

/**
 * Projects a migration's time, disk space and link traffic from a dry run and two assumed rates.
 */
final class MigrationEstimator {
  @Option(
      names = "--node-rate",
      paramLabel = "ROWS",
      description =
          "Assumed rows per second that one store node rewrites or verifies (default: ${DEFAULT-VALUE}).")
  long nodeRowsPerSecond = 200_000;

  @Option(
      names = "--link-mbit",
      paramLabel = "N",
      description = "Assumed Mbit/s between the sites (default: ${DEFAULT-VALUE}).")
  long linkMegabitsPerSecond = 1000;

  void validateOptions() {
    if (nodeRowsPerSecond < 1 || linkMegabitsPerSecond < 1) {
      throw CommandException.forBadInput("--node-rate and --link-mbit must be at least 1");
    }
  }

  void printEstimates(
      PrintWriter output, Plan plan, ShardMap map, Site primary, long rowCount, DryRun dryRun) {
    int replicaCount = map.getReplicas(primary, 0).size();
    int nodeCount = map.getNodeIds(NodeInfo.Role.STORE, primary).size();
    double totalBytes = rowCount * (dryRun.getMeanSourceBytes() + dryRun.getMeanAddedBytes());
    double addedBytes = rowCount * dryRun.getMeanAddedBytes() * replicaCount;
    // Every replica scans its own copy, once each for backfill and verification. Purge deletes
    // files.
    double passSeconds = (double) rowCount * replicaCount / nodeCount / nodeRowsPerSecond;
    output.printf(
        Locale.ROOT,
        "  Time  %s each for backfill and verification, assuming %,d rows/s on each of %d nodes%n",
        formatSeconds(passSeconds),
        nodeRowsPerSecond,
        nodeCount);
    output.printf(
        Locale.ROOT,
        "  Disk  %s more at site %s until contract (%.0f bytes per row, %d replicas)%n",
        formatBytes(addedBytes),
        primary,
        dryRun.getMeanAddedBytes(),
        replicaCount);
    if (plan.targetSite() == null || plan.targetSite() == primary) {
      output.println("  Link  no site copy");
      return;
    }
    output.printf(
        "        %s at site %s%n", formatBytes(totalBytes * replicaCount), plan.targetSite());
    output.printf(
        Locale.ROOT,
        "  Link  %s for the site copy, or %s assuming %,d Mbit/s, plus live writes%n",
        formatBytes(totalBytes),
        formatSeconds(totalBytes * Byte.SIZE / 1e6 / linkMegabitsPerSecond),
        linkMegabitsPerSecond);
  }

  private static String formatSeconds(double seconds) {
    return seconds < 120 ? (long) Math.ceil(seconds) + " s" : Math.round(seconds / 60) + " min";
  }
}
