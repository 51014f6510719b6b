package io.twoshape.postgres.term;

import io.twoshape.core.epoch.Epoch;
import java.time.Duration;

/**
 * Keeps the steps that follow a new epoch or term from slowing the clients. A cutover's clients log
 * in first, and the shards of one host start one after another. Only one thread may use it.
 */
final class StartDelays {
  /** The other shards may still be opening, and this shard's clients are logging in. */
  private static final long POLL_NANOS_AFTER_SEAL = Duration.ofMillis(500).toNanos();

  private static final long WORK_NANOS_AFTER_SEAL = Duration.ofSeconds(1).toNanos();

  /** The control leader follows a handover within about 0.5 s, and so starts a term. */
  private static final long TERM_NANOS_AFTER_SEAL = Duration.ofMillis(500).toNanos();

  /** A shard's first inspections take about 0.5 s of CPU time, so this leaves them 8 cores. */
  private static final long WORK_NANOS_PER_SHARD = Duration.ofMillis(60).toNanos();

  private static final long POLL_NANOS_PER_SHARD = Duration.ofMillis(15).toNanos();

  /** With more, the polls' delay would approach the gap that restarts the quiet period. */
  private static final int SHARD_COUNT_MAX = 64;

  private final int shardIndex;
  private Epoch epoch;
  private long epochNanos;
  private long pollStartNanos;
  private long workStartNanos;

  /** See {@link Shard#hostIndex}. */
  StartDelays(int hostIndex, Epoch firstEpoch, long nowNanos) {
    shardIndex = hostIndex % SHARD_COUNT_MAX;
    epoch = firstEpoch;
    epochNanos = nowNanos;
    boolean followsHandover = epoch.primarySince() > 0 && epoch.primarySince() == epoch.number();
    long delayNanos = followsHandover ? TERM_NANOS_AFTER_SEAL : 0;
    delaySteps(nowNanos + delayNanos, nowNanos + delayNanos);
  }

  void followEpoch(Epoch current, long nowNanos) {
    if (current.number() == epoch.number()) {
      return;
    }
    if (epoch.sealed()) {
      delaySteps(nowNanos + POLL_NANOS_AFTER_SEAL, nowNanos + WORK_NANOS_AFTER_SEAL);
    } else if (!current.sealed() && nowNanos - workStartNanos > 0) {
      workStartNanos = nowNanos + shardIndex * POLL_NANOS_PER_SHARD;
    }
    epoch = current;
    epochNanos = nowNanos;
  }

  /** Returns when the last epoch or this term began. */
  long getEpochNanos() {
    return epochNanos;
  }

  long getPollStartNanos() {
    return pollStartNanos;
  }

  /** Returns when the inspections and the jobs may start. */
  long getWorkStartNanos() {
    return workStartNanos;
  }

  private void delaySteps(long firstPollNanos, long firstWorkNanos) {
    pollStartNanos = firstPollNanos + shardIndex * POLL_NANOS_PER_SHARD;
    workStartNanos = firstWorkNanos + shardIndex * WORK_NANOS_PER_SHARD;
  }
}
