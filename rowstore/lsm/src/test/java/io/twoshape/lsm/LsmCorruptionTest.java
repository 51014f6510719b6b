package io.twoshape.lsm;

import static io.twoshape.lsm.Entries.copyStore;
import static io.twoshape.lsm.Entries.getValue;
import static io.twoshape.lsm.Entries.scanEntries;
import static io.twoshape.lsm.Entries.writeValue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twoshape.core.runtime.CorruptFileException;
import io.twoshape.core.runtime.Disk;
import io.twoshape.simruntime.SimDisk;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

@ParameterizedClass
@EnumSource(
    value = RowCompression.class,
    names = {"NONE", "ALL"})
final class LsmCorruptionTest {
  private static final int KEY_COUNT = 20;

  @Parameter RowCompression compression;
  private SimulatedNode node;

  @BeforeEach
  void createNode() {
    node =
        new SimulatedNode(
            1,
            new LsmSettings(1 << 20, 1 << 20, () -> 0, 8, 128, 1024).withCompression(compression));
    createStore("store");
  }

  @Test
  void flippedBitInAnyByteOfARunFileIsDetectedAndNeverServed() {
    for (long position = node.measureRunFileBytes() - 1; position >= 0; position--) {
      createNode();
      node.disk.corrupt(getRunFile(), position);
      node.restartProcess();
      SortedStore store = node.stores.open("store");
      // Opening already reads the last index.
      if (store != null) {
        assertThatThrownBy(() -> assertValues(store))
            .as("position %d", position)
            .isInstanceOf(CorruptFileException.class);
      }
      node.restartProcess();
      assertThat(node.stores.open("store")).isNull();
    }
  }

  @Test
  void unreadableSectorMakesTheNextStartDiscardTheStore() {
    node.disk.makeUnreadable(getRunFile(), 20);
    node.restartProcess();
    SortedStore store = node.stores.open("store");
    assertThatThrownBy(() -> assertValues(store)).hasMessageContaining("unreadable");

    node.restartProcess();

    assertThat(node.stores.open("store")).isNull();
  }

  @Test
  void corruptEntryFailsScansAndExports() {
    SortedStore store = createStore("other");
    node.disk.corrupt(node.listRunFiles().getFirst(), 20);
    assertThatThrownBy(() -> scanEntries(store))
        .hasMessageContaining("checksum mismatch in other.2.run");
    assertThatThrownBy(() -> copyStore(store, node.stores, "copy"))
        .isInstanceOf(CorruptFileException.class);
  }

  @Test
  void validEntriesOfAnotherFileAreDetected() {
    Disk.File target = node.disk.open(getRunFile());
    createStore("other");
    byte[] content = node.disk.open("other.2.run").read(0, (int) target.size());
    target.write(0, content, 0, content.length);
    node.restartProcess();
    assertThat(node.stores.openVerified("store")).isNull();
  }

  @Test
  void runFileOfTheSameNameAndLayoutFromBeforeARestoreFailsTheOpen() {
    SimDisk backup = node.disk.copy();
    node.stores.delete("store");
    node.deleteSpareFiles();
    node.restartProcess();
    createStore("store");
    assertThat(backup.listFiles()).contains(getRunFile());

    node.disk.restoreFile(getRunFile(), backup);
    node.restartProcess();

    assertThat(node.stores.open("store")).isNull();
  }

  @Test
  void corruptionInOneStoreMakesTheNextStartVerifyAll() {
    SortedStore damaged = createStore("damaged");
    node.listRunFiles().forEach(name -> node.disk.corrupt(name, 20));
    createStore("intact");
    assertThatThrownBy(() -> scanEntries(damaged)).isInstanceOf(CorruptFileException.class);
    node.restartProcess();
    assertThat(node.stores.open("store")).isNull();
    assertValues(node.stores.open("intact"));
  }

  @Test
  void missingShortOrCorruptMetadataFailsTheOpen() {
    List<Runnable> damages =
        List.of(
            () -> node.disk.delete(getRunFile()),
            () -> node.disk.open(getRunFile()).truncate(node.measureRunFileBytes() - 1),
            () -> node.disk.delete("store.runs"),
            () -> node.disk.makeUnreadable("store.runs", 20),
            () -> node.disk.corrupt("store.runs", 20));
    for (Runnable damage : damages) {
      createNode();
      damage.run();
      node.restartProcess();
      assertThat(node.stores.open("store")).isNull();
      node.stores.delete("store");
      node.deleteSpareFiles();
      assertThat(node.disk.listFiles()).isEmpty();
    }
  }

  private SortedStore createStore(String name) {
    SortedStore store = node.stores.create(name);
    IntStream.range(0, KEY_COUNT)
        .forEach(index -> writeValue(store, "key" + index, formatValue(index)));
    store.flush();
    return store;
  }

  private String getRunFile() {
    return node.listRunFiles().getLast();
  }

  private static void assertValues(SortedStore store) {
    IntStream.range(0, KEY_COUNT)
        .forEach(index -> assertThat(getValue(store, "key" + index)).isEqualTo(formatValue(index)));
  }

  private static String formatValue(int index) {
    return index % 5 == 4 ? null : "value" + index;
  }
}
