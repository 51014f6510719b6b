package io.twoshape.raft.log;

import io.twoshape.core.codec.ByteReader;
import io.twoshape.core.codec.ByteWriter;
import io.twoshape.core.codec.Checksums;
import io.twoshape.core.codec.MalformedDataException;
import java.nio.ByteBuffer;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * One file of the write-ahead log, and its format (docs/internals/storage-formats.md).
 *
 * @param salt a random value in every record's checksum, which invalidates the old content of a
 *     recycled file
 * @param previousLength the valid length of the preceding segment, which distinguishes its
 *     corruption from its end
 */
record Segment(int sequence, int salt, int previousLength, int formatVersion) {
  static final String FILE_PREFIX = "raft-log-";
  static final int HEADER_BYTES = 24;

  private static final int MAGIC = 0x32535741;
  private static final int FORMAT_VERSION = 3;
  private static final int HEADER_CHECKSUM_OFFSET = HEADER_BYTES - Integer.BYTES;
  private static final int RECORD_HEADER_BYTES = 8;

  Segment(int sequence, int salt, int previousLength) {
    this(sequence, salt, previousLength, FORMAT_VERSION);
  }

  static String formatFileName(int sequence) {
    return String.format(Locale.ROOT, "%s%010d", FILE_PREFIX, sequence);
  }

  /** Returns the location of a byte in the whole log. Locations increase in write order. */
  static long toLocation(int sequence, int offset) {
    return (long) sequence << Integer.SIZE | offset;
  }

  static int getSequence(long location) {
    return (int) (location >>> Integer.SIZE);
  }

  static int getOffset(long location) {
    return (int) location;
  }

  /** Distinguishes this segment from one of the same sequence that another process wrote. */
  long getId() {
    return (long) sequence << Integer.SIZE | Integer.toUnsignedLong(salt);
  }

  void writeHeader(ByteWriter output) {
    byte[] bytes = new byte[HEADER_BYTES];
    ByteBuffer header = ByteBuffer.wrap(bytes);
    header
        .putInt(MAGIC)
        .putInt(FORMAT_VERSION)
        .putInt(sequence)
        .putInt(salt)
        .putInt(previousLength);
    header.putInt(Checksums.computeCrc32c(bytes, 0, HEADER_CHECKSUM_OFFSET));
    output.writeRaw(bytes, 0, HEADER_BYTES);
  }

  /** Returns null unless {@code content} starts with an intact header for {@code sequence}. */
  static @Nullable Segment readHeader(int sequence, byte[] content) {
    ByteBuffer header = ByteBuffer.wrap(content);
    if (content.length < HEADER_BYTES
        || header.getInt(HEADER_CHECKSUM_OFFSET)
            != Checksums.computeCrc32c(content, 0, HEADER_CHECKSUM_OFFSET)
        || header.getInt() != MAGIC) {
      return null;
    }
    int version = header.getInt();
    if (version < 2 || version > FORMAT_VERSION) {
      throw new MalformedDataException(
          formatFileName(sequence) + " has unsupported format version " + version);
    }
    return header.getInt() == sequence
        ? new Segment(sequence, header.getInt(), header.getInt(), version)
        : null;
  }

  void writeRecord(ByteWriter output, LogRecord record) {
    int offset = output.size();
    output.writeFixedLong(0);
    LogRecord.CODEC.write(output, record);
    int bodyLength = output.size() - offset - RECORD_HEADER_BYTES;
    int checksum =
        Checksums.computeCrc32c(output.getBuffer(), offset + RECORD_HEADER_BYTES, bodyLength);
    ByteBuffer.wrap(output.getBuffer(), offset, RECORD_HEADER_BYTES)
        .putInt(RECORD_HEADER_BYTES + bodyLength)
        .putInt(checksum ^ salt);
  }

  /** Returns null unless an intact record starts at {@code offset} and ends by {@code end}. */
  @Nullable LogRecord readRecord(byte[] content, int offset, int end) {
    int bodyOffset = offset + RECORD_HEADER_BYTES;
    if (bodyOffset > end) {
      return null;
    }
    int bodyLength = getRecordLength(content, offset) - RECORD_HEADER_BYTES;
    int checksum = ByteBuffer.wrap(content).getInt(offset + Integer.BYTES) ^ salt;
    if (bodyLength <= 0
        || bodyLength > end - bodyOffset
        || checksum != Checksums.computeCrc32c(content, bodyOffset, bodyLength)) {
      return null;
    }
    return LogRecord.CODEC.read(
        new ByteReader(content, bodyOffset, bodyLength).setFormatVersion(formatVersion));
  }

  static int getRecordLength(byte[] content, int offset) {
    return ByteBuffer.wrap(content).getInt(offset);
  }
}
