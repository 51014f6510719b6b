package io.twoshape.benchmarks;

import com.sun.management.OperatingSystemMXBean;
import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.codec.ByteWriter;
import io.twoshape.core.runtime.Disk;
import io.twoshape.lsm.LsmSettings;
import io.twoshape.lsm.LsmStores;
import io.twoshape.lsm.SortedStore;
import io.twoshape.lsm.SortedStores;
import io.twoshape.plan.record.RecordSplitter;
import io.twoshape.plan.record.RecordSplitter.Role;
import io.twoshape.rpc.loop.NettyEventLoop;
import io.twoshape.server.disk.FileDisk;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/**
 * Measures the storage engine on real files, with 360-byte rows and uniform keys, beside a thread
 * that syncs a log. CPU time is the process's, without that thread.
 *
 * <p>In the checkout's root: {@code testing/benchmarks/run StorageEngine NEW_DIRECTORY STORE_COUNT
 * ROWS_PER_STORE MEMORY_MIB MAPPED_MIB}.
 */
final class StorageEngine {
  private static final int GET_COUNT = 1_000_000;
  private static final byte[] FIRST_KEY = "shp-000000000000".getBytes(StandardCharsets.UTF_8);
  private static final int COLUMN_COUNT = 15;
  private static final int REMOVED_COLUMN_ID = 3;
  private static final RecordSplitter SPLITTER =
      new RecordSplitter(
          1,
          IntStream.rangeClosed(0, COLUMN_COUNT)
              .mapToObj(id -> id == REMOVED_COLUMN_ID ? Role.REMOVED : Role.KEPT)
              .toList());

  /** The first cell's content, which holds the row's number. */
  private static final int ROW_OFFSET = 5;

  private final SplittableRandom random = new SplittableRandom(1);
  private final Recorder syncMicros = new Recorder(2);
  private final byte[] value = createRecord();
  private final SortedStores engine;
  private final SortedStore[] stores;
  private final int rowCount;
  private final Thread logThread;

  StorageEngine(Disk disk, SortedStores engine, int storeCount, int rowCount) {
    this.engine = engine;
    this.rowCount = rowCount;
    stores = new SortedStore[storeCount];
    logThread = Thread.ofPlatform().daemon().start(() -> syncLog(disk.open("log")));
  }

  static void main(String[] arguments) throws IOException {
    Disk disk = new FileDisk(Files.createDirectory(Path.of(arguments[0])));
    long memoryBytes = Long.parseLong(arguments[3]) << 20;
    try (NettyEventLoop loop = new NettyEventLoop("engine", Throwable::printStackTrace)) {
      LsmSettings settings =
          LsmSettings.forMemory(memoryBytes / 2, memoryBytes / 2)
              .withMappedBytesMax(() -> Long.parseLong(arguments[4]) << 20);
      SortedStores engine = loop.call(() -> new LsmStores(disk, loop, settings));
      int storeCount = Integer.parseInt(arguments[1]);
      new StorageEngine(disk, engine, storeCount, Integer.parseInt(arguments[2])).runPhases();
    }
  }

  private void runPhases() {
    int totalCount = stores.length * rowCount;
    measurePerStore("load", this::loadStore);
    measurePerStore("scan", this::scanStore);
    measurePerStore("rewrite", this::rewriteStore);
    measurePhase("get, warm-up", GET_COUNT, this::getRows);
    measurePhase("get", GET_COUNT, this::getRows);
    // Checkpoints after each seventh of the table, so the phase includes a full compaction.
    measurePhase("put", totalCount / 7 * 12, () -> putRows(totalCount / 7, 12));
    measurePhase("get after put", GET_COUNT, this::getRows);
    measurePerStore("scan after put", this::scanStore);
    measurePerStore("split rewrite", this::splitStore);
    measurePerStore("scan, joined", this::scanStore);
    measurePhase("get, warm-up", GET_COUNT, this::getRows);
    measurePhase("get, joined", GET_COUNT, this::getRows);
    measurePhase("get, main part", GET_COUNT, () -> getRows(SortedStore::getMainPart));
    measurePerStore("drop column groups", index -> stores[index].dropColumnGroups());
  }

  private static byte[] createRecord() {
    ByteWriter record = new ByteWriter();
    record.writeRaw(new byte[] {1, 1, 1}, 0, 3);
    for (int columnId = 1; columnId <= COLUMN_COUNT; columnId++) {
      int length = columnId == REMOVED_COLUMN_ID ? 45 : 19;
      record.writeVarInt(columnId << 1);
      record.writeVarInt(length + 1);
      record.writeRaw(new byte[length], 0, length);
    }
    return record.toByteArray();
  }

  private void loadStore(int index) {
    stores[index] = engine.create("first-" + index);
    try (SortedStore.BulkLoad load = stores[index].beginBulkLoad()) {
      for (int row = 0; row < rowCount; row++) {
        load.add(ByteSlice.of(formatKey(row)), ByteSlice.of(formatValue(row)));
      }
      load.commit();
    }
    stores[index].flush();
  }

  private void scanStore(int index) {
    int[] nextRow = {0};
    scanRows(stores[index], (_, found) -> checkRow(found, nextRow[0]++));
    if (nextRow[0] != rowCount) {
      throw new IllegalStateException("scanned " + nextRow[0] + " rows; expected " + rowCount);
    }
  }

  private void rewriteStore(int index) {
    moveRows(index, "first-" + index, engine.create("next-" + index));
  }

  private void splitStore(int index) {
    SortedStore target = engine.create("split-" + index);
    target.beginSplitting(SPLITTER);
    moveRows(index, "next-" + index, target);
  }

  private void moveRows(int index, String sourceName, SortedStore target) {
    SortedStore source = stores[index];
    stores[index] = target;
    try (SortedStore.BulkLoad load = stores[index].beginBulkLoad()) {
      scanRows(
          source,
          (key, found) -> {
            load.add(key, found);
            return true;
          });
      load.commit();
    }
    stores[index].flush();
    deleteStore(source, sourceName);
  }

  private void getRows() {
    getRows(SortedStore::get);
  }

  private void getRows(BiFunction<SortedStore, byte[], byte[]> lookup) {
    for (int count = 0; count < GET_COUNT; count++) {
      int row = random.nextInt(rowCount);
      SortedStore store = stores[random.nextInt(stores.length)];
      checkRow(ByteSlice.of(lookup.apply(store, formatKey(row))), row);
    }
  }

  private void putRows(int putsPerCheckpoint, int checkpointCount) {
    for (int count = 1; count <= putsPerCheckpoint * checkpointCount; count++) {
      int row = random.nextInt(rowCount);
      stores[random.nextInt(stores.length)].write(formatKey(row), formatValue(row).clone());
      if (count % putsPerCheckpoint == 0) {
        Arrays.stream(stores).forEach(SortedStore::flush);
        awaitIdleProcess();
      }
    }
  }

  private void awaitIdleProcess() {
    long previousNanos;
    do {
      previousNanos = getCpuNanos();
      LockSupport.parkNanos(500_000_000);
    } while (getCpuNanos() - previousNanos > 20_000_000);
  }

  private void deleteStore(SortedStore store, String name) {
    store.close();
    engine.delete(name);
  }

  private void measurePerStore(String name, IntConsumer task) {
    measurePhase(
        name, stores.length * rowCount, () -> IntStream.range(0, stores.length).forEach(task));
  }

  private void measurePhase(String name, int operationCount, Runnable phase) {
    syncMicros.reset();
    long startNanos = System.nanoTime();
    long startCpuNanos = getCpuNanos();
    phase.run();
    Histogram syncs = syncMicros.getIntervalHistogram();
    System.out.printf(
        "%-15s CPU %6.3f us, wall %6.3f us; log fsync p50 %5d us, p99 %6d us, max %6d us%n",
        name,
        (getCpuNanos() - startCpuNanos) / 1e3 / operationCount,
        (System.nanoTime() - startNanos) / 1e3 / operationCount,
        syncs.getValueAtPercentile(50),
        syncs.getValueAtPercentile(99),
        syncs.getMaxValue());
  }

  private long getCpuNanos() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime()
        - ManagementFactory.getThreadMXBean().getThreadCpuTime(logThread.threadId());
  }

  private void syncLog(Disk.File log) {
    byte[] batch = new byte[16 << 10];
    for (long count = 0; ; count++) {
      long startNanos = System.nanoTime();
      log.write(count % 64 * batch.length, batch, 0, batch.length);
      log.sync();
      syncMicros.recordValue((System.nanoTime() - startNanos) / 1000);
      LockSupport.parkNanos(1_000_000);
    }
  }

  private byte[] formatValue(int row) {
    return ByteBuffer.wrap(value).putInt(ROW_OFFSET, row).array();
  }

  private static void scanRows(SortedStore store, SortedStore.Visitor visitor) {
    try (SortedStore.Snapshot snapshot = store.openSnapshot()) {
      snapshot.scan(new byte[0], visitor);
    }
  }

  private static boolean checkRow(ByteSlice found, int expectedRow) {
    if (ByteBuffer.wrap(found.getArray()).getInt(found.getOffset() + ROW_OFFSET) != expectedRow) {
      throw new IllegalStateException("row " + expectedRow + " has another row's value");
    }
    return true;
  }

  private static byte[] formatKey(int row) {
    byte[] key = FIRST_KEY.clone();
    for (int index = key.length - 1, rest = row; rest > 0; index--, rest /= 10) {
      key[index] += (byte) (rest % 10);
    }
    return key;
  }
}
