package io.twoshape.storenode.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.twoshape.core.runtime.Disk;
import io.twoshape.lsm.LsmSettings;
import io.twoshape.lsm.LsmStores;
import io.twoshape.lsm.NotCachedException;
import io.twoshape.lsm.SortedStore;
import io.twoshape.plan.record.RecordSplitter;
import io.twoshape.plan.record.RecordSplitter.Role;
import io.twoshape.rpc.loop.NettyEventLoop;
import io.twoshape.server.Posix;
import io.twoshape.server.disk.FileDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Runs a store that splits its values on real files, mappings and threads. */
final class ColumnGroupFilesTest {
  private static final int KEY_COUNT = 1000;
  private static final RecordSplitter SPLITTER =
      new RecordSplitter(7, List.of(Role.UNKNOWN, Role.KEPT, Role.REMOVED));
  private static final byte[] MAIN_PART = {1, 1, 7, 2, 2, 'k'};
  private static final byte[] RECORD = {1, 1, 7, 2, 2, 'k', 4, 2, 'r'};

  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final NettyEventLoop loop = new NettyEventLoop("test", failures::add);
  @TempDir Path directory;
  private LsmStores stores;
  private SortedStore store;

  @BeforeEach
  void createMappedStore() {
    LsmSettings settings =
        LsmSettings.forMemory(1 << 20, 1 << 20).withMappedBytesMax(() -> 1 << 20);
    stores = loop.call(() -> new LsmStores(new FileDisk(directory), loop, settings));
    store = stores.create("store");
    store.beginSplitting(SPLITTER);
    writeRun(KEY_COUNT, RECORD);
    assertValues(RECORD);
  }

  @AfterEach
  void closeLoop() {
    loop.close();
    assertThat(failures).isEmpty();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void closeUnmapsTheColumnGroupToo() throws IOException {
    Path mappings = Path.of("/proc/self/maps");
    assertThat(Files.readString(mappings)).contains(directory + "/store.2.companion.run");

    store.close();

    assertThat(Files.readAllLines(mappings))
        .filteredOn(line -> line.contains(directory.toString()))
        .isEmpty();
  }

  @Test
  void corruptionOfAMappedFileIsDetected() {
    try (Disk.File file = new FileDisk(directory).open("store.2.companion.run")) {
      file.write(file.size() / 2, new byte[] {-1, -1, -1, -1}, 0, 4);
    }

    assertThatThrownBy(() -> assertValues(RECORD)).hasMessageContaining("checksum mismatch");
    store.close();
  }

  /** A truncated mapping raises the same signal as an unreadable sector. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void faultInAMappingMarksTheStoreCorrupt() {
    try (Disk.File file = new FileDisk(directory).open("store.2.companion.run")) {
      file.truncate(0);
    }

    assertThatThrownBy(() -> assertValues(RECORD)).isInstanceOf(UncheckedIOException.class);
    assertThat(directory.resolve("store.corrupt")).exists();
    store.close();
  }

  @Test
  void cachedLookupRefusesAPageThatWasEvicted() {
    // A second run in the same store would race with its compaction.
    store.close();
    store = stores.create("other");
    byte[] key = formatKey(0);
    writeRun(KEY_COUNT, MAIN_PART);
    assertThat(store.get(key)).isEqualTo(MAIN_PART);
    assertThat(store.getCached(key, false)).isEqualTo(MAIN_PART);
    String runFile =
        new FileDisk(directory)
            .listFiles().stream()
                .filter(name -> name.matches("other\\.\\d\\.run"))
                .toList()
                .getLast();
    assumeTrue(
        Posix.evictFromPageCache(directory.resolve(runFile)), "the file system is in memory");

    assertThatThrownBy(() -> store.getCached(key, false)).isInstanceOf(NotCachedException.class);

    assertThat(store.get(key)).isEqualTo(MAIN_PART);
    assertThat(store.getCached(key, false)).isEqualTo(MAIN_PART);
    store.close();
  }

  @RepeatedTest(10)
  void dropRacesWithReadsFlushesAndCompactions() {
    IntStream.range(0, 5).forEach(_ -> writeRun(KEY_COUNT, RECORD));

    CompletableFuture<Boolean> dropped = CompletableFuture.supplyAsync(store::dropColumnGroups);
    while (!dropped.isDone()) {
      writeRun(KEY_COUNT / 10, MAIN_PART);
      assertValues(RECORD, MAIN_PART);
    }

    assertThat(dropped.join()).isTrue();
    assertValues(MAIN_PART);
    await().until(() -> !stores.hasDeletedData("store"));
    assertThat(directory).isDirectoryNotContaining("glob:**.companion.run");
    store.close();
    stores.delete("store");
  }

  private void writeRun(int keyCount, byte[] value) {
    IntStream.range(0, keyCount).forEach(index -> store.write(formatKey(index), value));
    store.flush();
  }

  private void assertValues(byte[]... allowedValues) {
    for (int index = 0; index < KEY_COUNT; index++) {
      assertThat(readValue(formatKey(index))).isIn(Arrays.asList(allowedValues));
    }
  }

  /** Reads as the event loop does, through the mapping if possible. */
  private byte @Nullable [] readValue(byte[] key) {
    try {
      return store.getCached(key, false);
    } catch (NotCachedException _) {
      return store.get(key);
    }
  }

  private static byte[] formatKey(int index) {
    return ("key" + index).getBytes(StandardCharsets.UTF_8);
  }
}
