package io.twoshape.raft.log;

import io.twoshape.core.runtime.Disk;
import io.twoshape.core.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;

/** Reads and removes the segments of the write-ahead log. */
final class SegmentStore {
  private static final int EXPIRY_PAUSE_FACTOR = 10;
  private static final long PAUSE_NANOS_MAX = 300_000_000;

  private final EventLoop loop;
  private final Disk disk;
  private final SpareFiles spareFiles;
  private final Deque<Segment> segments;
  private final SerialTasks tasks;
  private final Queue<Integer> removedSequences = new ArrayDeque<>();
  private int expiryEnd;

  SegmentStore(EventLoop loop, Disk disk, SpareFiles spareFiles, LogReplay.Result replayed) {
    this.loop = loop;
    this.disk = disk;
    this.tasks = new SerialTasks(loop);
    this.spareFiles = spareFiles;
    this.segments = new ArrayDeque<>(replayed.segments());
    this.expiryEnd = replayed.expiryEnd();
  }

  void addSegment(Segment segment) {
    segments.add(segment);
  }

  int getFirstSequence() {
    return segments.isEmpty() ? 0 : segments.getFirst().sequence();
  }

  List<Segment> listSegments() {
    return List.copyOf(segments);
  }

  void readEntries(SegmentRead read, Consumer<List<Entry>> onRead) {
    tasks.offloadTask(() -> read.readEntries(disk), onRead);
  }

  /** Marks the existing segments for erasure. */
  void expireSegments() {
    expiryEnd = segments.getLast().sequence() + 1;
    spareFiles.eraseFiles();
  }

  /** Returns the sequence after the last expired segment. */
  int getExpiryEnd() {
    return expiryEnd;
  }

  void removeBefore(int sequence) {
    while (getFirstSequence() < sequence) {
      removedSequences.add(segments.remove().sequence());
      if (removedSequences.size() == 1) {
        tasks.addTask(this::removeOldestFile);
      }
    }
  }

  private void removeOldestFile() {
    int sequence = removedSequences.element();
    boolean expired = sequence < expiryEnd;
    long startNanos = loop.nanoTime();
    spareFiles.removeSegment(
        Segment.formatFileName(sequence),
        expired,
        () -> {
          tasks.finishTask();
          // Expiry overwrites many files, and each can delay the log's fsync.
          long pauseNanos = expired ? EXPIRY_PAUSE_FACTOR * (loop.nanoTime() - startNanos) : 0;
          loop.schedule(
              Duration.ofNanos(Math.min(pauseNanos, PAUSE_NANOS_MAX)), this::finishRemoval);
        });
  }

  private void finishRemoval() {
    removedSequences.remove();
    if (!removedSequences.isEmpty()) {
      tasks.addTask(this::removeOldestFile);
    }
  }
}
