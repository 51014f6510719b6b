package io.twoshape.store.pacing;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Spaces the chunks of a node's outbound site copies evenly. The standby's replicas store each
 * chunk as it arrives, so this paces their work too.
 */
public final class CopyRateLimiter {
  /** Ends a busy node's copies before its rewrites, since verification waits for both. */
  private static final double SHARED_BYTES_PER_THREAD_SECOND = 45e6;

  /** About what one thread exports and compresses. */
  private static final double EXCLUSIVE_BYTES_PER_THREAD_SECOND = 110e6;

  private final LongSupplier clock;
  private final LatencyGovernor governor;
  private long nextChunkNanos;
  private long intervalNanos;

  public CopyRateLimiter(LongSupplier clock, LatencyGovernor governor) {
    this.clock = clock;
    this.governor = governor;
    this.nextChunkNanos = clock.getAsLong();
  }

  /** Returns how long a chunk of {@code byteCount} bytes must wait before it is sent. */
  public Duration reserveChunk(int byteCount) {
    governor.recordWork();
    if (!governor.isLimiting()) {
      return Duration.ZERO;
    }
    long nowNanos = clock.getAsLong();
    long delayNanos = Math.max(0, nextChunkNanos - nowNanos);
    double bytesPerThreadSecond =
        governor.hasRunningSteps()
            ? SHARED_BYTES_PER_THREAD_SECOND
            : EXCLUSIVE_BYTES_PER_THREAD_SECOND;
    double seconds = byteCount / (bytesPerThreadSecond * governor.getThreadShare());
    intervalNanos = (long) (seconds * 1e9);
    nextChunkNanos = nowNanos + delayNanos + intervalNanos;
    return Duration.ofNanos(delayNanos);
  }

  /**
   * Returns whether copies reach at least half of a limited rate, so CPU time is scarcer than the
   * link.
   */
  public boolean isBottleneck() {
    return clock.getAsLong() - nextChunkNanos < intervalNanos;
  }
}
