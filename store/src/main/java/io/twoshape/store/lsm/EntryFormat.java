package io.twoshape.store.lsm;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.codec.ByteWriter;
import io.twoshape.core.codec.Checksums;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * One entry of a run file. Each has a checksum of its own, so a point read fetches and checks no
 * other row. Integers are little-endian.
 *
 * <pre>| checksum: 4 | value length, or -1: 4 | key length: 2 | key | value |</pre>
 */
final class EntryFormat {
  static final int HEADER_BYTES = 10;
  private static final int VALUE_LENGTH_OFFSET = 4;
  private static final int KEY_LENGTH_OFFSET = 8;
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle CHAR =
      MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);
  private static final byte[] EMPTY_HEADER = new byte[HEADER_BYTES];

  private EntryFormat() {}

  static void requireKeyLength(int length) {
    if (length < 1 || length > Character.MAX_VALUE) {
      throw new IllegalArgumentException("key length is " + length + "; expected 1 to 65535");
    }
  }

  static int computeEntryBytes(ByteSlice key, @Nullable ByteSlice value) {
    return HEADER_BYTES + key.getLength() + (value == null ? 0 : value.getLength());
  }

  /** Appends an entry, which is a tombstone if {@code value} is null. */
  static void writeEntry(ByteWriter output, ByteSlice key, @Nullable ByteSlice value, int salt) {
    int offset = output.size();
    output.writeRaw(EMPTY_HEADER, 0, HEADER_BYTES);
    output.writeRaw(key.getArray(), key.getOffset(), key.getLength());
    if (value != null) {
      output.writeRaw(value.getArray(), value.getOffset(), value.getLength());
    }
    byte[] buffer = output.getBuffer();
    INT.set(buffer, offset + VALUE_LENGTH_OFFSET, value == null ? -1 : value.getLength());
    CHAR.set(buffer, offset + KEY_LENGTH_OFFSET, (char) key.getLength());
    INT.set(buffer, offset, computeChecksum(buffer, offset, output.size() - offset, salt));
  }

  /** Returns the entry's size according to its header, which may be corrupt. */
  static long readEntryBytes(byte[] buffer, int offset) {
    return (long) HEADER_BYTES
        + readKeyLength(buffer, offset)
        + Math.max(0, readValueLength(buffer, offset));
  }

  /** Returns whether {@code buffer} starts with a whole entry that matches its checksum. */
  static boolean isIntact(byte[] buffer, int salt) {
    long entryBytes = readEntryBytes(buffer, 0);
    return entryBytes <= buffer.length
        && (int) INT.get(buffer, 0) == computeChecksum(buffer, 0, (int) entryBytes, salt);
  }

  static int readKeyLength(byte[] buffer, int offset) {
    return (char) CHAR.get(buffer, offset + KEY_LENGTH_OFFSET);
  }

  /** Returns -1 for a tombstone. */
  static int readValueLength(byte[] buffer, int offset) {
    return (int) INT.get(buffer, offset + VALUE_LENGTH_OFFSET);
  }

  private static int computeChecksum(byte[] buffer, int offset, int entryBytes, int salt) {
    return Checksums.computeCrc32c(
            buffer, offset + VALUE_LENGTH_OFFSET, entryBytes - VALUE_LENGTH_OFFSET)
        ^ salt;
  }
}
