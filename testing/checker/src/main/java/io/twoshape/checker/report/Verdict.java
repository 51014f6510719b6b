package io.twoshape.checker.report;

import java.util.Locale;

/** What a history shows about one promise. */
public enum Verdict {
  PASS,
  VIOLATED,
  /** The checker found neither a valid order nor a proof that none exists. This is not a pass. */
  UNDECIDED,
  /** The history has no event that puts the promise to the test. */
  NOT_EXERCISED;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }
}
