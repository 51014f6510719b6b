package io.twoshape.store.lsm;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.codec.ByteWriter;
import io.twoshape.store.storage.SortedStore;
import org.jspecify.annotations.Nullable;

/** Reads a store's live entries, so no replaced entry and no corrupt one leaves the node. */
final class StoreExport implements SortedStore.Export {
  private final StoreVersion version;
  private final Cursor cursor;
  private final int chunkBytes;
  private final ByteWriter chunk = new ByteWriter();

  /** Takes over the caller's reference to {@code version}. */
  StoreExport(StoreVersion version, byte[] afterKey, int chunkBytes) {
    this.version = version;
    this.chunkBytes = chunkBytes;
    cursor = new VersionView(version).openCursor(afterKey);
  }

  @Override
  public @Nullable ByteSlice readChunk() {
    chunk.clear();
    while (chunk.size() < chunkBytes && cursor.advance()) {
      if (!cursor.tombstone) {
        chunk.writeSlice(cursor.key);
        chunk.writeSlice(cursor.value);
      }
    }
    return chunk.size() == 0 ? null : ByteSlice.of(chunk.getBuffer(), 0, chunk.size());
  }

  @Override
  public void close() {
    version.references.release();
  }
}
