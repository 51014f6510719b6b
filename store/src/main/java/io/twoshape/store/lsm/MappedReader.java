package io.twoshape.store.lsm;

import io.twoshape.core.runtime.Disk;
import org.jspecify.annotations.Nullable;

/** Maps a run file into memory once it has had many point reads, which then need no system call. */
final class MappedReader {
  /** A follower reads no rows, so the budget goes to the files of leaders. */
  private static final int READS_PER_CHECK = 256;

  private final StoreDirectory directory;
  private final String fileName;
  private Disk.@Nullable Mapping mapping;
  private long mappedBytes;
  private int readCount;

  MappedReader(StoreDirectory directory, String fileName) {
    this.directory = directory;
    this.fileName = fileName;
  }

  /** Fills {@code target}, or returns false if that range is not mapped. */
  synchronized boolean tryRead(long position, byte[] target, long fileBytes) {
    if (++readCount == READS_PER_CHECK) {
      readCount = 0;
      updateMapping(fileBytes);
    }
    if (mapping == null || position + target.length > mappedBytes) {
      return false;
    }
    mapping.read(position, target);
    return true;
  }

  /** Waits for every thread of the process, so call it off the event loop. */
  void unmapFile() {
    Disk.Mapping detached;
    synchronized (this) {
      detached = mapping;
      mapping = null;
    }
    if (detached != null) {
      detached.close();
      directory.mappings.release(this);
    }
  }

  private void updateMapping(long fileBytes) {
    directory.mappings.enforceLimit();
    if (mapping != null && fileBytes > mappedBytes) {
      // A bulk load has extended the file. A later check maps all of it.
      directory.deletions.submit(this::unmapFile);
    } else if (directory.mappings.tryReserve(this, fileBytes)) {
      try (Disk.File file = directory.disk.open(fileName)) {
        mapping = file.map(fileBytes);
        mappedBytes = fileBytes;
      }
    }
  }
}
