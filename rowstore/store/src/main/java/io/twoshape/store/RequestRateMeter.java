package io.twoshape.store;

import io.twoshape.store.control.ControlMessage;

/** Measures one shard's request rate over consecutive windows. */
final class RequestRateMeter {
  static final long WINDOW_NANOS = 3_000_000_000L;

  private long windowStartNanos;
  private long requestCount;
  private long requestsPerSecond = ControlMessage.RATE_UNKNOWN;

  RequestRateMeter(long nowNanos) {
    windowStartNanos = nowNanos;
  }

  void countRequest() {
    requestCount++;
  }

  /** Ends the window if it is due, and returns the rate in the last complete one. */
  long sampleRequestsPerSecond(long nowNanos) {
    long elapsedNanos = nowNanos - windowStartNanos;
    if (elapsedNanos >= WINDOW_NANOS) {
      requestsPerSecond = Math.round(requestCount * 1e9 / elapsedNanos);
      requestCount = 0;
      windowStartNanos = nowNanos;
    }
    return requestsPerSecond;
  }
}
