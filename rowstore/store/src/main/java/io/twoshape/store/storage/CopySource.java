package io.twoshape.store.storage;

import io.twoshape.core.codec.ByteReader;
import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.codec.ByteWriter;
import io.twoshape.core.runtime.ChunkSource;
import io.twoshape.lsm.SectionBatch;
import io.twoshape.lsm.SortedStore;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Exports a shard one key range at a time. Each range is read when its turn comes, so a long copy
 * keeps no compacted file, and its rows may be later than the layouts.
 */
final class CopySource implements ChunkSource {
  /** The keys that one generation holds, up to {@code lastKey} unless that is null. */
  private record Part(
      TableLayout table,
      String generation,
      byte @Nullable [] lastKey,
      List<PendingRewrite> rewrites) {
    CopyCursor getEnd() {
      return lastKey == null
          ? new CopyCursor(table.tableId() + 1, TableLayout.START)
          : new CopyCursor(table.tableId(), lastKey);
    }
  }

  /** Each range flushes the table's memtable. */
  private static final int RANGE_CHUNK_COUNT = 256;

  private final List<TableLayout> layouts;
  private final Supplier<ChangeId> newestChange;
  private final Supplier<CopyCompression> nextCompression;
  private final GenerationRegistry registry;
  private final SerialWorker worker;
  private final Runnable onClosed;
  private final Deque<Part> parts = new ArrayDeque<>();
  private final ChunkCompressor compressor = new ChunkCompressor();
  private final ByteWriter output = new ByteWriter();
  private boolean closed;

  // The worker's calls write these, and the event loop reads them between the calls.
  private CopyCursor cursor = CopyCursor.START;
  private SortedStore.@Nullable Export export;
  private int rangeChunkCount;

  /** {@code newestChange} supplies the latest change that a row may include. */
  CopySource(
      List<TableLayout> layouts,
      Supplier<ChangeId> newestChange,
      Supplier<CopyCompression> nextCompression,
      GenerationRegistry registry,
      SerialWorker worker,
      Runnable onClosed) {
    this.layouts = layouts;
    this.newestChange = newestChange;
    this.nextCompression = nextCompression;
    this.registry = registry;
    this.worker = worker;
    this.onClosed = onClosed;
    registry.retain(TableLayout.listGenerations(layouts));
    for (TableLayout table : layouts) {
      List<PendingRewrite> rewrites = table.rewrites();
      if (table.nextGeneration() != null) {
        parts.add(
            new Part(
                table,
                table.nextGeneration(),
                table.cursor(),
                rewrites.subList(table.countRewritesInPass(), rewrites.size())));
      }
      parts.add(new Part(table, table.generation(), null, rewrites));
    }
  }

  @Override
  public void seek(byte[] encodedCursor) {
    cursor = CopyCursor.CODEC.decode(encodedCursor);
  }

  @Override
  public void readNext(Consumer<Optional<byte[]>> onChunk) {
    parts.removeIf(part -> !cursor.isBefore(part.getEnd()));
    Part part = parts.peekFirst();
    if (part == null) {
      onChunk.accept(Optional.empty());
    } else if (export == null) {
      openRange(part, onChunk);
    } else {
      readRows(part, export, onChunk);
    }
  }

  @Override
  public void close() {
    closed = true;
    worker.runWhenIdle(
        () ->
            worker.offload(
                this::closeExport,
                () -> {
                  registry.release(TableLayout.listGenerations(layouts));
                  onClosed.run();
                }));
  }

  CopyCursor getCursor() {
    return cursor;
  }

  /** Returns whether a range is open, and has delivered rows. */
  boolean hasReadFromRange() {
    return export != null && rangeChunkCount > 0;
  }

  Generation getGeneration(int tableId) {
    return registry.get(TableLayout.getLayout(layouts, tableId).generation());
  }

  private void openRange(Part part, Consumer<Optional<byte[]>> onChunk) {
    if (cursor.tableId() < part.table.tableId()) {
      cursor = new CopyCursor(part.table.tableId(), TableLayout.START);
    }
    Generation generation = registry.get(part.generation);
    rangeChunkCount = 0;
    worker.offload(
        () -> export = generation.getStore().beginExport(cursor.lastKey()),
        () -> {
          if (!closed) {
            onChunk.accept(Optional.of(encodeChunk(describeRange(part, generation.getStore()))));
          }
        });
  }

  private CopyChunk describeRange(Part part, SortedStore store) {
    return new CopyChunk.Range(
        part.table.tableId(),
        newestChange.get(),
        part.rewrites,
        part.rewrites.isEmpty() ? store.getSplitter() : part.rewrites.getLast().createSplitter(),
        part.table.lastRewritePosition(),
        part.table.counts());
  }

  private void readRows(Part part, SortedStore.Export range, Consumer<Optional<byte[]>> onChunk) {
    CopyCompression compression = nextCompression.get();
    worker.offload(
        () -> Optional.ofNullable(readChunk(part, range, compression)).map(this::encodeChunk),
        chunk -> {
          if (!closed && chunk.isPresent()) {
            onChunk.accept(chunk);
          } else if (!closed) {
            readNext(onChunk);
          }
        });
  }

  private @Nullable CopyChunk readChunk(
      Part part, SortedStore.Export range, CopyCompression compression) {
    if (rangeChunkCount++ == RANGE_CHUNK_COUNT) {
      closeExport();
      return null;
    }
    // A section cannot be cut at the last key of a part.
    SectionBatch batch =
        compression == CopyCompression.COMPACT || part.lastKey != null
            ? null
            : range.readSections();
    if (batch != null) {
      cursor = new CopyCursor(cursor.tableId(), batch.lastKey());
      return compressor.createChunk(batch);
    }
    ByteSlice entries = readEntries(part, range);
    return entries == null ? null : compressor.createChunk(entries, compression);
  }

  private @Nullable ByteSlice readEntries(Part part, SortedStore.Export range) {
    ByteSlice entries = range.readChunk();
    if (entries == null) {
      finishPart(part);
      return null;
    }
    ByteReader reader = entries.createReader();
    ByteSlice key = new ByteSlice();
    while (reader.hasRemaining()) {
      int length = reader.getOffset() - entries.getOffset();
      reader.readSlice(key);
      // A running rewrite loads rows past the cursor that the layout names.
      if (part.lastKey != null && key.compareUnsigned(part.lastKey) > 0) {
        finishPart(part);
        return ByteSlice.of(entries.getArray(), entries.getOffset(), length);
      }
      reader.skip(reader.readLength());
    }
    cursor = new CopyCursor(cursor.tableId(), key.toByteArray());
    if (!cursor.isBefore(part.getEnd())) {
      finishPart(part);
    }
    return entries;
  }

  private void finishPart(Part part) {
    cursor = part.getEnd();
    closeExport();
  }

  private byte[] encodeChunk(CopyChunk chunk) {
    output.clear();
    CopyChunk.CODEC.write(output, chunk);
    return output.toByteArray();
  }

  void closeExport() {
    if (export != null) {
      export.close();
      export = null;
    }
  }
}
