package io.twoshape.rpc.loop;

import java.util.function.LongSupplier;

/**
 * Spaces out the socket polls of a busy loop. A thread that waits on a timer instead of its sockets
 * costs the senders no wake-up, and handles their messages in batches. The interval grows with the
 * thread's CPU use, so a lightly loaded loop polls without delay (journal/transport-threading.md).
 */
final class PollPacer {
  static final long INTERVAL_NANOS_MAX = 600_000;
  static final long WINDOW_NANOS = 50_000_000;

  private static final double UNPACED_UTILIZATION_MAX = 0.15;
  private static final double FULLY_PACED_UTILIZATION = 0.45;

  /** Keeps a short-lived loop from loading the classes of the CPU clock. */
  private static final int WINDOW_POLL_COUNT_MIN = 100;

  private final LongSupplier cpuClock;
  private long windowStartNanos;
  private long windowStartCpuNanos;
  private int windowPollCount;
  private long intervalNanos;
  private long lastPollNanos;

  PollPacer(long nowNanos, LongSupplier cpuClock) {
    this.cpuClock = cpuClock;
    windowStartNanos = nowNanos;
    lastPollNanos = nowNanos;
  }

  /** Returns how long to wait before the next poll. */
  long computeDelayNanos(long nowNanos, boolean hasTasks) {
    if (++windowPollCount >= WINDOW_POLL_COUNT_MIN && nowNanos - windowStartNanos >= WINDOW_NANOS) {
      finishWindow(nowNanos);
    }
    long delayNanos = hasTasks ? 0 : Math.max(0, lastPollNanos + intervalNanos - nowNanos);
    lastPollNanos = nowNanos + delayNanos;
    return delayNanos;
  }

  private void finishWindow(long nowNanos) {
    long cpuNanos = cpuClock.getAsLong();
    double utilization = (double) (cpuNanos - windowStartCpuNanos) / (nowNanos - windowStartNanos);
    double fraction =
        (utilization - UNPACED_UTILIZATION_MAX)
            / (FULLY_PACED_UTILIZATION - UNPACED_UTILIZATION_MAX);
    intervalNanos = (long) (INTERVAL_NANOS_MAX * Math.max(0, Math.min(1, fraction)));
    windowStartNanos = nowNanos;
    windowStartCpuNanos = cpuNanos;
    windowPollCount = 0;
  }
}
