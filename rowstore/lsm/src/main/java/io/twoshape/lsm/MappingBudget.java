package io.twoshape.lsm;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;

/**
 * Bounds the number of a node's mappings, and the size of those that it reads from, because their
 * pages count as its resident memory.
 */
final class MappingBudget {
  /** Linux allows a process 65,530 mappings by default. */
  private static final int FILE_COUNT_MAX = 16_384;

  private final LongSupplier bytesMax;
  private final TaskQueue queue;
  private final Runnable unmapTask = this::unmapFiles;

  /** Every mapped file, oldest first, with its reservation or 0. */
  private final Map<MappedReader, Long> bytesByReader = new LinkedHashMap<>();

  private long usedBytes;

  MappingBudget(LongSupplier bytesMax, TaskQueue queue) {
    this.bytesMax = bytesMax;
    this.queue = queue;
  }

  synchronized void addReader(MappedReader reader) {
    bytesByReader.put(reader, 0L);
    enforceLimit();
  }

  synchronized void removeReader(MappedReader reader) {
    usedBytes -= Objects.requireNonNullElse(bytesByReader.remove(reader), 0L);
  }

  /** Returns false if {@code bytes} do not fit. */
  synchronized boolean tryReserve(MappedReader reader, long bytes) {
    boolean reserved =
        usedBytes + bytes <= bytesMax.getAsLong() && bytesByReader.replace(reader, 0L, bytes);
    usedBytes += reserved ? bytes : 0;
    return reserved;
  }

  /** Unmaps files if a limit is exceeded. Those in use are mapped again. */
  synchronized void enforceLimit() {
    if (usedBytes > bytesMax.getAsLong() || bytesByReader.size() > FILE_COUNT_MAX) {
      queue.submit(unmapTask);
    }
  }

  private void unmapFiles() {
    listExcessReaders().forEach(MappedReader::unmapFile);
  }

  private synchronized List<MappedReader> listExcessReaders() {
    int keptCount = usedBytes > bytesMax.getAsLong() ? 0 : FILE_COUNT_MAX;
    return bytesByReader.keySet().stream()
        .limit(Math.max(0, bytesByReader.size() - keptCount))
        .toList();
  }
}
