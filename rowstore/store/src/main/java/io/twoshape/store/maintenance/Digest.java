package io.twoshape.store.maintenance;

import io.twoshape.core.driver.FailedRows;

/**
 * A replica's rows at one position.
 *
 * @param untranslatable the rows that the plan cannot translate
 * @param inconsistent the other rows that are unconverted, and those whose shapes disagree
 */
public record Digest(
    long position,
    boolean complete,
    long rowCount,
    long hash,
    long unparsedCount,
    long lossyCount,
    FailedRows untranslatable,
    FailedRows inconsistent) {
  boolean matches(Digest other) {
    return rowCount == other.rowCount && hash == other.hash;
  }
}
