package io.twoshape.raft.log;

import io.twoshape.core.runtime.Disk;
import io.twoshape.core.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Files for future segments. Their blocks are already written, so fdatasync needs no file system
 * journal commit.
 */
final class SpareFiles {
  private static final String FILE_PREFIX = "raft-spare-";
  private static final int COUNT_MAX = 2;

  /** Syncing in small steps keeps prewriting from delaying the log's own fsync. */
  private static final int PREWRITE_STEP_BYTES = 256 << 10;

  private final EventLoop loop;
  private final Disk disk;
  private final int segmentBytes;
  private final Queue<String> zeroedNames = new ArrayDeque<>();
  private final Queue<String> recycledNames = new ArrayDeque<>();
  private int pendingCount;
  private long nextNumber;
  private int erasureCount;

  SpareFiles(EventLoop loop, Disk disk, int segmentBytes) {
    this.loop = loop;
    this.disk = disk;
    this.segmentBytes = segmentBytes;
    disk.listFiles().stream().filter(name -> name.startsWith(FILE_PREFIX)).forEach(disk::delete);
  }

  boolean hasReadyFile() {
    return countReadyFiles() > 0;
  }

  @Nullable String takeFile() {
    return recycledNames.isEmpty() ? zeroedNames.poll() : recycledNames.poll();
  }

  /** Starts writing a spare file unless one is ready or in preparation. */
  void prepareFile() {
    if (countReadyFiles() + pendingCount == 0) {
      addZeroedFile(FILE_PREFIX + nextNumber++, () -> {});
    }
  }

  /**
   * Durably removes a segment's file from the log, keeping it as a spare if one is needed. A full
   * {@code expired} one is overwritten and always kept: the log will need as many again, and
   * freeing their blocks would delay its fsync (journal/purge-by-deletion.md).
   */
  void removeSegment(String segmentName, boolean expired, Runnable onRemoved) {
    int erasureCountAtStart = erasureCount;
    boolean needed = countReadyFiles() < COUNT_MAX;
    String name = FILE_PREFIX + nextNumber++;
    pendingCount++;
    loop.offload(
        EventLoop.Pool.STORAGE,
        () -> {
          boolean kept = expired ? isFull(segmentName) : needed;
          if (kept) {
            disk.rename(segmentName, name);
          } else {
            disk.delete(segmentName);
          }
          disk.syncDirectory();
          return kept;
        },
        kept -> {
          pendingCount--;
          if (!kept) {
            onRemoved.run();
          } else if (expired || erasureCount != erasureCountAtStart) {
            addZeroedFile(name, onRemoved);
          } else {
            recycledNames.add(name);
            onRemoved.run();
          }
        });
  }

  /** Overwrites the recycled files, since they still hold their records. */
  void eraseFiles() {
    erasureCount++;
    recycledNames.forEach(name -> addZeroedFile(name, () -> {}));
    recycledNames.clear();
  }

  private int countReadyFiles() {
    return zeroedNames.size() + recycledNames.size();
  }

  private boolean isFull(String name) {
    try (Disk.File file = disk.open(name)) {
      return file.size() >= segmentBytes;
    }
  }

  private void addZeroedFile(String name, Runnable onAdded) {
    pendingCount++;
    loop.offload(
        EventLoop.Pool.STORAGE,
        () -> writeZeros(name),
        _ -> {
          pendingCount--;
          zeroedNames.add(name);
          onAdded.run();
        });
  }

  private String writeZeros(String name) {
    byte[] zeros = new byte[Math.min(segmentBytes, PREWRITE_STEP_BYTES)];
    try (Disk.File file = disk.open(name)) {
      // A segment's last batch extends it beyond segmentBytes.
      long size = Math.max(segmentBytes, file.size());
      for (long offset = 0; offset < size; offset += zeros.length) {
        file.write(offset, zeros, 0, (int) Math.min(zeros.length, size - offset));
        file.sync();
      }
    }
    return name;
  }
}
