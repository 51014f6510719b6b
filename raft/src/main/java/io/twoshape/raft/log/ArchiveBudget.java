package io.twoshape.raft.log;

import io.twoshape.core.driver.DiskStatus;
import io.twoshape.core.runtime.Disk;
import io.twoshape.core.runtime.EventLoop;
import java.time.Duration;

/** Limits a node's archive files to their setting, and to what leaves a fifth of the disk free. */
final class ArchiveBudget {
  private static final Duration MEASUREMENT_INTERVAL = Duration.ofSeconds(1);

  /** Bounds the time for which writing one file takes a thread. */
  private static final int FILE_BYTES_MAX = 16 << 20;

  /** Files are evicted whole, so each is a small part of the limit. */
  private static final int FILE_COUNT_MIN = 8;

  private final EventLoop loop;
  private final Disk disk;
  private final ArchiveStore store;
  private final long bytesMax;
  private Disk.Space space;
  private long measuredArchiveBytes;
  private long measuredNanos;
  private boolean measuring;

  ArchiveBudget(EventLoop loop, Disk disk, ArchiveStore store, long bytesMax) {
    this.loop = loop;
    this.disk = disk;
    this.store = store;
    this.bytesMax = bytesMax;
    space = disk.measureSpace();
    measuredArchiveBytes = store.getStoredBytes();
    measuredNanos = loop.nanoTime();
  }

  void measureSpaceIfDue() {
    if (measuring || loop.nanoTime() - measuredNanos < MEASUREMENT_INTERVAL.toNanos()) {
      return;
    }
    measuring = true;
    loop.offload(
        EventLoop.Pool.STORAGE,
        disk::measureSpace,
        measured -> {
          measuring = false;
          space = measured;
          measuredArchiveBytes = store.getStoredBytes();
          measuredNanos = loop.nanoTime();
        });
  }

  Disk.Space getSpace() {
    return space;
  }

  long getLimitBytes() {
    return Math.clamp(measuredArchiveBytes + DiskStatus.computeSpareBytes(space), 0, bytesMax);
  }

  long getFileBytesMax() {
    return Math.min(FILE_BYTES_MAX, getLimitBytes() / FILE_COUNT_MIN);
  }

  boolean hasSpaceFor(long byteCount) {
    return store.getLiveBytes() + byteCount <= getLimitBytes();
  }
}
