package io.twoshape.raft.consensus;

/**
 * Detects that a node is behind on its client requests. Raft's messages overtake those, so their
 * delay does not show it (journal/node-behind-on-requests.md).
 */
final class RequestBacklog {
  /** A collection or a batch of requests causes a shorter backlog. */
  private static final long BACKLOG_NANOS_MIN = 100_000_000;

  /** Longer than the backlog of a cutover or an election. */
  private static final long SUSTAINED_NANOS = 2_000_000_000;

  /** Bounds the weight of one stall, and the balance above {@link #SUSTAINED_NANOS}. */
  private static final long SAMPLE_NANOS_MAX = 500_000_000;

  private long sampleNanos;
  private boolean waiting;

  /** The time with a backlog less the time without, since a saturated node catches up briefly. */
  private long balanceNanos;

  RequestBacklog(long nowNanos) {
    sampleNanos = nowNanos;
  }

  void addSample(long backlogNanos, long nowNanos) {
    long elapsedNanos = Math.min(nowNanos - sampleNanos, SAMPLE_NANOS_MAX);
    sampleNanos = nowNanos;
    waiting = backlogNanos > BACKLOG_NANOS_MIN;
    balanceNanos =
        Math.clamp(
            balanceNanos + (waiting ? elapsedNanos : -elapsedNanos),
            0,
            SUSTAINED_NANOS + SAMPLE_NANOS_MAX);
  }

  boolean isRecent() {
    return balanceNanos > 0;
  }

  /** Returns whether requests wait now, and have mostly done so for seconds. */
  boolean isSustained() {
    return waiting && balanceNanos >= SUSTAINED_NANOS;
  }
}
