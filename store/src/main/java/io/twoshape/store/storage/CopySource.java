package io.twoshape.store.storage;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.codec.ByteWriter;
import io.twoshape.core.runtime.ChunkSource;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Exports a shard's generations. Like the disk after a crash, they may hold writes later than the
 * layouts, which the receiver's log replay overwrites.
 */
final class CopySource implements ChunkSource {

  private final List<TableLayout> layouts;
  private final Supplier<CopyCompression> nextCompression;
  private final GenerationRegistry registry;
  private final SerialWorker worker;
  private final Deque<Generation> remaining;
  private final ChunkCompressor compressor = new ChunkCompressor();
  private final ByteWriter output = new ByteWriter();
  private byte[] afterKey;
  private boolean layoutsSent;
  private SortedStore.@Nullable Export export;

  /** Leaves out the first generation's keys up to {@code afterKey}. */
  CopySource(
      List<TableLayout> layouts,
      byte[] afterKey,
      Supplier<CopyCompression> nextCompression,
      GenerationRegistry registry,
      SerialWorker worker) {
    this.nextCompression = nextCompression;
    this.layouts = layouts;
    this.afterKey = afterKey;
    this.registry = registry;
    this.worker = worker;
    this.remaining = new ArrayDeque<>(registry.retain(TableLayout.listGenerations(layouts)));
  }

  @Override
  public void readNext(Consumer<Optional<byte[]>> onChunk) {
    CopyCompression compression = nextCompression.get();
    worker.run(() -> Optional.ofNullable(readChunk(compression)).map(this::encodeChunk), onChunk);
  }

  @Override
  public void close() {
    worker.close(this::closeExport, () -> registry.release(TableLayout.listGenerations(layouts)));
  }

  private @Nullable CopyChunk readChunk(CopyCompression compression) {
    if (!layoutsSent) {
      layoutsSent = true;
      return new CopyChunk.Layouts(layouts);
    }
    if (export == null) {
      if (remaining.isEmpty()) {
        return null;
      }
      export = remaining.removeFirst().getStore().beginExport(afterKey);
      afterKey = TableLayout.START;
    }
    ByteSlice content = export.readChunk();
    if (content != null) {
      return compressor.createChunk(content, compression);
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
