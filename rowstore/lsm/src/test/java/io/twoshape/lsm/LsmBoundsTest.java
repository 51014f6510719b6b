package io.twoshape.lsm;

import static io.twoshape.lsm.Entries.addEntry;
import static io.twoshape.lsm.Entries.copyStore;
import static io.twoshape.lsm.Entries.getValue;
import static io.twoshape.lsm.Entries.scanEntries;
import static io.twoshape.lsm.Entries.writeValue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twoshape.core.codec.ByteSlice;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The bounds on memory, disk space and file count. */
final class LsmBoundsTest {
  private static final int MEMTABLE_BYTES_MAX = 300 << 10;
  private static final int LARGE_ROW_COUNT = 20_000;
  private static final String VALUE = "v".repeat(200);
  private static final LsmSettings SETTINGS =
      new LsmSettings(MEMTABLE_BYTES_MAX, 4096, () -> 0, 4, 2048, 500 << 10);

  private SimulatedNode node = new SimulatedNode(1, SETTINGS);
  private SortedStore store = node.stores.create("store");

  @Test
  void stalledFlushesOverloadTheNodeAndThenFillIt() {
    for (int index = 0; !node.stores.isOverloaded(); index++) {
      writeValue(store, "first" + index, VALUE);
      assertThat(node.disk.listFiles()).as("files written on the event loop").isEmpty();
    }
    for (int index = 0; !node.stores.isFull(); index++) {
      writeValue(store, "second" + index, VALUE);
      assertThat(node.disk.listFiles()).as("files written on the event loop").isEmpty();
      assertThat(node.stores.getMemtableBytes()).isLessThanOrEqualTo(MEMTABLE_BYTES_MAX);
    }
    for (int index = 0; index < 5000; index++) {
      // Like the applier of the log, the writer continues as soon as the node is not full.
      node.world.runUntil(() -> !node.stores.isFull(), Duration.ofSeconds(10));
      writeValue(store, "third" + index, VALUE);
      assertThat(node.stores.getMemtableBytes()).isLessThanOrEqualTo(MEMTABLE_BYTES_MAX);
    }
    node.finishBackgroundTasks();
    assertThat(node.stores.getMemtableBytes()).isLessThanOrEqualTo(MEMTABLE_BYTES_MAX / 3);
    assertThat(node.stores.isOverloaded()).isFalse();
  }

  @Test
  void memtablesOfOpenSnapshotsAreSpilled() {
    List<SortedStore.Snapshot> snapshots = new ArrayList<>();
    for (int index = 1; index <= 20_000; index++) {
      writeValue(store, "key" + index, VALUE);
      node.finishBackgroundTasks();
      if (index % 40 == 0) {
        snapshots.add(store.openSnapshot());
      }
      assertThat(node.stores.getMemtableBytes()).isLessThanOrEqualTo(MEMTABLE_BYTES_MAX);
      assertThat(node.stores.isOverloaded()).isFalse();
    }
    assertThat(scanEntries(snapshots.getFirst(), "")).hasSize(40);
  }

  @ParameterizedTest
  @EnumSource(names = {"NONE", "ALL"})
  void overwritesKeepSpaceAndRunCountBounded(RowCompression compression) {
    createStore(compression);
    writeRange(2000, VALUE);
    long liveBytes = node.measureRunFileBytes();
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 400; round++) {
      random.ints(30, 0, 2000).forEach(index -> writeValue(store, "key" + index, VALUE));
      store.flush();
      node.finishBackgroundTasks();
      assertThat(node.measureRunFileBytes()).isLessThan(liveBytes * 21 / 10);
      assertThat(node.listRunFiles()).hasSizeLessThanOrEqualTo(12);
    }
  }

  @ParameterizedTest
  @CsvSource({"30, NONE", "100, NONE", "30, ALL", "100, ALL"})
  void filesStayUnderOneAndAHalfTimesTheirCompactedSize(
      int uniformPercent, RowCompression compression) {
    createStore(compression);
    loadLargeStore();
    long liveBytes = node.measureRunFileBytes();
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 300; round++) {
      for (int count = 0; count < 100; count++) {
        long index =
            random.nextInt(100) < uniformPercent
                ? random.nextInt(LARGE_ROW_COUNT)
                : ((long) Math.pow(LARGE_ROW_COUNT, random.nextDouble())) * 7919 % LARGE_ROW_COUNT;
        writeValue(store, formatKey(index), VALUE);
      }
      store.flush();

      // The condition is tested after each task, so before a step's inputs are deleted.
      assertThat(
              node.world.tryRunUntil(
                  () -> node.measureRunFileBytes() > liveBytes * 3 / 2, Duration.ofSeconds(10)))
          .as("the bound is exceeded in round %d", round)
          .isFalse();
    }
  }

  @Test
  void newerRunsThatCompressWorseAreMergedByTheirStoredSize() {
    createStore(RowCompression.ALL);
    loadLargeStore();
    List<String> loadedFiles = node.listRunFiles();
    SplittableRandom random = new SplittableRandom(1);

    for (int index = 0; index < LARGE_ROW_COUNT; index += 10) {
      byte[] noise = new byte[VALUE.length()];
      random.nextBytes(noise);
      writeValue(store, formatKey(index), new String(noise, StandardCharsets.ISO_8859_1));
    }
    store.flush();
    node.finishBackgroundTasks();

    assertThat(loadedFiles).isNotEmpty().noneMatch(node.disk::exists);
  }

  @Test
  void compactionRewritesOnlyTheKeyRangeThatChanged() {
    loadLargeStore();
    List<String> loadedFiles = node.listRunFiles();
    long loadedBytes = node.measureRunFileBytes();

    IntStream.range(0, LARGE_ROW_COUNT / 10)
        .forEach(index -> writeValue(store, formatKey(index), null));
    writeValue(store, formatKey(LARGE_ROW_COUNT - 1), "new");
    store.flush();
    node.finishBackgroundTasks();

    assertThat(node.measureRunFileBytes()).isLessThan(loadedBytes * 92 / 100);
    assertThat(loadedFiles)
        .filteredOn(node.disk::exists)
        .hasSize(loadedFiles.size() - 1)
        .isNotEmpty();
    node.restartProcess();
    assertThat(scanEntries(node.stores.open("store")))
        .hasSize(LARGE_ROW_COUNT / 10 * 9)
        .containsEntry(formatKey(LARGE_ROW_COUNT - 1), "new");
  }

  @Test
  void scanCanStopInsideADeletedRange() {
    loadLargeStore();
    IntStream.range(0, 1000).forEach(index -> writeValue(store, formatKey(index), null));
    List<String> keys = new ArrayList<>();

    try (SortedStore.Snapshot snapshot = store.openSnapshot()) {
      snapshot.scan(
          Keys.START,
          new SortedStore.Visitor() {
            @Override
            public boolean visit(ByteSlice key, ByteSlice value) {
              return keys.add(key.decodeUtf8());
            }

            @Override
            public boolean tryStopAfter(ByteSlice key) {
              return keys.add(key.decodeUtf8());
            }
          });
    }

    assertThat(keys).singleElement().asString().isLessThan(formatKey(200));
  }

  @ParameterizedTest
  @EnumSource(names = {"NONE", "ALL"})
  void deletesFreeTheirSpace(RowCompression compression) {
    createStore(compression);
    writeRange(2000, VALUE);
    long liveBytes = node.measureRunFileBytes();
    writeRange(1500, null);
    assertThat(node.measureRunFileBytes()).isLessThan(liveBytes / 3);
    assertThat(store.estimateEntryCount()).isEqualTo(500);
  }

  @Test
  void bulkLoadsShareOneFileAndRefuseAnEarlierKey() {
    for (int index = 100; index < 200; index++) {
      try (SortedStore.BulkLoad load = store.beginBulkLoad()) {
        addEntry(load, "key" + index, VALUE);
        load.commit();
      }
    }
    assertThat(node.listRunFiles()).hasSize(1);
    try (SortedStore.BulkLoad load = store.beginBulkLoad()) {
      assertThatThrownBy(() -> addEntry(load, "key199", VALUE))
          .hasMessageContaining("does not follow");
    }
    assertThat(scanEntries(store)).hasSize(100);
  }

  @ParameterizedTest
  @EnumSource(names = {"NONE", "ALL"})
  void recycledFileCountsAsDeletedDataUntilItsFlush(RowCompression compression) {
    createStore(compression);
    writeRange(100, VALUE);
    store.close();
    node.stores.delete("store");
    long spareBytes = node.measureRunFileBytes();
    SortedStore next = node.stores.create("next");
    try (SortedStore.BulkLoad load = next.beginBulkLoad()) {
      addEntry(load, "key", "new");
      load.commit();
    }
    node.deleteSpareFiles();
    assertThat(node.measureRunFileBytes()).isEqualTo(spareBytes);
    assertThat(node.stores.hasDeletedData("store")).isTrue();
    assertThat(node.stores.hasDeletedData("next")).isFalse();
    next.flush();
    assertThat(node.stores.hasDeletedData("store")).isFalse();
    node.disk.losePower();
    node.restartProcess();
    assertThat(node.measureRunFileBytes()).isLessThan(VALUE.length());
    assertThat(scanEntries(node.stores.open("next"))).isEqualTo(Map.of("key", "new"));
  }

  @ParameterizedTest
  @EnumSource(names = {"NONE", "ALL"})
  void entryLargerThanASectionAndAChunkIsCopied(RowCompression compression) {
    createStore(compression);
    String largeValue = VALUE.repeat(6000);
    writeValue(store, "large", largeValue);
    writeValue(store, "small", "");
    SortedStore copy = copyStore(store, node.stores, "copy");
    assertThat(getValue(copy, "large")).isEqualTo(largeValue);
    assertThat(getValue(copy, "small")).isEmpty();
  }

  @Test
  void cacheEvictsItsOldestValuesAboveItsWeight() {
    List<String> evicted = new ArrayList<>();
    FifoCache<String> cache = new FifoCache<>(10, evicted::add);
    List<FifoCache.Slot<String>> slots =
        Stream.generate(FifoCache.Slot<String>::new).limit(4).toList();
    cache.put(slots.get(0), "a", 4);
    cache.put(slots.get(1), "b", 4);
    cache.put(slots.get(2), "c", 2);
    cache.put(slots.get(3), "d", 5);
    assertThat(evicted).containsExactly("a", "b");
    assertThat(slots)
        .extracting(FifoCache.Slot::getCachedValue)
        .containsExactly(null, null, "c", "d");
  }

  private void createStore(RowCompression compression) {
    node = new SimulatedNode(1, SETTINGS.withCompression(compression));
    store = node.stores.create("store");
  }

  private void loadLargeStore() {
    try (SortedStore.BulkLoad load = store.beginBulkLoad()) {
      IntStream.range(0, LARGE_ROW_COUNT).forEach(index -> addEntry(load, formatKey(index), VALUE));
      load.commit();
    }
    store.flush();
  }

  private static String formatKey(long index) {
    return "key" + (100_000 + index);
  }

  private void writeRange(int keyCount, String value) {
    IntStream.range(0, keyCount).forEach(index -> writeValue(store, "key" + index, value));
    store.flush();
    node.finishBackgroundTasks();
  }
}
