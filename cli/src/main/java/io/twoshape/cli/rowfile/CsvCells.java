package io.twoshape.cli.rowfile;

import io.twoshape.core.row.Bytes;
import io.twoshape.core.row.Row;
import io.twoshape.core.schema.Column;
import io.twoshape.core.schema.ColumnType;
import io.twoshape.plan.format.ColumnValues;
import java.util.HexFormat;

/**
 * Encodes one value as a CSV cell. An empty cell is null. Empty text and an absent column have
 * markers, because spreadsheets do not keep quotes. Text that would be read as a marker or as a
 * formula gets a leading apostrophe.
 */
final class CsvCells {
  private static final String ABSENT = "\\A";
  private static final String EMPTY = "\\E";

  /** Accepted on import, since MySQL and PostgreSQL write it. */
  static final String NULL = "\\N";

  static final String HEX_PREFIX = "\\x";

  private static final String FORMULA_PREFIXES = "=+-@\t\r\n＝＋－＠";

  private CsvCells() {}

  static String encode(Row row, String name) {
    Object value = row.get(name);
    if (value == null) {
      return row.contains(name) ? "" : ABSENT;
    }
    String text = ColumnValues.format(value);
    if (text.isEmpty()) {
      return EMPTY;
    }
    return !(value instanceof Number) && needsApostrophe(text) ? "'" + text : text;
  }

  static boolean isMarker(String cell) {
    return cell.equals(ABSENT) || cell.equals(EMPTY) || cell.equals(NULL);
  }

  /** A quoted cell is literal, except that some tools also quote the null of a number. */
  static void decode(String cell, boolean quoted, Column column, Row.Builder row) {
    if (quoted && (column.type() == ColumnType.TEXT || column.type() == ColumnType.BYTES)) {
      row.set(column.name(), parseValue(column, cell));
      return;
    }
    switch (column.type() == ColumnType.TEXT ? cell : cell.strip()) {
      case ABSENT -> {}
      case "", NULL -> row.set(column.name(), null);
      case EMPTY -> row.set(column.name(), parseValue(column, ""));
      default -> row.set(column.name(), parseValue(column, cell));
    }
  }

  /** As {@link ColumnValues#parse}, and also accepts pandas' integers and PostgreSQL's bytes. */
  static Object parseValue(Column column, String text) {
    if (column.type() == ColumnType.INTEGER && ColumnValues.isWholeDouble(text)) {
      return (long) Double.parseDouble(text);
    }
    if (column.type() != ColumnType.BYTES || !text.startsWith(HEX_PREFIX)) {
      return ColumnValues.parse(column, text);
    }
    try {
      return Bytes.copyOf(HexFormat.of().parseHex(text, HEX_PREFIX.length(), text.length()));
    } catch (IllegalArgumentException e) {
      throw ColumnValues.createTypeError(column);
    }
  }

  /**
   * Returns whether {@code cell} starts with an apostrophe that {@link #encode} could have added.
   */
  static boolean mayHaveAddedApostrophe(String cell) {
    return cell.startsWith("'") && needsApostrophe(cell);
  }

  /**
   * Ignores leading apostrophes, so that adding one is reversible and "'s-Gravenhage" needs none.
   */
  private static boolean needsApostrophe(String text) {
    int start = 0;
    while (start < text.length() && (text.charAt(start) == '\'' || text.charAt(start) == ' ')) {
      start++;
    }
    String rest = text.substring(start);
    return !rest.isEmpty() && (FORMULA_PREFIXES.indexOf(rest.charAt(0)) >= 0 || isMarker(rest));
  }
}
