package io.twoshape.lsm;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Opens two runs and a column group that release 0.1.0 wrote: ten rows, and a delete of the first.
 */
final class OldFormatTest {
  private static final String RECORD = SplitValues.formatRecord(true, "kept", "old");

  @Test
  void storeOfFormatVersion2IsReadAndExtended() throws IOException {
    SimulatedNode node = new SimulatedNode(1, LsmSettings.forMemory(1 << 20, 1 << 20));
    try (Stream<Path> files = Files.list(Path.of("src/test/resources/format-2-store"))) {
      for (Path file : files.toList()) {
        node.disk.replaceFile(file.getFileName().toString(), Files.readAllBytes(file));
      }
    }
    node.restartProcess();
    SortedStore store = node.stores.openVerified("store");
    assertThat(store.resumeFromCheckpoint(SortedStore.NO_CHECKPOINT)).isTrue();
    try (SortedStore.BulkLoad load = store.beginBulkLoad()) {
      Entries.addEntry(load, "loaded", RECORD);
      load.commit();
    }
    long checkpointId = store.checkpoint();

    node.restartProcess();
    SortedStore reopened = node.stores.openVerified("store");

    assertThat(reopened.resumeFromCheckpoint(checkpointId)).isTrue();
    assertThat(Entries.scanEntries(reopened).keySet())
        .hasSize(10)
        .doesNotContain("key0")
        .allMatch(key -> RECORD.equals(Entries.getValue(reopened, key)));
    assertThat(Entries.scanEntries(Entries.copyStore(reopened, node.stores, "copy")))
        .isEqualTo(Entries.scanEntries(reopened));
    assertThat(reopened.dropColumnGroups()).isTrue();
    assertThat(Entries.getValue(Entries.copyStore(reopened, node.stores, "purged"), "key1"))
        .isEqualTo(SplitValues.getMainPart(RECORD));
  }
}
