package io.twoshape.core.codec;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** A bounds-checked input buffer. Invalid input throws {@link MalformedDataException}. */
public final class ByteReader {
  private static final byte[] ZEROS = new byte[256];

  private final byte[] buffer;
  private final int limit;
  private int offset;
  private int formatVersion = Integer.MAX_VALUE;

  public ByteReader(byte[] buffer) {
    this(buffer, 0, buffer.length);
  }

  public ByteReader(byte[] buffer, int offset, int length) {
    this.buffer = buffer;
    this.offset = offset;
    this.limit = offset + length;
  }

  /** Declares the format version of the remaining input. The default is the current version. */
  public ByteReader setFormatVersion(int version) {
    formatVersion = version;
    return this;
  }

  /** Returns the input from which to read a component that {@link Since} annotates. */
  public ByteReader selectInput(int sinceVersion) {
    return formatVersion >= sinceVersion ? this : new ByteReader(ZEROS);
  }

  /** Reads one unsigned byte. */
  public int readByte() {
    return buffer[skip(1)] & 0xff;
  }

  /** Consumes the next byte if it is zero, and returns whether it was. */
  boolean skipZeroByte() {
    boolean zero = offset < limit && buffer[offset] == 0;
    if (zero) {
      offset++;
    }
    return zero;
  }

  public boolean readBoolean() {
    return readByte() != 0;
  }

  public long readVarLong() {
    return offset < limit && buffer[offset] >= 0 ? buffer[offset++] : readMultiByteVarLong();
  }

  private long readMultiByteVarLong() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      int next = readByte();
      value |= (long) (next & 0x7f) << shift;
      if (next < 0x80) {
        return value;
      }
    }
    throw new MalformedDataException("varint is longer than 10 bytes");
  }

  public int readVarInt() {
    long value = readVarLong();
    if (value != (int) value) {
      throw new MalformedDataException("value " + value + " does not fit in 32 bits");
    }
    return (int) value;
  }

  public long readFixedLong() {
    return ByteBuffer.wrap(buffer).getLong(skip(Long.BYTES));
  }

  public double readDouble() {
    return Double.longBitsToDouble(readFixedLong());
  }

  /** Reads a byte or element count. The remaining input bounds it, and so bounds allocation. */
  public int readLength() {
    int length = readVarInt();
    requireRemaining(length);
    return length;
  }

  public byte[] readBytes() {
    return copyFrom(skip(readVarInt()));
  }

  /** Returns the bytes read since the offset {@code start}. */
  public byte[] copyFrom(int start) {
    return Arrays.copyOfRange(buffer, start, offset);
  }

  /** As {@link #readBytes}, without copying. */
  public ByteSlice readSlice() {
    int length = readVarInt();
    return ByteSlice.of(buffer, skip(length), length);
  }

  /** As {@link #readSlice()}, without an allocation. */
  public void readSlice(ByteSlice target) {
    int length = readLength();
    target.wrap(buffer, skip(length), length);
  }

  public String readString() {
    int length = readLength();
    return new String(buffer, skip(length), length, StandardCharsets.UTF_8);
  }

  /** As {@link #readString}, for text that has few distinct values. */
  public String readName() {
    int start = skip(readVarInt());
    return NameCache.decodeName(buffer, start, offset);
  }

  /** Advances by {@code length} bytes and returns the offset of the first. */
  public int skip(int length) {
    requireRemaining(length);
    offset += length;
    return offset - length;
  }

  public int getOffset() {
    return offset;
  }

  public boolean hasRemaining() {
    return offset < limit;
  }

  private void requireRemaining(int length) {
    if (length < 0 || length > limit - offset) {
      throw new MalformedDataException(
          "length " + length + " exceeds the " + (limit - offset) + " remaining bytes");
    }
  }
}
