package io.twoshape.checker.model;

import io.twoshape.core.codec.ByteReader;
import io.twoshape.core.codec.ByteWriter;
import io.twoshape.core.row.Row;
import io.twoshape.core.row.Values;
import io.twoshape.core.schema.Column;
import io.twoshape.core.schema.ColumnType;
import io.twoshape.core.schema.Shape;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One shape name of one table, and the compact form of its rows in a history. Attempts may define a
 * name differently, so it has the columns of all its definitions.
 */
public final class ShapeModel {
  /** Stands for a column that only another definition has. */
  static final Column UNDEFINED_COLUMN = new Column(-1, "", ColumnType.TEXT, true);

  private final int id;
  private final TableModel table;
  private final int index;
  private final Shape shape;
  private final String[] names;
  private final int[] nameHashes;
  private final boolean[] translated;
  private final Map<String, Integer> columnIndexes = new HashMap<>();

  ShapeModel(
      int id, TableModel table, int index, List<Shape> definitions, Set<String> translatedColumns) {
    this.id = id;
    this.table = table;
    this.index = index;
    Map<String, Column> columns = new LinkedHashMap<>();
    definitions.forEach(
        definition ->
            definition.columns().forEach(column -> columns.putIfAbsent(column.name(), column)));
    shape = new Shape(definitions.getFirst().name(), List.copyOf(columns.values()));
    names = shape.columns().stream().map(Column::name).toArray(String[]::new);
    nameHashes = new int[names.length];
    translated = new boolean[names.length];
    for (int i = 0; i < names.length; i++) {
      translated[i] = translatedColumns.contains(names[i]);
      byte[] name = names[i].getBytes(StandardCharsets.UTF_8);
      nameHashes[i] = Cell.hashBytes(name, 0, name.length);
      columnIndexes.put(names[i], i);
    }
  }

  /**
   * Returns a digest that does not depend on the order of the columns. It reads the row's wire
   * form, which it copies to {@code scratch}, so a row from a reply is never decoded.
   */
  public static long computeDigest(Row row, ByteWriter scratch) {
    scratch.clear();
    Row.CODEC.write(scratch, row);
    byte[] bytes = scratch.getBuffer();
    ByteReader input = new ByteReader(bytes, 0, scratch.size());
    long digest = 0;
    for (int remainingCount = input.readVarInt(); remainingCount > 0; remainingCount--) {
      int nameStart = input.skip(input.readVarInt());
      int valueStart = input.getOffset();
      Values.skip(input);
      digest +=
          Cell.computeDigestTerm(
              Cell.hashBytes(bytes, nameStart, valueStart),
              Cell.hashBytes(bytes, valueStart, input.getOffset()));
    }
    return digest;
  }

  long computeDigest(Cell[] cells) {
    long digest = 0;
    for (int i = 0; i < cells.length; i++) {
      if (cells[i].isPresent()) {
        digest += Cell.computeDigestTerm(nameHashes[i], cells[i].hash());
      }
    }
    return digest;
  }

  /**
   * Returns the digest terms of either the translated columns of {@code row} or its other columns.
   */
  public long computePartialDigest(@Nullable RowState row, boolean translatedColumns) {
    Cell[] cells = overlayColumns(row == null ? null : row.findCells(this), new byte[0]);
    Arrays.setAll(cells, i -> translated[i] == translatedColumns ? cells[i] : Cell.ABSENT);
    return computeDigest(cells);
  }

  /** Returns the index among the shapes of all tables. */
  public int getId() {
    return id;
  }

  public TableModel getTable() {
    return table;
  }

  /** Returns the index among the shapes of the table, oldest first. */
  int getIndex() {
    return index;
  }

  /** Returns whether the schema file defines this shape. */
  public boolean isInitial() {
    return index == 0;
  }

  /** Returns {@code definition} with each column at its index in this model. */
  Shape alignDefinition(Shape definition) {
    List<Column> columns =
        Arrays.stream(names)
            .map(name -> Objects.requireNonNullElse(definition.findColumn(name), UNDEFINED_COLUMN))
            .toList();
    return new Shape(definition.name(), columns, definition.constraints());
  }

  public Shape getShape() {
    return shape;
  }

  /** Encodes translated columns with their values, and the others as 32-bit hashes. */
  public byte[] encodeColumns(Row row) {
    ByteWriter output = new ByteWriter();
    for (int i = 0; i < row.size(); i++) {
      Integer columnIndex = columnIndexes.get(row.getName(i));
      if (columnIndex == null) {
        throw new IllegalArgumentException("shape " + this + " has no column " + row.getName(i));
      }
      output.writeVarLong(columnIndex);
      if (translated[columnIndex]) {
        Values.write(output, row.getValue(i));
      } else {
        byte[] hash =
            ByteBuffer.allocate(Integer.BYTES).putInt(Cell.hashValue(row.getValue(i))).array();
        output.writeRaw(hash, 0, hash.length);
      }
    }
    return output.toByteArray();
  }

  /** Returns {@code base}, or an empty row if it is null, with {@code columns} set. */
  Cell[] overlayColumns(Cell @Nullable [] base, byte[] columns) {
    Cell[] cells = base == null ? createEmptyCells() : base.clone();
    ByteReader input = new ByteReader(columns);
    while (input.hasRemaining()) {
      int columnIndex = input.readVarInt();
      cells[columnIndex] =
          translated[columnIndex]
              ? Cell.of(Values.read(input))
              : new Cell(ByteBuffer.wrap(columns).getInt(input.skip(Integer.BYTES)), null);
    }
    return cells;
  }

  Cell[] createEmptyCells() {
    Cell[] cells = new Cell[names.length];
    Arrays.fill(cells, Cell.ABSENT);
    return cells;
  }

  @Override
  public String toString() {
    return shape.name();
  }
}
