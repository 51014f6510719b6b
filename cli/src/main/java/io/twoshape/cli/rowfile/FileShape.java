package io.twoshape.cli.rowfile;

import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.RefusalException;
import io.twoshape.core.row.Row;
import io.twoshape.core.row.VersionedRow;
import io.twoshape.core.schema.Column;
import io.twoshape.core.schema.ColumnType;
import io.twoshape.core.schema.Shape;
import io.twoshape.plan.format.ColumnValues;
import java.util.stream.Stream;

/** A shape as files hold it: the key, optionally the row version, and then the columns. */
public record FileShape(Column key, Shape shape, boolean versioned) {
  /** No table column can have this name, since those start with a letter. */
  static final Column VERSION = new Column(0, "_version", ColumnType.INTEGER, false);

  public Shape toShape() {
    Stream<Column> leading = versioned ? Stream.of(key, VERSION) : Stream.of(key);
    return new Shape(shape.name(), Stream.concat(leading, shape.columns().stream()).toList());
  }

  public Row toFileRow(VersionedRow row) {
    Row.Builder fileRow = Row.builder().set(key.name(), ColumnValues.parse(key, row.key()));
    if (versioned) {
      fileRow.set(VERSION.name(), row.version());
    }
    return fileRow.setAll(row.columns()).build();
  }

  /**
   * Returns the write of {@code fileRow}, which is conditional if the row has a version.
   *
   * @param replace whether columns that {@code fileRow} lacks become absent instead of being kept
   */
  public Mutation toMutation(Row fileRow, boolean replace) {
    Object keyValue = fileRow.get(key.name());
    if (keyValue == null) {
      throw ColumnValues.createTypeError(key);
    }
    Row.Builder columns = Row.builder();
    for (int i = 0; i < fileRow.size(); i++) {
      String name = fileRow.getName(i);
      if (!name.equals(key.name()) && !name.equals(VERSION.name())) {
        columns.set(name, fileRow.getValue(i));
      }
    }
    Row row = columns.build();
    return new Mutation(
        (replace || row.size() == shape.columns().size())
            ? Mutation.Kind.PUT
            : Mutation.Kind.UPSERT,
        ColumnValues.format(keyValue),
        row,
        getExpectedVersion(fileRow));
  }

  private static long getExpectedVersion(Row fileRow) {
    if (!fileRow.contains(VERSION.name())) {
      return Mutation.ANY_VERSION;
    }
    if (fileRow.get(VERSION.name()) instanceof Long version && version >= 0) {
      return version;
    }
    throw new RefusalException(
        ErrorCode.BAD_REQUEST,
        "column '" + VERSION.name() + "' must be the exported version, or 0 for a new row");
  }
}
