package io.twoshape.store.maintenance;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Estimates a link's round-trip time without its queues, as the minimum of recent samples. */
final class RoundTripEstimator {
  /** A sample counts for one to two windows, so the estimate follows a link that became slower. */
  private static final Duration WINDOW = Duration.ofSeconds(30);

  private long windowStartNanos;
  private long previousMinimumNanos = Long.MAX_VALUE;
  private long currentMinimumNanos = Long.MAX_VALUE;

  RoundTripEstimator(long nowNanos) {
    windowStartNanos = nowNanos;
  }

  void addSample(long sentNanos, long nowNanos) {
    if (nowNanos - windowStartNanos >= WINDOW.toNanos()) {
      windowStartNanos = nowNanos;
      previousMinimumNanos = currentMinimumNanos;
      currentMinimumNanos = Long.MAX_VALUE;
    }
    currentMinimumNanos = Math.min(currentMinimumNanos, nowNanos - sentNanos);
  }

  /** Returns the estimate, or 0 before the first sample. */
  long getRoundTripMillis() {
    long minimumNanos = Math.min(previousMinimumNanos, currentMinimumNanos);
    return minimumNanos == Long.MAX_VALUE ? 0 : TimeUnit.NANOSECONDS.toMillis(minimumNanos);
  }
}
