package io.twoshape.postgres.copy;

import io.twoshape.postgres.sql.SqlSession;
import java.util.Locale;
import java.util.Optional;

/**
 * The standby's row of twoshape.site_copy.
 *
 * @param snapshotName empty until the slot exists
 * @param snapshot the text of pg_current_snapshot()
 * @param slotLsn where the stream starts
 * @param pendingBytes what the copier has yet to read
 */
public record CopyState(
    Stage stage,
    String snapshotName,
    String snapshot,
    String slotLsn,
    long copiedBytes,
    long pendingBytes) {
  /** The copier ends the first stage, and the controller the others. */
  public enum Stage {
    LOADING,
    LOADED,
    SUBSCRIBED
  }

  /** Returns empty once the stream has caught up, and for a copy of an earlier release. */
  public static Optional<CopyState> readState(SqlSession standby) {
    return standby
        .queryRows(
            """
            SELECT stage, snapshot_name, snapshot, coalesce(slot_lsn, '0/0'),
              (SELECT sum((upper(pages) - lower(pages)) * page_bytes)
               FROM twoshape.copy_tables, unnest(copied_pages) AS pages),
              (SELECT sum((upper(pages) - lower(pages)) * page_bytes)
               FROM twoshape.copy_tables, twoshape.list_pending_pages(copy_tables) AS pages)
            FROM twoshape.site_copy, twoshape.control WHERE copy_id IS NOT NULL
            """,
            row ->
                new CopyState(
                    Stage.valueOf(row.getString(1).toUpperCase(Locale.ROOT)),
                    row.getString(2),
                    row.getString(3),
                    row.getString(4),
                    row.getLong(5),
                    row.getLong(6)))
        .stream()
        .findFirst();
  }
}
