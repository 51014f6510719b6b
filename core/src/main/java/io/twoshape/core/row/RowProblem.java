package io.twoshape.core.row;

/** Why a row of a migrating table needs an operator's attention. */
public enum RowProblem {
  /** The plan cannot translate the row, or its shapes disagree. */
  FAILED,
  /** A value of the source shape cannot be recovered from the target shape. */
  LOSSY,
  /** A text is kept whole in an unparsed column. */
  UNPARSED
}
