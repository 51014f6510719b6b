package io.twoshape.raft.transfer;

/**
 * Limits a transfer's unacknowledged chunks by the queueing delay that they cause. Heartbeats wait
 * in the same network queues, so a full window on a slow path would start an election
 * (journal/scale.md).
 */
final class CongestionWindow {
  /** The limit within a site, where a queue delays heartbeats. */
  private static final long LOCAL_DELAY_NANOS_MAX = 40_000_000;

  /**
   * The limit on a long path. A round trip includes the time of both event loops and of the
   * receiver's write, which reaches the local limit on busy machines
   * (journal/copy-at-link-rate.md).
   */
  private static final long REMOTE_DELAY_NANOS_MAX = 90_000_000;

  private static final int DELAY_PER_ROUND_TRIP_MAX = 3;

  /** A queue delays every chunk, and a stall of either node only those that are in flight. */
  private static final int DELAYED_CHUNK_COUNT_MIN = 6;

  private long roundTripNanosMin = Long.MAX_VALUE;
  private double chunkCount = 1;
  private int delayedChunkCount;

  int getChunkCount() {
    return (int) chunkCount;
  }

  void addRoundTrip(long roundTripNanos) {
    roundTripNanosMin = Math.min(roundTripNanosMin, roundTripNanos);
    long delayNanosMax =
        Math.clamp(
            DELAY_PER_ROUND_TRIP_MAX * roundTripNanosMin,
            LOCAL_DELAY_NANOS_MAX,
            REMOTE_DELAY_NANOS_MAX);
    if (roundTripNanos - roundTripNanosMin <= delayNanosMax) {
      delayedChunkCount = 0;
      chunkCount += 1 / chunkCount;
    } else if (++delayedChunkCount % DELAYED_CHUNK_COUNT_MIN == 0) {
      chunkCount /= 2;
    }
    chunkCount = Math.clamp(chunkCount, 2, TransferMessage.WINDOW_CHUNKS);
  }
}
