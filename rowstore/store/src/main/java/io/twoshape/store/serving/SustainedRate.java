package io.twoshape.store.serving;

/**
 * The rate of rows, read or written, in the last second in which a shard kept up with its writes.
 * Its neighbors were served beside that load, so only the excess yields to them
 * (journal/hot-shard-collapse.md).
 */
final class SustainedRate {
  private static final long WINDOW_NANOS = 1_000_000_000;

  /** Lets a backlog drain while the earlier load continues. */
  private static final double HEADROOM_FACTOR = 1.25;

  private LoopBudget budget;
  private long windowStartNanos;
  private long windowRowCount;
  private boolean drained;
  private boolean refused;

  SustainedRate(long nowNanos) {
    budget = new LoopBudget(0, nowNanos);
    windowStartNanos = nowNanos;
  }

  /** Charges a queued write to what the shard's reads have left of the rate. */
  boolean tryCharge(int rowCount, long nowNanos) {
    return budget.tryCharge(rowCount, nowNanos);
  }

  void recordRead(boolean queueEmpty, long nowNanos) {
    recordRows(1, queueEmpty, nowNanos);
    budget.chargeRow(nowNanos);
  }

  void recordRefusal() {
    refused = true;
  }

  void recordRows(int rowCount, boolean queueEmpty, long nowNanos) {
    long elapsedNanos = nowNanos - windowStartNanos;
    if (elapsedNanos >= WINDOW_NANOS) {
      if (drained && !refused) {
        double rowsPerMilli =
            HEADROOM_FACTOR * (double) windowRowCount * 1e6 / (double) elapsedNanos;
        budget = new LoopBudget(rowsPerMilli, nowNanos);
      }
      windowStartNanos = nowNanos;
      windowRowCount = 0;
      drained = false;
      refused = false;
    }
    windowRowCount += rowCount;
    drained |= queueEmpty;
  }
}
