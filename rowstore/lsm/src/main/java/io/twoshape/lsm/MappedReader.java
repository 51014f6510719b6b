package io.twoshape.lsm;

import io.twoshape.core.runtime.Disk;
import org.jspecify.annotations.Nullable;

/**
 * The mapping of a run file. It shows which pages are in memory, and once the file has had many
 * point reads, it also serves them. No other page is touched: a major page fault would block the
 * event loop and every safepoint.
 */
final class MappedReader {
  /** A follower reads no rows, so the budget goes to the files of leaders. */
  private static final int READS_PER_CHECK = 256;

  private final StoreDirectory directory;
  private final String fileName;
  private Disk.@Nullable Mapping mapping;
  private volatile long mappedBytes;
  private boolean reserved;
  private int readCount;

  MappedReader(StoreDirectory directory, String fileName) {
    this.directory = directory;
    this.fileName = fileName;
  }

  /**
   * Reads into {@code target}, or returns false if the file is not within the budget.
   *
   * @throws NotCachedException unless the range is mapped and in the page cache
   */
  synchronized boolean tryReadCached(long position, byte[] target, int length) {
    if (mapping == null || position + length > mappedBytes || !mapping.isLoaded(position, length)) {
      throw new NotCachedException();
    }
    if (++readCount == READS_PER_CHECK) {
      readCount = 0;
      directory.mappings.enforceLimit();
      reserved = reserved || directory.mappings.tryReserve(this, mappedBytes);
    }
    if (reserved) {
      mapping.read(position, target, length);
    }
    return reserved;
  }

  long getMappedBytes() {
    return mappedBytes;
  }

  /** Maps the first {@code fileBytes}, which a bulk load can increase. */
  void mapFile(long fileBytes) {
    Disk.Mapping previous;
    try (Disk.File file = directory.disk.open(fileName)) {
      previous = replaceMapping(file.map(fileBytes), fileBytes);
    }
    if (previous != null) {
      directory.deletions.submit(previous::close);
    }
  }

  /** Waits for every thread of the process, so call it off the event loop. */
  void unmapFile() {
    Disk.Mapping previous = replaceMapping(null, 0);
    if (previous != null) {
      previous.close();
    }
  }

  private synchronized Disk.@Nullable Mapping replaceMapping(
      Disk.@Nullable Mapping replacement, long bytes) {
    Disk.Mapping previous = mapping;
    mapping = replacement;
    mappedBytes = bytes;
    reserved = false;
    directory.mappings.removeReader(this);
    if (replacement != null) {
      directory.mappings.addReader(this);
    }
    return previous;
  }
}
