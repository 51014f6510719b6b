package io.twoshape.store.lsm;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * The addresses of a memtable's entries, by key and then in the order of their writes. Each scan
 * sorts only the entries that were added since the last.
 */
final class MemtableOrder {
  /** Bounds the temporary objects of a sort. */
  private static final int BATCH_ENTRY_COUNT_MAX = 1 << 17;

  /** Marks an address whose successor in the order has the same key. Addresses are even. */
  static final int REPLACED_BIT = 1;

  private record KeyedAddress(byte[] key, int address) {}

  private final EntryLog log;

  /** Replaced and never modified, because cursors share it. */
  private int[] sortedAddresses = new int[0];

  private int sortedEndAddress;

  MemtableOrder(EntryLog log) {
    this.log = log;
  }

  synchronized Cursor openCursor(byte[] afterKey, int endAddress) {
    while (sortedEndAddress < endAddress) {
      List<KeyedAddress> batch = new ArrayList<>();
      while (sortedEndAddress < endAddress && batch.size() < BATCH_ENTRY_COUNT_MAX) {
        if (batch.isEmpty()
            || (batch.getLast().address ^ sortedEndAddress) >= SlabPool.SLAB_BYTES) {
          log.prefetchSlab(sortedEndAddress);
        }
        batch.add(new KeyedAddress(log.readKey(sortedEndAddress), sortedEndAddress));
        sortedEndAddress = log.getNextAddress(sortedEndAddress);
      }
      batch.sort((left, right) -> Arrays.compareUnsigned(left.key, right.key));
      sortedAddresses = mergeBatch(batch);
    }
    return new MemtableCursor(
        log, sortedAddresses, sortedEndAddress, findIndexAfter(afterKey, 0), endAddress);
  }

  private int[] mergeBatch(List<KeyedAddress> batch) {
    int[] merged = new int[sortedAddresses.length + batch.size()];
    int start = 0;
    for (int index = 0; index < batch.size(); index++) {
      byte[] key = batch.get(index).key;
      int end = findIndexAfter(key, start);
      System.arraycopy(sortedAddresses, start, merged, start + index, end - start);
      if (end > start
          ? Arrays.equals(key, readKey(end - 1))
          : index > 0 && Arrays.equals(key, batch.get(index - 1).key)) {
        merged[end + index - 1] |= REPLACED_BIT;
      }
      merged[end + index] = batch.get(index).address;
      start = end;
    }
    System.arraycopy(
        sortedAddresses, start, merged, start + batch.size(), sortedAddresses.length - start);
    return merged;
  }

  /** An exponential search from {@code start}, which reads few keys if the result is near. */
  private int findIndexAfter(byte[] key, int start) {
    IntPredicate followsKey = index -> Arrays.compareUnsigned(readKey(index), key) > 0;
    int low = start;
    int high = start;
    while (high < sortedAddresses.length && !followsKey.test(high)) {
      low = high + 1;
      high = low + (high - start);
    }
    return Keys.findFirstIndex(low, Math.min(high, sortedAddresses.length), followsKey);
  }

  private byte[] readKey(int index) {
    return log.readKey(sortedAddresses[index] & ~REPLACED_BIT);
  }
}
