package io.twoshape.raft.log;

import io.twoshape.core.codec.ByteWriter;
import io.twoshape.core.runtime.Disk;
import io.twoshape.core.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Appends records with group commit: one batch is written and synced while the next fills. */
final class WriteAheadLog {
  /** A node that has written less than this fraction of a segment needs no spare file. */
  private static final int IDLE_SEGMENT_DIVISOR = 16;

  /**
   * Batches of this size amortize the file system's journal commit, and prewriting would take the
   * disk bandwidth that limits them (journal/bulk-commands.md).
   */
  private static final int BULK_BATCH_BYTES_MIN = 256 << 10;

  /**
   * Each fsync costs CPU time, so a busy log waits between two, in proportion to its last batch.
   * Below 4 MB/s that wait is shorter than the fsync itself, and adds no latency.
   */
  private static final long SYNC_INTERVAL_NANOS_PER_BYTE = 250;

  private static final long SYNC_INTERVAL_NANOS_MAX = 1_000_000;

  private final EventLoop loop;
  private final Disk disk;
  private final int segmentBytes;
  private final SpareFiles spareFiles;
  private final SegmentStore segmentStore;
  private final Supplier<List<LogRecord>> stateRecords;
  private final PacedTask syncTask;
  private Segment segment;
  private int segmentLength;
  private int segmentBatchCount;
  private boolean segmentPrewritten;
  private boolean segmentClosed = true;
  private Batch filling = new Batch();
  private Batch writing = new Batch();
  private long batchNumber;
  private long syncIntervalNanos;
  private long writtenBytes;
  private long durableLocation;
  private int loggedExpiryEnd;
  private long expiryLocation = -1;
  private Segment durableSegment;
  private Segment writtenSegment;
  private Runnable promiseListener = () -> {};

  /** Used by the running write task only. */
  private Disk.@Nullable File file;

  /**
   * The end of the synced log. Every process writes segments of its own, with random ids.
   *
   * @param writtenSegmentId the segment of the last write, whose sync may not have ended
   */
  record SyncPoint(long segmentId, int length, long writtenSegmentId) {
    /**
     * Returns whether a replayed log has this point, and no segment of another process after it.
     */
    boolean isReachedBy(SyncPoint replayed) {
      return replayed.segmentId == segmentId
          ? replayed.length >= length
          : replayed.segmentId == writtenSegmentId;
    }
  }

  private static final class Batch {
    final ByteWriter bytes = new ByteWriter();
    final List<Runnable> callbacks = new ArrayList<>();
    @Nullable String spareName;

    boolean isEmpty() {
      return bytes.size() == 0;
    }
  }

  /**
   * Continues a replayed log in a new segment, so that nothing behind a torn record can reappear.
   *
   * @param stateRecords what each segment repeats, so that older ones can be removed
   */
  WriteAheadLog(
      EventLoop loop,
      Disk disk,
      int segmentBytes,
      LogReplay.Result replayed,
      Supplier<List<LogRecord>> stateRecords) {
    this.loop = loop;
    this.disk = disk;
    this.segmentBytes = segmentBytes;
    this.stateRecords = stateRecords;
    syncTask = new PacedTask(loop, () -> syncIntervalNanos, this::startWrite);
    spareFiles = new SpareFiles(loop, disk, segmentBytes);
    segmentStore = new SegmentStore(loop, disk, spareFiles, replayed);
    loggedExpiryEnd = replayed.expiryEnd();
    segment = replayed.segments().isEmpty() ? new Segment(0, 0, 0) : replayed.segments().getLast();
    segmentLength = replayed.lastLength();
    durableLocation = getEndLocation();
    durableSegment = segment;
    writtenSegment = segment;
  }

  /** Sets what runs after each change that a message can report, and before any such message. */
  void setPromiseListener(Runnable listener) {
    promiseListener = listener;
  }

  /** Reports a change that a message can report before it is synced. */
  void notifyPromiseListener() {
    promiseListener.run();
  }

  SyncPoint getSyncPoint() {
    return new SyncPoint(
        durableSegment.getId(), Segment.getOffset(durableLocation), writtenSegment.getId());
  }

  /** Buffers {@code record} and returns its location. It ends at {@link #getEndLocation}. */
  long append(LogRecord record) {
    if (filling.isEmpty()) {
      startBatch();
    }
    long location = getEndLocation();
    segment.writeRecord(filling.bytes, record);
    requestWrite();
    return location;
  }

  /** Runs {@code callback} later, once every record appended so far is durable. */
  void runWhenDurable(Runnable callback) {
    if (!filling.isEmpty()) {
      filling.callbacks.add(callback);
    } else if (!writing.isEmpty()) {
      writing.callbacks.add(callback);
    } else {
      loop.execute(callback);
    }
  }

  long getEndLocation() {
    return Segment.toLocation(segment.sequence(), segmentLength + filling.bytes.size());
  }

  int getDurableSequence() {
    return Segment.getSequence(durableLocation);
  }

  boolean isDurable(long location) {
    return location < durableLocation;
  }

  /** Identifies the batch that {@link #append} currently adds to. */
  long getBatchNumber() {
    return batchNumber;
  }

  long getWrittenBytes() {
    return writtenBytes;
  }

  int getUnsyncedBytes() {
    return filling.bytes.size() + writing.bytes.size();
  }

  SegmentStore getSegmentStore() {
    return segmentStore;
  }

  /** Marks every segment for erasure, and logs that. */
  void expireSegments() {
    expiryLocation = append(new LogRecord.SegmentsExpired());
    segmentStore.expireSegments();
    loggedExpiryEnd = segmentStore.getExpiryEnd();
  }

  void expireSegmentsUntilRestart() {
    // The record adds nothing, but its location cancels a running relocation.
    expiryLocation = append(new LogRecord.ExpiryRepeated(loggedExpiryEnd));
    segmentStore.expireSegments();
  }

  int getLoggedExpiryEnd() {
    return loggedExpiryEnd;
  }

  long getExpiryLocation() {
    return expiryLocation;
  }

  boolean hasUnsyncedExpiry() {
    return !isDurable(expiryLocation);
  }

  /** Moves on from an expired segment, even on an idle node, so that it can be removed. */
  void closeExpiredSegment() {
    if (segment.sequence() < segmentStore.getExpiryEnd()) {
      segmentClosed = true;
      if (filling.isEmpty()) {
        startBatch();
        requestWrite();
      }
    }
  }

  private void startBatch() {
    boolean busy = !segmentClosed && segmentLength >= segmentBytes / IDLE_SEGMENT_DIVISOR;
    if (segmentClosed
        || segmentLength >= segmentBytes
        || (busy && !segmentPrewritten && spareFiles.hasReadyFile())) {
      startSegment();
    } else if (busy && segmentLength / segmentBatchCount < BULK_BATCH_BYTES_MIN) {
      spareFiles.prepareFile();
    }
    segmentBatchCount++;
  }

  private void startSegment() {
    segment = new Segment(segment.sequence() + 1, loop.getRandom().nextInt(), segmentLength);
    segmentStore.addSegment(segment);
    segmentLength = 0;
    segmentBatchCount = 0;
    segmentClosed = false;
    filling.spareName = spareFiles.takeFile();
    segmentPrewritten = filling.spareName != null;
    segment.writeHeader(filling.bytes);
    stateRecords.get().forEach(record -> segment.writeRecord(filling.bytes, record));
    if (loggedExpiryEnd > 0) {
      segment.writeRecord(filling.bytes, new LogRecord.ExpiryRepeated(loggedExpiryEnd));
    }
  }

  private void requestWrite() {
    if (!filling.isEmpty() && writing.isEmpty()) {
      syncTask.requestRun();
    }
  }

  private void startWrite() {
    Batch batch = filling;
    int sequence = segment.sequence();
    int offset = segmentLength;
    segmentLength += batch.bytes.size();
    syncIntervalNanos =
        Math.min(SYNC_INTERVAL_NANOS_MAX, batch.bytes.size() * SYNC_INTERVAL_NANOS_PER_BYTE);
    writtenBytes += batch.bytes.size();
    filling = writing;
    writing = batch;
    batchNumber++;
    if (offset == 0) {
      writtenSegment = segment;
      promiseListener.run();
    }
    loop.offload(EventLoop.Pool.LOG, () -> writeBatch(batch, sequence, offset), this::finishBatch);
  }

  private long writeBatch(Batch batch, int sequence, int offset) {
    Disk.File target =
        offset == 0 ? openSegment(sequence, batch.spareName) : Objects.requireNonNull(file);
    target.write(offset, batch.bytes.getBuffer(), 0, batch.bytes.size());
    target.sync();
    if (offset == 0) {
      disk.syncDirectory();
    }
    return Segment.toLocation(sequence, offset + batch.bytes.size());
  }

  private Disk.File openSegment(int sequence, @Nullable String spareName) {
    if (file != null) {
      file.close();
    }
    String name = Segment.formatFileName(sequence);
    if (spareName != null) {
      disk.rename(spareName, name);
    }
    file = disk.open(name);
    return file;
  }

  private void finishBatch(long endLocation) {
    durableLocation = endLocation;
    durableSegment = writtenSegment;
    promiseListener.run();
    List<Runnable> callbacks = List.copyOf(writing.callbacks);
    writing.callbacks.clear();
    writing.bytes.clear();
    requestWrite();
    callbacks.forEach(Runnable::run);
  }
}
