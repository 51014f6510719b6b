package io.twoshape.checker.report;

import java.util.List;
import java.util.Locale;

/**
 * One contradiction in a history.
 *
 * @param explanation names keys, versions, clients and times, never column values
 */
public record Violation(Kind kind, List<Promise> promises, String explanation) {
  /** The most specific description that fits the evidence. */
  public enum Kind {
    LOST_WRITE,
    STALE_READ,
    VERSION_ORDER,
    DUPLICATE_VERSION,
    WRONG_VALUE,
    DIVERGING_SHAPES,
    OVERWRITTEN_VALUE,
    WRONG_PRECONDITION,
    INVALID_ROW_ACCEPTED,
    DOUBLE_APPLY,
    REFUSED_WRITE_APPLIED,
    RESURRECTED_ROW,
    MISSING_ROW,
    EXTRA_ROW,
    UNKNOWN_VERSION,
    SHAPE_UNREADABLE,
    TWO_WRITABLE_SITES,
    STALE_EPOCH_ACCEPTED,
    RETIRED_SHAPE_ACCEPTED,
    LONG_PAUSE;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }
  }

  @Override
  public String toString() {
    return kind + " " + promises + ": " + explanation;
  }
}
