package io.twoshape.orchestrator.placement;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.NodeDriver;
import io.twoshape.orchestrator.log.Topology;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Derives from request rates how many average shards each hot shard counts for. */
final class ShardWeights {
  /** Below this rate per shard, no leader is busy enough to be worth a transfer. */
  private static final double UNIT_REQUESTS_PER_SECOND_MIN = 1000;

  /** Above one half, so that a rate between two weights does not move leaders back and forth. */
  private static final double HYSTERESIS = 0.7;

  private ShardWeights() {}

  /** Returns the weights above 1, or the current ones while a rate is unknown. */
  static Map<Integer, Integer> computeWeights(Topology topology, NodeDriver nodes, Site primary) {
    long[] rates =
        IntStream.range(0, topology.map().getShardCount())
            .mapToLong(shard -> nodes.getRequestsPerSecond(primary, shard))
            .toArray();
    if (Arrays.stream(rates).anyMatch(rate -> rate == NodeDriver.RATE_UNKNOWN)) {
      return topology.shardWeights();
    }
    double unit = Math.max(UNIT_REQUESTS_PER_SECOND_MIN, Arrays.stream(rates).average().orElse(0));
    Map<Integer, Integer> weights = new TreeMap<>();
    for (int shard = 0; shard < rates.length; shard++) {
      int current = topology.shardWeights().getOrDefault(shard, 1);
      double measured = rates[shard] / unit;
      int weight = Math.abs(measured - current) > HYSTERESIS ? (int) Math.round(measured) : current;
      if (weight > 1) {
        weights.put(shard, weight);
      }
    }
    return weights;
  }
}
