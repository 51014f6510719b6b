package io.twoshape.lsm;

import io.twoshape.core.codec.ByteSlice;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.IntPredicate;
import net.jpountz.xxhash.XXHash64;
import net.jpountz.xxhash.XXHashFactory;

/** The order and the hash function of keys. */
final class Keys {
  /** Precedes every key, since no key is empty. */
  static final byte[] START = new byte[0];

  private static final XXHash64 HASH = XXHashFactory.fastestJavaInstance().hash64();
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private Keys() {}

  static long computeHash(ByteSlice key, long seed) {
    return HASH.hash(key.getArray(), key.getOffset(), key.getLength(), seed);
  }

  static long computeHash(byte[] key, long seed) {
    return HASH.hash(key, 0, key.length, seed);
  }

  /** Returns the smallest key after {@code key}. */
  static byte[] createSuccessor(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }

  /** Maps the high half of {@code hash} to an index below {@code slotCount}, keeping its order. */
  static int computeSlotIndex(long hash, int slotCount) {
    return (int) (((hash >>> Integer.SIZE) * slotCount) >>> Integer.SIZE);
  }

  /** For short keys this is several times faster than {@link Arrays#compareUnsigned}. */
  static int compare(ByteSlice left, ByteSlice right) {
    int length = Math.min(left.getLength(), right.getLength());
    if (length < Long.BYTES) {
      return Arrays.compareUnsigned(
          left.getArray(),
          left.getOffset(),
          left.getOffset() + left.getLength(),
          right.getArray(),
          right.getOffset(),
          right.getOffset() + right.getLength());
    }
    for (int start = 0; start < length; start += Long.BYTES) {
      // The last word overlaps the one before it.
      int offset = Math.min(start, length - Long.BYTES);
      long leftWord = (long) WORD.get(left.getArray(), left.getOffset() + offset);
      long rightWord = (long) WORD.get(right.getArray(), right.getOffset() + offset);
      if (leftWord != rightWord) {
        return Long.compareUnsigned(leftWord, rightWord);
      }
    }
    return left.getLength() - right.getLength();
  }

  /**
   * Returns the first index in [start, end) that satisfies the monotonic {@code test}, or {@code
   * end}.
   */
  static int findFirstIndex(int start, int end, IntPredicate test) {
    int low = start;
    int high = end;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (test.test(middle)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
