package io.twoshape.simulator.invariant;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.row.Bytes;
import io.twoshape.protocol.ShardMap;
import io.twoshape.simruntime.SimDisk;
import io.twoshape.simulator.cluster.Group;
import io.twoshape.simulator.cluster.SimCluster;
import io.twoshape.simulator.cluster.SimNode;
import io.twoshape.store.shard.ShardContext;
import io.twoshape.storedriver.placement.Placement;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * Inspects the stores and files of an idle cluster directly, without the product's verification.
 */
public final class StoredRowChecks {
  private StoredRowChecks() {}

  /** Returns how the nodes at the sites that {@code epoch} keeps current differ, if they do. */
  public static Optional<String> findDivergence(SimCluster cluster, Epoch epoch) {
    SimNode controlLeader = cluster.findLeader(Group.CONTROL);
    if (controlLeader == null) {
      return Optional.of("the control log has no leader");
    }
    ShardMap map =
        Placement.createShardMap(
            Objects.requireNonNull(controlLeader.findControl()).getMembership());
    for (int shard = 0; shard < map.getShardCount(); shard++) {
      Set<Map<String, Bytes>> distinctContents = new HashSet<>();
      for (SimNode node : listCurrentNodes(cluster, epoch)) {
        List<Map<String, Bytes>> stores = node.getStores().dumpShard(shard);
        int expectedCount =
            map.getReplicas(node.getInfo().site(), shard).contains(node.getId()) ? 1 : 0;
        // A former replica's files count even if they are closed, as those of an unfinished import
        // are.
        long storeCount = expectedCount == 0 ? node.getStores().countFiles(shard) : stores.size();
        if (storeCount != expectedCount) {
          return Optional.of(
              "%s has %d stores of shard %d; expected %d"
                  .formatted(node, storeCount, shard, expectedCount));
        }
        if (node.getStores().hasDeletedData("")) {
          return Optional.of(node + " keeps a spare file of a deleted store");
        }
        ShardContext replica = node.findReplica(shard);
        // A replica that was away finishes by itself. Its rows do not show that if all are newer.
        if (replica != null
            && replica.state().getRewrite().done()
            && replica.state().getStorage().hasPendingRewrite()) {
          return Optional.of("%s has not finished the rewrite of shard %d".formatted(node, shard));
        }
        if (replica != null
            && stores.stream().anyMatch(rows -> rows.size() != replica.state().getRowCount())) {
          return Optional.of("the row count of shard %d on %s is wrong".formatted(shard, node));
        }
        distinctContents.addAll(stores);
        if (distinctContents.size() > 1) {
          return Optional.of(
              "the rows of shard %d on %s differ from those on lower node ids"
                  .formatted(shard, node));
        }
      }
    }
    return listCurrentNodes(cluster, epoch).stream()
        .filter(node -> node.getStores().getOpenSnapshotCount() > 0)
        .findFirst()
        .map(node -> node + " keeps a storage snapshot open");
  }

  /**
   * Requires that no row file contains {@code text}, which only values of a retired column have.
   */
  public static void requirePurged(SimCluster cluster, Epoch epoch, String text) {
    for (SimNode node : listCurrentNodes(cluster, epoch)) {
      for (String name : node.getDisk().listFilesContaining(text)) {
        Invariant.PURGED_COLUMNS.require(
            !node.getStores().listFiles().contains(name), () -> "file " + name + " on " + node);
      }
    }
  }

  /** Returns a log archive, which no reader needs once all have caught up. */
  public static Optional<String> findArchiveFile(SimCluster cluster, Epoch epoch) {
    return findFile(
        cluster,
        epoch,
        disk -> disk.listFiles().stream().filter(name -> name.startsWith("raft-archive")).toList());
  }

  /** Describes the first file that {@code selector} lists on a current node. */
  public static Optional<String> findFile(
      SimCluster cluster, Epoch epoch, Function<SimDisk, List<String>> selector) {
    return listCurrentNodes(cluster, epoch).stream()
        .flatMap(
            node ->
                selector.apply(node.getDisk()).stream()
                    .map(name -> node + " keeps the file " + name))
        .findFirst();
  }

  private static List<SimNode> listCurrentNodes(SimCluster cluster, Epoch epoch) {
    return epoch.replicating()
        ? cluster.getNodes(NodeInfo.Role.STORE)
        : cluster.getNodes(NodeInfo.Role.STORE, epoch.primarySite());
  }
}
