package io.twoshape.postgres.promotion;

import io.twoshape.postgres.sql.SqlSession;

/**
 * Prints a row as a JSON object from which each value can be written again. PostgreSQL's own
 * conversion refuses some json values, and loses an array's bounds, -0, and JSON's null.
 */
final class RowJson {
  /** IS NULL would also hold for a composite value whose attributes are all null. */
  private static final String SELECT_LIST =
      """
      SELECT coalesce(string_agg(format(CASE WHEN atttypid = ANY ('{bool, int2, int4, int8}'::regtype[]) THEN '%1$s.%2$I'
        ELSE 'CASE num_nulls(%1$s.%2$I) WHEN 0 THEN concat(%1$s.%2$I) END AS %2$I' END, ?::text, attname), ', '), '')
      FROM pg_attribute WHERE attrelid = ?::regclass AND attnum > 0 AND NOT attisdropped
      """;

  private RowJson() {}

  /**
   * Returns the expression for row {@code alias} of {@code table}. A value that is no integer,
   * boolean or null becomes a string with its text form.
   */
  static String formatExpression(SqlSession session, String table, String alias) {
    return "(SELECT to_jsonb(texts.*) FROM (SELECT %s) AS texts)"
        .formatted(session.queryTexts(SELECT_LIST, alias, table).getFirst());
  }
}
