package io.twoshape.simulator.storage;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.row.Bytes;
import io.twoshape.store.storage.SortedStore;
import io.twoshape.store.storage.VersionedFile;
import java.nio.charset.StandardCharsets;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * A store whose file holds the flushed entries and a random subset of the later writes. It throws
 * when a caller breaks the contract, where RocksDB might crash or return wrong data.
 */
final class SimStore implements SortedStore {
  private static final int CHUNK_ENTRY_COUNT_MAX = 6;
  private static final double EARLY_WRITE_BACK_RATE = 0.1;

  private final SimStores stores;
  private final VersionedFile<StoreContent> file;
  private final RandomGenerator random;
  private final Runnable onClose;
  private final NavigableMap<byte[], byte[]> visible;
  private NavigableMap<byte[], byte[]> durable;
  private boolean dirty;
  private boolean closed;

  SimStore(
      SimStores stores,
      VersionedFile<StoreContent> file,
      StoreContent content,
      RandomGenerator random,
      Runnable onClose) {
    this.stores = stores;
    this.file = file;
    this.random = random;
    this.onClose = onClose;
    visible = content.toMap();
    durable = content.toMap();
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    requireOpen();
    return visible.get(key);
  }

  @Override
  public void write(byte[] key, byte @Nullable [] value) {
    applyChange(
        entries -> entries.compute(key, (_, _) -> value),
        random.nextDouble() < EARLY_WRITE_BACK_RATE);
  }

  @Override
  public void deleteAfter(byte[] afterKey) {
    applyChange(entries -> entries.tailMap(afterKey, false).clear(), random.nextBoolean());
  }

  private void applyChange(Consumer<NavigableMap<byte[], byte[]>> change, boolean writtenBack) {
    requireOpen();
    change.accept(visible);
    dirty = true;
    if (writtenBack) {
      change.accept(durable);
      file.write(StoreContent.copyOf(durable));
    }
  }

  @Override
  public SortedStore.Snapshot openSnapshot() {
    requireOpen();
    NavigableMap<byte[], byte[]> entries = new TreeMap<>(visible);
    stores.addOpenSnapshots(1);
    return new SortedStore.Snapshot() {
      private boolean released;

      @Override
      public boolean scan(byte[] afterKey, SortedStore.Visitor visitor) {
        requireUnreleased();
        for (Map.Entry<byte[], byte[]> entry : entries.tailMap(afterKey, false).entrySet()) {
          stores.countScannedEntry();
          if (!visitor.visit(ByteSlice.of(entry.getKey()), ByteSlice.of(entry.getValue()))) {
            return false;
          }
        }
        return true;
      }

      @Override
      public void close() {
        requireUnreleased();
        released = true;
        stores.addOpenSnapshots(-1);
      }

      private void requireUnreleased() {
        requireOpen();
        if (released) {
          throw new IllegalStateException("a snapshot of " + file.name() + " is used after close");
        }
      }
    };
  }

  @Override
  public SortedStore.BulkLoad beginBulkLoad() {
    NavigableMap<byte[], byte[]> loaded = new TreeMap<>(visible.comparator());
    return new SortedStore.BulkLoad() {
      @Override
      public void add(ByteSlice keySlice, ByteSlice value) {
        byte[] key = keySlice.toByteArray();
        if (loaded.ceilingKey(key) != null || visible.ceilingKey(key) != null) {
          throw new IllegalStateException("a bulk load overlaps the keys of " + file.name());
        }
        loaded.put(key, value.toByteArray());
      }

      @Override
      public void commit() {
        applyChange(entries -> entries.putAll(loaded), random.nextBoolean());
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public SortedStore.Export beginExport() {
    requireOpen();
    Iterator<List<StoreContent.KeyValue>> chunks =
        StoreContent.copyOf(visible).entries().stream()
            .gather(Gatherers.windowFixed(1 + random.nextInt(CHUNK_ENTRY_COUNT_MAX)))
            .iterator();
    return new SortedStore.Export() {
      @Override
      public byte @Nullable [] readChunk() {
        requireOpen();
        return chunks.hasNext() ? StoreContent.CODEC.encode(new StoreContent(chunks.next())) : null;
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public void flush() {
    requireOpen();
    if (dirty) {
      durable = new TreeMap<>(visible);
      file.write(StoreContent.copyOf(durable));
      dirty = false;
    }
  }

  @Override
  public long estimateEntryCount() {
    requireOpen();
    return visible.size();
  }

  @Override
  public long estimateBytes() {
    return visible.values().stream().mapToLong(value -> value.length).sum();
  }

  @Override
  public void close() {
    closed = true;
    onClose.run();
  }

  Map<String, Bytes> dumpRecords() {
    Map<String, Bytes> records = new TreeMap<>();
    visible.forEach(
        (key, value) -> records.put(new String(key, StandardCharsets.UTF_8), Bytes.copyOf(value)));
    return records;
  }

  private void requireOpen() {
    if (closed) {
      throw new IllegalStateException(file.name() + " is used after close");
    }
  }
}
