package io.twoshape.postgres.routing;

import java.time.Duration;
import java.util.Collection;
import java.util.LongSummaryStatistics;

/**
 * Makes the applications' pools of one seal pause together. No pool resumes before the last shard
 * has drained, so one that paused before that shard's seal began would only wait longer
 * (journal/postgres-pools-pause-together.md). It is thread-safe.
 */
final class PauseBatch {
  /** The first shard's seal spends this much of its timeout for routers on the other shards. */
  static final Duration DELAY_MAX = Duration.ofMillis(200);

  private long version;
  private long deadlineNanos;

  synchronized void addPause(PoolTarget target) {
    if (target.version() > version) {
      version = target.version();
      deadlineNanos = target.sinceNanos() + DELAY_MAX.toNanos();
    }
  }

  /** Returns whether one of {@code targets} precedes the last pause, and none follows it. */
  synchronized boolean isIncomplete(Collection<PoolTarget> targets, long nowNanos) {
    LongSummaryStatistics versions =
        targets.stream()
            .filter(target -> !target.isFixed())
            .mapToLong(PoolTarget::version)
            .summaryStatistics();
    return versions.getMin() < version
        && versions.getMax() == version
        && nowNanos - deadlineNanos < 0;
  }
}
