package io.twoshape.cli.rowfile;

import com.google.common.base.Utf8;
import io.twoshape.core.row.Bytes;
import io.twoshape.core.row.Row;
import io.twoshape.core.schema.Column;
import io.twoshape.core.schema.ColumnType;
import io.twoshape.core.schema.Shape;
import io.twoshape.plan.input.InvalidInputException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** Reads the tab-separated text dumps of PostgreSQL and MySQL, which have escapes and no quotes. */
final class TextDumpReader implements RowReader {
  /** {@code mysql --batch} writes it for null and for that text alike, under a header. */
  static final String MYSQL_CLIENT_NULL = "NULL";

  private final RowFormat format;
  private final BlockReader blocks;
  private final boolean hasHeader;
  private final FileColumns columns;

  /** If {@code columnNames} is empty, the first row must be a header. */
  TextDumpReader(
      RowFormat format, String fileName, InputStream input, Shape shape, List<String> columnNames) {
    this.format = format;
    blocks = new BlockReader(fileName, input);
    hasHeader = columnNames.isEmpty();
    columns =
        hasHeader
            ? FileColumns.resolveHeader(
                shape,
                readHeader(),
                fileName,
                1,
                FileColumns.describeMissingHeader(shape) + "; give --columns if the dump has none")
            : FileColumns.resolveHeader(
                shape,
                columnNames,
                "--columns",
                0,
                "the key column '" + shape.columns().getFirst().name() + "' is missing");
  }

  @Override
  public @Nullable Chunk readChunk() {
    TextBlock block = blocks.readEscapedBlock(BlockReader.RECORD_COUNT_MAX);
    return block == null ? null : action -> decodeRows(block, action);
  }

  private List<String> readHeader() {
    TextBlock block = blocks.readEscapedBlock(1);
    return block == null ? List.of() : decodeNames(new TextDumpScanner(format, block).readRecord());
  }

  private static List<String> decodeNames(List<byte @Nullable []> cells) {
    return cells.stream()
        .map(cell -> cell == null ? "" : new String(cell, StandardCharsets.UTF_8))
        .toList();
  }

  private void decodeRows(TextBlock block, ObjLongConsumer<Row> action) {
    TextDumpScanner scanner = new TextDumpScanner(format, block);
    while (scanner.hasRecord()) {
      long line = scanner.getLine();
      List<byte @Nullable []> cells = scanner.readRecord();
      if (line == 1 && columns.isHeader(decodeNames(cells))) {
        throw new InvalidInputException(
            block.fileName(), line, "the file has a header; omit --columns");
      }
      if (!cells.isEmpty()) {
        block.runAtLine(line, () -> action.accept(decodeRow(cells), line));
      }
    }
    block.requireFinalLineFeed();
  }

  private Row decodeRow(List<byte @Nullable []> cells) {
    columns.requireAllColumns(cells.size());
    Row.Builder row = Row.builder();
    for (int i = 0; i < cells.size(); i++) {
      byte[] cell = cells.get(i);
      Column column = columns.findColumn(i, false);
      if (column != null) {
        row.set(column.name(), cell == null ? null : decodeValue(column, cell));
      }
    }
    return row.build();
  }

  private Object decodeValue(Column column, byte[] cell) {
    if (column.type() == ColumnType.BYTES && format == RowFormat.MYSQL) {
      return Bytes.copyOf(cell);
    }
    if (!Utf8.isWellFormed(cell)) {
      throw FileColumns.createRefusal(
          "column '" + column.name() + "' is not UTF-8; dump the table as UTF-8");
    }
    String text = new String(cell, StandardCharsets.UTF_8);
    if (column.type() == ColumnType.BYTES && !text.startsWith(CsvCells.HEX_PREFIX)) {
      throw FileColumns.createRefusal(
          "column '" + column.name() + "' must be dumped with bytea_output = hex");
    }
    if (format == RowFormat.MYSQL && hasHeader && text.equals(MYSQL_CLIENT_NULL)) {
      throw FileColumns.createRefusal(
          "column '"
              + column.name()
              + "' has the word NULL, which mysql --batch writes for both null and text; use mysqldump --tab");
    }
    return CsvCells.parseValue(column, text);
  }
}
