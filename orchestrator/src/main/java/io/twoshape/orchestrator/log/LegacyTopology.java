package io.twoshape.orchestrator.log;

import io.twoshape.core.cluster.ClusterMembership;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.codec.Codec;
import io.twoshape.core.codec.Codecs;
import io.twoshape.core.codec.MalformedDataException;
import io.twoshape.core.codec.Tag;
import java.util.List;
import java.util.Map;

/** The membership as release 0.1.0 logged it, with the row store's placement inline. */
@Tag(8)
public record LegacyTopology(
    long version,
    List<NodeInfo> nodes,
    List<List<Integer>> replicasA,
    List<List<Integer>> replicasB,
    List<Integer> drainingNodeIds,
    List<Integer> removedNodeIds,
    Map<Integer, Integer> shardWeights)
    implements Change {
  /** Version 1 of the row store's placement. */
  record FirstPlacement(
      List<List<Integer>> replicasA,
      List<List<Integer>> replicasB,
      Map<Integer, Integer> shardWeights) {}

  private static final Codec<FirstPlacement> PLACEMENT_CODEC =
      Codec.addVersion(
          Codecs.derive(FirstPlacement.class),
          1,
          1,
          version -> new MalformedDataException("placement version " + version));

  ClusterMembership toMembership() {
    return new ClusterMembership(
        version,
        replicasA.size(),
        nodes,
        drainingNodeIds,
        removedNodeIds,
        PLACEMENT_CODEC.encode(new FirstPlacement(replicasA, replicasB, shardWeights)));
  }
}
