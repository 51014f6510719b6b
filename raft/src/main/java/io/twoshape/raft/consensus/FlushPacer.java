package io.twoshape.raft.consensus;

/**
 * Derives the interval between a node's flushes from the round trip to its peers. More frames per
 * round trip gain little latency, and a network that is congested by them lengthens the interval
 * (journal/scale.md).
 */
final class FlushPacer {
  /** Bounds the interval, and the effect of a peer that was paused. */
  private static final long ROUND_TRIP_NANOS_MAX = 12_000_000;

  private static final int FRAMES_PER_ROUND_TRIP = 2;
  private static final int SMOOTHING_DIVISOR = 32;

  private long roundTripNanos;

  void addRoundTrip(long sampleNanos) {
    roundTripNanos +=
        (Math.clamp(sampleNanos, 0, ROUND_TRIP_NANOS_MAX) - roundTripNanos) / SMOOTHING_DIVISOR;
  }

  long getIntervalNanos() {
    return roundTripNanos / FRAMES_PER_ROUND_TRIP;
  }
}
