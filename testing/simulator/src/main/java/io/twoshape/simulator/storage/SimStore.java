package io.twoshape.simulator.storage;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.row.Bytes;
import io.twoshape.lsm.NotCachedException;
import io.twoshape.lsm.SectionBatch;
import io.twoshape.lsm.SortedStore;
import io.twoshape.plan.record.RecordSplitter;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A production store that throws when a caller breaks the contract, and whose scans can fail. */
final class SimStore implements SortedStore {
  private static final double FLUSH_RATE_PER_WRITE = 0.1;
  private static final double FLUSH_RATE_PER_LOAD = 0.5;

  private final SimStores stores;
  private final String name;
  private final SortedStore store;
  private final Runnable onClose;
  private boolean closed;

  SimStore(SimStores stores, String name, SortedStore store, Runnable onClose) {
    this.stores = stores;
    this.name = name;
    this.store = store;
    this.onClose = onClose;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return store.get(key);
  }

  @Override
  public byte @Nullable [] getMainPart(byte[] key) {
    return store.getMainPart(key);
  }

  @Override
  public byte @Nullable [] getCached(byte[] key, boolean mainPartOnly) {
    if (stores.drawCacheMiss()) {
      throw new NotCachedException();
    }
    return store.getCached(key, mainPartOnly);
  }

  @Override
  public void writeSlice(byte[] key, @Nullable ByteSlice value) {
    store.writeSlice(key, value);
    stores.scheduleRandomFlush(this, FLUSH_RATE_PER_WRITE);
  }

  @Override
  public void deleteAfter(byte[] afterKey) {
    store.deleteAfter(afterKey);
  }

  @Override
  public void beginSplitting(RecordSplitter splitter) {
    store.beginSplitting(splitter);
  }

  @Override
  public @Nullable RecordSplitter getSplitter() {
    return store.getSplitter();
  }

  @Override
  public boolean dropColumnGroups() {
    return !stores.isRefusingDrops() && store.dropColumnGroups();
  }

  @Override
  public SortedStore.Snapshot openSnapshot() {
    SortedStore.Snapshot snapshot = store.openSnapshot();
    stores.addOpenSnapshots(1);
    return new SortedStore.Snapshot() {
      @Override
      public boolean scan(byte[] afterKey, SortedStore.Visitor visitor) {
        requireOpen();
        return snapshot.scan(
            afterKey,
            new SortedStore.Visitor() {
              @Override
              public boolean visit(ByteSlice key, ByteSlice value) {
                stores.countScannedEntry();
                return visitor.visit(key, value);
              }

              @Override
              public boolean tryStopAfter(ByteSlice key) {
                return visitor.tryStopAfter(key);
              }
            });
      }

      @Override
      public void close() {
        requireOpen();
        snapshot.close();
        stores.addOpenSnapshots(-1);
      }
    };
  }

  @Override
  public SortedStore.BulkLoad beginBulkLoad() {
    SortedStore.BulkLoad load = store.beginBulkLoad();
    NavigableMap<byte[], byte[]> existing = readEntries();
    return new SortedStore.BulkLoad() {
      @Override
      public void add(ByteSlice key, ByteSlice value) {
        if (existing.ceilingKey(key.toByteArray()) != null) {
          throw new IllegalStateException("a bulk load overlaps the keys of " + name);
        }
        load.add(key, value);
      }

      @Override
      public boolean tryAddSections(SectionBatch batch) {
        if (existing.higherKey(batch.afterKey()) != null) {
          throw new IllegalStateException("a batch of sections overlaps the keys of " + name);
        }
        return load.tryAddSections(batch);
      }

      @Override
      public void commit() {
        load.commit();
        stores.scheduleRandomFlush(SimStore.this, FLUSH_RATE_PER_LOAD);
      }

      @Override
      public void close() {
        load.close();
      }
    };
  }

  @Override
  public SortedStore.Export beginExport(byte[] afterKey) {
    SortedStore.Export export = store.beginExport(afterKey);
    return new SortedStore.Export() {
      @Override
      public @Nullable ByteSlice readChunk() {
        requireOpen();
        return export.readChunk();
      }

      @Override
      public @Nullable SectionBatch readSections() {
        requireOpen();
        return export.readSections();
      }

      @Override
      public void close() {
        export.close();
      }
    };
  }

  @Override
  public ByteSlice decodeSections(SectionBatch batch) {
    return store.decodeSections(batch);
  }

  @Override
  public void flush() {
    store.flush();
  }

  @Override
  public long checkpoint() {
    return store.checkpoint();
  }

  @Override
  public boolean resumeFromCheckpoint(long checkpointId) {
    return store.resumeFromCheckpoint(checkpointId);
  }

  @Override
  public long estimateEntryCount() {
    return store.estimateEntryCount();
  }

  @Override
  public long estimateBytes() {
    return store.estimateBytes();
  }

  @Override
  public void close() {
    store.close();
    closed = true;
    onClose.run();
  }

  /** Returns whether the store was open. */
  boolean flushIfOpen() {
    if (!closed) {
      flush();
    }
    return !closed;
  }

  Map<String, Bytes> dumpRecords() {
    Map<String, Bytes> records = new TreeMap<>();
    readEntries()
        .forEach(
            (key, value) ->
                records.put(new String(key, StandardCharsets.UTF_8), Bytes.copyOf(value)));
    return records;
  }

  private NavigableMap<byte[], byte[]> readEntries() {
    NavigableMap<byte[], byte[]> entries = new TreeMap<>(Arrays::compareUnsigned);
    try (SortedStore.Snapshot snapshot = store.openSnapshot()) {
      snapshot.scan(
          new byte[0],
          (key, value) -> {
            entries.put(key.toByteArray(), value.toByteArray());
            return true;
          });
    }
    return entries;
  }

  private void requireOpen() {
    if (closed) {
      throw new IllegalStateException(name + " is used after close");
    }
  }
}
