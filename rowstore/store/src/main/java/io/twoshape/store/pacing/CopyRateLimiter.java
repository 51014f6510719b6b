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

  /**
   * A standby on other machines costs this node's requests only the export. Their latency rises and
   * falls by more than this share explains, and a link cannot make up for its idle time.
   */
  private static final double REMOTE_THREAD_SHARE_MIN = 0.25;

  private final LongSupplier clock;
  private final LatencyGovernor governor;
  private long nextChunkNanos;
  private long intervalNanos;

  public CopyRateLimiter(LongSupplier clock, LatencyGovernor governor) {
    this.clock = clock;
    this.governor = governor;
    this.nextChunkNanos = clock.getAsLong();
  }

  /**
   * Returns how long a chunk of {@code byteCount} bytes must wait before it is sent. With {@code
   * sharedHost}, the standby uses this node's cores and disk.
   */
  public Duration reserveChunk(int byteCount, boolean sharedHost) {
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
    double bytesPerSecondMin =
        sharedHost ? 0 : REMOTE_THREAD_SHARE_MIN * EXCLUSIVE_BYTES_PER_THREAD_SECOND;
    double seconds =
        byteCount / Math.max(bytesPerSecondMin, bytesPerThreadSecond * governor.getThreadShare());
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
