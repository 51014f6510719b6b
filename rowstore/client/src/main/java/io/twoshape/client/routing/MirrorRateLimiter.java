package io.twoshape.client.routing;

import io.twoshape.core.driver.MirrorStatistics.Latencies;
import java.time.Duration;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Decides how many requests a client mirrors before one cutover. The rate rises toward a cold
 * target while both sites are within the latency limit and the real requests are not delayed. A
 * warm target gets a sample, and every request of its cold shards.
 */
final class MirrorRateLimiter {
  static final Duration INTERVAL = Duration.ofMillis(200);
  static final int COPY_COUNT_INITIAL = 8;
  private static final int COPY_COUNT_MIN = 2;

  /** The sample for a warm target. So few copies share no packet. */
  private static final int COPY_COUNT_WARM = 4;

  /** A step of this fraction of the load builds little backlog before it is measured. */
  private static final int STEP_DIVISOR = 16;

  /** By this much, and a tenth, the real requests' mean latency may exceed its baseline. */
  private static final long DELAY_TOLERANCE_NANOS = 4_000_000;

  // More disk reads than a tenth of the copies, beyond a sampling error, show an evicted page
  // cache.
  private static final int COPIES_PER_DISK_READ_MIN = 10;
  private static final int DISK_READ_COUNT_TOLERANCE = 3;

  private static final int THROTTLE_INTERVAL_COUNT = 10;

  // The compiler's thresholds count requests. So a throttled client sends the load of 2 s before it
  // accepts a partial rate, unless that takes over 8 s.
  private static final int WARM_UP_LOAD_INTERVAL_COUNT = 10;
  private static final int WARM_UP_INTERVAL_COUNT_MAX = 40;

  /**
   * The load that the target is known to hold, per interval, if it was the primary until lately.
   */
  private final long provenRequestCount;

  private boolean targetWarm;
  private final BitSet coldShards = new BitSet();
  private final BitSet sampledShards = new BitSet();
  private double sampleTokenCount = COPY_COUNT_WARM;

  // A token bucket, which gains and holds copiesPerInterval.
  private int copiesPerInterval = COPY_COUNT_INITIAL;
  private double tokenCount = COPY_COUNT_INITIAL;
  private long refillNanos;

  // Of the real requests that have ended in this interval.
  private int requestCount;
  private long latencySumNanos;
  private int skippedCount;

  /** Whether the last interval skipped no request of a cold shard. */
  private boolean coldShardsMirrored = true;

  /** The lowest mean latency of the real requests in an interval. */
  private long baselineNanos = Long.MAX_VALUE;

  private int intervalCount;
  private int throttledUntilInterval;
  private long totalRequestCount;
  private long totalColdRequestCount;
  private long totalCopyCount;
  private long totalDiskReadCount;

  /** The mean falls in the last intervals, which only wait for copies. */
  private long meanRequestCountMax;

  /** {@code previous} is the limiter of the last cutover, whose source is this one's target. */
  MirrorRateLimiter(@Nullable MirrorRateLimiter previous, long nowNanos) {
    targetWarm = previous != null;
    provenRequestCount =
        previous == null ? 0 : previous.meanRequestCountMax * 5 / 4 + COPY_COUNT_INITIAL;
    refillNanos = nowNanos;
  }

  void recordRequest(long latencyNanos) {
    requestCount++;
    latencySumNanos += latencyNanos;
  }

  /**
   * Records that the leader of {@code shard} has not served the real load lately, or has failed a
   * copy.
   */
  void markShardCold(int shard) {
    coldShards.set(shard);
  }

  /**
   * Returns whether to mirror a request of {@code shard}.
   *
   * @param leaderReplaced whether the target's leader may be cold; its first request then finds out
   */
  boolean tryAcquireToken(long nowNanos, int shard, boolean leaderReplaced) {
    double elapsedIntervals = (double) (nowNanos - refillNanos) / INTERVAL.toNanos();
    int sampleRate = Math.min(COPY_COUNT_WARM, copiesPerInterval);
    sampleTokenCount = Math.min(sampleRate, sampleTokenCount + elapsedIntervals * sampleRate);
    tokenCount = Math.min(copiesPerInterval, tokenCount + elapsedIntervals * copiesPerInterval);
    refillNanos = nowNanos;
    if (!targetWarm || coldShards.get(shard) || (leaderReplaced && !sampledShards.get(shard))) {
      totalColdRequestCount++;
      if (tokenCount < 1) {
        skippedCount++;
        return false;
      }
      tokenCount--;
    } else if (sampleTokenCount < 1) {
      return false;
    } else {
      sampleTokenCount--;
    }
    sampledShards.set(shard);
    totalCopyCount++;
    return true;
  }

  /** Returns whether more copies would prove nothing, or would delay the real requests. */
  boolean acceptsPartialRate() {
    return (targetWarm && coldShardsMirrored)
        || (intervalCount < throttledUntilInterval
            && (totalCopyCount
                    >= WARM_UP_LOAD_INTERVAL_COUNT * totalColdRequestCount / intervalCount
                || intervalCount >= WARM_UP_INTERVAL_COUNT_MAX));
  }

  void endInterval(Latencies source, Latencies target, int diskReadCount) {
    intervalCount++;
    totalRequestCount += requestCount;
    totalDiskReadCount += diskReadCount;
    meanRequestCountMax = Math.max(meanRequestCountMax, computeMeanRequestCount());
    targetWarm &=
        totalDiskReadCount <= DISK_READ_COUNT_TOLERANCE + totalCopyCount / COPIES_PER_DISK_READ_MIN
            && computeMeanRequestCount() <= provenRequestCount;
    if (!source.isWithinLimit()) {
      copiesPerInterval = COPY_COUNT_MIN;
      throttledUntilInterval = 0;
    } else if (!target.isWithinLimit()) {
      // A rate that the target has limited proves nothing.
      copiesPerInterval = Math.max(COPY_COUNT_MIN, copiesPerInterval / 2);
      throttledUntilInterval = 0;
    } else if (requestCount > 0) {
      followLatency(latencySumNanos / requestCount, target.requestCount() > 0 && skippedCount > 0);
    }
    coldShardsMirrored = skippedCount == 0;
    skippedCount = 0;
    requestCount = 0;
    latencySumNanos = 0;
  }

  private void followLatency(long meanNanos, boolean partlyMirrored) {
    baselineNanos = Math.min(baselineNanos, meanNanos);
    if (meanNanos > baselineNanos + baselineNanos / 10 + DELAY_TOLERANCE_NANOS) {
      throttledUntilInterval = intervalCount + THROTTLE_INTERVAL_COUNT;
      copiesPerInterval = Math.max(COPY_COUNT_INITIAL, copiesPerInterval / 2);
    } else if (partlyMirrored) {
      copiesPerInterval +=
          Math.min(copiesPerInterval, Math.max(COPY_COUNT_INITIAL, requestCount / STEP_DIVISOR));
    }
  }

  private long computeMeanRequestCount() {
    return totalRequestCount / Math.max(1, intervalCount);
  }
}
