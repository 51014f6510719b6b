package io.twoshape.server.http;

import java.util.concurrent.atomic.AtomicLong;

/**
 * The memory that the large bodies, or the other retained input, of all connections share. It is
 * thread-safe.
 */
final class BodyBudget {
  /** The connection limit already bounds the total of shorter bodies. */
  private static final int EXEMPT_BYTES_MAX = 4 << 10;

  private final long bytesMax;
  private final AtomicLong usedBytes = new AtomicLong();

  BodyBudget(long bytesMax) {
    this.bytesMax = bytesMax;
  }

  static boolean isExempt(long bodyBytes) {
    return bodyBytes <= EXEMPT_BYTES_MAX;
  }

  boolean hasCapacity(long bodyBytes) {
    return isExempt(bodyBytes) || usedBytes.get() < bytesMax;
  }

  void reserveBytes(long bodyBytes) {
    if (!isExempt(bodyBytes)) {
      usedBytes.addAndGet(bodyBytes);
    }
  }

  void releaseBytes(long bodyBytes) {
    if (!isExempt(bodyBytes)) {
      usedBytes.addAndGet(-bodyBytes);
    }
  }
}
