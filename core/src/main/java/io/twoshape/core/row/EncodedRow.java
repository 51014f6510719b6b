package io.twoshape.core.row;

import io.twoshape.core.codec.ByteReader;
import io.twoshape.core.codec.ByteWriter;
import io.twoshape.core.codec.MalformedDataException;

/**
 * The wire form of a {@link Row}.
 *
 * <pre>row = columnCount:varint (name:string value)*     (see {@link Values})</pre>
 */
record EncodedRow(int columnCount, byte[] content) {
  /** Reads a row and validates its structure, so that {@link #decode} cannot fail. */
  static EncodedRow read(ByteReader input) {
    int columnCount = input.readLength();
    if (columnCount > Limits.COLUMN_COUNT_MAX) {
      throw new MalformedDataException(
          "row has " + columnCount + " columns; the limit is " + Limits.COLUMN_COUNT_MAX);
    }
    int start = input.getOffset();
    for (int i = 0; i < columnCount; i++) {
      input.skip(input.readVarInt());
      Values.skip(input);
    }
    return new EncodedRow(columnCount, input.copyFrom(start));
  }

  void write(ByteWriter output) {
    output.writeVarInt(columnCount);
    output.writeRaw(content, 0, content.length);
  }

  Row.Builder decode() {
    ByteReader input = new ByteReader(content);
    Row.Builder builder = Row.builder();
    for (int i = 0; i < columnCount; i++) {
      builder.set(input.readName(), Values.read(input));
    }
    return builder;
  }
}
