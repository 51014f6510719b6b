package io.twoshape.lsm;

import io.twoshape.core.codec.ByteSlice;
import java.util.function.IntPredicate;

/**
 * The addresses of a memtable's entries, by key and then in the order of their writes. Each scan
 * sorts only the entries that were added since the last.
 */
final class MemtableOrder {
  /** Marks an address whose successor in the order has the same key. Addresses are even. */
  static final int REPLACED_BIT = 1;

  private final EntryLog log;
  private final ByteSlice storedKey = new ByteSlice();

  /** Replaced and never modified, because cursors share it. */
  private int[] sortedAddresses = new int[0];

  private int sortedEndAddress;

  MemtableOrder(EntryLog log) {
    this.log = log;
  }

  synchronized Cursor openCursor(byte[] afterKey, int endAddress) {
    while (sortedEndAddress < endAddress) {
      sortedAddresses = mergeBatch(sortNextBatch(endAddress));
    }
    return new MemtableCursor(
        log,
        sortedAddresses,
        sortedEndAddress,
        findIndexAfter(ByteSlice.of(afterKey), 0),
        endAddress);
  }

  private KeyBatch sortNextBatch(int endAddress) {
    KeyBatch batch = new KeyBatch();
    int prefetchedSlab = -1;
    while (sortedEndAddress < endAddress && batch.getKeyCount() < KeyBatch.KEY_COUNT_MAX) {
      if (sortedEndAddress / SlabPool.SLAB_BYTES != prefetchedSlab) {
        prefetchedSlab = sortedEndAddress / SlabPool.SLAB_BYTES;
        log.prefetchSlab(sortedEndAddress);
      }
      log.wrapKey(sortedEndAddress, storedKey);
      batch.addKey(storedKey, sortedEndAddress);
      sortedEndAddress = log.getNextAddress(sortedEndAddress);
    }
    batch.sortKeys();
    return batch;
  }

  private int[] mergeBatch(KeyBatch batch) {
    int keyCount = batch.getKeyCount();
    int[] merged = new int[sortedAddresses.length + keyCount];
    ByteSlice key = new ByteSlice();
    ByteSlice previousKey = new ByteSlice();
    int start = 0;
    for (int rank = 0; rank < keyCount; rank++) {
      batch.wrapKey(rank, key);
      int end = findIndexAfter(key, start);
      System.arraycopy(sortedAddresses, start, merged, start + rank, end - start);
      if (key.contentEquals(end > start ? readKey(end - 1) : previousKey)) {
        merged[end + rank - 1] |= REPLACED_BIT;
      }
      merged[end + rank] = batch.getAddress(rank);
      batch.wrapKey(rank, previousKey);
      start = end;
    }
    System.arraycopy(
        sortedAddresses, start, merged, start + keyCount, sortedAddresses.length - start);
    return merged;
  }

  /** An exponential search from {@code start}, which reads few keys if the result is near. */
  private int findIndexAfter(ByteSlice key, int start) {
    IntPredicate followsKey = index -> Keys.compare(readKey(index), key) > 0;
    int low = start;
    int high = start;
    while (high < sortedAddresses.length && !followsKey.test(high)) {
      low = high + 1;
      high = low + (high - start);
    }
    return Keys.findFirstIndex(low, Math.min(high, sortedAddresses.length), followsKey);
  }

  /** Returns a slice that the next call reuses. */
  private ByteSlice readKey(int index) {
    log.wrapKey(sortedAddresses[index] & ~REPLACED_BIT, storedKey);
    return storedKey;
  }
}
