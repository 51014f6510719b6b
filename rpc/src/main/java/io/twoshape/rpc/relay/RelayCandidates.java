package io.twoshape.rpc.relay;

import io.twoshape.core.cluster.NodeInfo;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Selects relays among the nodes with the site and role of either end. A message therefore crosses
 * between sites no more often than directly, and no row passes through a control node.
 */
final class RelayCandidates {
  /** Survives one failed relay, and keeps the number of connections linear in the node count. */
  private static final int NEIGHBOR_COUNT = 2;

  /** For a peer that none of the nearest neighbors has reached. */
  private static final int EXTENDED_NEIGHBOR_COUNT = 4;

  private final int nodeId;
  private final Map<Integer, List<Integer>> ringsByNodeId = new HashMap<>();

  RelayCandidates(int nodeId) {
    this.nodeId = nodeId;
  }

  void setNodes(List<NodeInfo> nodes) {
    nodes.stream()
        .collect(
            Collectors.groupingBy(
                node -> List.of(node.site(), node.role()),
                Collectors.mapping(NodeInfo::id, Collectors.toList())))
        .values()
        .forEach(ring -> ring.forEach(memberId -> ringsByNodeId.put(memberId, ring)));
  }

  /** Returns a neighbor of each end. Successive values of {@code attempt} give different ones. */
  List<Integer> selectRelays(int peerId, long attempt, boolean extended) {
    int neighborCount = extended ? EXTENDED_NEIGHBOR_COUNT : NEIGHBOR_COUNT;
    return Stream.of(nodeId, peerId)
        .map(endId -> listNeighbors(endId, peerId, neighborCount))
        .filter(neighborIds -> !neighborIds.isEmpty())
        .map(neighborIds -> neighborIds.get((int) (attempt % neighborIds.size())))
        .distinct()
        .toList();
  }

  private List<Integer> listNeighbors(int endId, int peerId, int neighborCount) {
    List<Integer> ring = ringsByNodeId.getOrDefault(endId, List.of());
    int endIndex = ring.indexOf(endId);
    return IntStream.range(1, ring.size())
        .mapToObj(distance -> ring.get((endIndex + distance) % ring.size()))
        .filter(id -> id != nodeId && id != peerId)
        .limit(neighborCount)
        .toList();
  }
}
