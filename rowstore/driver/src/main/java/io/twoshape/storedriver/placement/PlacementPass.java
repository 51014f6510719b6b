package io.twoshape.storedriver.placement;

import io.twoshape.core.cluster.Site;
import io.twoshape.protocol.ShardMap;
import io.twoshape.store.control.ReplicaSet;
import io.twoshape.storedriver.NodeDriver;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Computes one round of replica moves for one site. A running shard changes at most one replica.
 */
final class PlacementPass {
  /** Bounds the snapshots that one node receives at a time. */
  private static final int INCOMING_REPLICAS_MAX = 4;

  private final List<List<Integer>> placement = new ArrayList<>();
  private final Map<Integer, ReplicaSet> reportedSets = new TreeMap<>();
  private final HostLimit hostLimit;
  private final Map<Integer, Integer> replicaCounts = new HashMap<>();
  private final Map<Integer, Integer> incomingCounts = new HashMap<>();
  private final Comparator<Integer> byLoad =
      Comparator.comparingInt(this::getReplicaCount).thenComparing(Comparator.naturalOrder());
  private final TreeSet<Integer> destinations = new TreeSet<>(byLoad);

  /** {@code destinationIds} are the nodes that may receive replicas and leaders. */
  PlacementPass(
      ShardMap map,
      Site site,
      NodeDriver nodes,
      List<Integer> destinationIds,
      HostLimit hostLimit) {
    for (int shard = 0; shard < map.getShardCount(); shard++) {
      placement.add(new ArrayList<>(map.getReplicas(site, shard)));
      ReplicaSet reported = nodes.getReplicaSet(site, shard);
      if (reported != null) {
        reportedSets.put(shard, reported);
      }
      for (int nodeId : placement.get(shard)) {
        replicaCounts.merge(nodeId, 1, Integer::sum);
        if (reported != null && !reported.voters().contains(nodeId)) {
          incomingCounts.merge(nodeId, 1, Integer::sum);
        }
      }
    }
    destinations.addAll(destinationIds);
    this.hostLimit = hostLimit;
  }

  /**
   * Replaces dead and draining replicas. The shard's own leader must agree that a replica is dead.
   */
  void evacuateNodes(List<Integer> deadIds, List<Integer> drainingIds) {
    reportedSets.forEach(
        (shard, reported) ->
            placement.get(shard).stream()
                .filter(
                    id ->
                        reported.healthyMembers().contains(id)
                            ? drainingIds.contains(id) && isSettled(shard, reported)
                            : drainingIds.contains(id) || deadIds.contains(id))
                .findFirst()
                .ifPresent(source -> evacuateReplica(shard, source)));
  }

  /** Moves one replica of each healthy shard that has too many on one host. */
  void separateHosts() {
    for (int shard : listHealthyShards()) {
      hostLimit.listColocatedIds(placement.get(shard)).stream()
          .max(byLoad)
          .ifPresent(source -> evacuateReplica(shard, source));
    }
  }

  /**
   * Replaces all {@code silentIds} of each shard that has no leader and a silent draining replica.
   * The primary then recreates the group, which needs every voter, so a shard changes only if all
   * of them can be replaced.
   */
  void replaceStoppedGroups(List<Integer> silentIds, List<Integer> drainingIds) {
    for (int shard = 0; shard < placement.size(); shard++) {
      List<Integer> sourceIds = placement.get(shard).stream().filter(silentIds::contains).toList();
      if (!reportedSets.containsKey(shard) && !Collections.disjoint(sourceIds, drainingIds)) {
        var _ = tryMoveReplicas(shard, sourceIds);
      }
    }
  }

  private boolean tryMoveReplicas(int shard, List<Integer> sourceIds) {
    if (sourceIds.isEmpty()) {
      return true;
    }
    int lostId = sourceIds.getFirst();
    Integer spareId = findDestination(shard, lostId).orElse(null);
    if (spareId == null) {
      return false;
    }
    moveReplica(shard, lostId, spareId);
    if (tryMoveReplicas(shard, sourceIds.subList(1, sourceIds.size()))) {
      return true;
    }
    moveReplica(shard, spareId, lostId);
    incomingCounts.merge(spareId, -1, Integer::sum);
    return false;
  }

  /** Moves replicas of healthy shards until the counts of any two nodes differ by at most one. */
  void balanceReplicas() {
    for (int shard : listHealthyShards()) {
      int source = Collections.max(placement.get(shard), byLoad);
      findDestination(shard, source)
          .filter(destination -> getReplicaCount(source) - getReplicaCount(destination) > 1)
          .ifPresent(destination -> moveReplica(shard, source, destination));
    }
  }

  /** Makes a less loaded replica the preferred leader wherever that narrows the difference. */
  void balanceLeaders(Map<Integer, Integer> shardWeights) {
    Map<Integer, Integer> ledWeights = new HashMap<>();
    for (int shard = 0; shard < placement.size(); shard++) {
      ledWeights.merge(
          placement.get(shard).getFirst(), shardWeights.getOrDefault(shard, 1), Integer::sum);
    }
    for (int shard : listHealthyShards()) {
      List<Integer> replicas = placement.get(shard);
      int weight = shardWeights.getOrDefault(shard, 1);
      int leader = replicas.getFirst();
      int successor =
          Collections.min(replicas, Comparator.comparingInt(id -> ledWeights.getOrDefault(id, 0)));
      if (ledWeights.getOrDefault(leader, 0) - ledWeights.getOrDefault(successor, 0) > weight) {
        Collections.swap(replicas, 0, replicas.indexOf(successor));
        ledWeights.merge(leader, -weight, Integer::sum);
        ledWeights.merge(successor, weight, Integer::sum);
      }
    }
  }

  /**
   * Returns whether replica counts differ by more than the first placement allows, which is the
   * replication factor.
   */
  boolean isSkewed() {
    return getReplicaCount(destinations.last()) - getReplicaCount(destinations.first())
        > placement.getFirst().size();
  }

  boolean hasIncomingReplicas() {
    return !incomingCounts.isEmpty();
  }

  List<List<Integer>> getPlacement() {
    return placement.stream().map(List::copyOf).toList();
  }

  private List<Integer> listHealthyShards() {
    List<Integer> shards = new ArrayList<>();
    reportedSets.forEach(
        (shard, reported) -> {
          List<Integer> replicas = placement.get(shard);
          if (isSettled(shard, reported)
              && reported.healthyMembers().containsAll(replicas)
              && destinations.containsAll(replicas)) {
            shards.add(shard);
          }
        });
    return shards;
  }

  private boolean isSettled(int shard, ReplicaSet reported) {
    return Set.copyOf(reported.voters()).equals(Set.copyOf(placement.get(shard)));
  }

  private void evacuateReplica(int shard, int source) {
    findDestination(shard, source)
        .ifPresent(destination -> moveReplica(shard, source, destination));
  }

  private Optional<Integer> findDestination(int shard, int source) {
    List<Integer> replicas = placement.get(shard);
    return destinations.stream()
        .filter(
            id ->
                !replicas.contains(id)
                    && hostLimit.allowsMove(replicas, source, id)
                    && incomingCounts.getOrDefault(id, 0) < INCOMING_REPLICAS_MAX)
        .findFirst();
  }

  private void moveReplica(int shard, int source, int destination) {
    Collections.replaceAll(placement.get(shard), source, destination);
    incomingCounts.merge(destination, 1, Integer::sum);
    adjustReplicaCount(source, -1);
    adjustReplicaCount(destination, 1);
  }

  private void adjustReplicaCount(int nodeId, int delta) {
    // The count is the sort key, so the node leaves the set while it changes.
    boolean destination = destinations.remove(nodeId);
    replicaCounts.merge(nodeId, delta, Integer::sum);
    if (destination) {
      destinations.add(nodeId);
    }
  }

  private int getReplicaCount(int nodeId) {
    return replicaCounts.getOrDefault(nodeId, 0);
  }
}
