package io.twoshape.postgres.shape;

import io.twoshape.core.schema.Table;
import io.twoshape.postgres.sql.Sql;

/**
 * Runs a function whenever a query on the table is planned. No trigger fires on a read, but the
 * planner evaluates the constant expressions of a table's extended statistics.
 */
final class ReadHook {
  private ReadHook() {}

  /** Without a reused name, a query that names a new column fails on the table by itself. */
  static String formatStatistics(ShapeLayout layout) {
    return ChangedNames.create(layout).hasReusedName()
        ? "CREATE STATISTICS %1$s.read_hook ON (%1$s.check_read()) FROM %2$s; ALTER STATISTICS %1$s.read_hook SET STATISTICS 0;\n"
            .formatted(
                ShapeLayout.formatFunctionSchema(layout.table()), layout.stored().quoteName())
        : "";
  }

  /** The result is constant, as IMMUTABLE promises. */
  static String formatFunction(Table table, String statements) {
    return "CREATE OR REPLACE FUNCTION %s.check_read() RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS %s;\n"
        .formatted(
            ShapeLayout.formatFunctionSchema(table),
            Sql.quoteText("BEGIN " + statements + " RETURN true; END"));
  }
}
