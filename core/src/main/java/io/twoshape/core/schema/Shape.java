package io.twoshape.core.schema;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One named version of a table's columns, without the key. */
public record Shape(String name, List<Column> columns, List<UnparsedConstraint> constraints) {
  /**
   * In a read, the name of the epoch's default shape, unless the table has a shape of this name.
   */
  public static final String DEFAULT_ALIAS = "default";

  public Shape(String name, List<Column> columns) {
    this(name, columns, List.of());
  }

  public @Nullable Column findColumn(String columnName) {
    for (Column column : columns) {
      if (column.name().equals(columnName)) {
        return column;
      }
    }
    return null;
  }

  /** Returns the ids of the columns in ascending order. */
  public List<Integer> listColumnIds() {
    return columns.stream().map(Column::id).sorted().toList();
  }

  /** Returns the names of the columns that have one of {@code ids}, in this shape's order. */
  public List<String> listColumnNames(List<Integer> ids) {
    return columns.stream().filter(column -> ids.contains(column.id())).map(Column::name).toList();
  }

  public List<String> getColumnNames() {
    return columns.stream().map(Column::name).toList();
  }
}
