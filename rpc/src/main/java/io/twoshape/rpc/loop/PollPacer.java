package io.twoshape.rpc.loop;

/**
 * Spaces out the socket polls of a loop that handles many requests. A thread that waits on a timer
 * costs the senders no wake-up, and handles their messages in batches. That pays only if a poll
 * finds several requests, so the interval follows their rate. CPU use is no measure of it, because
 * wake-ups keep a lightly loaded thread half busy too (journal/request-latency.md).
 */
final class PollPacer {
  static final long SOCKET_INTERVAL_NANOS_MAX = 600_000;

  /** A request passes the protocol loop three times, and reaches it in a batch already. */
  static final long HAND_OFF_INTERVAL_NANOS_MAX = 250_000;

  static final long WINDOW_NANOS = 50_000_000;
  private static final double UNPACED_EVENTS_PER_SECOND_MAX = 8_000;
  private static final double FULLY_PACED_EVENTS_PER_SECOND = 18_000;

  private long windowStartNanos;
  private long socketReadCount;
  private long handOffCount;
  private long intervalNanos;
  private long lastPollNanos;

  PollPacer(long nowNanos) {
    windowStartNanos = nowNanos;
    lastPollNanos = nowNanos;
  }

  void countSocketRead() {
    socketReadCount++;
  }

  void countHandOffs(int requestCount) {
    handOffCount += requestCount;
  }

  /** Returns how long to wait before the next poll. */
  long computeDelayNanos(long nowNanos, boolean hasTasks) {
    if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
      finishWindow(nowNanos);
    }
    long delayNanos = hasTasks ? 0 : Math.max(0, lastPollNanos + intervalNanos - nowNanos);
    lastPollNanos = nowNanos + delayNanos;
    return delayNanos;
  }

  private void finishWindow(long nowNanos) {
    intervalNanos =
        (long)
            Math.max(
                SOCKET_INTERVAL_NANOS_MAX * computeLoadFraction(socketReadCount, nowNanos),
                HAND_OFF_INTERVAL_NANOS_MAX * computeLoadFraction(handOffCount, nowNanos));
    windowStartNanos = nowNanos;
    socketReadCount = 0;
    handOffCount = 0;
  }

  private double computeLoadFraction(long eventCount, long nowNanos) {
    double eventsPerSecond = eventCount * 1e9 / (nowNanos - windowStartNanos);
    double fraction =
        (eventsPerSecond - UNPACED_EVENTS_PER_SECOND_MAX)
            / (FULLY_PACED_EVENTS_PER_SECOND - UNPACED_EVENTS_PER_SECOND_MAX);
    return Math.max(0, Math.min(1, fraction));
  }
}
