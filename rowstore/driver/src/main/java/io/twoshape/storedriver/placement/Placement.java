package io.twoshape.storedriver.placement;

import io.twoshape.core.cluster.ClusterMembership;
import io.twoshape.core.codec.Codec;
import io.twoshape.core.codec.Codecs;
import io.twoshape.core.codec.MalformedDataException;
import io.twoshape.protocol.ShardMap;
import java.util.List;
import java.util.Map;

/**
 * The row store's part of a {@link ClusterMembership}.
 *
 * @param shardWeights for each hot shard, how many shards it counts for when leaders are balanced
 */
public record Placement(
    List<List<Integer>> replicasA,
    List<List<Integer>> replicasB,
    Map<Integer, Integer> shardWeights) {
  private static final int FORMAT_VERSION = 1;
  private static final Codec<Placement> CODEC =
      Codec.addVersion(
          Codecs.derive(Placement.class),
          1,
          FORMAT_VERSION,
          version ->
              new MalformedDataException(
                  "the placement has format version "
                      + version
                      + ", expected at most "
                      + FORMAT_VERSION));

  /** Returns the membership of a cluster whose control log has none yet. */
  public static ClusterMembership createMembership(ShardMap map) {
    return new ClusterMembership(
        map.version(),
        map.getShardCount(),
        map.nodes(),
        List.of(),
        List.of(),
        new Placement(map.replicasA(), map.replicasB(), Map.of()).encode());
  }

  public static ShardMap createShardMap(ClusterMembership membership) {
    Placement placement = decode(membership);
    return new ShardMap(
        membership.version(), membership.nodes(), placement.replicasA, placement.replicasB);
  }

  static Placement decode(ClusterMembership membership) {
    return CODEC.decode(membership.placement());
  }

  byte[] encode() {
    return CODEC.encode(this);
  }
}
