package io.twoshape.postgres.work;

import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.Orders;
import java.util.List;
import java.util.Objects;

/**
 * The row of twoshape.progress, from which any term and either site continues, and the sizes of the
 * tables.
 *
 * @param attempt the attempt that the conversion's scan belongs to
 * @param tableIndex the index of the scanned table in {@link Orders#listMigratingTables}
 * @param copyVerified whether a clean verification has compared the current copy
 */
public record Progress(
    long attempt,
    int tableIndex,
    List<String> lastKey,
    boolean scanned,
    long scannedCount,
    long lostRaceCount,
    long verificationId,
    long lossyCount,
    boolean copyVerified,
    long rowCount,
    long byteCount) {
  static final Progress UNKNOWN = new Progress(0, 0, List.of(), false, 0, 0, 0, 0, false, 0, 0);

  static Progress read(SqlSession session) {
    return session
        .queryRows(
            """
            SELECT attempt, last_key, is_scanned, scanned_count, lost_race_count, verification_id, lossy_count, verified_copy_id = copy_id, sizes.*, table_index
            FROM twoshape.progress, twoshape.control, (
              SELECT sum(greatest(reltuples::bigint, pg_stat_get_live_tuples(oid))), sum(relpages::bigint) * current_setting('block_size')::int
              FROM twoshape.user_relations JOIN pg_class USING (oid, relkind) WHERE relkind = 'r') AS sizes
            """,
            row ->
                new Progress(
                    row.getLong(1),
                    row.getInt("table_index"),
                    SqlSession.readTexts(row, 2),
                    row.getBoolean(3),
                    row.getLong(4),
                    row.getLong(5),
                    row.getLong(6),
                    row.getLong(7),
                    row.getBoolean(8),
                    row.getLong(9),
                    row.getLong(10)))
        .getFirst();
  }

  /** Returns whether the running attempt, if there is one, has scanned all of its tables. */
  public boolean isScanned(Orders orders) {
    return orders.listMigratingTables().stream()
        .map(table -> Objects.requireNonNull(table.migration()))
        .allMatch(migration -> migration.attempt() == attempt && scanned);
  }
}
