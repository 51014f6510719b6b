package io.twoshape.store.storage;

import io.twoshape.core.runtime.ChunkSink;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Imports the chunks of a {@link CopySource} as new generations. If that source is lost, another
 * can continue from a {@link CopyCursor}.
 */
public final class CopySink implements ChunkSink {
  /** Adds the imported tables to the manifest. */
  interface Committer {
    void commit(List<TableLayout> layouts, Runnable onDurable);
  }

  /**
   * The offered cursor is this many batches old, so that the followers, to which a leader forwards
   * at most 17 chunks late, can continue from it too.
   */
  private static final int REWIND_BATCH_COUNT = 20;

  private final SortedStores stores;
  private final GenerationRegistry registry;
  private final SerialWorker worker;
  private final Committer committer;
  private final Deque<String> remaining = new ArrayDeque<>();
  private final ChunkCompressor compressor = new ChunkCompressor();
  private List<TableLayout> layouts = List.of();
  private final Deque<CopyCursor> recentCursors = new ArrayDeque<>();
  private SortedStores.@Nullable Import currentImport;
  private int finishedGenerationCount;

  /** The generations that a resumed source sends although they are finished. */
  private int repeatedGenerationCount;

  private boolean layoutsReceived;

  CopySink(
      SortedStores stores, GenerationRegistry registry, SerialWorker worker, Committer committer) {
    this.stores = stores;
    this.registry = registry;
    this.worker = worker;
    this.committer = committer;
  }

  @Override
  public void write(byte[] chunk, Runnable onWritten) {
    CopyChunk decoded = CopyChunk.CODEC.decode(chunk);
    if (decoded instanceof CopyChunk.Layouts received && !layoutsReceived) {
      layoutsReceived = true;
      layouts =
          received.tables().stream()
              .map(table -> table.renameGenerations(registry::createName))
              .toList();
      registry
          .retain(TableLayout.listGenerations(layouts))
          .forEach(generation -> remaining.add(generation.getName()));
    }
    worker.run(
        () -> {
          writeChunk(decoded);
          return currentImport == null ? TableLayout.START : currentImport.getLastKey();
        },
        lastKey -> {
          recordCursor(lastKey);
          onWritten.run();
        });
  }

  /** Returns where another source can continue, or null if none can. */
  public @Nullable CopyCursor findResumeCursor() {
    return recentCursors.peekFirst();
  }

  /**
   * Prepares for the chunks of a source that starts at {@code start}. Returns false if that would
   * leave out rows, or if a write is outstanding.
   */
  public boolean tryResume(CopyCursor start) {
    CopyCursor reached = recentCursors.peekLast();
    if (reached == null || worker.isBusy()) {
      return false;
    }
    int tableIndex = layouts.size() - start.tableIds().size();
    if (tableIndex < 0
        || !start.tableIds().equals(listTableIdsFrom(tableIndex))
        || compareCursors(start, reached) > 0) {
      return false;
    }
    repeatedGenerationCount = finishedGenerationCount - tableIndex;
    if (currentImport != null) {
      currentImport.switchExport();
    }
    return true;
  }

  @Override
  public void finish(Runnable onDurable) {
    worker.run(
        registry.prepareOpen(layouts, Map.of())::getAsBoolean,
        opened -> {
          if (!opened) {
            throw new IllegalStateException(
                "imported generations " + TableLayout.listGenerations(layouts) + " are corrupt");
          }
          committer.commit(layouts, onDurable);
          releaseResources();
        });
  }

  @Override
  public void abort() {
    releaseResources();
  }

  private void releaseResources() {
    worker.close(this::closeImport, () -> registry.release(TableLayout.listGenerations(layouts)));
  }

  // Replicas divide an unfinished rewrite's rows between its generations at different keys.
  private void recordCursor(byte[] lastKey) {
    if (layouts.stream().allMatch(layout -> layout.rewrites().isEmpty())) {
      CopyCursor cursor = new CopyCursor(listTableIdsFrom(finishedGenerationCount), lastKey);
      if (recentCursors.isEmpty() || compareCursors(cursor, recentCursors.getLast()) > 0) {
        recentCursors.addLast(cursor);
      }
      if (recentCursors.size() > REWIND_BATCH_COUNT + 1) {
        recentCursors.removeFirst();
      }
    }
  }

  private List<Integer> listTableIdsFrom(int tableIndex) {
    return layouts.stream().skip(tableIndex).map(TableLayout::tableId).toList();
  }

  private static int compareCursors(CopyCursor left, CopyCursor right) {
    int tableOrder = Integer.compare(right.tableIds().size(), left.tableIds().size());
    return tableOrder != 0 ? tableOrder : Arrays.compareUnsigned(left.afterKey(), right.afterKey());
  }

  private void writeChunk(CopyChunk chunk) {
    if (repeatedGenerationCount > 0) {
      repeatedGenerationCount -= chunk instanceof CopyChunk.EndOfGeneration ? 1 : 0;
      return;
    }
    switch (chunk) {
      case CopyChunk.Layouts _ -> {}
      case CopyChunk.Data data -> openImport().writeChunk(data.content());
      case CopyChunk.CompressedData data -> openImport().writeChunk(compressor.decompress(data));
      case CopyChunk.EndOfGeneration _ -> {
        openImport().finish();
        closeImport();
        finishedGenerationCount++;
      }
    }
  }

  private SortedStores.Import openImport() {
    if (currentImport == null) {
      currentImport = stores.beginImport(remaining.removeFirst());
    }
    return currentImport;
  }

  private void closeImport() {
    if (currentImport != null) {
      currentImport.close();
      currentImport = null;
    }
  }
}
