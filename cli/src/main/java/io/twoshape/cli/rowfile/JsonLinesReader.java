package io.twoshape.cli.rowfile;

import io.twoshape.core.row.Row;
import io.twoshape.core.schema.Shape;
import io.twoshape.plan.format.RowJson;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** Reads one JSON object per line, and skips blank lines. */
public final class JsonLinesReader implements RowReader {
  private final BlockReader blocks;
  private final @Nullable Shape shape;

  /** With a null {@code shape}, any column is accepted with the type of its JSON value. */
  public JsonLinesReader(String fileName, InputStream input, @Nullable Shape shape) {
    blocks = new BlockReader(fileName, input);
    this.shape = shape;
  }

  @Override
  public @Nullable Chunk readChunk() {
    TextBlock block = blocks.readBlock(BlockReader.RECORD_COUNT_MAX, "");
    return block == null ? null : action -> decodeRows(block, action);
  }

  private void decodeRows(TextBlock block, ObjLongConsumer<Row> action) {
    long nextLine = block.firstLine();
    for (String text : block.decodeText().lines().toList()) {
      long line = nextLine++;
      if (!text.isBlank()) {
        block.runAtLine(line, () -> action.accept(parseRow(text, line), line));
      }
    }
  }

  private Row parseRow(String text, long line) {
    if (line == 1 && !text.stripLeading().startsWith("{")) {
      throw FileColumns.createRefusal(
          "expected a JSON object of columns" + FormatHints.describeFirstLine(text));
    }
    return RowJson.parse(text.getBytes(StandardCharsets.UTF_8), shape);
  }
}
