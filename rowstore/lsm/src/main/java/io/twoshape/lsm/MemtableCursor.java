package io.twoshape.lsm;

/** Returns each key's last entry before an address. It does not touch the memory of the others. */
final class MemtableCursor extends Cursor {
  private static final int PREFETCH_ENTRY_COUNT = 32;
  private static final int PREFETCH_BYTES_MAX = 512;

  private final EntryLog log;
  private final int[] sortedAddresses;
  private final int sortedEndAddress;
  private final int endAddress;
  private final int[] batch = new int[PREFETCH_ENTRY_COUNT];
  private int sortedIndex;
  private int batchIndex;
  private int batchCount;

  /** Takes a {@link MemtableOrder}'s addresses of the entries before {@code sortedEndAddress}. */
  MemtableCursor(
      EntryLog log, int[] sortedAddresses, int sortedEndAddress, int firstIndex, int endAddress) {
    this.log = log;
    this.sortedAddresses = sortedAddresses;
    this.sortedEndAddress = sortedEndAddress;
    this.endAddress = endAddress;
    sortedIndex = firstIndex;
  }

  @Override
  boolean advance() {
    if (batchIndex == batchCount && !fillBatch()) {
      return false;
    }
    int address = batch[batchIndex++];
    log.wrapKey(address, key);
    tombstone = !log.wrapValue(address, value);
    return true;
  }

  private boolean fillBatch() {
    batchIndex = 0;
    batchCount = 0;
    for (; batchCount < batch.length && sortedIndex < sortedAddresses.length; sortedIndex++) {
      boolean replaced =
          (sortedAddresses[sortedIndex] & MemtableOrder.REPLACED_BIT) != 0
              && getAddress(sortedIndex + 1) < endAddress;
      if (!replaced && getAddress(sortedIndex) < endAddress) {
        batch[batchCount++] = getAddress(sortedIndex);
      }
    }
    if (batchCount > 0) {
      int meanEntryBytes = sortedEndAddress / sortedAddresses.length;
      log.prefetchEntries(
          batch, batchCount, Math.min(PREFETCH_BYTES_MAX, meanEntryBytes), sortedEndAddress);
    }
    return batchCount > 0;
  }

  private int getAddress(int index) {
    return sortedAddresses[index] & ~MemtableOrder.REPLACED_BIT;
  }
}
