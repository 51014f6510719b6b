package io.twoshape.checker.format;

import io.twoshape.core.codec.ByteReader;
import io.twoshape.core.codec.ByteWriter;
import java.util.Arrays;

/**
 * Distributes batches of an {@link EntryEncoder} over the partitions, and appends each block that
 * is full. Doing so per batch keeps its cache misses off the recording threads. It is thread-safe.
 *
 * <pre>
 * block = (sent:zigzag(difference from the block's previous entry) entry)*
 * </pre>
 */
final class BlockAssembler {
  private static final int BLOCK_BYTES = 32 << 10;

  private final BlockAppender appender;
  private final ByteWriter[] blocks = new ByteWriter[History.PARTITION_COUNT];
  private final long[] previousSentMicros = new long[History.PARTITION_COUNT];

  BlockAssembler(BlockAppender appender) {
    this.appender = appender;
    Arrays.setAll(blocks, _ -> new ByteWriter());
  }

  synchronized void addBatch(byte[] batch) {
    ByteReader input = new ByteReader(batch);
    while (input.hasRemaining()) {
      int partition = input.readByte();
      long sentMicros = input.readVarLong();
      int length = input.readLength();
      long difference =
          sentMicros == EntryEncoder.NO_TIME ? 0 : sentMicros - previousSentMicros[partition];
      previousSentMicros[partition] += difference;
      blocks[partition].writeVarLong((difference << 1) ^ (difference >> 63));
      blocks[partition].writeRaw(batch, input.skip(length), length);
      flushBlock(partition, BLOCK_BYTES);
    }
  }

  synchronized void flushBlocks() {
    for (int partition = 0; partition < blocks.length; partition++) {
      flushBlock(partition, 1);
    }
  }

  private void flushBlock(int partition, int bytesMin) {
    if (blocks[partition].size() >= bytesMin) {
      appender.appendBlock(partition, blocks[partition].toByteArray());
      blocks[partition].clear();
      previousSentMicros[partition] = 0;
    }
  }
}
