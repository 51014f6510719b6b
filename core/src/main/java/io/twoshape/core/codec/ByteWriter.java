package io.twoshape.core.codec;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** A growable output buffer. {@link ByteReader} is its inverse. */
public final class ByteWriter {
  /** For longer text, the JDK's vectorized encoder is worth its temporary array. */
  private static final int SHORT_TEXT_LENGTH_MAX = 32;

  private byte[] buffer;
  private int size;

  public ByteWriter() {
    this(128);
  }

  public ByteWriter(int initialCapacity) {
    buffer = new byte[initialCapacity];
  }

  public void writeByte(int value) {
    reserve(1);
    buffer[size++] = (byte) value;
  }

  public void writeBoolean(boolean value) {
    writeByte(value ? 1 : 0);
  }

  /** Writes unsigned LEB128. A negative value takes ten bytes. */
  public void writeVarLong(long value) {
    reserve(10);
    byte[] target = buffer;
    int offset = size;
    long rest = value;
    while ((rest & ~0x7fL) != 0) {
      target[offset++] = (byte) (rest | 0x80);
      rest >>>= 7;
    }
    target[offset] = (byte) rest;
    size = offset + 1;
  }

  public void writeVarInt(int value) {
    writeVarLong(value);
  }

  /** Writes eight bytes, big-endian. */
  public void writeFixedLong(long value) {
    reserve(Long.BYTES);
    for (int shift = 56; shift >= 0; shift -= 8) {
      buffer[size++] = (byte) (value >>> shift);
    }
  }

  public void writeDouble(double value) {
    writeFixedLong(Double.doubleToRawLongBits(value));
  }

  /** Writes bytes without a length prefix. */
  public void writeRaw(byte[] source, int offset, int length) {
    reserve(length);
    System.arraycopy(source, offset, buffer, size, length);
    size += length;
  }

  public void writeBytes(byte[] value) {
    writeVarLong(value.length);
    writeRaw(value, 0, value.length);
  }

  /** As {@link #writeBytes}. */
  public void writeSlice(ByteSlice value) {
    writeVarLong(value.getLength());
    writeRaw(value.getArray(), value.getOffset(), value.getLength());
  }

  public void writeString(String value) {
    if (value.length() > SHORT_TEXT_LENGTH_MAX || !tryWriteShortAscii(value)) {
      writeBytes(value.getBytes(StandardCharsets.UTF_8));
    }
  }

  /** Appends {@code length} unspecified bytes for the caller to fill, and returns their offset. */
  public int extend(int length) {
    reserve(length);
    size += length;
    return size - length;
  }

  public int size() {
    return size;
  }

  /** Returns the backing array, valid up to {@link #size()} until the next write. */
  public byte[] getBuffer() {
    return buffer;
  }

  public void clear() {
    size = 0;
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(buffer, size);
  }

  private boolean tryWriteShortAscii(String value) {
    int length = value.length();
    reserve(1 + length);
    byte[] target = buffer;
    int start = size + 1;
    int allBits = 0;
    for (int i = 0; i < length; i++) {
      char next = value.charAt(i);
      target[start + i] = (byte) next;
      allBits |= next;
    }
    if (allBits >= 0x80) {
      return false;
    }
    target[size] = (byte) length;
    size = start + length;
    return true;
  }

  private void reserve(int length) {
    if (length > buffer.length - size) {
      growBuffer(length);
    }
  }

  private void growBuffer(int length) {
    // The margin keeps the small fields that follow a large one from doubling the buffer.
    buffer = Arrays.copyOf(buffer, Math.max(buffer.length * 2, size + length + length / 16));
  }
}
