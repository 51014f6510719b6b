package io.twoshape.raft.log;

import io.twoshape.core.runtime.Disk;
import io.twoshape.core.runtime.EventLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;

/** The retained segments. Reads and removals run one at a time, so no read finds its file gone. */
final class SegmentStore {
  private static final int EXPIRY_PAUSE_FACTOR = 10;
  private static final long PAUSE_NANOS_MAX = 300_000_000;

  private final EventLoop loop;
  private final Disk disk;
  private final SpareFiles spareFiles;
  private final Deque<Segment> segments;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final Queue<Integer> removedSequences = new ArrayDeque<>();
  private int expiryEnd;

  SegmentStore(EventLoop loop, Disk disk, SpareFiles spareFiles, LogReplay.Result replayed) {
    this.loop = loop;
    this.disk = disk;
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

  /** Reads durable entries of retained segments, given in increasing order of location. */
  void readEntries(long[] locations, int[] lengths, Consumer<List<Entry>> onRead) {
    List<Segment> retained = List.copyOf(segments);
    addTask(
        () ->
            loop.offload(
                EventLoop.Pool.STORAGE,
                () -> readFromFiles(retained, locations, lengths),
                entries -> {
                  finishTask();
                  onRead.accept(entries);
                }));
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
        addTask(this::removeOldestFile);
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
          finishTask();
          // Expiry overwrites many files, and each can delay the log's fsync.
          long pauseNanos = expired ? EXPIRY_PAUSE_FACTOR * (loop.nanoTime() - startNanos) : 0;
          loop.schedule(
              Duration.ofNanos(Math.min(pauseNanos, PAUSE_NANOS_MAX)), this::finishRemoval);
        });
  }

  private void finishRemoval() {
    removedSequences.remove();
    if (!removedSequences.isEmpty()) {
      addTask(this::removeOldestFile);
    }
  }

  private void addTask(Runnable task) {
    tasks.add(task);
    if (tasks.size() == 1) {
      task.run();
    }
  }

  private void finishTask() {
    tasks.remove();
    if (!tasks.isEmpty()) {
      tasks.element().run();
    }
  }

  private List<Entry> readFromFiles(List<Segment> retained, long[] locations, int[] lengths) {
    List<Entry> entries = new ArrayList<>(locations.length);
    while (entries.size() < locations.length) {
      int sequence = Segment.getSequence(locations[entries.size()]);
      Segment segment = retained.get(sequence - retained.getFirst().sequence());
      try (Disk.File file = disk.open(Segment.formatFileName(sequence))) {
        for (int i = entries.size();
            i < locations.length && Segment.getSequence(locations[i]) == sequence;
            i++) {
          entries.add(readEntry(segment, file, Segment.getOffset(locations[i]), lengths[i]));
        }
      }
    }
    return entries;
  }

  private static Entry readEntry(Segment segment, Disk.File file, int offset, int length) {
    byte[] content = new byte[length];
    int readableLength = file.readUntilError(offset, content, length);
    if (segment.readRecord(content, 0, readableLength) instanceof LogRecord.EntryStored stored) {
      return stored.entry();
    }
    throw new UncheckedIOException(
        new IOException(
            "%s is %s at offset %d; restart the node to repair it from peers"
                .formatted(
                    Segment.formatFileName(segment.sequence()),
                    readableLength < length ? "unreadable" : "corrupt",
                    offset)));
  }
}
