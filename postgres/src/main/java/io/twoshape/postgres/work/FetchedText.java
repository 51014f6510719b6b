package io.twoshape.postgres.work;

import io.twoshape.postgres.catalog.CatalogColumn;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Decides in SQL which texts the driver reads. One that is too long for its memory, or that has no
 * UTF-8 form, would stop the work on every other row. Such a text stays unparsed.
 */
final class FetchedText {
  /** The row store has the same limit for a row. */
  static final int BYTES_MAX = 256 * 1024;

  private FetchedText() {}

  /** Returns the condition that each of the {@code columns} of row t is null or can be read. */
  static String formatCondition(List<CatalogColumn> columns, int bytesMax) {
    return columns.stream()
        .map(column -> " AND " + formatCondition("t." + column.quoteName(), bytesMax))
        .collect(Collectors.joining("", "(true", ")"));
  }

  /** Returns {@code expression}, or null if its text cannot be read. */
  static String formatValue(String expression) {
    return "CASE WHEN %s THEN %s END".formatted(formatCondition(expression, BYTES_MAX), expression);
  }

  private static String formatCondition(String expression, int bytesMax) {
    return "twoshape.is_fetchable(%s::text, %s)".formatted(expression, bytesMax);
  }
}
