package io.twoshape.lsm;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.codec.ByteWriter;
import io.twoshape.core.codec.Checksums;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * One entry of a run file. Each has a checksum of its own, so a point read fetches and checks no
 * other row. The key is a prefix of the section's last key, and then the suffix. The value is
 * compressed unless the saved bytes are 0. {@link EntryReader} is the inverse.
 *
 * <pre>
 * | checksum: 4 | prefix length | suffix length | value length + 1, or 0 | saved bytes | suffix | value |
 * </pre>
 */
final class EntryFormat {
  static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  static final int CHECKSUM_BYTES = Integer.BYTES;

  /** The most by which an entry exceeds its key and its value. */
  private static final int OVERHEAD_BYTES_MAX = 14;

  private static final byte[] EMPTY_CHECKSUM = new byte[CHECKSUM_BYTES];

  private EntryFormat() {}

  static void requireKeyLength(int length) {
    if (length < 1 || length > Character.MAX_VALUE) {
      throw new IllegalArgumentException("key length is " + length + "; expected 1 to 65535");
    }
  }

  /** Returns an upper bound of the entry's size. */
  static int computeEntryBytes(ByteSlice key, @Nullable ByteSlice value) {
    return OVERHEAD_BYTES_MAX + key.getLength() + (value == null ? 0 : value.getLength());
  }

  /** Appends an entry, which is a tombstone if {@code valueLength} is -1. */
  static void writeEntry(
      ByteWriter output,
      int prefixLength,
      ByteSlice suffix,
      int valueLength,
      ByteSlice storedValue,
      int salt) {
    int offset = output.size();
    output.writeRaw(EMPTY_CHECKSUM, 0, CHECKSUM_BYTES);
    output.writeVarInt(prefixLength);
    output.writeVarInt(suffix.getLength());
    output.writeVarInt(valueLength + 1);
    output.writeVarInt(Math.max(0, valueLength) - storedValue.getLength());
    output.writeRaw(suffix.getArray(), suffix.getOffset(), suffix.getLength());
    output.writeRaw(storedValue.getArray(), storedValue.getOffset(), storedValue.getLength());
    byte[] buffer = output.getBuffer();
    INT.set(buffer, offset, computeChecksum(buffer, offset, output.size(), salt));
  }

  static int computeSalt(long sectionSalt, int offset) {
    return Long.hashCode(sectionSalt + offset);
  }

  static int computeChecksum(byte[] buffer, int start, int end, int salt) {
    return Checksums.computeCrc32c(buffer, start + CHECKSUM_BYTES, end - start - CHECKSUM_BYTES)
        ^ salt;
  }
}
