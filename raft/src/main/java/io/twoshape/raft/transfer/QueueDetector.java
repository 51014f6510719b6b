package io.twoshape.raft.transfer;

/**
 * Detects a standing queue on the path to one node, from the round trips of polls. A poll waits
 * behind the chunks in the network, but unlike a chunk's receipt not for the receiver's disk.
 */
final class QueueDetector {
  /** {@link CongestionWindow} keeps the delay on a saturated link at up to 40-90 ms. */
  private static final long QUEUEING_DELAY_NANOS_MIN = 25_000_000;

  /** A busy event loop delays single polls too. */
  private static final int DELAYED_POLL_COUNT_MIN = 4;

  private long roundTripNanosMin = Long.MAX_VALUE;

  /** The recent delayed polls less the recent prompt ones. */
  private int delayedPollCount;

  /** Starved cores delay polls as well, so a delay counts only while {@code bothEndsIdle}. */
  void addRoundTrip(long roundTripNanos, boolean bothEndsIdle) {
    roundTripNanosMin = Math.min(roundTripNanosMin, roundTripNanos);
    boolean delayed =
        bothEndsIdle && roundTripNanos - roundTripNanosMin >= QUEUEING_DELAY_NANOS_MIN;
    delayedPollCount =
        Math.clamp(delayedPollCount + (delayed ? 1L : -1L), 0, 2 * DELAYED_POLL_COUNT_MIN);
  }

  boolean hasStandingQueue() {
    return delayedPollCount >= DELAYED_POLL_COUNT_MIN;
  }
}
