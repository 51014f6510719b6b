package io.twoshape.store.lsm;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.codec.ByteWriter;
import io.twoshape.store.storage.SortedStore;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Sends a store's live entries in batches, so no replaced entry and no corrupt one leaves the node.
 * A batch is a sequence of keys and values, each after its length. A chunk is a part of a batch,
 * and then a byte that is 1 if it is the last part.
 */
final class StoreExport implements SortedStore.Export {
  private final StoreVersion version;
  private final Cursor cursor;
  private final int chunkBytesMax;
  private final ByteWriter batch = new ByteWriter();
  private int sentBytes;

  /** Takes over the caller's reference to {@code version}. */
  StoreExport(StoreVersion version, int chunkBytesMax) {
    this.version = version;
    this.chunkBytesMax = chunkBytesMax;
    cursor = new VersionView(version).openCursor(Keys.START);
  }

  @Override
  public byte @Nullable [] readChunk() {
    if (sentBytes == batch.size()) {
      fillBatch();
    }
    int length = Math.min(chunkBytesMax - 1, batch.size() - sentBytes);
    if (length == 0) {
      return null;
    }
    byte[] chunk = Arrays.copyOfRange(batch.getBuffer(), sentBytes, sentBytes + length + 1);
    sentBytes += length;
    chunk[length] = (byte) (sentBytes == batch.size() ? 1 : 0);
    return chunk;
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
        writeSlice(cursor.key);
        writeSlice(cursor.value);
      }
    }
  }

  private void writeSlice(ByteSlice slice) {
    batch.writeVarLong(slice.getLength());
    batch.writeRaw(slice.getArray(), slice.getOffset(), slice.getLength());
  }
}
