package io.twoshape.store.storage;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.runtime.ChunkSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * A copy that needs no log for its duration: it sends each row again that is written behind its
 * cursor, and ends with a later base (journal/transfer-outlasts-log.md).
 *
 * <p>Keys are taken only while {@code rows} has no open range. The next range then includes every
 * earlier write ahead of the cursor.
 */
final class TrackingCopySource implements ChunkSource {
  private static final int CHUNK_BYTES_TARGET = 256 << 10;

  private final CopySource rows;
  private final WrittenKeys written;
  private final SerialWorker worker;
  private final Supplier<ChangeId> newestChange;
  private final BooleanSupplier layoutsUnchanged;
  private final Supplier<CopyBase> baseMover;
  private NavigableSet<CopyCursor> unsentKeys = Collections.emptyNavigableSet();
  private int lastBatchKeyCount = Integer.MAX_VALUE;
  private Optional<byte[]> baseChunk = Optional.empty();
  private boolean baseMoved;
  private boolean closed;

  /** {@code worker} must be that of {@code rows}. */
  TrackingCopySource(
      CopySource rows,
      WrittenKeys written,
      SerialWorker worker,
      Supplier<ChangeId> newestChange,
      BooleanSupplier layoutsUnchanged,
      Supplier<CopyBase> baseMover) {
    this.rows = rows;
    this.written = written;
    this.worker = worker;
    this.newestChange = newestChange;
    this.layoutsUnchanged = layoutsUnchanged;
    this.baseMover = baseMover;
  }

  @Override
  public boolean isTrackingWrites() {
    return !closed && !baseMoved && !written.hasOverflowed() && layoutsUnchanged.getAsBoolean();
  }

  @Override
  public void readNext(Consumer<Optional<byte[]>> onChunk) {
    if (closed) {
      return;
    }
    if (!unsentKeys.isEmpty()) {
      readUpdates(onChunk);
    } else if (baseMoved) {
      Optional<byte[]> chunk = baseChunk;
      baseChunk = Optional.empty();
      onChunk.accept(chunk);
    } else if (written.hasFullBatch() && rows.hasReadFromRange() && isTrackingWrites()) {
      closeRange(() -> unsentKeys = written.takeKeys(rows.getCursor()), onChunk);
    } else {
      rows.readNext(
          chunk -> {
            if (chunk.isEmpty() && isTrackingWrites()) {
              closeRange(this::takeKeysAtEnd, onChunk);
            } else {
              onChunk.accept(chunk);
            }
          });
    }
  }

  @Override
  public void close() {
    closed = true;
    rows.close();
  }

  /** {@code onClosed} runs as a task of its own, and so never inside a command. */
  private void closeRange(Runnable onClosed, Consumer<Optional<byte[]>> onChunk) {
    worker.offload(
        rows::closeExport,
        () -> {
          if (isTrackingWrites()) {
            onClosed.run();
          }
          readNext(onChunk);
        });
  }

  /** The log must cover the last batch, so batches follow each other for as long as they shrink. */
  private void takeKeysAtEnd() {
    unsentKeys = written.takeKeys(CopyCursor.END);
    if (unsentKeys.size() >= lastBatchKeyCount) {
      baseMoved = true;
      baseChunk = Optional.of(CopyChunk.CODEC.encode(new CopyChunk.Base(baseMover.get())));
    }
    lastBatchKeyCount = unsentKeys.size();
  }

  private void readUpdates(Consumer<Optional<byte[]>> onChunk) {
    int tableId = unsentKeys.first().tableId();
    Generation generation = rows.getGeneration(tableId);
    worker.offload(
        () -> readRecords(tableId, generation),
        records -> {
          if (!closed) {
            onChunk.accept(
                Optional.of(
                    CopyChunk.CODEC.encode(
                        new CopyChunk.Updates(tableId, newestChange.get(), records))));
          }
        });
  }

  private List<CopyChunk.UpdatedRow> readRecords(int tableId, Generation generation) {
    List<CopyChunk.UpdatedRow> records = new ArrayList<>();
    int byteCount = 0;
    while (byteCount < CHUNK_BYTES_TARGET
        && !unsentKeys.isEmpty()
        && unsentKeys.first().tableId() == tableId) {
      byte[] key = unsentKeys.removeFirst().lastKey();
      byte[] record = generation.getStore().get(key);
      records.add(new CopyChunk.UpdatedRow(key, ByteSlice.ofNullable(record)));
      byteCount += key.length + (record == null ? 0 : record.length);
    }
    return records;
  }
}
