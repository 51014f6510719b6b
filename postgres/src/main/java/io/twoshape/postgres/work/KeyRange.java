package io.twoshape.postgres.work;

import io.twoshape.postgres.catalog.CatalogColumn;
import io.twoshape.postgres.catalog.CatalogTable;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The rows with keys above {@code start} and up to {@code end}. A bound is the text of each key
 * column, or empty at the table's end. A key that the driver cannot read is no bound.
 */
record KeyRange(CatalogTable table, List<String> start, List<String> end) {
  /** A query that fetches values of any width stops after the row that exceeds this. */
  static final int FETCHED_BYTES_MAX = 1 << 20;

  /** A part has about 32,000 rows, or more in a table of over 120 GB. */
  private static final double SAMPLED_PERCENT = 0.25;

  private static final int SAMPLED_KEYS_PER_PART = 80;
  private static final int SAMPLED_PAGE_COUNT_MAX = 40_000;

  /** Returns the range of the next {@code rowCount} rows after {@code start}. */
  static KeyRange findNext(
      SqlSession session, CatalogTable table, List<String> start, int rowCount) {
    return new KeyRange(table, start, List.of()).findPrefix(session, rowCount);
  }

  /** Returns the range of the first {@code rowCount} rows, or this one if it has fewer. */
  KeyRange findPrefix(SqlSession session, int rowCount) {
    return findPrefix(
        session,
        "(SELECT %s %s ORDER BY %1$s OFFSET %3$s) AS t WHERE %4$s LIMIT 1"
            .formatted(formatKey(), formatClauses(), rowCount - 1, formatBoundCondition()));
  }

  /** Divides the range into parts of similar size, by the keys of some random pages. */
  List<KeyRange> splitBySample(SqlSession session) {
    long pageCount =
        session.queryLong(
            """
            SELECT sum(pg_relation_size(relation)) / current_setting('block_size')::int + 1
            FROM twoshape.list_partition_tree(?::regclass) AS relation
            """,
            table.quoteName());
    double percent = Math.min(SAMPLED_PERCENT, 100.0 * SAMPLED_PAGE_COUNT_MAX / pageCount);
    List<KeyRange> parts = new ArrayList<>();
    List<String> partStart = start;
    for (List<String> bound :
        queryKeys(
            session,
            """
            (SELECT %1$s, row_number() OVER (ORDER BY %1$s) AS twoshape_number
             FROM %2$s TABLESAMPLE SYSTEM (%3$s) WHERE %4$s) AS t
            WHERE mod(twoshape_number, %5$s) = 0 AND %6$s ORDER BY twoshape_number
            """
                .formatted(
                    formatKey(),
                    table.formatSource(),
                    percent,
                    formatCondition(_ -> "?"),
                    SAMPLED_KEYS_PER_PART,
                    formatBoundCondition()))) {
      parts.add(new KeyRange(table, partStart, bound));
      partStart = bound;
    }
    parts.add(new KeyRange(table, partStart, end));
    return parts;
  }

  /** Returns an expression for the number of bytes in the text {@code columns} of row t. */
  static String formatSize(List<CatalogColumn> columns) {
    return columns.stream()
        .map(column -> " + coalesce(octet_length(t." + column.quoteName() + "), 0)")
        .collect(Collectors.joining("", "(0::bigint", ")"));
  }

  /** Divides the range, so that the text {@code columns} of each part fit in memory. */
  List<KeyRange> splitBySize(SqlSession session, List<CatalogColumn> columns) {
    List<KeyRange> parts = new ArrayList<>();
    KeyRange remainder = this;
    while (!columns.isEmpty()) {
      KeyRange part =
          remainder.findPrefix(
              session,
              """
              (SELECT %1$s, sum(%2$s) OVER (ORDER BY %1$s ROWS UNBOUNDED PRECEDING) AS twoshape_size %3$s) AS t
              WHERE twoshape_size > %4$s AND %5$s ORDER BY %1$s LIMIT 1
              """
                  .formatted(
                      formatKey(),
                      formatSize(columns),
                      remainder.formatClauses(),
                      FETCHED_BYTES_MAX,
                      formatBoundCondition()));
      if (part.equals(remainder)) {
        break;
      }
      parts.add(part);
      remainder = new KeyRange(table, part.end(), end);
    }
    parts.add(remainder);
    return parts;
  }

  /** Returns the rows up to the one that {@code fromClause} selects as t, or all if it has none. */
  private KeyRange findPrefix(SqlSession session, String fromClause) {
    return queryKeys(session, fromClause).stream()
        .map(key -> new KeyRange(table, start, key))
        .findFirst()
        .orElse(this);
  }

  private List<List<String>> queryKeys(SqlSession session, String fromClause) {
    return session.queryRows(
        "SELECT ARRAY[%s] FROM %s"
            .formatted(
                Sql.formatList(table.key(), column -> "t." + column.quoteName() + "::text"),
                fromClause),
        row -> SqlSession.readTexts(row, 1),
        listParameters());
  }

  /** Visits every row's page. The system column rules out an index-only scan. */
  void readRows(SqlSession session) {
    session.execute("SELECT count(t.xmin) " + formatClauses(), listParameters());
  }

  /** Returns FROM and WHERE clauses, with the alias t and {@link #listParameters}. */
  String formatClauses() {
    return formatClauses(_ -> "?");
  }

  /** {@code formatParameter} returns the reference to the parameter of an index. */
  String formatClauses(IntFunction<String> formatParameter) {
    return "FROM " + table.formatSource() + " WHERE " + formatCondition(formatParameter);
  }

  private String formatCondition(IntFunction<String> formatParameter) {
    return "true"
        + (start.isEmpty() ? "" : formatBound(">", formatParameter, 0))
        + (end.isEmpty() ? "" : formatBound("<=", formatParameter, start.size()));
  }

  private String formatBound(String operator, IntFunction<String> formatParameter, int firstIndex) {
    List<CatalogColumn> key = table.key();
    return " AND (%s) %s (%s)"
        .formatted(
            formatKey(),
            operator,
            Sql.formatList(
                key,
                column ->
                    formatParameter.apply(firstIndex + key.indexOf(column))
                        + "::"
                        + column.type()));
  }

  private String formatBoundCondition() {
    return FetchedText.formatCondition(table.key(), FetchedText.BYTES_MAX);
  }

  private String formatKey() {
    return CatalogColumn.formatReferences("t", table.key());
  }

  Object[] listParameters() {
    return Stream.concat(start.stream(), end.stream()).toArray();
  }
}
