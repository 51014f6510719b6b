package io.twoshape.storenode.rows;

import static io.twoshape.core.driver.ByteSizes.formatBytes;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.plan.Plan;
import io.twoshape.protocol.ShardMap;
import io.twoshape.server.driver.PlanCheck;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/**
 * Projects a migration's time, disk space and link traffic from a dry run and two assumed rates.
 */
record MigrationEstimator(PlanCheck.Options options, ShardMap map, Site primary) {
  List<String> listEstimates(Plan plan, long rowCount, DryRun dryRun) {
    List<String> lines = new ArrayList<>();
    int replicaCount = map.getReplicas(primary, 0).size();
    int nodeCount = map.getNodeIds(NodeInfo.Role.STORE, primary).size();
    double totalBytes = rowCount * (dryRun.getMeanSourceBytes() + dryRun.getMeanAddedBytes());
    double addedBytes = rowCount * dryRun.getMeanAddedBytes() * replicaCount;
    // Every replica scans its own copy, once each for backfill and verification. Purge deletes
    // files.
    double passSeconds = (double) rowCount * replicaCount / nodeCount / options.nodeRowsPerSecond();
    lines.add(
        String.format(
            Locale.ROOT,
            "  Time  %s each for backfill and verification, assuming %,d rows/s on each of %d nodes",
            formatSeconds(passSeconds),
            options.nodeRowsPerSecond(),
            nodeCount));
    lines.add(
        String.format(
            Locale.ROOT,
            "  Disk  %s more at site %s until contract (%.0f bytes per row, %d replicas)",
            formatBytes(addedBytes),
            primary,
            dryRun.getMeanAddedBytes(),
            replicaCount));
    if (plan.targetSite() == null || plan.targetSite() == primary) {
      lines.add("  Link  no site copy");
      return lines;
    }
    lines.add(
        String.format(
            "        %s at site %s", formatBytes(totalBytes * replicaCount), plan.targetSite()));
    lines.add(
        String.format(
            Locale.ROOT,
            "  Link  %s for the site copy, or %s assuming %,d Mbit/s, plus live writes",
            formatBytes(totalBytes),
            formatSeconds(totalBytes * Byte.SIZE / 1e6 / options.linkMegabitsPerSecond()),
            options.linkMegabitsPerSecond()));
    return lines;
  }

  private static String formatSeconds(double seconds) {
    return seconds < 120 ? (long) Math.ceil(seconds) + " s" : Math.round(seconds / 60) + " min";
  }
}
