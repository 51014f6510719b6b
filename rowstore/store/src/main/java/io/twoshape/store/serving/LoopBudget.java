package io.twoshape.store.serving;

/** A token bucket for the rows that one shard may read or write on the event loop without delay. */
final class LoopBudget {
  /** Covers the backlog of a collection or a cutover. */
  static final int BURST_MILLIS = 16;

  private final double rowsPerMilli;
  private double balance;
  private long refillNanos;

  LoopBudget(double rowsPerMilli, long nowNanos) {
    this.rowsPerMilli = rowsPerMilli;
    balance = BURST_MILLIS * rowsPerMilli;
    refillNanos = nowNanos;
  }

  /** Charges {@code rowCount} rows, even beyond the balance, unless less than one is left. */
  boolean tryCharge(int rowCount, long nowNanos) {
    refillBalance(nowNanos);
    if (balance < 1) {
      return false;
    }
    balance -= rowCount;
    return true;
  }

  /** Charges one row that cannot wait, up to a debt of one burst. */
  void chargeRow(long nowNanos) {
    refillBalance(nowNanos);
    balance = Math.max(-BURST_MILLIS * rowsPerMilli, balance - 1);
  }

  private void refillBalance(long nowNanos) {
    double refill = (nowNanos - refillNanos) * 1e-6 * rowsPerMilli;
    balance = Math.min(BURST_MILLIS * rowsPerMilli, balance + refill);
    refillNanos = nowNanos;
  }
}
