package io.twoshape.postgres.work;

import io.twoshape.postgres.catalog.CatalogColumn;
import io.twoshape.postgres.catalog.CatalogTable;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import java.util.List;
import java.util.stream.Stream;

/**
 * The rows with keys above {@code start} and up to {@code end}. A bound is the text of each key
 * column, or empty at the table's end.
 */
record KeyRange(CatalogTable table, List<String> start, List<String> end) {
  /** Returns the range of the next {@code rowCount} rows after {@code start}. */
  static KeyRange findNext(
      SqlSession session, CatalogTable table, List<String> start, int rowCount) {
    String key = CatalogColumn.formatReferences("t", table.key());
    KeyRange remainder = new KeyRange(table, start, List.of());
    return session
        .queryRows(
            "SELECT ARRAY[%s] FROM (SELECT %s %s ORDER BY %2$s OFFSET %4$s LIMIT 1) AS t"
                .formatted(
                    Sql.formatList(table.key(), column -> "t." + column.quoteName() + "::text"),
                    key,
                    remainder.formatClauses(),
                    rowCount - 1),
            row -> new KeyRange(table, start, SqlSession.readTexts(row, 1)),
            remainder.listParameters())
        .stream()
        .findFirst()
        .orElse(remainder);
  }

  /** Returns FROM and WHERE clauses, with the alias t and {@link #listParameters}. */
  String formatClauses() {
    String key = " AND (" + CatalogColumn.formatReferences("t", table.key()) + ")";
    String bound = "(" + Sql.formatList(table.key(), column -> "?::" + column.type()) + ")";
    return "FROM "
        + table.formatSource()
        + " WHERE true"
        + (start.isEmpty() ? "" : key + " > " + bound)
        + (end.isEmpty() ? "" : key + " <= " + bound);
  }

  Object[] listParameters() {
    return Stream.concat(start.stream(), end.stream()).toArray();
  }
}
