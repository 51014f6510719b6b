package io.twoshape.store.storage;

import io.twoshape.core.runtime.ChunkSink;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Imports the chunks of a {@link CopySource} as new generations. */
final class CopySink implements ChunkSink {
  /** Adds the imported tables to the manifest. */
  interface Committer {
    void commit(List<TableLayout> layouts, Runnable onDurable);
  }

  private final SortedStores stores;
  private final GenerationRegistry registry;
  private final SerialWorker worker;
  private final Committer committer;
  private final Deque<String> remaining = new ArrayDeque<>();
  private final ChunkCompressor compressor = new ChunkCompressor();
  private List<TableLayout> layouts = List.of();
  private SortedStores.@Nullable Import currentImport;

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
    if (decoded instanceof CopyChunk.Layouts received) {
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
          return onWritten;
        },
        Runnable::run);
  }

  @Override
  public void finish(Runnable onDurable) {
    worker.run(
        registry.prepareOpen(layouts)::getAsBoolean,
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

  private void writeChunk(CopyChunk chunk) {
    switch (chunk) {
      case CopyChunk.Layouts _ -> {}
      case CopyChunk.Data data -> openImport().writeChunk(data.content());
      case CopyChunk.CompressedData data -> openImport().writeChunk(compressor.decompress(data));
      case CopyChunk.EndOfGeneration _ -> {
        openImport().finish();
        closeImport();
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
