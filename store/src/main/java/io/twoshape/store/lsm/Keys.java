package io.twoshape.store.lsm;

import io.twoshape.core.codec.ByteSlice;
import java.util.Arrays;
import java.util.function.IntPredicate;
import net.jpountz.xxhash.XXHash64;
import net.jpountz.xxhash.XXHashFactory;

/** The order and the hash function of keys. */
final class Keys {
  /** Precedes every key, since no key is empty. */
  static final byte[] START = new byte[0];

  private static final XXHash64 HASH = XXHashFactory.fastestJavaInstance().hash64();

  private Keys() {}

  static long computeHash(ByteSlice key, long seed) {
    return HASH.hash(key.getArray(), key.getOffset(), key.getLength(), seed);
  }

  /** Maps the high half of {@code hash} to an index below {@code slotCount}, keeping its order. */
  static int computeSlotIndex(long hash, int slotCount) {
    return (int) (((hash >>> Integer.SIZE) * slotCount) >>> Integer.SIZE);
  }

  static int compare(ByteSlice left, ByteSlice right) {
    return Arrays.compareUnsigned(
        left.getArray(),
        left.getOffset(),
        left.getOffset() + left.getLength(),
        right.getArray(),
        right.getOffset(),
        right.getOffset() + right.getLength());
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
