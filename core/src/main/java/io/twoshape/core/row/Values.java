package io.twoshape.core.row;

import io.twoshape.core.codec.ByteReader;
import io.twoshape.core.codec.ByteWriter;
import io.twoshape.core.codec.MalformedDataException;
import org.jspecify.annotations.Nullable;

/** The encoding of one column value: a type byte and then the content. */
public final class Values {
  private static final int NULL = 0;
  private static final int TEXT = 1;
  private static final int INTEGER = 2;
  private static final int DOUBLE = 3;
  private static final int BOOLEAN = 4;
  private static final int BYTES = 5;

  private Values() {}

  public static void write(ByteWriter output, @Nullable Object value) {
    if (value == null) {
      output.writeByte(NULL);
    } else if (value instanceof String text) {
      output.writeByte(TEXT);
      output.writeString(text);
    } else if (value instanceof Long number) {
      output.writeByte(INTEGER);
      output.writeVarLong(number);
    } else if (value instanceof Double number) {
      output.writeByte(DOUBLE);
      output.writeDouble(number);
    } else if (value instanceof Boolean flag) {
      output.writeByte(BOOLEAN);
      output.writeBoolean(flag);
    } else if (value instanceof Bytes bytes) {
      output.writeByte(BYTES);
      output.writeBytes(bytes.toByteArray());
    } else {
      throw new IllegalArgumentException("unsupported value type " + value.getClass().getName());
    }
  }

  static void writeText(ByteWriter output, byte[] utf8, int offset, int length) {
    output.writeByte(TEXT);
    output.writeVarInt(length);
    output.writeRaw(utf8, offset, length);
  }

  public static void skip(ByteReader input) {
    int type = input.readByte();
    if (type == TEXT || type == BYTES) {
      input.skip(input.readVarInt());
    } else if (type == INTEGER) {
      input.readVarLong();
    } else {
      readContent(type, input);
    }
  }

  public static @Nullable Object read(ByteReader input) {
    return readContent(input.readByte(), input);
  }

  private static @Nullable Object readContent(int type, ByteReader input) {
    return switch (type) {
      case NULL -> null;
      case TEXT -> input.readString();
      case INTEGER -> input.readVarLong();
      case DOUBLE -> input.readDouble();
      case BOOLEAN -> input.readBoolean();
      case BYTES -> Bytes.copyOf(input.readBytes());
      default -> throw new MalformedDataException("unknown value type " + type);
    };
  }
}
