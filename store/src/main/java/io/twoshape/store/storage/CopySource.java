package io.twoshape.store.storage;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.codec.ByteWriter;
import io.twoshape.core.runtime.ChunkSource;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Exports a shard's generations. Like the disk after a crash, they may hold writes later than the
 * layouts, which the receiver's log replay overwrites.
 */
final class CopySource implements ChunkSource {

  private final List<TableLayout> layouts;
  private final boolean compressed;
  private final GenerationRegistry registry;
  private final SerialWorker worker;
  private final Deque<Generation> remaining;
  private final ChunkCompressor compressor = new ChunkCompressor();
  private final ByteWriter output = new ByteWriter();
  private boolean layoutsSent;
  private SortedStore.@Nullable Export export;

  CopySource(
      List<TableLayout> layouts,
      boolean compressed,
      GenerationRegistry registry,
      SerialWorker worker) {
    this.compressed = compressed;
    this.layouts = layouts;
    this.registry = registry;
    this.worker = worker;
    this.remaining = new ArrayDeque<>(registry.retain(TableLayout.listGenerations(layouts)));
  }

  @Override
  public void readNext(Consumer<Optional<byte[]>> onChunk) {
    worker.run(() -> Optional.ofNullable(readChunk()).map(this::encodeChunk), onChunk);
  }

  @Override
  public void close() {
    worker.close(this::closeExport, () -> registry.release(TableLayout.listGenerations(layouts)));
  }

  private @Nullable CopyChunk readChunk() {
    if (!layoutsSent) {
      layoutsSent = true;
      return new CopyChunk.Layouts(layouts);
    }
    if (export == null) {
      if (remaining.isEmpty()) {
        return null;
      }
      export = remaining.removeFirst().getStore().beginExport();
    }
    ByteSlice content = export.readChunk();
    if (content != null) {
      return compressed ? compressor.compress(content) : new CopyChunk.Data(content);
    }
    closeExport();
    return new CopyChunk.EndOfGeneration();
  }

  private byte[] encodeChunk(CopyChunk chunk) {
    output.clear();
    CopyChunk.CODEC.write(output, chunk);
    return output.toByteArray();
  }

  private void closeExport() {
    if (export != null) {
      export.close();
      export = null;
    }
  }
}
