package io.twoshape.store.lsm;

import io.twoshape.core.codec.Since;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive entries of a run file, followed by their {@link SectionIndex} as an entry with an
 * empty key. The index is loaded on demand and may be evicted. A section is its own cache slot, and
 * copies the fields of its extent, because each further object would cost a lookup one cache miss.
 */
final class Section extends FifoCache.Slot<int[]> {
  /**
   * What a {@link RunList} records of a section.
   *
   * @param dataBytes the size of the entries without the index
   * @param entryCount includes the tombstones
   * @param checksum of all entries, which a scan verifies faster than that of each
   * @param salt a random value in each entry's checksum, which invalidates any other bytes at this
   *     position. It is 0 in format version 2, which derives it from the file number.
   */
  record Extent(
      long position,
      int dataBytes,
      int entryCount,
      int tombstoneCount,
      int checksum,
      byte[] lastKey,
      @Since(3) long salt) {
    long computeEndPosition() {
      return position + dataBytes + computeIndexBytes(entryCount);
    }
  }

  /** The array's header and the cache's node. */
  private static final int INDEX_OVERHEAD_BYTES = 64;

  private static final long VERSION_2_SALT_FACTOR = 0x9e3779b97f4a7c15L;

  private final RunFile file;
  private final long position;
  private final long salt;
  private final int dataBytes;
  private final int entryCount;
  private final Extent extent;

  Section(RunFile file, Extent extent) {
    this.file = file;
    this.extent = extent;
    position = extent.position;
    salt = extent.salt != 0 ? extent.salt : file.getNumber() * VERSION_2_SALT_FACTOR + position;
    dataBytes = extent.dataBytes;
    entryCount = extent.entryCount;
  }

  static int computeEntrySalt(long sectionSalt, int offset) {
    return Long.hashCode(sectionSalt + offset);
  }

  Extent getExtent() {
    return extent;
  }

  /** Returns the key's value, {@link StoreVersion#TOMBSTONE}, or null if it has no entry. */
  byte @Nullable [] findValue(byte[] key, long hash, Lookup lookup) {
    int[] slots = getCachedValue();
    if (slots == null) {
      lookup.requireBlocking();
      slots = loadIndex();
    }
    // Waiting for slots.length would add a cache miss.
    int slotCount = SectionIndex.computeSlotCount(entryCount);
    for (int slotIndex = Keys.computeSlotIndex(hash, slotCount);
        slots[slotIndex] != 0;
        slotIndex = SectionIndex.computeNextIndex(slotIndex, slotCount)) {
      int offset = SectionIndex.matchSlot(slots[slotIndex], hash);
      byte[] value = offset < 0 ? null : readValue(offset, key, lookup);
      if (value != null) {
        return value;
      }
    }
    return null;
  }

  int[] loadIndex() {
    byte[] entry = new byte[computeIndexBytes(entryCount)];
    file.readFully(position + dataBytes, entry, entry.length);
    verifyEntry(entry, dataBytes);
    int[] slots = SectionIndex.decodeSlots(entry, EntryFormat.HEADER_BYTES);
    cacheIndex(slots);
    return slots;
  }

  void cacheIndex(int[] slots) {
    file.getIndexCache().put(this, slots, slots.length * Integer.BYTES + INDEX_OVERHEAD_BYTES);
  }

  /** Returns null if the entry at {@code offset} has another key. */
  private byte @Nullable [] readValue(int offset, byte[] key, Lookup lookup) {
    byte[] entry = readEntry(offset, lookup);
    int keyEnd = EntryFormat.HEADER_BYTES + EntryFormat.readKeyLength(entry, 0);
    if (!Arrays.equals(entry, EntryFormat.HEADER_BYTES, keyEnd, key, 0, key.length)) {
      return null;
    }
    int valueLength = EntryFormat.readValueLength(entry, 0);
    return valueLength < 0
        ? StoreVersion.TOMBSTONE
        : Arrays.copyOfRange(entry, keyEnd, keyEnd + valueLength);
  }

  private byte[] readEntry(int offset, Lookup lookup) {
    try {
      return readVerifiedEntry(offset, lookup);
    } catch (InternalError e) {
      // The JVM reports a disk error in a mapping this way, and possibly after the read returns.
      throw file.reportCorruption(String.valueOf(e.getMessage()), position + offset);
    }
  }

  private byte[] readVerifiedEntry(int offset, Lookup lookup) {
    int bytesMax = dataBytes - offset;
    // The index has no lengths, so an entry of over 1.5 times the mean takes a second read.
    byte[] entry = readBytes(offset, Math.min(bytesMax, dataBytes / entryCount * 3 / 2), lookup);
    long entryBytes = EntryFormat.readEntryBytes(entry, 0);
    if (entryBytes > entry.length && entryBytes <= bytesMax) {
      entry = readBytes(offset, (int) entryBytes, lookup);
    }
    verifyEntry(entry, offset);
    return entry;
  }

  private void verifyEntry(byte[] entry, int offset) {
    file.requireChecksumMatch(
        EntryFormat.isIntact(entry, computeEntrySalt(salt, offset)), position + offset);
  }

  private static int computeIndexBytes(int entryCount) {
    return EntryFormat.HEADER_BYTES + SectionIndex.computeSlotCount(entryCount) * Integer.BYTES;
  }

  private byte[] readBytes(int offset, int length, Lookup lookup) {
    byte[] content = new byte[length];
    file.readRange(position + offset, content, lookup);
    return content;
  }
}
