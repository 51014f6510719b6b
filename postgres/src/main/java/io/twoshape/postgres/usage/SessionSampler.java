package io.twoshape.postgres.usage;

import io.twoshape.core.driver.ShapeUsage;
import io.twoshape.core.schema.Shape;
import io.twoshape.core.schema.Table;
import io.twoshape.postgres.shape.ChangedNames;
import io.twoshape.postgres.shape.RetiredNames;
import io.twoshape.postgres.shape.ShapeLayout;
import io.twoshape.postgres.sql.SqlSession;
import java.util.ArrayList;
import java.util.List;

/**
 * Samples the applications' sessions: the latest statement of each, and the locks that it holds.
 */
final class SessionSampler {
  /** A parallel worker repeats its leader's text, and locks the table without the view. */
  private static final String CLIENTS =
      """
      SELECT pid, state, state_change, query,
             concat(usename, '@', coalesce(host(client_addr), 'local'), ' ' || nullif(application_name, '')) AS client
      FROM pg_stat_activity
      WHERE datname = current_database() AND usename IS NOT NULL AND leader_pid IS NULL
        AND backend_type IS DISTINCT FROM 'parallel worker'
        AND application_name !~ '^(twoshape|pg_dump|pg_restore|pg_[0-9]+_sync_)'
      """;

  /** An idle session still shows its last statement, also one that began after the last sample. */
  private static final String STATEMENTS =
      """
      SELECT statement_timestamp()::text, client, query, query = '<insufficient privilege>'
      FROM (SELECT) AS one_row LEFT JOIN (%s) AS clients
        ON state = 'active' OR state_change >= ?::timestamptz OR query = '<insufficient privilege>'
      """
          .formatted(CLIENTS);

  /**
   * A query through the view locks it as well as the table. A foreign key's check and a query
   * through another view lock the table too, but they still work after contract.
   */
  private static final String LOCK_HOLDERS =
      """
      WITH shape (table_id, view_id) AS (SELECT to_regclass(?), to_regclass(?)),
      locks AS (
        SELECT pid, mode, coalesce(pg_partition_root(relation), relation) AS relation FROM pg_locks
        WHERE database = (SELECT oid FROM pg_database WHERE datname = current_database())
          AND mode IN ('AccessShareLock', 'RowShareLock', 'RowExclusiveLock')),
      related AS (
        SELECT unnest(ARRAY[conrelid, confrelid])
        FROM shape JOIN pg_constraint ON contype = 'f' AND table_id IN (conrelid, confrelid)),
      views AS (
        SELECT ev_class FROM shape JOIN pg_depend ON refclassid = 'pg_class'::regclass AND refobjid = table_id
        JOIN pg_rewrite ON classid = 'pg_rewrite'::regclass AND objid = oid),
      holders AS (
        SELECT pid, bool_or(relation = view_id) AS uses_view FROM shape, locks GROUP BY pid
        HAVING bool_or(relation = view_id)
          OR bool_or(relation = table_id) AND NOT bool_or(relation IN (TABLE views))
            AND (bool_or(relation = table_id AND mode = 'AccessShareLock')
              OR NOT bool_or(mode = 'RowExclusiveLock' AND relation <> table_id AND relation IN (TABLE related))))
      SELECT DISTINCT client, uses_view FROM holders JOIN (%s) AS clients USING (pid) WHERE uses_view OR ?
      """
          .formatted(CLIENTS);

  private static final String HIDDEN_SESSIONS =
      "sessions whose statements the role in the URL cannot see without pg_read_all_stats";

  private String sampleTime = "infinity";

  /** Returns the statements that have run since the previous call, at most one per session. */
  List<ShapeUsage> sampleStatements(SqlSession session, List<ShapeNames> tables) {
    List<ShapeUsage> usages = new ArrayList<>();
    sampleTime =
        session
            .queryRows(
                STATEMENTS,
                row -> {
                  if (row.getBoolean(4)) {
                    tables.forEach(names -> usages.add(describeHiddenSession(names)));
                  } else if (row.getString(3) != null) {
                    usages.addAll(
                        ShapeNames.listUsages(tables, row.getString(2), row.getString(3)));
                  }
                  return row.getString(1);
                },
                sampleTime)
            .getFirst();
    return usages;
  }

  /** A holder of the table alone counts only if the plan renames a column or reuses a name. */
  static List<ShapeUsage> sampleLocks(SqlSession session, ShapeLayout layout) {
    ChangedNames names = ChangedNames.create(layout);
    return sampleLocks(
        session,
        layout.table().name(),
        layout.table().getReadableShapes().stream().map(Shape::name).toList(),
        layout.stored().quoteName(),
        layout.quoteViewName(),
        names.hasRename() || names.hasReusedName());
  }

  static List<ShapeUsage> sampleLocks(SqlSession session, RetiredNames retired) {
    Table table = retired.table();
    String view = retired.viewName();
    return view == null || !retired.withholdsName()
        ? List.of()
        : sampleLocks(
            session,
            table.name(),
            List.of(table.retiredShapes().getLast(), table.shape().name()),
            retired.tableName(),
            view,
            true);
  }

  /** {@code shapes} are the names of the old and the new one. */
  private static List<ShapeUsage> sampleLocks(
      SqlSession session,
      String table,
      List<String> shapes,
      String storedName,
      String viewName,
      boolean countsTableHolders) {
    return session.queryRows(
        LOCK_HOLDERS,
        row ->
            new ShapeUsage(
                row.getString(1), table, shapes.get(row.getBoolean(2) ? 1 : 0), 0, 1, 0, 0),
        storedName,
        viewName,
        countsTableHolders);
  }

  /** Any hidden statement could read the old shape, so it holds contract. */
  private static ShapeUsage describeHiddenSession(ShapeNames names) {
    return new ShapeUsage(HIDDEN_SESSIONS, names.table(), names.sourceShape(), 0, 0, 0, 0);
  }
}
