package io.twoshape.store.lsm;

import java.nio.IntBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The addresses of a memtable's entries, by key and then in the order of their writes. Each scan
 * sorts only the entries that were added since the last.
 */
final class MemtableOrder {
  /** Bounds the temporary objects of a sort. */
  private static final int BATCH_ENTRY_COUNT_MAX = 1 << 17;

  private static final int PREFETCH_ENTRY_COUNT = 32;
  private static final int PREFETCH_BYTES_MAX = 512;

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
    return new AddressCursor(findIndexAfter(afterKey, 0), endAddress);
  }

  private int[] mergeBatch(List<KeyedAddress> batch) {
    IntBuffer merged = IntBuffer.allocate(sortedAddresses.length + batch.size());
    int start = 0;
    for (KeyedAddress entry : batch) {
      int end = findIndexAfter(entry.key, start);
      merged.put(sortedAddresses, start, end - start).put(entry.address);
      start = end;
    }
    return merged.put(sortedAddresses, start, sortedAddresses.length - start).array();
  }

  /** An exponential search from {@code start}, which reads few keys if the result is near. */
  private int findIndexAfter(byte[] key, int start) {
    IntPredicate followsKey =
        index -> Arrays.compareUnsigned(log.readKey(sortedAddresses[index]), key) > 0;
    int low = start;
    int high = start;
    while (high < sortedAddresses.length && !followsKey.test(high)) {
      low = high + 1;
      high = low + (high - start);
    }
    return Keys.findFirstIndex(low, Math.min(high, sortedAddresses.length), followsKey);
  }

  /** Returns each key's last entry before {@code endAddress}. */
  private final class AddressCursor extends Cursor {
    private final int[] addresses = sortedAddresses;
    private final int logBytes = sortedEndAddress;
    private final int endAddress;
    private int index;
    private @Nullable KeyedAddress next;

    AddressCursor(int index, int endAddress) {
      this.index = index;
      this.endAddress = endAddress;
      next = readVisibleEntry();
    }

    @Override
    boolean advance() {
      KeyedAddress newest = next;
      if (newest == null) {
        return false;
      }
      for (next = readVisibleEntry();
          next != null && Arrays.equals(next.key, newest.key);
          next = readVisibleEntry()) {
        newest = next;
      }
      byte[] content = log.readValue(newest.address);
      key.wrap(newest.key, 0, newest.key.length);
      value.wrap(content, 0, content.length);
      tombstone = StoreVersion.isTombstone(content);
      return true;
    }

    private @Nullable KeyedAddress readVisibleEntry() {
      while (index < addresses.length) {
        if (index % PREFETCH_ENTRY_COUNT == 0) {
          int end = Math.min(addresses.length, index + PREFETCH_ENTRY_COUNT);
          log.prefetchEntries(
              addresses,
              index,
              end,
              Math.min(PREFETCH_BYTES_MAX, logBytes / addresses.length),
              logBytes);
        }
        int address = addresses[index++];
        if (address < endAddress) {
          return new KeyedAddress(log.readKey(address), address);
        }
      }
      return null;
    }
  }
}
