package io.twoshape.postgres.shape;

import io.twoshape.core.schema.Table;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;

/**
 * Runs a function whenever a query on the table is planned. No trigger fires on a read, but the
 * planner evaluates the constant expressions of a table's extended statistics.
 */
public final class ReadHook {
  /** Matches a PG_CONTEXT whose second frame is a foreign key's check or action. */
  private static final String FOREIGN_KEY_CONTEXT =
      "^[^\\n]*\\n[^\\n]*(SELECT 1 FROM|DELETE FROM|UPDATE) (ONLY )?\"[^\\n]* WHERE [^\\n]* OPERATOR\\(";

  /**
   * Matches string literals, and the lists of GROUP BY and ORDER BY. Group 1 is a quoted name,
   * which must stay.
   */
  private static final String TEXT_WITHOUT_RELATIONS =
      "(\"[^\"]*\")|\\$\\w*\\$[^$]*\\$\\w*\\$|\\me'(?:\\\\.|[^'\\\\])*'|'[^']*'|\\mby(?:\\s*[\\w.\"]+(?:\\s+(?:asc|desc))?\\s*,)+";

  /** Matches what precedes a relation's unqualified name in a query. */
  private static final String RELATION_PREFIX =
      "(\\m(from|into|join|table|update|using)\\M|\\m(from|using)\\M.*,)([\\s(]|\\monly\\M)*((\"[^\"]*\"|\\w+)\\s*\\.\\s*)*\"?";

  /** Matches a function's name in a PG_CONTEXT or in a call. Group 3 is an unquoted one. */
  private static final String FUNCTION_NAME =
      "SQL function \"([^\"]+)\"|\"(\\w+)\"\\s*\\(|\\m(\\w+)\\s*\\(";

  private ReadHook() {}

  /**
   * Makes every session plan its queries on the table again. Returns false while a vacuum or DDL
   * runs.
   */
  public static boolean invalidatePlans(SqlSession session, ShapeLayout layout) {
    return session.queryBoolean(
        "SET LOCAL synchronous_commit = off; SELECT twoshape.invalidate_plans(to_regclass(?))",
        layout.stored().quoteName());
  }

  static String formatStatistics(ShapeLayout layout) {
    return "CREATE STATISTICS %1$s.read_hook ON (%1$s.check_read()) FROM %2$s; ALTER STATISTICS %1$s.read_hook SET STATISTICS 0;\n"
        .formatted(ShapeLayout.formatFunctionSchema(layout.table()), layout.stored().quoteName());
  }

  /** The result is constant, as IMMUTABLE promises. */
  static String formatFunction(Table table, String statements) {
    return "CREATE OR REPLACE FUNCTION %s.check_read() RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS %s;\n"
        .formatted(
            ShapeLayout.formatFunctionSchema(table),
            Sql.quoteText(
                "DECLARE source_text text; query_text text; BEGIN "
                    + statements
                    + " RETURN true; END"));
  }

  /** current_schemas creates a leading pg_temp, which fails on a physical replica. */
  static String formatSearchPathCheck(String schema) {
    return "(CASE WHEN pg_is_in_recovery() AND current_setting('search_path') ~* 'pg_temp' THEN current_setting('search_path') ~* %s ELSE %s = ANY (current_schemas(false)) END)"
        .formatted(
            Sql.quoteText("\\m" + schema.replaceAll("\\W", ".") + "\\M"), Sql.quoteText(schema));
  }

  /**
   * Returns statements that count a query in the source shape. A foreign key's query and a query
   * through another view still work after contract.
   */
  static String formatCount(ShapeLayout layout) {
    String name = layout.stored().name().replaceAll("\\W", ".");
    return """
        IF NOT %1$s AND pg_stat_get_xact_numscans('twoshape.source_reads'::regclass) = 0 AND current_setting('application_name') !~ '^(twoshape|pg_dump|pg_restore)' THEN
          GET DIAGNOSTICS source_text = PG_CONTEXT;
          IF source_text !~ %2$s THEN
            query_text := current_query();
            IF left(query_text, 100) ~* '^[[:space:]]*execute[[:space:]]' THEN
              SELECT statement INTO query_text FROM pg_prepared_statements WHERE lower(name) = substring(lower(query_text), 'execute[[:space:]"]+([[:alnum:]_]+)');
            END IF;
            -- Each statement of a batch sees the whole text, so the cheap tests come first.
            IF strpos(lower(query_text COLLATE "C"), lower(%6$s COLLATE "C")) > 0 AND query_text ~* %7$s THEN
              source_text := regexp_replace(query_text, %3$s, E' \\\\1', 'gi') || ';' || source_text;
            END IF;
            -- The context has only an SQL function's name, and nothing of an inlined one.
            IF source_text !~* %4$s THEN
              source_text := concat(source_text, (
                SELECT string_agg(';' || regexp_replace(prosrc, %3$s, E' \\\\1', 'gi'), '') FROM pg_catalog.pg_proc
                WHERE proname = ANY (ARRAY(SELECT coalesce(call[1], call[2], lower(call[3])) FROM regexp_matches(concat(source_text, ';', left(query_text, 1000)), %8$s, 'g') AS call)::name[])
                  AND oid >= 16384 AND prolang = (SELECT oid FROM pg_catalog.pg_language WHERE lanname = 'sql')));
            END IF;
            IF source_text ~* %4$s AND source_text !~* %5$s THEN PERFORM FROM twoshape.source_reads; END IF;
          END IF;
        END IF;
        """
        .formatted(
            formatSearchPathCheck(layout.getViewSchema()),
            Sql.quoteText(FOREIGN_KEY_CONTEXT),
            Sql.quoteText(TEXT_WITHOUT_RELATIONS + "|")
                + " || "
                + Sql.loadScript("comment-pattern"),
            Sql.quoteText(RELATION_PREFIX + name + "(?!\\w|\"?\\s*([.=]|from\\M))"),
            Sql.quoteText("\\m" + layout.getViewSchema().replaceAll("\\W", ".") + "\"?\\."),
            Sql.quoteText(layout.stored().name()),
            Sql.quoteText("(^|\\W)" + name + "(\\W|$)"),
            Sql.quoteText(FUNCTION_NAME));
  }
}
