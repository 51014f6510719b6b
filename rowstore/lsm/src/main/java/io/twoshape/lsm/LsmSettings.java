package io.twoshape.lsm;

import java.util.function.LongSupplier;

/**
 * The bounds of one node's stores.
 *
 * @param memtableBytesMax heap for memtables. Flushing starts at a third of it, the node is
 *     overloaded at two thirds, and full at five sixths.
 * @param indexBytesMax heap for cached section indexes
 * @param mappedBytesMax the size of the run files that are mapped into memory, which may change
 * @param openFileCountMax the cached file descriptors
 * @param sectionBytes the uncompressed size at which a section takes no more entries
 * @param exportChunkBytes the size at which a chunk of an export takes no more entries
 */
public record LsmSettings(
    long memtableBytesMax,
    long indexBytesMax,
    LongSupplier mappedBytesMax,
    int openFileCountMax,
    int sectionBytes,
    int exportChunkBytes,
    RowCompression compression) {
  /** Keeps the addresses of a memtable within 31 bits. */
  private static final long MEMTABLE_BYTES_LIMIT = 1 << 30;

  public LsmSettings {
    if (sectionBytes > SectionIndex.OFFSET_LIMIT) {
      throw new IllegalArgumentException(
          "sectionBytes is " + sectionBytes + "; expected at most " + SectionIndex.OFFSET_LIMIT);
    }
    memtableBytesMax = Math.min(memtableBytesMax, MEMTABLE_BYTES_LIMIT);
  }

  /** Creates settings without compression, as a node has by default. */
  public LsmSettings(
      long memtableBytesMax,
      long indexBytesMax,
      LongSupplier mappedBytesMax,
      int openFileCountMax,
      int sectionBytes,
      int exportChunkBytes) {
    this(
        memtableBytesMax,
        indexBytesMax,
        mappedBytesMax,
        openFileCountMax,
        sectionBytes,
        exportChunkBytes,
        RowCompression.NONE);
  }

  public static LsmSettings forMemory(long memtableBytesMax, long indexBytesMax) {
    return new LsmSettings(
        memtableBytesMax,
        indexBytesMax,
        () -> 0,
        2048,
        SectionIndex.OFFSET_LIMIT,
        500 << 10,
        RowCompression.NONE);
  }

  public LsmSettings withMappedBytesMax(LongSupplier bytes) {
    return new LsmSettings(
        memtableBytesMax,
        indexBytesMax,
        bytes,
        openFileCountMax,
        sectionBytes,
        exportChunkBytes,
        compression);
  }

  public LsmSettings withCompression(RowCompression newCompression) {
    return new LsmSettings(
        memtableBytesMax,
        indexBytesMax,
        mappedBytesMax,
        openFileCountMax,
        sectionBytes,
        exportChunkBytes,
        newCompression);
  }
}
