package io.twoshape.cli.rowfile;

import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.RefusalException;
import io.twoshape.core.schema.Column;
import io.twoshape.core.schema.Shape;
import io.twoshape.plan.format.ColumnValues;
import io.twoshape.plan.input.InvalidInputException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The column of each cell of a delimited file. A defect throws {@link RefusalException}. */
final class FileColumns {
  /** Null for a header cell without a name, which spreadsheets write for unused columns. */
  private final List<@Nullable Column> columns = new ArrayList<>();

  private FileColumns(Shape shape, List<String> header, String missingKeyMessage) {
    List<String> names = header.stream().map(FileColumns::normalizeName).toList();
    // Checked first, so that the errors below never quote the values of a file without a header.
    if (names.stream().noneMatch(shape.columns().getFirst().name()::equalsIgnoreCase)) {
      throw createRefusal(missingKeyMessage);
    }
    for (String name : names) {
      Column column =
          shape.columns().stream()
              .filter(candidate -> candidate.name().equalsIgnoreCase(name))
              .findFirst()
              .orElse(null);
      if (column == null && !name.isEmpty()) {
        throw ColumnValues.createUnknownColumnError(shape, name);
      }
      if (column != null && columns.contains(column)) {
        throw createRefusal("duplicate column '" + name + "'");
      }
      columns.add(column);
    }
  }

  /**
   * Resolves {@code header} in {@code shape}, whose first column is the key, and reports a defect
   * at {@code line} of {@code sourceName}.
   */
  static FileColumns resolveHeader(
      Shape shape, List<String> header, String sourceName, long line, String missingKeyMessage) {
    try {
      return new FileColumns(shape, header, missingKeyMessage);
    } catch (RefusalException e) {
      throw new InvalidInputException(sourceName, line, e.getMessage());
    }
  }

  static String normalizeName(String headerCell) {
    return headerCell.strip().replace(' ', '_').replace('-', '_');
  }

  static String describeMissingHeader(Shape shape) {
    return "the first row must be a header that names the key column '"
        + shape.columns().getFirst().name()
        + "'";
  }

  static RefusalException createRefusal(String message) {
    return new RefusalException(ErrorCode.BAD_REQUEST, message);
  }

  /**
   * Returns the column of the cell at {@code index}, or null for an ignorable cell that has none.
   */
  @Nullable Column findColumn(int index, boolean isIgnorable) {
    Column column = index < columns.size() ? columns.get(index) : null;
    if (column == null && !isIgnorable) {
      throw createRefusal(
          "cell "
              + (index + 1)
              + " has no column in the header; "
              + (index < columns.size() ? "name or remove that column, or " : "")
              + "quote any value that contains the separator");
    }
    return column;
  }

  /** Returns whether {@code cells} are the names of the columns, in any order. */
  boolean isHeader(List<String> cells) {
    return columns.stream()
        .allMatch(
            column -> column == null || cells.stream().anyMatch(column.name()::equalsIgnoreCase));
  }

  void requireAllColumns(int cellCount) {
    for (int i = cellCount; i < columns.size(); i++) {
      Column column = columns.get(i);
      if (column != null) {
        throw createRefusal("the row ends before column '" + column.name() + "'");
      }
    }
  }
}
