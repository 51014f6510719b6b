package io.twoshape.rpc.loop;

/**
 * Spaces out the socket polls of a busy loop. A thread that waits on a timer instead of its sockets
 * costs the senders no wake-up, and handles their messages in batches. A loop with few events polls
 * without delay (journal/transport-threading.md).
 */
final class PollPacer {
  static final long INTERVAL_NANOS = 300_000;
  static final long WINDOW_NANOS = 20_000_000;

  /** 8,000 a second. Below that, an interval would hold about two events. */
  static final int WINDOW_EVENT_COUNT_MIN = 160;

  private long windowStartNanos;
  private int windowEventCount;
  private long lastPollNanos;
  private boolean busy;

  PollPacer(long nowNanos) {
    windowStartNanos = nowNanos;
  }

  /** Returns how long to wait before the next poll. */
  long computeDelayNanos(long nowNanos, boolean hasTasks) {
    long elapsedNanos = nowNanos - windowStartNanos;
    if (elapsedNanos >= WINDOW_NANOS) {
      busy = windowEventCount * WINDOW_NANOS / elapsedNanos >= WINDOW_EVENT_COUNT_MIN;
      windowStartNanos = nowNanos;
      windowEventCount = 0;
    }
    long delayNanos =
        busy && !hasTasks ? Math.max(0, lastPollNanos + INTERVAL_NANOS - nowNanos) : 0;
    lastPollNanos = nowNanos + delayNanos;
    return delayNanos;
  }

  void addEvents(int eventCount) {
    windowEventCount += eventCount;
  }
}
