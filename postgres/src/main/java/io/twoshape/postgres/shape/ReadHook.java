package io.twoshape.postgres.shape;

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
        ? formatStatistics(layout, ShapeLayout.formatFunctionSchema(layout.table()))
        : "";
  }

  /** Returns a hook in {@code schema} that has only {@link #formatViewCheck}. */
  static String formatViewRequirement(ShapeLayout layout, String schema) {
    return formatFunction(schema, formatViewCheck(layout.getViewSchema(), layout.quoteViewName()))
        + formatStatistics(layout, schema);
  }

  /** Until a dropped view is created again, the new version's search_path leads to the table. */
  static String formatViewCheck(String viewSchema, String viewName) {
    return """
        IF twoshape.is_in_search_path(%s) AND to_regclass(%s) IS NULL THEN
          RAISE 'the view of the new shape was dropped; retry' USING ERRCODE = 'object_not_in_prerequisite_state';
        END IF;
        """
        .formatted(Sql.quoteText(viewSchema), Sql.quoteText(viewName));
  }

  private static String formatStatistics(ShapeLayout layout, String schema) {
    return "CREATE STATISTICS %1$s.read_hook ON (%1$s.check_read()) FROM %2$s; ALTER STATISTICS %1$s.read_hook SET STATISTICS 0;\n"
        .formatted(schema, layout.stored().quoteName());
  }

  /** The result is constant, as IMMUTABLE promises. */
  static String formatFunction(String schema, String statements) {
    return "CREATE OR REPLACE FUNCTION %s.check_read() RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS %s;\n"
        .formatted(schema, Sql.quoteText("BEGIN " + statements + " RETURN true; END"));
  }
}
