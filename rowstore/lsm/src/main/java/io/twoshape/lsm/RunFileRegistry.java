package io.twoshape.lsm;

import io.twoshape.core.runtime.Disk;
import io.twoshape.core.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * Tracks, deletes and recycles a node's run files. A deleted store's largest file becomes a spare
 * that the next bulk load overwrites, which saves freeing and allocating its disk blocks and its
 * page cache. A spare keeps its name, so after a crash it is an ordinary leftover of that store.
 */
final class RunFileRegistry {
  /**
   * Freeing a large file at once delays the fsyncs of the Raft log, on a disk that discards blocks.
   */
  private static final long TRUNCATION_BYTES = 2 << 20;

  /** A truncation occupies such a disk, so a sleep of this multiple of its duration follows. */
  private static final int TRUNCATION_SLEEP_FACTOR = 2;

  private static final long TRUNCATION_SLEEP_NANOS_MAX = 20_000_000;

  private static final int SPARE_COUNT_MAX = 3;

  /** A checkpoint truncates a recycled file, so a larger one would rarely be used to its end. */
  private static final long SPARE_BYTES_MAX = 512 << 20;

  private final Disk disk;
  private final EventLoop loop;

  /** A file's lock is held while it is deleted or renamed. */
  private final NavigableMap<String, Object> locksByName = new ConcurrentSkipListMap<>();

  // Guarded by this object's lock, which the event loop takes.
  private final Deque<String> spareNames = new ArrayDeque<>();

  /** For each file that still has entries of a deleted store, its name in that store. */
  private final Map<String, String> originsByName = new HashMap<>();

  RunFileRegistry(Disk disk, EventLoop loop) {
    this.disk = disk;
    this.loop = loop;
  }

  void truncateInSteps(Disk.File file, long targetSize) {
    for (long size = file.size(); size > targetSize; size -= TRUNCATION_BYTES) {
      long startNanos = loop.nanoTime();
      file.truncate(Math.max(targetSize, size - TRUNCATION_BYTES));
      long elapsedNanos = loop.nanoTime() - startNanos;
      loop.sleep(Math.min(TRUNCATION_SLEEP_NANOS_MAX, TRUNCATION_SLEEP_FACTOR * elapsedNanos));
    }
  }

  void addFile(String name) {
    locksByName.put(name, new Object());
  }

  List<String> listFiles(String storeName) {
    return List.copyOf(locksByName.subMap(storeName + ".", storeName + ".~").keySet());
  }

  /** Returns once the file is gone, even if another thread deletes it. */
  void deleteFile(String name) {
    synchronized (getLock(name)) {
      if (disk.exists(name)) {
        try (Disk.File file = disk.open(name)) {
          truncateInSteps(file, TRUNCATION_BYTES);
        }
        disk.delete(name);
      }
      locksByName.remove(name);
      clearOrigin(name);
    }
  }

  /** Deletes a store's files, except for one that may become a spare. */
  void recycleFiles(String storeName) {
    List<String> names = listFiles(storeName);
    Optional<String> largest = names.stream().max(Comparator.comparingLong(this::measureBytes));
    for (String name : names) {
      if (!largest.orElseThrow().equals(name) || !tryKeepSpare(name)) {
        deleteFile(name);
      }
    }
  }

  /** Renames a spare, if there is one, to {@code name}. */
  void reuseSpare(String name) {
    String spareName = pollSpare();
    if (spareName == null) {
      return;
    }
    synchronized (getLock(spareName)) {
      if (disk.exists(spareName)) {
        disk.rename(spareName, name);
        locksByName.remove(spareName);
        moveOrigin(spareName, name);
      }
    }
  }

  synchronized List<String> drainSpares() {
    List<String> names = List.copyOf(spareNames);
    spareNames.clear();
    return names;
  }

  /** Returns whether the file may have entries of a deleted store after its own. */
  synchronized boolean isRecycled(String name) {
    return originsByName.containsKey(name);
  }

  synchronized void clearOrigin(String name) {
    originsByName.remove(name);
  }

  synchronized boolean hasOrigin(String namePrefix) {
    return originsByName.values().stream().anyMatch(name -> name.startsWith(namePrefix));
  }

  private boolean tryKeepSpare(String name) {
    synchronized (getLock(name)) {
      long bytes = measureBytes(name);
      return bytes > 0 && bytes <= SPARE_BYTES_MAX && tryAddSpare(name);
    }
  }

  private synchronized boolean tryAddSpare(String name) {
    if (spareNames.size() == SPARE_COUNT_MAX || isRecycled(name)) {
      return false;
    }
    originsByName.put(name, name);
    return spareNames.add(name);
  }

  private synchronized @Nullable String pollSpare() {
    return spareNames.poll();
  }

  private synchronized void moveOrigin(String spareName, String name) {
    originsByName.remove(spareName);
    originsByName.put(name, spareName);
  }

  /** Returns 0 for a missing file. */
  long measureBytes(String name) {
    synchronized (getLock(name)) {
      if (!disk.exists(name)) {
        return 0;
      }
      try (Disk.File file = disk.open(name)) {
        return file.size();
      }
    }
  }

  // A file without a lock is gone for good.
  private Object getLock(String name) {
    return locksByName.getOrDefault(name, new Object());
  }
}
