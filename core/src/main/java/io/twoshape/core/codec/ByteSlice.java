package io.twoshape.core.codec;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A reusable view of a range of a byte array. It lets a scan pass rows without copying them. */
public final class ByteSlice {
  /** A decoded slice is a view of the input, so it suits no message whose buffer is reused. */
  public static final Codec<ByteSlice> CODEC =
      Codec.of(ByteWriter::writeSlice, ByteReader::readSlice);

  private static final byte[] EMPTY = new byte[0];

  private byte[] array = EMPTY;
  private int offset;
  private int length;

  /** Returns a view of all of {@code array}. */
  public static ByteSlice of(byte[] array) {
    return of(array, 0, array.length);
  }

  public static @Nullable ByteSlice ofNullable(byte @Nullable [] array) {
    return array == null ? null : of(array);
  }

  public static ByteSlice of(byte[] array, int offset, int length) {
    ByteSlice slice = new ByteSlice();
    slice.wrap(array, offset, length);
    return slice;
  }

  /** Points this view at another range. */
  public void wrap(byte[] array, int offset, int length) {
    this.array = array;
    this.offset = offset;
    this.length = length;
  }

  public byte[] getArray() {
    return array;
  }

  public int getOffset() {
    return offset;
  }

  public int getLength() {
    return length;
  }

  /** Compares the bytes with {@code other} lexicographically, as unsigned values. */
  public int compareUnsigned(byte[] other) {
    return Arrays.compareUnsigned(array, offset, offset + length, other, 0, other.length);
  }

  public boolean contentEquals(ByteSlice other) {
    return Arrays.equals(
        array, offset, offset + length, other.array, other.offset, other.offset + other.length);
  }

  public ByteReader createReader() {
    return new ByteReader(array, offset, length);
  }

  public String decodeUtf8() {
    return new String(array, offset, length, StandardCharsets.UTF_8);
  }

  /** As {@link #toByteArray}, but a view of a whole array returns that array. */
  public byte[] toSharedArray() {
    return length == array.length ? array : toByteArray();
  }

  public byte[] toByteArray() {
    return Arrays.copyOfRange(array, offset, offset + length);
  }
}
