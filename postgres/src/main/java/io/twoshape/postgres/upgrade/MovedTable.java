package io.twoshape.postgres.upgrade;

import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.schema.Table;
import io.twoshape.postgres.shape.CleanupScript;
import io.twoshape.postgres.shape.ShapeLayout;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import java.util.List;
import java.util.Optional;

/**
 * A table that the contract of release 0.2.0 or 0.3.0 has moved to the schema of its shape.
 *
 * @param name qualified and quoted
 * @param originalSchema quoted
 * @param shapeSchemas the schemas that moving the table back drops
 */
public record MovedTable(String name, String originalSchema, List<String> shapeSchemas) {
  /** A table that its owner has moved back can still have the rules of a split. */
  private static final String TABLES =
      """
      SELECT name FROM twoshape.user_relations AS relations
      WHERE relkind IN ('r', 'p') AND relname = ? AND (nspname = ?
        OR ? IN (relname::text, nspname || '.' || relname) AND EXISTS (
          SELECT FROM pg_constraint WHERE conrelid = relations.oid AND conname ~ '(^|_)twoshape_\\d+_'))
      ORDER BY nspname <> ? LIMIT 1
      """;

  private static final String SCHEMAS =
      """
      SELECT original_id, ARRAY(
        SELECT nspname::text FROM pg_namespace WHERE oid IN (SELECT twoshape.list_shape_schemas(table_id)))
      FROM CAST(? AS regclass) AS table_id, twoshape.find_original_schema(table_id) AS original_id
      WHERE original_id <> (SELECT relnamespace FROM pg_class WHERE oid = table_id)
      """;

  /** Returns the qualified name of {@code table} if it has a trace of such a contract. */
  public static Optional<String> findTableName(SqlSession session, Table table) {
    String shapeSchema = ShapeLayout.formatShapeSchema(table.name(), table.shape().name());
    return session
        .queryTexts(
            TABLES, ShapeLayout.getUnqualifiedName(table), shapeSchema, table.name(), shapeSchema)
        .stream()
        .findFirst();
  }

  /** Also finds a moved table that a later plan has contracted in place. */
  public static Optional<MovedTable> findMoved(SqlSession session, Table table) {
    return new CleanupScript(session, table)
        .findTableName()
        .flatMap(
            name ->
                session
                    .queryRows(
                        SCHEMAS,
                        row -> new MovedTable(name, row.getString(1), SqlSession.readTexts(row, 2)),
                        name)
                    .stream()
                    .findFirst());
  }

  /** Prepares the standby for a committed cleanup, whose script may not have arrived yet. */
  public static void releaseNames(SqlSession standby, Epoch epoch) {
    epoch.tables().stream()
        .filter(Table::cleanedUp)
        .flatMap(table -> findMoved(standby, table).stream())
        .forEach(moved -> moved.releaseNames(standby));
  }

  /** One transaction that drops thousands of domains would exhaust the server's lock table. */
  public void releaseNames(SqlSession session) {
    for (String schema : shapeSchemas) {
      while (session.queryBoolean(
          "SELECT set_config('lock_timeout', '500ms', true); SELECT twoshape.release_names(to_regnamespace(?)) > 0",
          Sql.quoteName(schema))) {
        // Each transaction drops one batch.
      }
    }
  }

  public String formatRestoration() {
    return "SELECT twoshape.restore_table_schema(%s, %s);\n"
        .formatted(Sql.quoteText(name), Sql.quoteText(originalSchema));
  }
}
