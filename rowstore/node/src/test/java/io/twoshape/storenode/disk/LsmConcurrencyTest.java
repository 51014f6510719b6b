package io.twoshape.storenode.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.lsm.LsmSettings;
import io.twoshape.lsm.LsmStores;
import io.twoshape.lsm.RowCompression;
import io.twoshape.lsm.SortedStore;
import io.twoshape.rpc.loop.NettyEventLoop;
import io.twoshape.server.disk.FileDisk;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs the storage engine on real files and threads, which the simulator cannot interleave. */
final class LsmConcurrencyTest {
  private static final int KEY_COUNT = 500;
  private static final int WRITE_COUNT = 100_000;
  private static final int LOAD_ROW_COUNT = 20;

  @TempDir Path directory;
  private SortedStore store;
  private volatile int completedWriteCount;
  private int loadedRowCount;

  @ParameterizedTest
  @EnumSource(names = {"NONE", "ALL"})
  void readersSeeEveryWriteDuringFlushesCompactionsAndLoads(RowCompression compression)
      throws Exception {
    List<Throwable> failures = new CopyOnWriteArrayList<>();
    try (NettyEventLoop loop = new NettyEventLoop("test", failures::add);
        ExecutorService threads = Executors.newCachedThreadPool()) {
      LsmStores stores =
          loop.call(
              () ->
                  new LsmStores(
                      new FileDisk(directory),
                      loop,
                      new LsmSettings(200 << 10, 2048, () -> 1 << 20, 2, 1024, 4096)
                          .withCompression(compression)));
      store = stores.create("store");
      writeUntil(KEY_COUNT);
      List<Future<?>> tasks = new ArrayList<>();
      for (Runnable task :
          List.<Runnable>of(
              this::checkGets,
              this::checkGets,
              this::checkSnapshot,
              this::checkSnapshot,
              store::flush,
              this::loadRows)) {
        tasks.add(
            threads.submit(
                () -> {
                  while (completedWriteCount < WRITE_COUNT) {
                    task.run();
                  }
                }));
      }
      try {
        writeUntil(WRITE_COUNT);
      } finally {
        completedWriteCount = WRITE_COUNT;
      }
      for (Future<?> task : tasks) {
        task.get();
      }
      for (int index = KEY_COUNT; index < KEY_COUNT + loadedRowCount; index++) {
        assertThat(store.get(formatKey(index))).isEqualTo(encodeValue(index));
      }
      store.close();
      stores.delete("store");
      stores.deleteSpareFiles();
      await().untilAsserted(() -> assertThat(directory).isEmptyDirectory());
      assertThat(stores.getMemtableBytes()).isZero();
    }
    assertThat(failures).isEmpty();
  }

  /** Write N stores N under key N modulo the key count. */
  private void writeUntil(int writeCount) {
    for (int sequence = completedWriteCount; sequence < writeCount; sequence++) {
      store.write(formatKey(sequence % KEY_COUNT), encodeValue(sequence));
      completedWriteCount = sequence + 1;
    }
  }

  private void checkGets() {
    for (int index = 0; index < KEY_COUNT; index++) {
      int sequenceMin = completedWriteCount - KEY_COUNT;
      int sequence = decodeValue(store.get(formatKey(index)));
      assertThat(sequence).isBetween(sequenceMin, completedWriteCount);
      assertThat(sequence % KEY_COUNT).isEqualTo(index);
    }
  }

  private void checkSnapshot() {
    int sequenceMin = completedWriteCount - KEY_COUNT;
    TreeSet<Integer> sequences = new TreeSet<>();
    try (SortedStore.Snapshot snapshot = store.openSnapshot()) {
      snapshot.scan(
          new byte[0],
          (_, value) ->
              sequences.add(decodeValue(value.toByteArray())) && sequences.size() < KEY_COUNT);
    }
    assertThat(sequences).hasSize(KEY_COUNT);
    assertThat(sequences.first())
        .as("the oldest of consecutive writes")
        .isGreaterThanOrEqualTo(sequenceMin)
        .isEqualTo(sequences.last() - KEY_COUNT + 1);
  }

  private void loadRows() {
    if (loadedRowCount > completedWriteCount / LOAD_ROW_COUNT) {
      Thread.onSpinWait();
      return;
    }
    try (SortedStore.BulkLoad load = store.beginBulkLoad()) {
      for (int count = 0; count < LOAD_ROW_COUNT; count++) {
        int index = KEY_COUNT + loadedRowCount++;
        load.add(ByteSlice.of(formatKey(index)), ByteSlice.of(encodeValue(index)));
      }
      load.commit();
    }
  }

  private static byte[] formatKey(int index) {
    return ("key" + (1_000_000 + index)).getBytes(UTF_8);
  }

  private static byte[] encodeValue(int sequence) {
    return ("0".repeat(sequence % 100) + sequence).getBytes(UTF_8);
  }

  private static int decodeValue(byte[] value) {
    return Integer.parseInt(new String(value, UTF_8));
  }
}
