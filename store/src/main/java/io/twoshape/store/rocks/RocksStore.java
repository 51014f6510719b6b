package io.twoshape.store.rocks;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.store.storage.SortedStore;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SstFileWriter;
import org.rocksdb.WriteBatch;

/** One RocksDB database. */
final class RocksStore implements SortedStore {
  // No UTF-8 key contains this byte.
  private static final byte[] KEY_UPPER_BOUND = {(byte) 0xff};

  private final RocksDB database;
  private final StoreDirectory directory;
  private final RocksOptions options;
  private final WriteBuffer writeBuffer;
  private final int storeId;

  RocksStore(int storeId, RocksDB database, StoreDirectory directory, RocksOptions options) {
    this.storeId = storeId;
    this.database = database;
    this.directory = directory;
    this.options = options;
    this.writeBuffer = new WriteBuffer(options.writeExecutor, this::writeBatch);
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    byte[] value = options.recordCache.get(storeId, key);
    if (value == null) {
      WriteBuffer.Write buffered = writeBuffer.findWrite(key);
      if (buffered != null) {
        return buffered.value();
      }
      try {
        value = database.get(key);
      } catch (RocksDBException e) {
        throw directory.translateFailure(e);
      }
      options.recordCache.put(storeId, key, value);
    }
    return value;
  }

  @Override
  public void write(byte[] key, byte @Nullable [] value) {
    // Followers and the standby cache too, so they are warm when they take over.
    options.recordCache.put(storeId, key, value);
    writeBuffer.addWrite(new WriteBuffer.Write(key, value));
  }

  @Override
  public void prefetch(byte[] key) {
    directory.run(() -> database.get(key));
  }

  @Override
  public void deleteAfter(byte[] afterKey) {
    try (Snapshot snapshot = openSnapshot()) {
      snapshot.scan(
          afterKey,
          (firstKey, _) -> {
            directory.run(
                () -> database.deleteRange(options.write, firstKey.toByteArray(), KEY_UPPER_BOUND));
            flush();
            return false;
          });
    }
  }

  @Override
  public Snapshot openSnapshot() {
    writeBuffer.drainWrites();
    return new RocksSnapshot();
  }

  @Override
  public BulkLoad beginBulkLoad() {
    return new FileLoad();
  }

  @Override
  public Export beginExport() {
    flush();
    return directory.call(() -> new FileExport(database, directory));
  }

  @Override
  public void flush() {
    writeBuffer.drainWrites();
    directory.run(() -> database.flush(options.flush));
  }

  @Override
  public long estimateEntryCount() {
    return getProperty("rocksdb.estimate-num-keys") + writeBuffer.getWriteCount();
  }

  @Override
  public long estimateBytes() {
    return getProperty("rocksdb.live-sst-files-size")
        + getProperty("rocksdb.cur-size-all-mem-tables");
  }

  @Override
  public void close() {
    writeBuffer.discardWrites();
    database.close();
  }

  private void writeBatch(List<WriteBuffer.Write> writes) {
    try (WriteBatch batch = new WriteBatch(WriteBuffer.BATCH_BYTES)) {
      for (WriteBuffer.Write write : writes) {
        byte[] value = write.value();
        if (value == null) {
          batch.delete(write.key());
        } else {
          batch.put(write.key(), value);
        }
      }
      database.write(options.write, batch);
    } catch (RocksDBException e) {
      throw directory.translateFailure(e);
    }
  }

  private long getProperty(String name) {
    return directory.call(() -> database.getLongProperty(name));
  }

  private final class RocksSnapshot implements Snapshot {
    private final org.rocksdb.Snapshot snapshot = database.getSnapshot();

    @Override
    public boolean scan(byte[] afterKey, Visitor visitor) {
      try (ReadOptions readOptions =
              new ReadOptions()
                  .setSnapshot(snapshot)
                  .setFillCache(false)
                  .setReadaheadSize(256 << 10);
          RocksIterator iterator = database.newIterator(readOptions)) {
        // A trailing zero byte gives the smallest key after afterKey.
        for (iterator.seek(Arrays.copyOf(afterKey, afterKey.length + 1));
            iterator.isValid();
            iterator.next()) {
          if (!visitor.visit(ByteSlice.of(iterator.key()), ByteSlice.of(iterator.value()))) {
            return false;
          }
        }
        // A read error also ends the iteration.
        directory.run(iterator::status);
        return true;
      }
    }

    @Override
    public void close() {
      database.releaseSnapshot(snapshot);
    }
  }

  private final class FileLoad implements BulkLoad {
    private final Path file = directory.path().resolve("bulk-load.tmp");
    private final SstFileWriter writer = new SstFileWriter(options.environment, options.database);
    private boolean empty = true;

    @Override
    public void add(ByteSlice key, ByteSlice value) {
      try {
        if (empty) {
          // After a crash this name may be a hard link to an ingested file.
          Files.deleteIfExists(file);
          writer.open(file.toString());
          empty = false;
        }
        writer.put(key.toByteArray(), value.toByteArray());
      } catch (IOException | RocksDBException e) {
        throw directory.translateFailure(e);
      }
    }

    @Override
    public void commit() {
      if (!empty) {
        directory.run(
            () -> {
              writer.finish();
              loadIntoPageCache();
              database.ingestExternalFile(List.of(file.toString()), options.ingest);
            });
      }
    }

    @Override
    public void close() {
      writer.close();
      directory.run(() -> Files.deleteIfExists(file));
    }

    /** SstFileWriter evicts its file, so the event loop would read each block from disk. */
    private void loadIntoPageCache() throws IOException {
      try (InputStream input = Files.newInputStream(file)) {
        input.transferTo(OutputStream.nullOutputStream());
      }
    }
  }
}
