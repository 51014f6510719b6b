package io.twoshape.core.row;

import io.twoshape.core.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Builds a {@link Row} in its wire form, so that stored text reaches a socket without becoming a
 * String. It is reusable after {@link #build}.
 */
public final class RowEncoder {
  private final ByteWriter output = new ByteWriter(512);
  private int columnCount;

  /** Adds the column whose UTF-8 name is {@code name}. */
  public void addValue(byte[] name, @Nullable Object value) {
    addName(name);
    Values.write(output, value);
  }

  /** Adds a text column from its UTF-8 bytes. */
  public void addText(byte[] name, byte[] source, int offset, int length) {
    addName(name);
    Values.writeText(output, source, offset, length);
  }

  public Row build() {
    Row row = new Row(new EncodedRow(columnCount, output.toByteArray()));
    output.clear();
    columnCount = 0;
    return row;
  }

  private void addName(byte[] name) {
    columnCount++;
    output.writeBytes(name);
  }
}
