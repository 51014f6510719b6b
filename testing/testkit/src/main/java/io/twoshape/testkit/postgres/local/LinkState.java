package io.twoshape.testkit.postgres.local;

import io.twoshape.core.cluster.Site;
import io.twoshape.rpc.emulation.LinkConditions;

/** The link's current conditions, and the bandwidth that its streams share. It is thread-safe. */
final class LinkState {
  /** How much unused bandwidth a stream may take at once. */
  private static final long BURST_NANOS = 10_000_000;

  private volatile long delayNanos;
  private volatile boolean cut;
  private double bytesPerNano;
  private double availableBytes;
  private long refillNanos = System.nanoTime();

  synchronized void setConditions(LinkConditions conditions) {
    delayNanos = conditions.roundTripMicros() * 500;
    bytesPerNano = conditions.replicationBitsPerSecond() / 8e9;
    cut =
        conditions.cuts().stream()
            .anyMatch(
                cut ->
                    cut.fromNodeIds().contains(LinkConditions.getClientsId(Site.A))
                        && cut.toNodeIds().contains(LinkConditions.getClientsId(Site.B)));
  }

  /** Returns the delay in one direction. */
  long getDelayNanos() {
    return delayNanos;
  }

  boolean isCut() {
    return cut;
  }

  /** Takes up to {@code byteCount} bytes of the replication bandwidth, and returns how many. */
  synchronized int takeBandwidth(int byteCount) {
    if (bytesPerNano == 0) {
      return byteCount;
    }
    long nowNanos = System.nanoTime();
    availableBytes =
        Math.min(
            availableBytes + (nowNanos - refillNanos) * bytesPerNano,
            Math.max(1, BURST_NANOS * bytesPerNano));
    refillNanos = nowNanos;
    int takenCount = (int) Math.min(byteCount, availableBytes);
    availableBytes -= takenCount;
    return takenCount;
  }
}
