package io.twoshape.lsm;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.codec.ByteWriter;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/**
 * Sorts keys that are copied into one array. A collection during the sort would copy an object per
 * key.
 */
final class KeyBatch {
  private static final int INDEX_BITS = 17;
  static final int KEY_COUNT_MAX = 1 << INDEX_BITS;

  private static final int DIGIT_BYTES = 5;
  private static final int LENGTH_BITS = 3;

  /** Ranks whose keys have equal first {@code prefixBytes}. */
  private record Range(int start, int end, int prefixBytes) {}

  private final ByteWriter content = new ByteWriter();
  private int[] offsets = new int[64];
  private int[] addresses = new int[64];
  private int keyCount;

  /** By rank: a digit of the key, its remaining length up to a digit plus 1, and its index. */
  private long[] sortWords = new long[0];

  void addKey(ByteSlice key, int address) {
    if (keyCount + 1 == offsets.length) {
      offsets = Arrays.copyOf(offsets, 2 * offsets.length);
      addresses = Arrays.copyOf(addresses, offsets.length);
    }
    content.writeRaw(key.getArray(), key.getOffset(), key.getLength());
    addresses[keyCount] = address;
    offsets[++keyCount] = content.size();
  }

  int getKeyCount() {
    return keyCount;
  }

  /** Ranks the keys in unsigned order, and equal ones in the order of their addition. */
  void sortKeys() {
    sortWords = new long[keyCount];
    Arrays.setAll(sortWords, index -> index);
    Deque<Range> unsorted = new ArrayDeque<>();
    unsorted.push(new Range(0, keyCount, 0));
    while (!unsorted.isEmpty()) {
      sortByDigit(unsorted.pop(), unsorted);
    }
  }

  void wrapKey(int rank, ByteSlice key) {
    int index = getIndex(rank);
    key.wrap(content.getBuffer(), offsets[index], offsets[index + 1] - offsets[index]);
  }

  int getAddress(int rank) {
    return addresses[getIndex(rank)];
  }

  private void sortByDigit(Range range, Deque<Range> unsorted) {
    for (int rank = range.start; rank < range.end; rank++) {
      sortWords[rank] = computeSortWord(getIndex(rank), range.prefixBytes);
    }
    Arrays.sort(sortWords, range.start, range.end);
    for (int start = range.start, end = start; start < range.end; start = end) {
      long digitAndLength = sortWords[start] >>> INDEX_BITS;
      while (end < range.end && sortWords[end] >>> INDEX_BITS == digitAndLength) {
        end++;
      }
      if (end - start > 1 && digitAndLength % (1 << LENGTH_BITS) > DIGIT_BYTES) {
        unsorted.push(new Range(start, end, range.prefixBytes + DIGIT_BYTES));
      }
    }
  }

  private long computeSortWord(int index, int prefixBytes) {
    int start = offsets[index] + prefixBytes;
    int length = Math.min(offsets[index + 1] - start, DIGIT_BYTES + 1);
    long digit = 0;
    for (int i = 0; i < DIGIT_BYTES; i++) {
      digit = (digit << Byte.SIZE) | (i < length ? content.getBuffer()[start + i] & 0xff : 0);
    }
    return (((digit << LENGTH_BITS) | length) << INDEX_BITS) | index;
  }

  private int getIndex(int rank) {
    return (int) sortWords[rank] & (KEY_COUNT_MAX - 1);
  }
}
