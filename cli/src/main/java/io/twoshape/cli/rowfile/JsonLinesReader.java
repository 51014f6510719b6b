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
    block.requireUtf8();
    byte[] bytes = block.bytes().getArray();
    int position = block.bytes().getOffset();
    int blockEnd = position + block.bytes().getLength();
    for (long nextLine = block.firstLine(); position < blockEnd; nextLine++) {
      long line = nextLine;
      int start = position;
      int end = findLineEnd(bytes, start, blockEnd);
      block.runAtLine(line, () -> decodeLine(bytes, start, end - start, line, action));
      position = end + (end + 1 < blockEnd && bytes[end] == '\r' && bytes[end + 1] == '\n' ? 2 : 1);
    }
  }

  private static int findLineEnd(byte[] bytes, int start, int blockEnd) {
    int end = start;
    while (end < blockEnd && bytes[end] != '\n' && bytes[end] != '\r') {
      end++;
    }
    return end;
  }

  private void decodeLine(
      byte[] bytes, int start, int length, long line, ObjLongConsumer<Row> action) {
    if (bytes[start] != '{') {
      String text = new String(bytes, start, length, StandardCharsets.UTF_8);
      if (text.isBlank()) {
        return;
      }
      if (line == 1 && !text.stripLeading().startsWith("{")) {
        throw FileColumns.createRefusal(
            "expected a JSON object of columns" + FormatHints.describeNonJsonLine(text));
      }
    }
    action.accept(RowJson.parse(bytes, start, length, shape), line);
  }
}
