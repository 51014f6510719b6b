package io.twoshape.core.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A reusable view of a range of a byte array. It lets a scan pass rows without copying them. */
public final class ByteSlice {
  /** A decoded slice is a view of the input, so it suits no message whose buffer is reused. */
  public static final Codec<ByteSlice> CODEC =
      Codec.of(ByteWriter::writeSlice, ByteReader::readSlice);

  private static final byte[] EMPTY = new byte[0];
  private static final int SHORT_LENGTH = 2 * Long.BYTES;
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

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
  @SuppressWarnings("ReferenceEquality")
  public void wrap(byte[] array, int offset, int length) {
    // Storing a reference in a long-lived object costs a memory fence in G1's write barrier.
    if (this.array != array) {
      this.array = array;
    }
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
    return length == other.length && matchesAt(other.array, other.offset);
  }

  /**
   * Returns whether the bytes of {@code other} from {@code otherOffset} start with this content.
   */
  public boolean matchesAt(byte[] other, int otherOffset) {
    if (length >= SHORT_LENGTH
        || offset > array.length - SHORT_LENGTH
        || otherOffset > other.length - SHORT_LENGTH) {
      return length <= other.length - otherOffset
          && Arrays.equals(
              array, offset, offset + length, other, otherOffset, otherOffset + length);
    }
    // Arrays.equals branches on the length, which costs several times as much for short fields.
    int equalBits = countEqualBits(array, offset, other, otherOffset);
    int laterBits = countEqualBits(array, offset + Long.BYTES, other, otherOffset + Long.BYTES);
    return equalBits + equalBits / Long.SIZE * laterBits >= length * Byte.SIZE;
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

  private static int countEqualBits(
      byte[] first, int firstOffset, byte[] second, int secondOffset) {
    return Long.numberOfTrailingZeros(
        (long) LONGS.get(first, firstOffset) ^ (long) LONGS.get(second, secondOffset));
  }
}
