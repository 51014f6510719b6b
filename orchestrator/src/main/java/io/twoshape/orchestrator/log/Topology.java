package io.twoshape.orchestrator.log;

import io.twoshape.core.cluster.ClusterMap;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.codec.Tag;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The cluster map and the operator's intentions for its nodes.
 *
 * @param drainingNodeIds nodes that must hold no replica
 * @param removedNodeIds nodes that leave the map once drained, or have left it
 * @param shardWeights for each hot shard, how many shards it counts for when leaders are balanced
 */
@Tag(8)
public record Topology(
    ClusterMap map,
    List<Integer> drainingNodeIds,
    List<Integer> removedNodeIds,
    Map<Integer, Integer> shardWeights)
    implements Change {
  public Optional<NodeInfo> findNode(int nodeId) {
    return map.nodes().stream().filter(node -> node.id() == nodeId).findFirst();
  }

  /** Returns the ids of the nodes that are not draining. */
  public List<Integer> getServingNodeIds(NodeInfo.Role role, Site site) {
    return map.getNodeIds(role, site).stream().filter(id -> !drainingNodeIds.contains(id)).toList();
  }
}
