package io.twoshape.orchestrator;

import io.twoshape.core.runtime.EventLoop;
import java.time.Duration;

/**
 * Tracks whether the caller of the current goal still polls for its result. This is not in the
 * control log, so a new leader needs a poll of its own.
 */
final class CallerLease {
  // A long poll outlasts a killed caller, so only a poll's arrival counts, and only briefly.
  private static final Duration CONFIRMATION_AGE_MAX = Duration.ofMillis(100);
  private static final Duration DETACH_TIMEOUT = Duration.ofSeconds(10);

  private final EventLoop loop;
  private String requestId = "";
  private long lastPollNanos;
  private boolean polled;

  CallerLease(EventLoop loop) {
    this.loop = loop;
  }

  /** Starts the detach timeout, unless {@code goalRequestId} is already tracked. */
  void trackRequest(String goalRequestId) {
    if (!goalRequestId.equals(requestId)) {
      requestId = goalRequestId;
      lastPollNanos = loop.nanoTime();
      polled = false;
    }
  }

  void recordPoll(String polledRequestId) {
    if (polledRequestId.equals(requestId)) {
      lastPollNanos = loop.nanoTime();
      polled = true;
    }
  }

  /** Returns whether an irreversible step may be proposed now. */
  boolean isConfirming() {
    return polled && loop.nanoTime() - lastPollNanos < CONFIRMATION_AGE_MAX.toNanos();
  }

  boolean isDetached() {
    return loop.nanoTime() - lastPollNanos >= DETACH_TIMEOUT.toNanos();
  }
}
