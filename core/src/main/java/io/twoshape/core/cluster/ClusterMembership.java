package io.twoshape.core.cluster;

import java.util.List;
import java.util.Optional;

/**
 * The cluster's processes, and the operator's intentions for them.
 *
 * @param version rises with each change of {@code nodes} or {@code placement}
 * @param drainingNodeIds nodes that must hold no data
 * @param removedNodeIds nodes that leave once drained, or have left
 * @param placement the state of the driver's cluster manager, which only that can decode
 */
public record ClusterMembership(
    long version,
    int shardCount,
    List<NodeInfo> nodes,
    List<Integer> drainingNodeIds,
    List<Integer> removedNodeIds,
    byte[] placement) {
  public static final int SHARD_COUNT_MAX = 4096;

  public Optional<NodeInfo> findNode(int nodeId) {
    return nodes.stream().filter(node -> node.id() == nodeId).findFirst();
  }

  /** Returns the ids of the nodes that are not draining. */
  public List<Integer> getServingNodeIds(NodeInfo.Role role, Site site) {
    return nodes.stream()
        .filter(node -> node.role() == role && node.site() == site)
        .map(NodeInfo::id)
        .filter(id -> !drainingNodeIds.contains(id))
        .toList();
  }

  public ClusterMembership createNextVersion(List<NodeInfo> newNodes, byte[] newPlacement) {
    return new ClusterMembership(
        version + 1, shardCount, newNodes, drainingNodeIds, removedNodeIds, newPlacement);
  }

  public ClusterMembership withVersion(long newVersion) {
    return new ClusterMembership(
        newVersion, shardCount, nodes, drainingNodeIds, removedNodeIds, placement);
  }

  public ClusterMembership withDrains(List<Integer> newDrainingIds, List<Integer> newRemovedIds) {
    return new ClusterMembership(
        version, shardCount, nodes, newDrainingIds, newRemovedIds, placement);
  }
}
