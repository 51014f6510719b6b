package io.twoshape.lsm;

import static io.twoshape.lsm.Entries.addEntry;
import static io.twoshape.lsm.Entries.copyStore;
import static io.twoshape.lsm.Entries.encodeText;
import static io.twoshape.lsm.Entries.getValue;
import static io.twoshape.lsm.Entries.scanEntries;
import static io.twoshape.lsm.Entries.writeValue;
import static io.twoshape.lsm.SplitValues.REMOVED_TEXT;
import static io.twoshape.lsm.SplitValues.SPLITTER;
import static io.twoshape.lsm.SplitValues.formatRecord;
import static io.twoshape.lsm.SplitValues.getMainPart;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Forced schedules of a store that splits its values. {@link LsmModelTest} has the random ones. */
final class ColumnGroupTest {
  private static final String RECORD = formatRecord(true, "kept", "old");

  private final SimulatedNode node = new SimulatedNode(1, LsmSettings.forMemory(64 << 10, 1 << 20));
  private final SortedStore store = node.stores.create("store");

  @BeforeEach
  void loadRecord() {
    store.beginSplitting(SPLITTER);
    try (SortedStore.BulkLoad load = store.beginBulkLoad()) {
      addEntry(load, "loaded", RECORD);
      load.commit();
    }
    store.flush();
  }

  @Test
  void dropDeletesTheColumnGroupAndKeepsTheMainFile() {
    List<String> files = node.listRunFiles();

    assertThat(store.dropColumnGroups()).isTrue();
    assertThat(node.stores.hasDeletedData("store")).isTrue();
    node.finishBackgroundTasks();

    assertThat(node.stores.hasDeletedData("store")).isFalse();
    assertThat(node.listRunFiles()).containsExactly(files.getFirst());
    assertThat(getValue(store, "loaded")).isEqualTo(getMainPart(RECORD));
  }

  @Test
  void readOfTheMainPartDoesNotTouchTheColumnGroup() {
    node.disk.corrupt(node.listRunFiles().getLast(), 20);

    assertThat(store.getMainPart(encodeText("loaded"))).isEqualTo(encodeText(getMainPart(RECORD)));
    assertThatThrownBy(() -> getValue(store, "loaded")).hasMessageContaining("checksum");
  }

  @Test
  void storeWithoutItsColumnGroupDoesNotOpen() {
    node.disk.delete(node.listRunFiles().getLast());
    node.restartProcess();

    assertThat(node.stores.open("store")).isNull();
  }

  @Test
  void unconvertedRecordIsReadWholeAndPreventsTheDropAfterARestart() {
    String unconverted = formatRecord(false, "kept", "old");
    writeValue(store, "written", unconverted);
    store.flush();
    node.restartProcess();
    SortedStore reopened = node.stores.open("store");

    assertThat(reopened.dropColumnGroups()).isFalse();
    assertThat(reopened.getMainPart(encodeText("written"))).isEqualTo(encodeText(unconverted));
    assertThat(getValue(reopened, "loaded")).isEqualTo(RECORD);
  }

  @Test
  void copySplitsItsValuesToo() {
    SortedStore copy = copyStore(store, node.stores, "copy");

    assertThat(getValue(copy, "loaded")).isEqualTo(RECORD);
    assertThat(copy.dropColumnGroups()).isTrue();
    assertThat(getValue(copy, "loaded")).isEqualTo(getMainPart(RECORD));
  }

  @Test
  void earlierSnapshotKeepsItsValuesInColumnGroupsUntilItIsClosed() {
    writeValue(store, "written", RECORD);
    SortedStore.Snapshot snapshot = store.openSnapshot();
    assertThat(store.dropColumnGroups()).isTrue();
    IntStream.range(0, 5000).forEach(index -> writeValue(store, "key" + index, "memory pressure"));
    node.finishBackgroundTasks();

    assertThat(scanEntries(snapshot, "")).isEqualTo(Map.of("loaded", RECORD, "written", RECORD));
    assertThat(node.disk.listFilesContaining(REMOVED_TEXT))
        .hasSize(2)
        .allMatch(name -> name.contains("companion"));
    assertThat(node.stores.hasDeletedData("store")).isTrue();

    snapshot.close();
    node.finishBackgroundTasks();
    assertThat(node.stores.hasDeletedData("store")).isFalse();
    assertThat(node.disk.listFilesContaining(REMOVED_TEXT)).isEmpty();
  }
}
