package io.twoshape.lsm;

import io.twoshape.core.codec.ByteSlice;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A store's unflushed writes: an append-only log, and a hash table of each key's newest entry. The
 * log keeps replaced entries, so a snapshot is only its end address. Keys are sorted when a scan
 * needs them, on the scan's thread.
 */
final class Memtable {
  final ReferenceCount references;

  private final EntryLog log;
  private final MemtableOrder order;

  /**
   * Linear probing. A slot is 0, or the high half of the key's hash and then the address plus 1.
   */
  private long[] slots = new long[8];

  private int keyCount;
  private long sizeBytes;

  /** Keeps the compiler from removing the loads of a prefetch. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchSum;

  /** {@code onFreed} receives the final {@link #getSizeBytes}. */
  Memtable(SlabPool pool, LongConsumer onFreed) {
    log = new EntryLog(pool);
    order = new MemtableOrder(log);
    references =
        new ReferenceCount(
            () -> {
              log.freeSlabs();
              onFreed.accept(getSizeBytes());
            });
  }

  /** Returns the key's value, {@link StoreVersion#TOMBSTONE}, or null if it has no entry. */
  synchronized byte @Nullable [] findValue(byte[] key, long hash) {
    long slot = slots[findSlotIndex(key, hash)];
    return slot == 0 ? null : log.readValue((int) slot - 1);
  }

  /** Returns the growth of {@link #getSizeBytes}, which is 0 for most writes. */
  synchronized long putEntry(byte[] key, long hash, @Nullable ByteSlice value) {
    int index = findSlotIndex(key, hash);
    keyCount += slots[index] == 0 ? 1 : 0;
    slots[index] = (hash >>> Integer.SIZE << Integer.SIZE) | (log.appendEntry(key, value) + 1);
    if (keyCount > slots.length / 4 * 3) {
      growTable();
    }
    long previousBytes = sizeBytes;
    sizeBytes = log.getCapacityBytes() + (long) slots.length * Long.BYTES;
    return sizeBytes - previousBytes;
  }

  /** As {@link #putEntry}. It loads all slots first, so that their cache misses overlap. */
  synchronized long putEntries(List<SortedStore.Write> writes, long[] hashes) {
    for (long hash : hashes) {
      prefetchSum += slots[Keys.computeSlotIndex(hash, slots.length)];
    }
    long addedBytes = 0;
    for (int index = 0; index < hashes.length; index++) {
      addedBytes += putEntry(writes.get(index).key(), hashes[index], writes.get(index).value());
    }
    return addedBytes;
  }

  synchronized int getKeyCount() {
    return keyCount;
  }

  /** Returns the memory in use, or 0 before the first write. */
  synchronized long getSizeBytes() {
    return sizeBytes;
  }

  synchronized int getEndAddress() {
    return log.getEndAddress();
  }

  /** Opens a cursor over the entries that were written before {@code endAddress}. */
  Cursor openCursor(byte[] afterKey, int endAddress) {
    return order.openCursor(afterKey, endAddress);
  }

  /** Returns the index of the key's slot, or of the empty slot that it would take. */
  private int findSlotIndex(byte[] key, long hash) {
    int index = Keys.computeSlotIndex(hash, slots.length);
    for (long slot = slots[index]; slot != 0; slot = slots[index]) {
      if ((slot ^ hash) >>> Integer.SIZE == 0 && log.hasKey((int) slot - 1, key)) {
        break;
      }
      index = (index + 1) & (slots.length - 1);
    }
    return index;
  }

  // Slots are in the order of their hashes, so this reads and writes sequentially.
  private void growTable() {
    long[] previousSlots = slots;
    slots = new long[2 * slots.length];
    for (long slot : previousSlots) {
      if (slot != 0) {
        int index = Keys.computeSlotIndex(slot, slots.length);
        while (slots[index] != 0) {
          index = (index + 1) & (slots.length - 1);
        }
        slots[index] = slot;
      }
    }
  }
}
