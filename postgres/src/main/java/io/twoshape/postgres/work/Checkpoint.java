package io.twoshape.postgres.work;

import io.twoshape.postgres.sql.SqlSession;
import java.util.List;
import java.util.Optional;

/**
 * A job's row of twoshape.checkpoints, from which a later term continues its scan. Whatever voids
 * the rows that a scan has checked deletes that row, and the scan then stores no further position.
 *
 * @param scanKey names the scan, and everything that its result depends on
 */
record Checkpoint(String job, String scanKey, long term) {
  /**
   * How far a scan without a mismatch has come.
   *
   * @param passes the passes that remain; empty once the scan is done
   * @param cursor the first pass's position; empty at its start
   */
  record Position(List<String> passes, List<String> cursor, Findings findings) {}

  private static final String IS_CURRENT_TERM = "(SELECT term FROM twoshape.control) <= ?";

  /** Returns empty unless the last position was stored with {@code dropCounts}. */
  Optional<Position> findPosition(SqlSession session, String dropCounts) {
    return session
        .queryRows(
            """
            SELECT passes, pass_cursor, checked_count, unparsed_count, lossy_count
            FROM twoshape.checkpoints WHERE job = ? AND scan_key = ? AND drop_counts = ?
            """,
            row ->
                new Position(
                    SqlSession.readTexts(row, 1),
                    SqlSession.readTexts(row, 2),
                    new Findings(row.getLong(3), row.getLong(4), row.getLong(5), "")),
            job,
            scanKey,
            dropCounts)
        .stream()
        .findFirst();
  }

  /** Replaces the job's previous scan. */
  void startScan(SqlSession session, List<String> passes) {
    deleteScan(session);
    session.execute(
        "INSERT INTO twoshape.checkpoints (job, scan_key, passes, drop_counts) SELECT ?, ?, ?, '' WHERE "
            + IS_CURRENT_TERM,
        job,
        scanKey,
        passes,
        term);
  }

  /** A crash that loses this commit only makes the scan repeat some rows. */
  void storePosition(SqlSession session, Position position, String dropCounts) {
    session.execute(
        """
        SELECT set_config('synchronous_commit', 'off', true);
        UPDATE twoshape.checkpoints
        SET drop_counts = ?, passes = ?, pass_cursor = ?, checked_count = ?, unparsed_count = ?, lossy_count = ?
        WHERE job = ? AND scan_key = ? AND
        """
            + IS_CURRENT_TERM,
        dropCounts,
        position.passes(),
        position.cursor(),
        position.findings().checkedCount(),
        position.findings().unparsedCount(),
        position.findings().lossyCount(),
        job,
        scanKey,
        term);
  }

  void deleteScan(SqlSession session) {
    session.execute(
        "DELETE FROM twoshape.checkpoints WHERE job = ? AND " + IS_CURRENT_TERM, job, term);
  }
}
