package io.twoshape.storedriver;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.ByteSizes;
import io.twoshape.core.driver.DatabaseDriver;
import io.twoshape.core.driver.DiskStatus;
import io.twoshape.core.driver.Gate;
import io.twoshape.core.driver.ShardDriver;
import io.twoshape.core.driver.ShardStatus;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.protocol.ShardMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Compares the disk space that a migration needs with what each store node has. */
final class DiskSpaceGate {
  private static final String NAME = "disk-space";

  /** The assumed size of the second shape. Splitting an address adds 23% to the files. */
  private static final double SHAPE_GROWTH = 0.25;

  /** A replica is on disk twice during its rewrite. */
  private static final int CONCURRENT_REWRITE_COUNT = 3;

  /** How long a new control leader waits for a node's first report. */
  private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(1);

  private static final int LISTED_NODE_COUNT_MAX = 10;

  private final ShardDriver shards;
  private final NodeDriver storeNodes;
  private final ShardMap map;
  private final DatabaseDriver.GateQuery expand;

  private record NodeSpace(int nodeId, long neededBytes, long freeBytes) {
    String formatSizes() {
      return "node %d needs about %s and has %s"
          .formatted(
              nodeId,
              ByteSizes.formatBytes((double) neededBytes),
              ByteSizes.formatBytes((double) freeBytes));
    }
  }

  DiskSpaceGate(
      ShardDriver shards, NodeDriver storeNodes, ShardMap map, DatabaseDriver.GateQuery expand) {
    this.shards = shards;
    this.storeNodes = storeNodes;
    this.map = map;
    this.expand = expand;
  }

  Gate createGate() {
    boolean allowLowDisk = expand.allowLowDisk();
    List<NodeSpace> nodes = new ArrayList<>();
    for (Map.Entry<Integer, Long> needed : estimateNeededBytes().entrySet()) {
      int nodeId = needed.getKey();
      DiskStatus disk = storeNodes.findDiskStatus(nodeId);
      if (disk != null) {
        nodes.add(new NodeSpace(nodeId, needed.getValue(), disk.space().freeBytes()));
      } else if (storeNodes.getHeartbeatAge(nodeId).compareTo(REPORT_TIMEOUT) < 0) {
        return new Gate(NAME, allowLowDisk, "node " + nodeId + " has not reported yet");
      }
    }
    if (nodes.isEmpty()) {
      return new Gate(NAME, allowLowDisk, "no store node reports its free space");
    }
    nodes.sort(Comparator.comparingLong(node -> node.freeBytes - node.neededBytes));
    List<NodeSpace> lacking =
        nodes.stream().filter(node -> node.neededBytes > node.freeBytes).toList();
    if (lacking.isEmpty()) {
      return new Gate(
          NAME,
          true,
          "every live node has enough; at the least, " + nodes.getFirst().formatSizes());
    }
    return new Gate(
        NAME,
        allowLowDisk,
        "%d of %d nodes lack space: %s; %s"
            .formatted(
                lacking.size(),
                nodes.size(),
                lacking.stream()
                    .limit(LISTED_NODE_COUNT_MAX)
                    .map(NodeSpace::formatSizes)
                    .collect(Collectors.joining(", ")),
                allowLowDisk
                    ? "--allow-low-disk accepts that"
                    : "free space, add nodes, or pass --allow-low-disk"));
  }

  private Map<Integer, Long> estimateNeededBytes() {
    boolean rewrites =
        Transitions.findChangingTable(expand.to()).orElseThrow().hasTwoReadableShapes();
    Site primary = expand.from().primarySite();
    Map<Integer, Long> neededBytesByNode = new TreeMap<>();
    for (Site site : expand.to().replicating() ? List.of(Site.values()) : List.of(primary)) {
      boolean receivesCopy = site != primary && !expand.from().replicating();
      listReplicaSizes(site)
          .forEach(
              (nodeId, sizes) ->
                  neededBytesByNode.put(nodeId, estimateNodeBytes(sizes, receivesCopy, rewrites)));
    }
    return neededBytesByNode;
  }

  private static long estimateNodeBytes(List<Long> sizes, boolean receivesCopy, boolean rewrites) {
    long totalBytes = sizes.stream().mapToLong(Long::longValue).sum();
    long rewrittenBytes =
        sizes.stream()
            .sorted(Comparator.reverseOrder())
            .limit(CONCURRENT_REWRITE_COUNT)
            .mapToLong(Long::longValue)
            .sum();
    return (receivesCopy ? totalBytes : 0)
        + (rewrites ? (long) (SHAPE_GROWTH * totalBytes + (1 + SHAPE_GROWTH) * rewrittenBytes) : 0);
  }

  /** Returns the sizes by node. A shard without a reporting leader counts as the largest. */
  private Map<Integer, List<Long>> listReplicaSizes(Site site) {
    Site primary = expand.from().primarySite();
    long largestBytes =
        IntStream.range(0, map.getShardCount())
            .boxed()
            .flatMap(shard -> Stream.ofNullable(shards.getStatus(primary, shard)))
            .mapToLong(status -> status.work().estimatedBytes())
            .max()
            .orElse(0);
    Map<Integer, List<Long>> sizesByNode = new TreeMap<>();
    for (int shard = 0; shard < map.getShardCount(); shard++) {
      ShardStatus status = shards.getStatus(primary, shard);
      for (int nodeId : map.getReplicas(site, shard)) {
        sizesByNode
            .computeIfAbsent(nodeId, _ -> new ArrayList<>())
            .add(status == null ? largestBytes : status.work().estimatedBytes());
      }
    }
    return sizesByNode;
  }
}
