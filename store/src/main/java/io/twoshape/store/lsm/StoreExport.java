package io.twoshape.store.lsm;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.codec.ByteWriter;
import io.twoshape.core.codec.Codec;
import io.twoshape.core.codec.Codecs;
import io.twoshape.plan.record.RecordSplitter;
import io.twoshape.store.storage.SortedStore;
import org.jspecify.annotations.Nullable;

/**
 * Sends a store's live entries in batches, so no replaced entry and no corrupt one leaves the node.
 * A batch is a sequence of keys and values, each after its length. The first batch is a {@link
 * Header} instead. A chunk is a part of a batch, and then a byte that is 1 if it is the last part.
 */
final class StoreExport implements SortedStore.Export {
  record Header(@Nullable RecordSplitter splitter) {
    static final Codec<Header> CODEC = Codecs.derive(Header.class);
  }

  private final StoreVersion version;
  private final Cursor cursor;
  private final int chunkBytesMax;
  private final ByteWriter batch = new ByteWriter();
  private final ByteWriter chunk = new ByteWriter();
  private int sentBytes;

  /** Takes over the caller's reference to {@code version}. */
  StoreExport(
      StoreVersion version, byte[] afterKey, @Nullable RecordSplitter splitter, int chunkBytesMax) {
    this.version = version;
    this.chunkBytesMax = chunkBytesMax;
    cursor = new VersionView(version).openCursor(afterKey);
    Header.CODEC.write(batch, new Header(splitter));
  }

  @Override
  public @Nullable ByteSlice readChunk() {
    if (sentBytes == batch.size()) {
      fillBatch();
    }
    int length = Math.min(chunkBytesMax - 1, batch.size() - sentBytes);
    if (length == 0) {
      return null;
    }
    chunk.clear();
    chunk.writeRaw(batch.getBuffer(), sentBytes, length);
    sentBytes += length;
    chunk.writeBoolean(sentBytes == batch.size());
    return ByteSlice.of(chunk.getBuffer(), 0, chunk.size());
  }

  @Override
  public void close() {
    version.references.release();
  }

  private void fillBatch() {
    batch.clear();
    sentBytes = 0;
    // The margin lets a batch of ordinary rows fit one chunk.
    while (batch.size() < chunkBytesMax - chunkBytesMax / 16 && cursor.advance()) {
      if (!cursor.tombstone) {
        batch.writeSlice(cursor.key);
        batch.writeSlice(cursor.value);
      }
    }
  }
}
