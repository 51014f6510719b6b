package io.twoshape.plan.record;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.codec.ByteWriter;
import io.twoshape.core.row.Bytes;
import io.twoshape.core.schema.ColumnType;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a cell's value: a varint that is 0 for null or the content length plus 1, then the
 * content.
 */
final class CellCodec {
  private CellCodec() {}

  /** Writes {@code value}, and returns the length of its content. */
  static int write(ByteWriter output, @Nullable Object value) {
    return switch (value) {
      case null -> writeContent(output, null);
      case String text -> writeContent(output, ByteSlice.of(text.getBytes(StandardCharsets.UTF_8)));
      case Long number -> writeInteger(output, number);
      case Double number -> writeInteger(output, Double.doubleToRawLongBits(number));
      case Boolean flag -> writeInteger(output, flag ? 1 : 0);
      default -> writeContent(output, ByteSlice.of(((Bytes) value).toByteArray()));
    };
  }

  /** Decodes the content of a non-null cell. */
  static Object read(ColumnType type, byte[] record, int start, int end) {
    return switch (type) {
      case TEXT -> new String(record, start, end - start, StandardCharsets.UTF_8);
      case INTEGER -> Long.valueOf(readInteger(record, start, end));
      case DOUBLE -> Double.valueOf(Double.longBitsToDouble(readInteger(record, start, end)));
      case BOOLEAN -> Boolean.valueOf(readInteger(record, start, end) != 0);
      case BYTES -> Bytes.copyOf(Arrays.copyOfRange(record, start, end));
    };
  }

  /** As {@link #write}, for a value whose content is already encoded. */
  static int writeContent(ByteWriter output, @Nullable ByteSlice content) {
    if (content == null) {
      output.writeByte(0);
      return 0;
    }
    output.writeVarLong(content.getLength() + 1L);
    output.writeRaw(content.getArray(), content.getOffset(), content.getLength());
    return content.getLength();
  }

  /** Writes the shortest big-endian two's complement form. */
  private static int writeInteger(ByteWriter output, long value) {
    int length =
        (Long.SIZE - Long.numberOfLeadingZeros(value < 0 ? ~value : value)) / Byte.SIZE + 1;
    output.writeByte(length + 1);
    for (int i = length - 1; i >= 0; i--) {
      output.writeByte((int) (value >> (i * Byte.SIZE)));
    }
    return length;
  }

  private static long readInteger(byte[] record, int start, int end) {
    long value = record[start];
    for (int i = start + 1; i < end; i++) {
      value = (value << Byte.SIZE) | (record[i] & 0xff);
    }
    return value;
  }
}
