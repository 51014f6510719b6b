package io.twoshape.postgres.function;

/**
 * How a relation, variable or expression depends on the list of the table's columns.
 *
 * @param hasRow whether it contains all of them, without naming them
 * @param isExact whether it contains nothing else
 * @param isExpanded whether they are separate columns, and not one composite value
 */
record RowContent(boolean hasRow, boolean isExact, boolean isExpanded) {
  static final RowContent NONE = new RowContent(false, false, false);
  static final RowContent EXACT = new RowContent(true, true, false);

  /** Returns the content of something that is either this or {@code other}. */
  RowContent mergeWith(RowContent other) {
    return new RowContent(
        hasRow || other.hasRow, isExact && other.isExact, isExpanded || other.isExpanded);
  }

  RowContent withOtherColumns() {
    return mergeWith(NONE);
  }

  RowContent withExpansion(boolean expanded) {
    return new RowContent(hasRow, isExact, hasRow && expanded);
  }
}
