package io.twoshape.raft.log;

import io.twoshape.core.codec.ByteReader;
import io.twoshape.core.codec.Checksums;
import io.twoshape.core.codec.Codec;
import io.twoshape.core.codec.Codecs;
import io.twoshape.core.codec.MalformedDataException;
import io.twoshape.core.runtime.Disk;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable file with one group's committed entries of one term, and its format
 * (docs/internals/storage-formats.md). Its name holds all of these components, so start-up opens no
 * file.
 *
 * @param base the entry before the first
 * @param sequence the segment that held the first entry, which tells whether it has expired
 * @param number unique on the node, so a pending deletion never names a newer file
 */
record ArchiveFile(
    int groupId, LogPosition base, LogPosition last, int sequence, long byteCount, long number) {
  static final String FILE_PREFIX = "raft-archive";

  private static final Pattern NAME_PATTERN =
      Pattern.compile(FILE_PREFIX + "_(-?\\d{1,18})".repeat(8));
  private static final int FORMAT_VERSION = 3;
  private static final int FOOTER_BYTES = 2 * Integer.BYTES;

  /** Syncing in small steps keeps the file from delaying the log's own fsync. */
  static final int BLOCKS_PER_SYNC_MIN = 2;

  private static final Codec<EntryBatch> BLOCK_CODEC = Codecs.derive(EntryBatch.class);
  private static final Codec<BlockIndex> INDEX_CODEC =
      Codec.addVersion(
          Codecs.derive(BlockIndex.class),
          1,
          FORMAT_VERSION,
          version -> new MalformedDataException("unsupported archive format version " + version));

  record BlockLocation(long lastIndex, long offset, int length, int checksum) {}

  record BlockIndex(List<BlockLocation> blocks) {}

  /** Writes the blocks of a new file, and then their index. */
  static final class Writer {
    private final Disk.File file;
    private final int blocksPerSync;
    private final List<BlockLocation> blocks = new ArrayList<>();
    private LogPosition last;
    private long size;

    Writer(Disk.File file, LogPosition base, int blocksPerSync) {
      this.file = file;
      this.blocksPerSync = blocksPerSync;
      this.last = base;
    }

    void writeBlock(List<Entry> entries) {
      byte[] content = BLOCK_CODEC.encode(new EntryBatch(last, entries));
      last = new LogPosition(entries.getLast().term(), last.index() + entries.size());
      blocks.add(
          new BlockLocation(last.index(), size, content.length, Checksums.computeCrc32c(content)));
      appendBytes(content);
      if (blocks.size() % blocksPerSync == 0) {
        file.sync();
      }
    }

    void writeIndex() {
      byte[] index = INDEX_CODEC.encode(new BlockIndex(blocks));
      appendBytes(
          ByteBuffer.allocate(index.length + FOOTER_BYTES)
              .put(index)
              .putInt(index.length)
              .putInt(Checksums.computeCrc32c(index))
              .array());
      file.sync();
    }

    LogPosition getLast() {
      return last;
    }

    private void appendBytes(byte[] content) {
      file.write(size, content, 0, content.length);
      size += content.length;
    }
  }

  static @Nullable ArchiveFile parseName(String name) {
    Matcher fields = NAME_PATTERN.matcher(name);
    if (!fields.matches()) {
      return null;
    }
    long[] values = new long[fields.groupCount()];
    for (int i = 0; i < values.length; i++) {
      values[i] = Long.parseLong(fields.group(i + 1));
    }
    return new ArchiveFile(
        (int) values[0],
        new LogPosition(values[2], values[1]),
        new LogPosition(values[4], values[3]),
        (int) values[5],
        values[6],
        values[7]);
  }

  String formatName() {
    return LongStream.of(
            groupId,
            base.index(),
            base.term(),
            last.index(),
            last.term(),
            sequence,
            byteCount,
            number)
        .mapToObj(Long::toString)
        .collect(Collectors.joining("_", FILE_PREFIX + "_", ""));
  }

  /** Returns the block that holds {@code index}, or null if the file is corrupt or unreadable. */
  @Nullable EntryBatch readBlock(Disk disk, long index) {
    try (Disk.File file = disk.open(formatName())) {
      byte[] encodedIndex = readIndex(file);
      if (encodedIndex == null) {
        return null;
      }
      for (BlockLocation block : INDEX_CODEC.decode(encodedIndex).blocks) {
        if (block.lastIndex >= index) {
          byte[] content = readChecked(file, block.offset, block.length, block.checksum);
          // The index's version byte covers the blocks too.
          return content == null
              ? null
              : BLOCK_CODEC.read(new ByteReader(content).setFormatVersion(encodedIndex[0]));
        }
      }
      return null;
    }
  }

  private byte @Nullable [] readIndex(Disk.File file) {
    ByteBuffer footer = ByteBuffer.allocate(FOOTER_BYTES);
    file.readUntilError(byteCount - FOOTER_BYTES, footer.array(), FOOTER_BYTES);
    int length = footer.getInt();
    return readChecked(file, byteCount - FOOTER_BYTES - length, length, footer.getInt());
  }

  private static byte @Nullable [] readChecked(
      Disk.File file, long offset, int length, int checksum) {
    if (offset < 0 || length <= 0) {
      return null;
    }
    byte[] content = new byte[length];
    return file.readUntilError(offset, content, length) == length
            && Checksums.computeCrc32c(content) == checksum
        ? content
        : null;
  }
}
