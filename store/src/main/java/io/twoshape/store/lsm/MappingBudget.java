package io.twoshape.store.lsm;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;

/** Bounds the run files that a node maps, because mapped pages count as its resident memory. */
final class MappingBudget {
  /** Linux allows a process 65,530 mappings by default. */
  private static final int FILE_COUNT_MAX = 4096;

  private final LongSupplier bytesMax;
  private final TaskQueue queue;
  private final Runnable unmapTask = this::unmapFiles;
  private final Map<MappedReader, Long> bytesByReader = new LinkedHashMap<>();
  private long usedBytes;

  MappingBudget(LongSupplier bytesMax, TaskQueue queue) {
    this.bytesMax = bytesMax;
    this.queue = queue;
  }

  /** Returns false if {@code bytes} do not fit, or {@code reader} still has a reservation. */
  synchronized boolean tryReserve(MappedReader reader, long bytes) {
    boolean reserved =
        usedBytes + bytes <= bytesMax.getAsLong()
            && bytesByReader.size() < FILE_COUNT_MAX
            && bytesByReader.putIfAbsent(reader, bytes) == null;
    usedBytes += reserved ? bytes : 0;
    return reserved;
  }

  synchronized void release(MappedReader reader) {
    usedBytes -= Objects.requireNonNull(bytesByReader.remove(reader));
  }

  /** Unmaps all files if the limit has fallen below their size. Those in use are mapped again. */
  synchronized void enforceLimit() {
    if (usedBytes > bytesMax.getAsLong()) {
      queue.submit(unmapTask);
    }
  }

  private void unmapFiles() {
    listReaders().forEach(MappedReader::unmapFile);
  }

  private synchronized List<MappedReader> listReaders() {
    return List.copyOf(bytesByReader.keySet());
  }
}
