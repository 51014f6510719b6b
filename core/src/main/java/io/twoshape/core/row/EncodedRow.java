package io.twoshape.core.row;

import io.twoshape.core.codec.ByteReader;
import io.twoshape.core.codec.ByteWriter;
import io.twoshape.core.codec.MalformedDataException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The wire form of a {@link Row}.
 *
 * <pre>row = columnCount:varint (name:string value)*     (see {@link Values})</pre>
 */
record EncodedRow(int columnCount, byte[] content) {
  private record CachedName(byte[] bytes, String name) {}

  private static final int CACHED_NAME_BYTES_MAX = 64;

  /** Rows repeat a few names. A race between threads only loses an entry. */
  private static final @Nullable CachedName[] NAME_CACHE = new CachedName[512];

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
      int start = input.skip(input.readVarInt());
      builder.set(decodeName(start, input.getOffset()), Values.read(input));
    }
    return builder;
  }

  private String decodeName(int start, int end) {
    int hash = 0;
    for (int i = start; i < end; i++) {
      hash = 31 * hash + content[i];
    }
    int slot = hash & (NAME_CACHE.length - 1);
    CachedName cached = NAME_CACHE[slot];
    if (cached != null
        && Arrays.equals(cached.bytes, 0, cached.bytes.length, content, start, end)) {
      return cached.name;
    }
    String name = new String(content, start, end - start, StandardCharsets.UTF_8);
    if (end - start <= CACHED_NAME_BYTES_MAX) {
      NAME_CACHE[slot] = new CachedName(Arrays.copyOfRange(content, start, end), name);
    }
    return name;
  }
}
