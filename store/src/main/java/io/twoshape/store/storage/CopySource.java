package io.twoshape.store.storage;

import com.github.luben.zstd.Zstd;
import io.twoshape.core.runtime.ChunkSource;
import io.twoshape.core.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Exports a shard's files. Like the disk after a crash, they may hold writes later than the
 * layouts, which the receiver's log replay overwrites.
 */
final class CopySource implements ChunkSource {
  private static final int COMPRESSION_LEVEL = 1;

  private final List<TableLayout> layouts;
  private final boolean compressed;
  private final GenerationRegistry registry;
  private final SerialWorker worker;
  private final Deque<Generation> remaining;
  private boolean layoutsSent;
  private SortedStore.@Nullable Export export;

  CopySource(
      List<TableLayout> layouts, boolean compressed, GenerationRegistry registry, SerialWorker worker) {
    this.compressed = compressed;
    this.layouts = layouts;
    this.registry = registry;
    this.worker = worker;
    this.remaining = new ArrayDeque<>(registry.retain(TableLayout.listGenerations(layouts)));
  }

  @Override
  public void readNext(Consumer<Optional<byte[]>> onChunk) {
    worker.run(() -> Optional.ofNullable(readChunk()).map(CopyChunk.CODEC::encode), onChunk);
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
    byte[] content = export.readChunk();
    if (content != null) {
      return compressed
          ? new CopyChunk.CompressedData(Zstd.compress(content, COMPRESSION_LEVEL))
          : new CopyChunk.Data(content);
    }
    closeExport();
    return new CopyChunk.EndOfGeneration();
  }

  private void closeExport() {
    if (export != null) {
      export.close();
      export = null;
    }
  }
}
