package io.twoshape.store.control;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.codec.Checksums;
import io.twoshape.core.codec.Codec;
import io.twoshape.core.codec.Codecs;
import io.twoshape.protocol.ShardMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The difference between two shard maps. Sending whole maps would cost nodes times shards.
 *
 * @param changedA the new replicas of each shard that changed at site A
 * @param checksum of the resulting map, since a node's first map comes from its own configuration
 */
public record MapDelta(
    long baseVersion,
    long version,
    List<NodeInfo> addedNodes,
    List<NodeInfo> removedNodes,
    Map<Integer, List<Integer>> changedA,
    Map<Integer, List<Integer>> changedB,
    int checksum) {
  private static final Codec<ShardMap> MAP_CODEC = Codecs.derive(ShardMap.class);

  public static MapDelta computeDelta(ShardMap base, ShardMap target) {
    return new MapDelta(
        base.version(),
        target.version(),
        subtractNodes(target.nodes(), base.nodes()),
        subtractNodes(base.nodes(), target.nodes()),
        findChanges(base.replicasA(), target.replicasA()),
        findChanges(base.replicasB(), target.replicasB()),
        computeChecksum(target));
  }

  /** Returns the target map, or empty if {@code base} is not what the sender assumed. */
  Optional<ShardMap> applyTo(ShardMap base) {
    List<NodeInfo> nodes =
        Stream.concat(subtractNodes(base.nodes(), removedNodes).stream(), addedNodes.stream())
            .toList();
    ShardMap target =
        new ShardMap(
            version,
            nodes,
            applyChanges(base.replicasA(), changedA),
            applyChanges(base.replicasB(), changedB));
    return Optional.of(target).filter(map -> computeChecksum(map) == checksum);
  }

  private static List<NodeInfo> subtractNodes(List<NodeInfo> nodes, List<NodeInfo> excluded) {
    return nodes.stream().filter(Predicate.not(Set.copyOf(excluded)::contains)).toList();
  }

  private static Map<Integer, List<Integer>> findChanges(
      List<List<Integer>> base, List<List<Integer>> target) {
    Map<Integer, List<Integer>> changes = new TreeMap<>();
    for (int shard = 0; shard < target.size(); shard++) {
      if (!target.get(shard).equals(base.get(shard))) {
        changes.put(shard, target.get(shard));
      }
    }
    return changes;
  }

  private static List<List<Integer>> applyChanges(
      List<List<Integer>> base, Map<Integer, List<Integer>> changes) {
    return IntStream.range(0, base.size())
        .mapToObj(shard -> changes.getOrDefault(shard, base.get(shard)))
        .toList();
  }

  private static int computeChecksum(ShardMap map) {
    return Checksums.computeCrc32c(MAP_CODEC.encode(map));
  }
}
