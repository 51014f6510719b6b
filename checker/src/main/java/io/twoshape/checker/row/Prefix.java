package io.twoshape.checker.row;

import io.twoshape.checker.model.RowState;
import org.jspecify.annotations.Nullable;

/**
 * The state after a prefix of a linearization.
 *
 * @param groupCount the version groups in the prefix
 * @param absenceCount the absences in the prefix, which are the ones sent first
 * @param row null if the row does not exist
 * @param version the version of the last write if {@code versionKnown}, otherwise a lower bound
 * @param discardCount the discards that {@code row} reflects
 */
record Prefix(
    int groupCount,
    int absenceCount,
    @Nullable RowState row,
    long version,
    boolean versionKnown,
    int discardCount) {
  Prefix withoutVersionBound() {
    return versionKnown ? this : new Prefix(groupCount, absenceCount, row, 0, false, discardCount);
  }

  boolean canHaveVersion(long candidate) {
    return row != null && (versionKnown ? candidate == version : candidate >= version);
  }
}
