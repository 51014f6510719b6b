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
 * @param revisionCount the revisions that {@code row} reflects
 * @param explainedRevisionCount the most revisions that may have preceded {@code version}
 */
record Prefix(
    int groupCount,
    int absenceCount,
    @Nullable RowState row,
    long version,
    boolean versionKnown,
    int revisionCount,
    int explainedRevisionCount) {
  Prefix withoutVersionBound() {
    return versionKnown
        ? this
        : new Prefix(
            groupCount, absenceCount, row, 0, false, revisionCount, explainedRevisionCount);
  }

  /** Returns this prefix after one more revision. */
  Prefix withRevision(@Nullable RowState revised, long newVersion, boolean newVersionKnown) {
    return new Prefix(
        groupCount,
        absenceCount,
        revised,
        newVersion,
        newVersionKnown,
        revisionCount + 1,
        Math.max(revisionCount + 1, explainedRevisionCount));
  }

  boolean canHaveVersion(long candidate) {
    return row != null && (versionKnown ? candidate == version : candidate >= version);
  }
}
