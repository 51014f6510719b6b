package io.twoshape.lsm;

import io.twoshape.core.codec.ByteSlice;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A flyweight over one entry in the {@link EntryFormat}, or in that of format version 2:
 *
 * <pre>| checksum: 4 | value length, or -1: 4 | key length: 2 | key | value |</pre>
 */
final class EntryReader {
  static final int VERSION_2_HEADER_BYTES = 10;
  static final int HEADER_BYTES_MAX = 20;

  private final boolean version2;
  private final byte[] buffer;
  private final int limit;
  private int start;
  private int suffixOffset;
  private int prefixLength;
  private int suffixLength;
  private int valueLength;
  private int storedLength;

  EntryReader(boolean version2, byte[] buffer) {
    this(version2, buffer, buffer.length);
  }

  /** Ignores the bytes of {@code buffer} from {@code limit} on. */
  EntryReader(boolean version2, byte[] buffer, int limit) {
    this.limit = limit;
    this.version2 = version2;
    this.buffer = buffer;
  }

  /** Reads the header at {@code offset}, which may be corrupt. Returns this reader. */
  EntryReader readHeader(int offset) {
    start = offset;
    suffixOffset = offset + EntryFormat.CHECKSUM_BYTES;
    if (version2) {
      long lengths = SymbolTable.readWord(buffer, suffixOffset);
      valueLength = (int) lengths;
      suffixLength = (char) (lengths >>> Integer.SIZE);
      storedLength = Math.max(0, valueLength);
      suffixOffset = offset + VERSION_2_HEADER_BYTES;
    } else {
      prefixLength = readLength();
      suffixLength = readLength();
      valueLength = readLength() - 1;
      storedLength = Math.max(0, valueLength - readLength());
    }
    return this;
  }

  /** Returns the offset after the entry, which is outside the buffer if the header is corrupt. */
  long getEndOffset() {
    return (long) suffixOffset + suffixLength + storedLength;
  }

  /** Returns whether the buffer holds the whole entry, and it matches its checksum. */
  boolean isIntact(int salt) {
    return getEndOffset() <= limit
        && (int) EntryFormat.INT.get(buffer, start)
            == EntryFormat.computeChecksum(buffer, start, (int) getEndOffset(), salt);
  }

  int getKeyLength() {
    return prefixLength + suffixLength;
  }

  /** Returns -1 for a tombstone. */
  int getValueLength() {
    return valueLength;
  }

  boolean isCompressed() {
    return storedLength < valueLength;
  }

  boolean hasKey(byte[] key, byte[] sectionLastKey) {
    return key.length == getKeyLength()
        && Arrays.equals(buffer, suffixOffset, getValueOffset(), key, prefixLength, key.length)
        && Arrays.equals(sectionLastKey, 0, prefixLength, key, 0, prefixLength);
  }

  void copyKey(byte[] sectionLastKey, byte[] target) {
    System.arraycopy(sectionLastKey, 0, target, 0, prefixLength);
    System.arraycopy(buffer, suffixOffset, target, prefixLength, suffixLength);
  }

  /** Writes the value to the start of {@code target}. */
  void decodeValue(@Nullable SymbolTable symbols, byte[] target) {
    int offset = getValueOffset();
    if (isCompressed()) {
      Objects.requireNonNull(symbols).decodeValue(buffer, offset, offset + storedLength, target);
    } else {
      System.arraycopy(buffer, offset, target, 0, storedLength);
    }
  }

  ByteSlice getStoredValue() {
    return ByteSlice.of(buffer, getValueOffset(), storedLength);
  }

  private int getValueOffset() {
    return suffixOffset + suffixLength;
  }

  /** Unlike a ByteReader, it returns some length for any input, since the checksum comes later. */
  private int readLength() {
    int length = 0;
    for (int shift = 0; shift < Integer.SIZE && suffixOffset < limit; shift += 7) {
      byte next = buffer[suffixOffset++];
      length |= (next & 0x7f) << shift;
      if (next >= 0) {
        break;
      }
    }
    return length & Integer.MAX_VALUE;
  }
}
