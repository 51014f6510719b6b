package io.twoshape.postgres.work;

import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.ShardTerm;
import java.util.List;
import java.util.Optional;

/**
 * A job's row of twoshape.checkpoints, from which a later term continues its scan. Whatever voids
 * the rows that a scan has checked deletes that row, and the scan then stores no further position.
 *
 * @param scanKey names the scan, and everything that its result depends on
 */
record Checkpoint(String job, String scanKey, ShardTerm term) {
  /**
   * How far a scan without a mismatch has come.
   *
   * @param passes the passes that remain; empty once the scan is done
   * @param cursor the first pass's position; empty at its start
   */
  record Position(List<String> passes, List<String> cursor, Findings findings) {}

  private static final String IS_CURRENT_TERM = "(SELECT term FROM twoshape.control) <= ?";

  Optional<Position> findPosition(SqlSession session) {
    return session
        .queryRows(
            """
            SELECT passes, pass_cursor, checked_count, unparsed_count, lossy_count
            FROM twoshape.checkpoints WHERE job = ? AND scan_key = ?
            """,
            row ->
                new Position(
                    SqlSession.readTexts(row, 1),
                    SqlSession.readTexts(row, 2),
                    new Findings(row.getLong(3), row.getLong(4), row.getLong(5), "")),
            job,
            scanKey)
        .stream()
        .findFirst();
  }

  /** Replaces the job's previous scan. */
  void startScan(SqlSession session, List<String> passes) {
    deleteScan(session);
    session.execute(
        term.formatJobFence()
            + "INSERT INTO twoshape.checkpoints (job, scan_key, passes) SELECT ?, ?, ? WHERE "
            + IS_CURRENT_TERM,
        job,
        scanKey,
        passes,
        term.term());
  }

  /** A crash that loses this commit only makes the scan repeat some rows. */
  void storePosition(SqlSession session, Position position) {
    session.execute(
        term.formatJobFence()
            + """
        SELECT set_config('synchronous_commit', 'off', true);
        UPDATE twoshape.checkpoints
        SET passes = ?, pass_cursor = ?, checked_count = ?, unparsed_count = ?, lossy_count = ?
        WHERE job = ? AND scan_key = ? AND
        """
            + IS_CURRENT_TERM,
        position.passes(),
        position.cursor(),
        position.findings().checkedCount(),
        position.findings().unparsedCount(),
        position.findings().lossyCount(),
        job,
        scanKey,
        term.term());
  }

  void deleteScan(SqlSession session) {
    session.execute(
        term.formatJobFence()
            + "DELETE FROM twoshape.checkpoints WHERE job = ? AND "
            + IS_CURRENT_TERM,
        job,
        term.term());
  }
}
