package io.twoshape.postgres.copy;

import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import java.util.List;

/** The pages from {@code start} until before {@code end} of one table at the primary. */
record PageRange(Table table, long start, long end) {
  /** A worker holds one row at a time. The subscription copies a table that has a larger one. */
  private static final long ROW_BYTES_MAX = 16 << 20;

  /** A row of twoshape.copy_tables. */
  record Table(
      long sourceId,
      String name,
      long filenode,
      String columns,
      String options,
      String rowSize,
      long pageBytes) {}

  /** The driver's tables come first, so that they are finished if the snapshot is lost. */
  static List<PageRange> listPending(SqlSession standby) {
    return standby.queryRows(
        """
        SELECT source_id, name, filenode, array_to_string(columns, ', '),
          CASE WHEN is_binary THEN 'FORMAT binary' ELSE format('ENCODING %L', getdatabaseencoding()) END,
          row_size, page_bytes, lower(pages), upper(pages)
        FROM twoshape.copy_tables, twoshape.list_pending_pages(copy_tables) AS pages
        ORDER BY name ^@ 'twoshape.' DESC, page_count * page_bytes DESC, name, pages
        """,
        row ->
            new PageRange(
                new Table(
                    row.getLong(1),
                    row.getString(2),
                    row.getLong(3),
                    row.getString(4),
                    row.getString(5),
                    row.getString(6),
                    row.getLong(7)),
                row.getLong(8),
                row.getLong(9)));
  }

  /**
   * Copies the rows, returns their number, and leaves both transactions open. After a failure, the
   * caller must close both sessions.
   */
  long copyRows(CopySnapshot snapshot, SqlSession primary, SqlSession standby) {
    primary.execute(
        snapshot.formatBegin()
            + "SET LOCAL enable_seqscan = off; SET LOCAL max_parallel_workers_per_gather = 0; "
            + "SELECT twoshape.lock_source_table(%s, %s)"
                .formatted(Sql.quoteText(table.name), table.filenode));
    // A crash loses the rows together with the record of their pages.
    standby.execute(
        """
        BEGIN; SET LOCAL synchronous_commit = off; SET LOCAL array_nulls = on; SET LOCAL xmloption = content;
        SET CONSTRAINTS ALL IMMEDIATE; SELECT twoshape.lock_target_table(%s)
        """
            .formatted(table.sourceId));
    return primary.copyRows(formatRead(), standby, formatWrite());
  }

  /** Ends the transactions of {@link #copyRows}, unless {@code fence} fails. */
  void commitRows(SqlSession primary, SqlSession standby, String fence) {
    standby.execute(
        fence
            + "SELECT twoshape.record_pages(%s, '[%s,%s)'); COMMIT"
                .formatted(table.sourceId, start, end));
    primary.execute("COMMIT");
  }

  private String formatRead() {
    return """
        COPY (SELECT %s FROM ONLY %s WHERE ctid >= '(%s,0)' AND ctid < '(%s,0)'
          AND CASE WHEN %s > %s THEN twoshape.refuse_large_row() ELSE true END) TO STDOUT (%s)
        """
        .formatted(
            table.columns, table.name, start, end, table.rowSize, ROW_BYTES_MAX, table.options);
  }

  private String formatWrite() {
    return "COPY %s %s FROM STDIN (%s)"
        .formatted(
            table.name, table.columns.isEmpty() ? "" : "(" + table.columns + ")", table.options);
  }
}
