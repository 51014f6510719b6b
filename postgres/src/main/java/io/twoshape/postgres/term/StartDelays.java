package io.twoshape.postgres.term;

import io.twoshape.core.epoch.Epoch;
import java.time.Duration;

/**
 * Makes the shards of one host start their steps one after another, after a new epoch and after
 * {@link InstallerPriority} has ended. Only one thread may use it.
 */
final class StartDelays {
  /** The control leader follows a handover within about this time, and so ends the term. */
  private static final long WORK_NANOS_AFTER_SEAL = Duration.ofMillis(500).toNanos();

  /** A shard's first inspections take about 0.5 s of CPU time, so this leaves them 8 cores. */
  private static final long WORK_NANOS_PER_SHARD = Duration.ofMillis(60).toNanos();

  private static final long POLL_NANOS_PER_SHARD = Duration.ofMillis(15).toNanos();

  /** With more, the polls' delay would approach the gap that restarts the quiet period. */
  private static final int SHARD_COUNT_MAX = 64;

  private final int shardIndex;
  private long epochNumber;
  private long epochNanos;
  private boolean isHeld = true;
  private boolean followsSeal;
  private long pollStartNanos;
  private long workStartNanos;

  /** See {@link Shard#hostIndex}. */
  StartDelays(int hostIndex, Orders firstOrders, long nowNanos) {
    shardIndex = hostIndex % SHARD_COUNT_MAX;
    epochNanos = nowNanos;
    followOrders(firstOrders, nowNanos);
  }

  void followOrders(Orders orders, long nowNanos) {
    Epoch epoch = orders.epoch();
    if (orders.installersOnly()) {
      followsSeal |= epoch.sealed();
    } else if (isHeld) {
      pollStartNanos = nowNanos + shardIndex * POLL_NANOS_PER_SHARD;
      workStartNanos =
          nowNanos + (followsSeal ? WORK_NANOS_AFTER_SEAL : 0) + shardIndex * WORK_NANOS_PER_SHARD;
      followsSeal = false;
    } else if (epoch.number() != epochNumber && nowNanos - workStartNanos > 0) {
      workStartNanos = nowNanos + shardIndex * POLL_NANOS_PER_SHARD;
    }
    isHeld = orders.installersOnly();
    epochNanos = epoch.number() == epochNumber ? epochNanos : nowNanos;
    epochNumber = epoch.number();
  }

  /** Returns when the last epoch or this term began. */
  long getEpochNanos() {
    return epochNanos;
  }

  /** Returns the nanoseconds until the polls may start, which may be negative. */
  long computePollDelayNanos(long nowNanos) {
    return isHeld ? Long.MAX_VALUE : pollStartNanos - nowNanos;
  }

  /** As {@link #computePollDelayNanos}, for the inspections and the jobs. */
  long computeWorkDelayNanos(long nowNanos) {
    return isHeld ? Long.MAX_VALUE : workStartNanos - nowNanos;
  }
}
