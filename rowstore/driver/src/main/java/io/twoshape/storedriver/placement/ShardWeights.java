package io.twoshape.storedriver.placement;

import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.store.control.ControlMessage;
import io.twoshape.storedriver.NodeDriver;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Derives from request rates how many average shards each hot shard counts for. */
final class ShardWeights {
  /** Below this rate per shard, no leader is busy enough to be worth a transfer. */
  private static final double UNIT_REQUESTS_PER_SECOND_MIN = 1000;

  /** Above one half, so that a rate between two weights does not move leaders back and forth. */
  private static final double HYSTERESIS = 0.7;

  /** Longer than two measurements, so that a stall and its backlog change no weight. */
  private static final long DEVIATION_NANOS_MIN = 7_000_000_000L;

  private final NodeDriver nodes;
  private final Map<Integer, Long> deviationStartNanosByShard = new HashMap<>();

  ShardWeights(NodeDriver nodes) {

    this.nodes = nodes;
  }

  /**
   * Returns the weights above 1. They stay as they are while a rate is unknown, and during
   * backfill, where a transfer would restart a site copy.
   */
  Map<Integer, Integer> computeWeights(Placement placement, Epoch epoch, long nowNanos) {
    Map<Integer, Integer> weights = new TreeMap<>(placement.shardWeights());
    long[] rates =
        IntStream.range(0, placement.replicasA().size())
            .mapToLong(shard -> nodes.getRequestsPerSecond(epoch.primarySite(), shard))
            .toArray();
    if (epoch.phase() == Phase.BACKFILL
        || Arrays.stream(rates).anyMatch(rate -> rate == ControlMessage.RATE_UNKNOWN)) {
      deviationStartNanosByShard.clear();
      return weights;
    }
    double unit = Math.max(UNIT_REQUESTS_PER_SECOND_MIN, Arrays.stream(rates).average().orElse(0));
    for (int shard = 0; shard < rates.length; shard++) {
      double measured = Math.max(1, rates[shard] / unit);
      if (Math.abs(measured - weights.getOrDefault(shard, 1)) <= HYSTERESIS) {
        deviationStartNanosByShard.remove(shard);
      } else if (nowNanos - deviationStartNanosByShard.computeIfAbsent(shard, _ -> nowNanos)
          >= DEVIATION_NANOS_MIN) {
        weights.put(shard, (int) Math.round(measured));
      }
    }
    weights.values().removeIf(weight -> weight == 1);
    return weights;
  }
}
