package io.twoshape.cli.rowfile;

import io.twoshape.cli.rowfile.ReadOptions.DecimalSeparator;
import io.twoshape.core.schema.Column;
import io.twoshape.core.schema.ColumnType;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites a CSV file's numbers with a decimal point and no grouping.
 *
 * @param mayBeLocalized whether the file has the form that spreadsheets use with a decimal comma
 */
record NumberDialect(@Nullable DecimalSeparator separator, boolean mayBeLocalized) {
  private static final Pattern WITH_COMMA =
      Pattern.compile("[-+]?([1-9]\\d{0,2}(\\.\\d{3}){1,6}|\\d+)(,\\d+)?([eE][-+]?\\d+)?");
  private static final Pattern WITH_POINT =
      Pattern.compile("[-+]?[1-9]\\d{0,2}(,\\d{3}){1,6}(\\.\\d+)?");

  String normalizeNumber(String cell, Column column) {
    String text = cell.strip();
    boolean hasComma = text.indexOf(',') >= 0;
    if (separator == DecimalSeparator.COMMA && (hasComma || text.indexOf('.') >= 0)) {
      if (!WITH_COMMA.matcher(text).matches()) {
        throw FileColumns.createRefusal(
            "column '" + column.name() + "' must be a number such as 1.234,5 with --decimal comma");
      }
      return text.replace(".", "").replace(',', '.');
    }
    if (separator == DecimalSeparator.POINT && WITH_POINT.matcher(text).matches()) {
      return text.replace(",", "");
    }
    if (separator == null
        && (hasComma
            || (text.indexOf('.') >= 0 && (mayBeLocalized || column.type() == ColumnType.INTEGER)))
        && (WITH_COMMA.matcher(text).matches() || WITH_POINT.matcher(text).matches())) {
      throw FileColumns.createRefusal(
          "column '"
              + column.name()
              + "' has a number whose value depends on the locale; give --decimal point or --decimal comma");
    }
    return cell;
  }
}
