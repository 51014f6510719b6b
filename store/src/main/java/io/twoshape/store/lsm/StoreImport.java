package io.twoshape.store.lsm;

import io.twoshape.core.codec.ByteReader;
import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.codec.ByteWriter;
import io.twoshape.core.codec.MalformedDataException;
import io.twoshape.plan.record.RecordSplitter;
import io.twoshape.store.storage.SortedStore;
import io.twoshape.store.storage.SortedStores;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Bulk-loads the chunks of a {@link StoreExport} into a new store. */
final class StoreImport implements SortedStores.Import {
  private final SortedStore store;

  private final ByteWriter batch = new ByteWriter();
  private final ByteSlice key = new ByteSlice();
  private final ByteSlice value = new ByteSlice();
  private SortedStore.@Nullable BulkLoad load;
  private boolean headerExpected = true;
  private byte[] lastKey = Keys.START;

  StoreImport(SortedStore store) {
    this.store = store;
  }

  @Override
  public void writeChunk(ByteSlice chunk) {
    int length = chunk.getLength() - 1;
    batch.writeRaw(chunk.getArray(), chunk.getOffset(), length);
    if (chunk.getArray()[chunk.getOffset() + length] == 1) {
      ByteReader reader = new ByteReader(batch.getBuffer(), 0, batch.size());
      if (headerExpected) {
        headerExpected = false;
        beginLoad(StoreExport.Header.CODEC.read(reader).splitter());
      }
      addEntries(reader, Objects.requireNonNull(load));
      batch.clear();
    }
  }

  @Override
  public byte[] getLastKey() {
    return lastKey;
  }

  @Override
  public void switchExport() {
    batch.clear();
    headerExpected = true;
  }

  @Override
  public void finish() {
    if (load == null || headerExpected || batch.size() > 0) {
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

  private void beginLoad(@Nullable RecordSplitter splitter) {
    if (load == null) {
      if (splitter != null) {
        store.beginSplitting(splitter);
      }
      load = store.beginBulkLoad();
    }
  }

  private void addEntries(ByteReader reader, SortedStore.BulkLoad target) {
    boolean pastLastKey = false;
    while (reader.hasRemaining()) {
      readSlice(reader, key);
      readSlice(reader, value);
      pastLastKey = pastLastKey || key.compareUnsigned(lastKey) > 0;
      if (pastLastKey) {
        target.add(key, value);
      }
    }
    if (pastLastKey) {
      lastKey = key.toByteArray();
    }
  }

  private void readSlice(ByteReader reader, ByteSlice target) {
    int length = reader.readLength();
    target.wrap(batch.getBuffer(), reader.skip(length), length);
  }
}
