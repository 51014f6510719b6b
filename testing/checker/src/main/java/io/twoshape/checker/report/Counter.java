package io.twoshape.checker.report;

import java.util.Locale;

/** A quantity that shows how far a history put the promises to the test. */
public enum Counter {
  KEYS,
  READS,
  WRITES,
  LOADED_ROWS,
  ACKNOWLEDGED_WRITES,
  UNANSWERED_WRITES,
  AUDITED_ROWS,
  FENCED_WRITES,
  BACKFILL_WRITES,
  SWITCH_WRITES,
  READS_AFTER_ROLLBACK,
  /**
   * The longest time from intended send to completion among the writes that overlap a cutover,
   * frozen clients excepted.
   */
  WORST_PAUSE_MICROS,
  EPOCHS_WITH_WRITES,
  AUDITS,
  SWITCHES,
  ROLLBACKS;

  /** Returns the value for two disjoint sets of keys together. */
  public long combineValues(long left, long right) {
    return switch (this) {
      case WORST_PAUSE_MICROS, EPOCHS_WITH_WRITES, AUDITS, SWITCHES, ROLLBACKS ->
          Math.max(left, right);
      default -> left + right;
    };
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
