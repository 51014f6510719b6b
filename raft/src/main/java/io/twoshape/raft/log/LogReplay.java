package io.twoshape.raft.log;

import io.twoshape.core.runtime.Disk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the write-ahead log at start-up, up to the first invalid or unreadable record. What remains
 * after corruption is an earlier state of the disk, which restart recovery repairs from peers.
 */
final class LogReplay {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogReplay.class);

  private final Disk disk;
  private final RecordConsumer consumer;
  private final List<Segment> segments = new ArrayList<>();
  private int lastLength;
  private int expiryEnd;

  /** An array for each segment would be promoted, and grow the heap by the size of the log. */
  private byte[] content = new byte[0];

  /** Receives a record with its location and length in the log. */
  interface RecordConsumer {
    void accept(LogRecord.GroupRecord record, long location, int length);
  }

  /**
   * The valid segments, oldest first, and the valid length of the last.
   *
   * @param expiryEnd the sequence after the last expired segment, or 0
   */
  record Result(List<Segment> segments, int lastLength, int expiryEnd) {}

  private LogReplay(Disk disk, RecordConsumer consumer) {
    this.disk = disk;
    this.consumer = consumer;
  }

  static Result replayLog(Disk disk, RecordConsumer consumer) {
    List<Integer> sequences =
        disk.listFiles().stream()
            .filter(name -> name.matches(Segment.FILE_PREFIX + "\\d{10}"))
            .map(name -> Integer.valueOf(name.substring(Segment.FILE_PREFIX.length())))
            .toList();
    LogReplay replay = new LogReplay(disk, consumer);
    replay.replaySegments(replay.readHeaders(sequences));
    replay.deleteSegments(sequences.subList(replay.segments.size(), sequences.size()));
    return new Result(replay.segments, replay.lastLength, replay.expiryEnd);
  }

  /** Returns the headers up to the first one that is missing or invalid. */
  private List<Segment> readHeaders(List<Integer> sequences) {
    List<Segment> headers = new ArrayList<>();
    for (int sequence : sequences) {
      try (Disk.File file = disk.open(Segment.formatFileName(sequence))) {
        int headerLength = readContent(file, Segment.HEADER_BYTES);
        Segment header = Segment.readHeader(sequence, Arrays.copyOf(content, headerLength));
        boolean consecutive = sequence == sequences.getFirst() + headers.size();
        if (header == null || !consecutive) {
          if (!consecutive || sequence != sequences.getLast()) {
            reportCorruption(sequences.getFirst() + headers.size(), 0);
          }
          break;
        }
        headers.add(header);
      }
    }
    return headers;
  }

  private void replaySegments(List<Segment> headers) {
    for (Segment segment : headers) {
      segments.add(segment);
      boolean last = segments.size() == headers.size();
      int lengthMax = last ? Integer.MAX_VALUE : headers.get(segments.size()).previousLength();
      try (Disk.File file = disk.open(Segment.formatFileName(segment.sequence()))) {
        int length = (int) Math.min(lengthMax, file.size());
        int readableLength = readContent(file, length);
        lastLength = replayRecords(segment, readableLength);
        boolean damaged = readableLength < length || (!last && lastLength < lengthMax);
        if (damaged) {
          reportCorruption(segment.sequence(), lastLength);
          // The file may be recycled, and must not take an unreadable sector with it.
          file.truncate(lastLength);
        }
        if (last || damaged) {
          // A failed fsync leaves its pages in the cache and marks them clean. No later fsync
          // stores them, unless they are written again.
          file.write(0, content, 0, Math.min(lastLength, readableLength));
          file.sync();
          return;
        }
      }
    }
  }

  /** Fills the start of {@link #content}, and returns the byte count. */
  private int readContent(Disk.File file, int length) {
    if (length > content.length) {
      // Segments differ in length by up to one batch.
      content = new byte[length + length / 8];
    }
    return file.readUntilError(0, content, length);
  }

  private int replayRecords(Segment segment, int end) {
    int offset = Segment.HEADER_BYTES;
    LogRecord record;
    while ((record = segment.readRecord(content, offset, end)) != null) {
      if (record instanceof LogRecord.RelocationStarted relocation
          && !hasRecords(segment, offset, end, 1 + relocation.entryCount())) {
        break;
      }
      int length = Segment.getRecordLength(content, offset);
      switch (record) {
        case LogRecord.GroupRecord change ->
            consumer.accept(change, Segment.toLocation(segment.sequence(), offset), length);
        case LogRecord.SegmentsExpired _ -> expiryEnd = segment.sequence() + 1;
        case LogRecord.ExpiryRepeated repeated -> expiryEnd = repeated.expiryEnd();
      }
      offset += length;
    }
    return offset;
  }

  private boolean hasRecords(Segment segment, int firstOffset, int end, int recordCount) {
    int offset = firstOffset;
    for (int i = 0; i < recordCount; i++) {
      if (segment.readRecord(content, offset, end) == null) {
        return false;
      }
      offset += Segment.getRecordLength(content, offset);
    }
    return true;
  }

  private void deleteSegments(List<Integer> sequences) {
    sequences
        .reversed()
        .forEach(
            sequence -> {
              // Newest first and one at a time, so that a crash leaves a prefix of the log.
              disk.delete(Segment.formatFileName(sequence));
              disk.syncDirectory();
            });
    disk.syncDirectory();
  }

  private static void reportCorruption(int sequence, int offset) {
    LOGGER.warn(
        "{} is corrupt, unreadable or missing at offset {}; the log from there on is discarded and will be fetched from peers",
        Segment.formatFileName(sequence),
        offset);
  }
}
