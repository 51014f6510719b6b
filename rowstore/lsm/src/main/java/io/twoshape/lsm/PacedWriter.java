package io.twoshape.lsm;

import io.twoshape.core.codec.ByteSlice;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Slows a flush or compaction to a multiple of the node's write rate. At full speed it would
 * saturate the disk in bursts, which delay the Raft log's fsync (journal/storage-engine.md).
 */
final class PacedWriter implements RunWriter {
  private static final int CHUNK_BYTES = 256 << 10;
  private static final int WRITE_RATE_MULTIPLE = 3;
  private static final long SLEEP_NANOS = 2_000_000;

  /** Gives an idle node about 30 MB/s. */
  private static final int SLEEPS_PER_CHUNK_MAX = 4;

  private final RunWriter writer;
  private final LongConsumer sleeper;
  private final LongSupplier ingestedBytes;
  private final BooleanSupplier urgent;
  private long chunkStartIngestedBytes;
  private long chunkBytes;

  /**
   * Paces {@code writer} while {@code urgent} is false.
   *
   * @param sleeper takes nanoseconds
   * @param ingestedBytes the total that the node has added to memtables
   */
  PacedWriter(
      RunWriter writer, LongConsumer sleeper, LongSupplier ingestedBytes, BooleanSupplier urgent) {
    this.writer = writer;
    this.sleeper = sleeper;
    this.ingestedBytes = ingestedBytes;
    this.urgent = urgent;
    chunkStartIngestedBytes = ingestedBytes.getAsLong();
  }

  @Override
  public void addEntry(ByteSlice key, @Nullable ByteSlice value) {
    writer.addEntry(key, value);
    chunkBytes += key.getLength() + (value == null ? 0 : value.getLength());
    if (chunkBytes >= CHUNK_BYTES) {
      for (int count = 0; count < SLEEPS_PER_CHUNK_MAX && isAhead(); count++) {
        sleeper.accept(SLEEP_NANOS);
      }
      chunkStartIngestedBytes = ingestedBytes.getAsLong();
      chunkBytes = 0;
    }
  }

  @Override
  public List<Fragment> finishFragments() {
    return writer.finishFragments();
  }

  @Override
  public void close() {
    writer.close();
  }

  private boolean isAhead() {
    return !urgent.getAsBoolean()
        && (ingestedBytes.getAsLong() - chunkStartIngestedBytes) * WRITE_RATE_MULTIPLE < chunkBytes;
  }
}
