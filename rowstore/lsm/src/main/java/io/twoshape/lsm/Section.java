package io.twoshape.lsm;

import io.twoshape.core.codec.Since;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive entries of a run file, followed by their {@link SectionTrailer}. The index is loaded
 * on demand and may be evicted. A section is its own cache slot, and copies the fields of its
 * extent, because each further object would cost a lookup one cache miss.
 */
final class Section extends FifoCache.Slot<int[]> {
  /**
   * What a {@link RunList} records of a section.
   *
   * @param dataBytes the size of the entries without the trailer
   * @param entryCount includes the tombstones
   * @param checksum of all entries, which a scan verifies faster than that of each
   * @param salt a random value in each entry's checksum, which invalidates the bytes of any other
   *     section. It is 0 in format version 2, which derives it from the file number.
   * @param hashSeed that of the store that first wrote the section
   * @param uncompressedBytes the sum of {@link EntryFormat#computeEntryBytes}
   * @param aligned whether the column group parts of its entries are one whole section, or none
   */
  record Extent(
      long position,
      int dataBytes,
      int entryCount,
      int tombstoneCount,
      int checksum,
      byte[] lastKey,
      @Since(3) long salt,
      @Since(3) long hashSeed,
      @Since(3) int trailerBytes,
      @Since(3) int uncompressedBytes,
      @Since(3) boolean aligned) {
    boolean isVersion2() {
      return salt == 0;
    }

    int computeBytes() {
      return dataBytes + trailerBytes;
    }

    long computeEndPosition() {
      return position + computeBytes();
    }

    Extent withPosition(long newPosition) {
      return copyWith(newPosition, hashSeed, trailerBytes, uncompressedBytes);
    }

    /** Fills in the fields that format version 2 lacks. */
    Extent withDefaults(long storeHashSeed) {
      int indexBytes = SectionIndex.computeSlotCount(entryCount) * Integer.BYTES;
      return isVersion2()
          ? copyWith(
              position, storeHashSeed, EntryReader.VERSION_2_HEADER_BYTES + indexBytes, dataBytes)
          : this;
    }

    private Extent copyWith(
        long newPosition, long newHashSeed, int newTrailerBytes, int newUncompressedBytes) {
      return new Extent(
          newPosition,
          dataBytes,
          entryCount,
          tombstoneCount,
          checksum,
          lastKey,
          salt,
          newHashSeed,
          newTrailerBytes,
          newUncompressedBytes,
          aligned);
    }
  }

  /** The array's header and the cache's node. */
  private static final int INDEX_OVERHEAD_BYTES = 64;

  private static final long VERSION_2_SALT_FACTOR = 0x9e3779b97f4a7c15L;

  private static final int READ_BUFFER_BYTES = 4096;
  private static final ThreadLocal<byte[]> READ_BUFFER =
      ThreadLocal.withInitial(() -> new byte[READ_BUFFER_BYTES]);

  private final RunFile file;
  private final long position;
  private final long salt;
  private final long hashSeed;
  private final int dataBytes;
  private final int entryCount;
  private final boolean version2;
  private final byte[] lastKey;
  private final Extent extent;

  /** Set before the index is first cached. */
  private volatile @Nullable SymbolTable symbols;

  Section(RunFile file, Extent extent) {
    this.file = file;
    this.extent = extent;
    position = extent.position;
    version2 = extent.isVersion2();
    salt = version2 ? file.getNumber() * VERSION_2_SALT_FACTOR + position : extent.salt;
    hashSeed = extent.hashSeed;
    dataBytes = extent.dataBytes;
    entryCount = extent.entryCount;
    lastKey = extent.lastKey;
  }

  Extent getExtent() {
    return extent;
  }

  /** Returns the key's value, {@link StoreVersion#TOMBSTONE}, or null if it has no entry. */
  byte @Nullable [] findValue(byte[] key, Lookup lookup) {
    int[] slots = getCachedValue();
    if (slots == null) {
      lookup.requireBlocking();
      slots = loadIndex();
    }
    long hash = Keys.computeHash(key, hashSeed);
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
    byte[] buffer = new byte[extent.trailerBytes];
    file.readFully(position + dataBytes, buffer, buffer.length);
    EntryReader entry = new EntryReader(version2, buffer).readHeader(0);
    verifyEntry(entry, dataBytes);
    return cacheTrailer(SectionTrailer.parse(entry, entryCount));
  }

  /** Returns the index. */
  int[] cacheTrailer(SectionTrailer trailer) {
    if (symbols == null && trailer.symbols().getLength() > 0) {
      symbols = file.internSymbolTable(trailer.symbols());
    }
    int[] slots = trailer.decodeSlots();
    file.getIndexCache().put(this, slots, slots.length * Integer.BYTES + INDEX_OVERHEAD_BYTES);
    return slots;
  }

  /** Returns null if the entry at {@code offset} has another key. */
  private byte @Nullable [] readValue(int offset, byte[] key, Lookup lookup) {
    EntryReader entry = readEntry(offset, lookup);
    if (!entry.hasKey(key, lastKey)) {
      return null;
    }
    if (entry.getValueLength() < 0) {
      return StoreVersion.TOMBSTONE;
    }
    byte[] value = new byte[entry.getValueLength()];
    entry.decodeValue(symbols, value);
    return value;
  }

  private EntryReader readEntry(int offset, Lookup lookup) {
    try {
      return readVerifiedEntry(offset, lookup);
    } catch (InternalError e) {
      // The JVM reports a disk error in a mapping this way, and possibly after the read returns.
      throw file.reportCorruption(String.valueOf(e.getMessage()), position + offset);
    }
  }

  private EntryReader readVerifiedEntry(int offset, Lookup lookup) {
    int bytesMax = dataBytes - offset;
    // The index has no lengths, so an entry of over 1.5 times the mean takes a second read.
    int readBytes =
        Math.min(bytesMax, dataBytes / entryCount * 3 / 2 + EntryReader.HEADER_BYTES_MAX);
    EntryReader entry = readRange(offset, readBytes, lookup);
    if (entry.getEndOffset() > readBytes && entry.getEndOffset() <= bytesMax) {
      entry = readRange(offset, (int) entry.getEndOffset(), lookup);
    }
    verifyEntry(entry, offset);
    return entry;
  }

  private void verifyEntry(EntryReader entry, int offset) {
    file.requireChecksumMatch(
        entry.isIntact(EntryFormat.computeSalt(salt, offset)), position + offset);
  }

  /** The result is valid until this thread's next call. */
  private EntryReader readRange(int offset, int length, Lookup lookup) {
    byte[] content = length <= READ_BUFFER_BYTES ? READ_BUFFER.get() : new byte[length];
    file.readRange(position + offset, content, length, lookup);
    return new EntryReader(version2, content, length).readHeader(0);
  }
}
