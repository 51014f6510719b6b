package io.twoshape.lsm;

import static io.twoshape.lsm.Entries.addEntry;
import static io.twoshape.lsm.Entries.copyStore;
import static io.twoshape.lsm.Entries.encodeText;
import static io.twoshape.lsm.Entries.getValue;
import static io.twoshape.lsm.Entries.scanEntries;
import static io.twoshape.lsm.Entries.writeValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.runtime.VersionedFile;
import io.twoshape.simruntime.InjectedDiskException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** Compares a store with a sorted map, through random operations, disk errors and power losses. */
final class LsmModelTest {
  private static final String NAME = "store";
  private static final List<String> KEY_PREFIXES =
      List.of("", "\0", "a-long-common-prefix-", "a-long-common-prefix-and-more-", "\u00ff");

  private record OpenSnapshot(
      SortedStore.Snapshot snapshot, NavigableMap<String, String> expected) {}

  @Property(tries = 150, seed = "1", shrinking = ShrinkingMode.OFF)
  void storeMatchesItsModel(@ForAll long seed) {
    Schedule schedule = new Schedule(seed);
    for (int step = 0; step < 400; step++) {
      schedule.runStep();
    }
    schedule.assertNothingLeaks();
  }

  @Property(tries = 300, seed = "1", shrinking = ShrinkingMode.OFF)
  void splittingStoreMatchesItsModelAcrossADrop(@ForAll long seed) {
    Schedule schedule = new Schedule(seed);
    schedule.beginSplitting();
    for (int step = 0; step < 150; step++) {
      schedule.runStep();
    }
    schedule.finishSplitting();
    schedule.assertNothingLeaks();
  }

  /** The restarted node deletes files that only the previous, still durable run list names. */
  @Property(tries = 400, seed = "1", shrinking = ShrinkingMode.OFF)
  void storeSurvivesACrashInACompactionAndThenAPowerLoss(@ForAll long seed) {
    SimulatedNode node = new SimulatedNode(seed, LsmSettings.forMemory(1 << 20, 1 << 20));
    SortedStore store = node.stores.create(NAME);
    for (String key : List.of("a", "b")) {
      writeValue(store, key, "value");
      store.flush();
    }
    node.disk.failAfterOperations(Math.floorMod(seed, 12));
    node.finishBackgroundTasks();
    node.restartProcess();
    assertThat(node.stores.open(NAME)).isNotNull();
    node.finishBackgroundTasks();
    node.disk.losePower();
    node.restartProcess();
    assertThat(scanEntries(node.stores.open(NAME))).containsOnlyKeys("a", "b");
  }

  private static final class Schedule {
    private final SplittableRandom random;
    private final SplittableRandom copyRandom;
    private final SimulatedNode node;
    private final Deque<OpenSnapshot> snapshots = new ArrayDeque<>();

    /** The states since the last flush. A crash must leave each key as in one of them. */
    private final List<Map<String, String>> recoverableStates = new ArrayList<>();

    private NavigableMap<String, String> expected = new TreeMap<>();
    private SortedStore store;
    private int loadedKeyCount;
    private boolean drawingRecords;
    private boolean drawingUnconverted;

    Schedule(long seed) {
      random = new SplittableRandom(seed);
      copyRandom = new SplittableRandom(~seed);
      node =
          new SimulatedNode(
              seed,
              new LsmSettings(
                  random.nextInt(8 << 10, 100 << 10),
                  random.nextInt(8 << 10),
                  () -> 16 << 10,
                  random.nextInt(1, 8),
                  1 << random.nextInt(random.nextBoolean() ? 2 : 13),
                  random.nextInt(16, 2048),
                  List.of(RowCompression.values()).get(Math.floorMod(seed, 3))));
      store = node.stores.create(NAME);
      flushStore();
    }

    void runStep() {
      try {
        runRandomOperation();
        if (store.getSplitter() != null && node.process.isAlive() && random.nextInt(60) == 0) {
          node.disk.failAfterOperations(random.nextInt(40));
          dropColumnGroups();
        }
      } catch (InjectedDiskException e) {
        node.process.crash();
      }
      if (!node.process.isAlive()) {
        recoverStore();
      }
      String key = drawKey();
      assertThat(getValue(store, key)).isEqualTo(expected.get(key));
    }

    void beginSplitting() {
      drawingRecords = true;
      drawingUnconverted = random.nextInt(3) == 0;
      store.beginSplitting(SplitValues.SPLITTER);
      flushStore();
    }

    void finishSplitting() {
      recoverStore();
      if (store.getSplitter() != null && !dropColumnGroups()) {
        store.deleteAfter(Keys.START);
        expected.clear();
        assertThat(dropColumnGroups()).isTrue();
      }
      node.world.runUntil(() -> !node.stores.hasDeletedData(NAME), Duration.ofSeconds(10));
      assertThat(node.disk.listFilesContaining(SplitValues.REMOVED_TEXT))
          .noneMatch(name -> name.startsWith(NAME));
      assertThat(scanEntries(store)).isEqualTo(expected);
    }

    void assertNothingLeaks() {
      node.disk.cancelFailures();
      node.disk.setFull(false);
      snapshots.forEach(open -> open.snapshot.close());
      flushStore();
      node.deleteSpareFiles();
      assertThat(node.stores.getMemtableBytes()).isZero();
      assertThat(node.stores.isOverloaded()).isFalse();
      RunList runList =
          new VersionedFile<>(node.disk, NAME + ".runs", RunList.FORMAT_VERSION, RunList.CODEC)
              .read();
      assertThat(node.listRunFiles()).hasSameSizeAs(runList.fragments());
      store.close();
      node.stores.delete(NAME);
      node.deleteSpareFiles();
      assertThat(node.disk.listFiles()).isEmpty();
    }

    private void runRandomOperation() {
      switch (random.nextInt(40)) {
        case 0, 1 -> flushStore();
        case 2, 3 -> loadEntries();
        case 4 -> deleteTail();
        case 5 -> checkCopy();
        case 6 -> injectFault();
        case 7, 8, 9 ->
            snapshots.add(new OpenSnapshot(store.openSnapshot(), new TreeMap<>(expected)));
        case 10, 11, 12, 13 -> checkSnapshots();
        case 14, 15, 16, 17, 18 -> runSomeBackgroundTasks();
        case 19, 20, 21 -> store.writeAll(Stream.generate(this::drawWrite).limit(8).toList());
        default -> IntStream.range(0, random.nextInt(8)).forEach(_ -> writeEntry());
      }
    }

    private void writeEntry() {
      SortedStore.Write write = drawWrite();
      store.writeSlice(write.key(), write.value());
    }

    /** Also applies the write to the model. */
    private SortedStore.Write drawWrite() {
      String key = drawKey();
      String value = random.nextInt(4) == 0 ? null : drawValue();
      expected.compute(key, (_, _) -> value);
      recordState();
      return new SortedStore.Write(
          encodeText(key), value == null ? null : ByteSlice.of(encodeText(value)));
    }

    private void flushStore() {
      store.flush();
      recoverableStates.clear();
      recordState();
    }

    private void loadEntries() {
      Map<String, String> loaded = new TreeMap<>();
      try (SortedStore.BulkLoad load = store.beginBulkLoad()) {
        for (int count = random.nextInt(12); count > 0 && node.process.isAlive(); count--) {
          String key = formatLoadedKey(loadedKeyCount + loaded.size());
          loaded.put(key, drawValue());
          addEntry(load, key, loaded.get(key));
          writeEntry();
          runSomeBackgroundTasks();
        }
        if (random.nextInt(4) > 0) {
          loadedKeyCount += loaded.size();
          expected.putAll(loaded);
          recordState();
          load.commit();
        }
      }
    }

    private boolean dropColumnGroups() {
      NavigableMap<String, String> purged = new TreeMap<>(expected);
      purged.replaceAll((_, value) -> SplitValues.getMainPart(value));
      recoverableStates.add(purged);
      boolean dropped = store.dropColumnGroups();
      assertThat(dropped || drawingUnconverted)
          .as("only an unconverted record prevents the drop")
          .isTrue();
      expected = dropped ? purged : expected;
      recoverableStates.clear();
      recordState();
      return dropped;
    }

    private void deleteTail() {
      String afterKey = Collections.max(List.of(drawKey(), drawKey(), drawKey()));
      expected.tailMap(afterKey, false).clear();
      recordState();
      store.deleteAfter(encodeText(afterKey));
    }

    /** The second copy moves sections that the first has received, truncated or written itself. */
    private void checkCopy() {
      SortedStore copy = copyStore(store, node.stores, "copy");
      assertThat(scanEntries(copy)).isEqualTo(expected);
      resumeCopy(copy);
      SortedStore secondCopy = copyStore(copy, node.stores, "second-copy");
      for (SortedStore checked : List.of(copy, secondCopy)) {
        assertThat(scanEntries(checked)).isEqualTo(expected);
        expected.forEach((key, value) -> assertThat(getValue(checked, key)).isEqualTo(value));
        checked.close();
      }
      deleteCopies();
    }

    /** Copies the keys after a random one again, with a mix of all three ways to move them. */
    private void resumeCopy(SortedStore copy) {
      byte[] cursor =
          encodeText(
              expected.keySet().stream()
                  .skip(copyRandom.nextInt(expected.size() + 1))
                  .findFirst()
                  .orElse(""));
      copy.deleteAfter(cursor);
      try (SortedStore.Export export = store.beginExport(cursor);
          SortedStore.BulkLoad load = copy.beginBulkLoad()) {
        while (Entries.copyNextKeys(export, load)) {
          SectionBatch batch = copyRandom.nextInt(4) == 0 ? export.readSections() : null;
          if (batch != null) {
            Entries.addChunk(load, copy.decodeSections(batch));
          } else if (copyRandom.nextInt(4) == 0) {
            Entries.addChunk(load, export.readChunk());
          }
        }
        load.commit();
      }
    }

    private void deleteCopies() {
      node.stores.delete("copy");
      node.stores.delete("second-copy");
    }

    private void checkSnapshots() {
      for (OpenSnapshot open : random.nextBoolean() ? snapshots : snapshots.reversed()) {
        String afterKey = drawKey();
        assertThat(scanEntries(open.snapshot, afterKey))
            .isEqualTo(open.expected.tailMap(afterKey, false));
      }
      if (!snapshots.isEmpty()) {
        snapshots.remove().snapshot.close();
      }
    }

    private void injectFault() {
      switch (random.nextInt(6)) {
        case 0 -> node.process.crash();
        case 1 -> node.disk.failNextSync();
        case 2 -> node.disk.setFull(true);
        default -> node.disk.failAfterOperations(random.nextInt(40));
      }
    }

    private void recoverStore() {
      if (random.nextInt(4) > 0) {
        node.disk.losePower();
      }
      node.restartProcess();
      snapshots.clear();
      deleteCopies();
      store = random.nextBoolean() ? node.stores.openVerified(NAME) : node.stores.open(NAME);
      assertThat(store).as("the store after a crash").isNotNull();
      expected = scanEntries(store);
      Set<String> keys = new TreeSet<>(expected.keySet());
      recoverableStates.forEach(state -> keys.addAll(state.keySet()));
      for (String key : keys) {
        assertThat(getValue(store, key))
            .isEqualTo(expected.get(key))
            .isIn(recoverableStates.stream().map(state -> state.get(key)).toList());
      }
      recoverableStates.clear();
      recordState();
    }

    private void runSomeBackgroundTasks() {
      node.world.runFor(Duration.ofNanos(random.nextInt(2_000_000)));
    }

    private void recordState() {
      recoverableStates.add(new TreeMap<>(expected));
    }

    private String drawKey() {
      return loadedKeyCount > 0 && random.nextInt(4) == 0
          ? formatLoadedKey(random.nextInt(loadedKeyCount))
          : KEY_PREFIXES.get(random.nextInt(KEY_PREFIXES.size()))
              + random.nextInt(12)
              + "\0".repeat(random.nextInt(2));
    }

    private String drawValue() {
      if (drawingRecords) {
        return SplitValues.formatRecord(
            !drawingUnconverted || random.nextInt(100) > 0,
            "k".repeat(random.nextInt(60)),
            store.getSplitter() == null || random.nextInt(4) == 0
                ? null
                : Integer.toString(random.nextInt(1000)));
      }
      return Character.toString(random.nextInt(256))
          .repeat(random.nextInt(random.nextInt(50) == 0 ? 10_000 : 60));
    }

    /** These keys follow all others. */
    private static String formatLoadedKey(int index) {
      return "\u00ff\u00ff" + (100_000 + index);
    }
  }
}
