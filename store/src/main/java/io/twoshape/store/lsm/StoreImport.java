package io.twoshape.store.lsm;

import io.twoshape.core.codec.ByteReader;
import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.codec.ByteWriter;
import io.twoshape.core.codec.MalformedDataException;
import io.twoshape.plan.record.RecordSplitter;
import io.twoshape.store.storage.SortedStore;
import io.twoshape.store.storage.SortedStores;
import org.jspecify.annotations.Nullable;

/** Bulk-loads the chunks of a {@link StoreExport} into a new store. */
final class StoreImport implements SortedStores.Import {
  private final SortedStore store;

  private final ByteWriter batch = new ByteWriter();
  private final ByteSlice key = new ByteSlice();
  private final ByteSlice value = new ByteSlice();
  private SortedStore.@Nullable BulkLoad load;

  StoreImport(SortedStore store) {
    this.store = store;
  }

  @Override
  public void writeChunk(ByteSlice chunk) {
    int length = chunk.getLength() - 1;
    batch.writeRaw(chunk.getArray(), chunk.getOffset(), length);
    if (chunk.getArray()[chunk.getOffset() + length] == 1) {
      ByteReader reader = new ByteReader(batch.getBuffer(), 0, batch.size());
      if (load == null) {
        RecordSplitter splitter = StoreExport.Header.CODEC.read(reader).splitter();
        if (splitter != null) {
          store.beginSplitting(splitter);
        }
        load = store.beginBulkLoad();
      }
      while (reader.hasRemaining()) {
        readSlice(reader, key);
        readSlice(reader, value);
        load.add(key, value);
      }
      batch.clear();
    }
  }

  @Override
  public void finish() {
    if (load == null || batch.size() > 0) {
      throw new MalformedDataException(
          "an import ends inside a batch, after " + batch.size() + " bytes");
    }
    load.commit();
    store.flush();
  }

  @Override
  public void close() {
    if (load != null) {
      load.close();
    }
  }

  private void readSlice(ByteReader reader, ByteSlice target) {
    int length = reader.readLength();
    target.wrap(batch.getBuffer(), reader.skip(length), length);
  }
}
