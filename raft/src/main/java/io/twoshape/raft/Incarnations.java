package io.twoshape.raft;

import java.time.Instant;

/**
 * A group that has lost its log can be replaced by a new <em>incarnation</em> under the same id.
 * Each incarnation has its own range of terms, so every message and entry names its incarnation,
 * and no disk of an earlier one can join a later one (journal/standby-recreation.md).
 */
public final class Incarnations {
  private static final long TERM_COUNT = 1_000_000_000;

  private static final long CLOCK_ORIGIN_MILLIS =
      Instant.parse("2026-01-01T00:00:00Z").toEpochMilli();

  /** Leaves a tenth of the first incarnation's terms for elections. */
  private static final long CLOCK_TERM_MAX = TERM_COUNT / 10 * 9;

  private Incarnations() {}

  /**
   * Returns a term of the first incarnation that rises each second, or 0 if {@code timeMillis} is
   * out of range.
   */
  public static long computeClockTerm(long timeMillis) {
    long term = (timeMillis - CLOCK_ORIGIN_MILLIS) / 1000;
    return term < 0 || term > CLOCK_TERM_MAX ? 0 : term;
  }

  public static long computeIncarnation(long term) {
    return term / TERM_COUNT;
  }

  public static long computeFirstTerm(long incarnation) {
    return incarnation * TERM_COUNT;
  }
}
