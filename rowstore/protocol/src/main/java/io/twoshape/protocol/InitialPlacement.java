package io.twoshape.protocol;

import io.twoshape.core.cluster.NodeInfo;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Places the shards of a new site. Disjoint replica sets, where the node count allows them, give
 * each node the fewest peers and so the largest message batches.
 */
final class InitialPlacement {
  private final List<NodeInfo> nodes;
  private final int replicationFactor;
  private final boolean separatingHosts;

  InitialPlacement(List<NodeInfo> storeNodes, int replicationFactor) {
    if (storeNodes.size() < replicationFactor) {
      throw new IllegalArgumentException(
          "a site has %d store nodes, fewer than the replication factor %d"
              .formatted(storeNodes.size(), replicationFactor));
    }
    this.replicationFactor = replicationFactor;
    Map<String, Integer> nodeCountsByHost = new HashMap<>();
    Map<NodeInfo, Integer> ranksOnHost = new HashMap<>();
    storeNodes.forEach(
        node -> ranksOnHost.put(node, nodeCountsByHost.merge(node.host(), 1, Integer::sum)));
    // Interleaving the hosts puts adjacent nodes on different machines.
    nodes =
        storeNodes.stream()
            .sorted(Comparator.comparingInt(node -> ranksOnHost.getOrDefault(node, 0)))
            .toList();
    separatingHosts = nodeCountsByHost.size() >= replicationFactor;
  }

  List<List<Integer>> placeShards(int shardCount) {
    int nodeCount = nodes.size();
    return IntStream.range(0, shardCount)
        .mapToObj(
            shard ->
                selectReplicas(
                    shardCount < nodeCount ? shard * nodeCount / shardCount : shard % nodeCount,
                    shard / nodeCount))
        .toList();
  }

  private List<Integer> selectReplicas(int leaderIndex, int followerRotation) {
    int ringSize = nodes.size() % replicationFactor == 0 ? replicationFactor : nodes.size();
    int ringStart = leaderIndex - leaderIndex % ringSize;
    Set<String> usedHosts = new HashSet<>();
    List<Integer> replicas = new ArrayList<>();
    for (int step = 0; replicas.size() < replicationFactor; step++) {
      int index =
          step < ringSize
              ? ringStart + (leaderIndex + step) % ringSize
              : (ringStart + step) % nodes.size();
      if (usedHosts.add(nodes.get(index).host()) || !separatingHosts) {
        replicas.add(nodes.get(index).id());
      }
    }
    // Followers campaign in this order. Varying it spreads a failed leader's shards over its peers.
    Collections.rotate(replicas.subList(1, replicas.size()), followerRotation);
    return List.copyOf(replicas);
  }
}
