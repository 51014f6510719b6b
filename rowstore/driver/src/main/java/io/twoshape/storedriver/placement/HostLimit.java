package io.twoshape.storedriver.placement;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.twoshape.protocol.ShardMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;

/**
 * Bounds the replicas of one shard on one host: 1, unless the site has too few hosts. A host that
 * is down counts, because two of three replicas on another host would be lost together.
 */
final class HostLimit {
  private final Map<Integer, String> hostsByNodeId = new HashMap<>();
  private final int replicaCountMax;

  /** {@code servingIds} are the site's store nodes that are not draining. */
  HostLimit(ShardMap map, List<Integer> servingIds) {
    map.nodes().forEach(node -> hostsByNodeId.put(node.id(), node.host().toLowerCase(Locale.ROOT)));
    Multiset<String> hosts = HashMultiset.create();
    // The best placement takes the first node of every host, then the second, and so on.
    replicaCountMax =
        servingIds.stream()
            .mapToInt(id -> hosts.add(getHost(id), 1) + 1)
            .sorted()
            .limit(map.replicasA().getFirst().size())
            .max()
            .orElse(1);
  }

  /** Returns whether a replica on {@code destinationId} may replace the one on {@code sourceId}. */
  boolean allowsMove(List<Integer> replicaIds, int sourceId, int destinationId) {
    return countOnHost(replicaIds.stream().filter(id -> id != sourceId).toList(), destinationId)
        < replicaCountMax;
  }

  /** Returns those of {@code replicaIds} whose host has too many of them. */
  List<Integer> listColocatedIds(List<Integer> replicaIds) {
    return replicaIds.stream().filter(id -> countOnHost(replicaIds, id) > replicaCountMax).toList();
  }

  private long countOnHost(List<Integer> replicaIds, int nodeId) {
    return replicaIds.stream().map(this::getHost).filter(getHost(nodeId)::equals).count();
  }

  private String getHost(int nodeId) {
    return Objects.requireNonNull(hostsByNodeId.get(nodeId));
  }
}
