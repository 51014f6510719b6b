package io.twoshape.raft;

/**
 * A group that has lost its log can be replaced by a new <em>incarnation</em> under the same id.
 * Each incarnation has its own range of terms, so every message and entry names its incarnation,
 * and no disk of an earlier one can join a later one (journal/standby-recreation.md).
 */
public final class Incarnations {
  private static final long TERM_COUNT = 1_000_000_000;

  private Incarnations() {}

  public static long computeIncarnation(long term) {
    return term / TERM_COUNT;
  }

  public static long computeFirstTerm(long incarnation) {
    return incarnation * TERM_COUNT;
  }
}
