package io.twoshape.lsm;

import static io.twoshape.lsm.Entries.addEntry;
import static io.twoshape.lsm.Entries.copyStore;
import static io.twoshape.lsm.Entries.getValue;
import static io.twoshape.lsm.Entries.scanEntries;
import static io.twoshape.lsm.Entries.writeValue;
import static io.twoshape.lsm.SplitValues.REMOVED_TEXT;
import static io.twoshape.lsm.SplitValues.SPLITTER;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twoshape.core.runtime.Disk;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Moves compressed sections between two nodes, whose hash seeds and file numbers differ. */
final class SectionTransferTest {
  private static final int ROW_COUNT = 1500;
  private static final LsmSettings SETTINGS =
      new LsmSettings(1 << 20, 1 << 20, () -> 0, 8, 64 << 10, 128 << 10)
          .withCompression(RowCompression.ALL);

  private final SimulatedNode sender = new SimulatedNode(1, SETTINGS);
  private final SimulatedNode receiver = new SimulatedNode(2, SETTINGS);
  private final SortedStore source = sender.stores.create("store");

  @BeforeEach
  void loadSource() {
    source.beginSplitting(SPLITTER);
    loadRecords(source);
  }

  @Test
  void copyHasTheSendersBytesAndItsLaterWrites() {
    List<String> loadedFiles = readRunFiles(sender);
    writeValue(source, formatKey(7), null);
    writeValue(source, formatKey(900), formatRecord(-1));
    writeValue(source, formatKey(900) + "inserted", formatRecord(-2));

    copyStore(source, receiver.stores, "copy").flush();
    receiver.restartProcess();

    assertThat(readRunFiles(receiver)).containsAll(loadedFiles);
    SortedStore copy = receiver.stores.openVerified("copy");
    assertThat(scanEntries(copy))
        .isEqualTo(scanEntries(source))
        .allSatisfy((key, value) -> assertThat(getValue(copy, key)).isEqualTo(value));
  }

  @Test
  void mostlyDeletedSectionIsSentAsRowsAndTheNextOneMoves() {
    IntStream.range(0, 200).forEach(index -> writeValue(source, formatKey(index), null));

    try (SortedStore.Export export = source.beginExport(Keys.START)) {
      assertThat(export.readSections()).isNull();
      assertThat(export.readChunk()).isNotNull();
      assertThat(export.readSections()).isNotNull();
    }
  }

  @Test
  void sectionsThatATruncationHasCutAtOtherKeysAreSentAsRows() {
    sender.restartProcess();
    LsmSettings smallSections =
        new LsmSettings(1 << 20, 1 << 20, () -> 0, 8, 1024, 1024)
            .withCompression(RowCompression.ALL);
    SortedStore truncated =
        new LsmStores(sender.disk, sender.process.getLoop(), smallSections).open("store");
    truncated.deleteAfter(Entries.encodeText(formatKey(200)));

    try (SortedStore.Export export = truncated.beginExport(Keys.START)) {
      assertThat(export.readSections()).isNull();
    }
    assertThat(scanEntries(copyStore(truncated, receiver.stores, "copy")))
        .hasSize(201)
        .isEqualTo(scanEntries(truncated));
  }

  @Test
  void storeWithAnotherSplitterRefusesABatch() {
    try (SortedStore.Export export = source.beginExport(Keys.START);
        SortedStore.BulkLoad load = receiver.stores.create("copy").beginBulkLoad()) {
      assertThat(load.tryAddSections(export.readSections())).isFalse();
    }
  }

  @Test
  void batchThatIsDamagedOrRepeatedIsNotStored() {
    SortedStore copy = receiver.stores.create("copy");
    copy.beginSplitting(SPLITTER);
    try (SortedStore.Export export = source.beginExport(Keys.START);
        SortedStore.BulkLoad load = copy.beginBulkLoad()) {
      SectionBatch first = export.readSections();
      assertThat(load.tryAddSections(first)).isTrue();
      assertThatThrownBy(() -> load.tryAddSections(first)).hasMessageContaining("does not follow");

      SectionBatch second = export.readSections();
      second.sections().getArray()[second.sections().getOffset() + 1000] ^= 1;
      assertThatThrownBy(() -> load.tryAddSections(second)).hasMessageContaining("checksum");
      assertThatThrownBy(() -> copy.decodeSections(second)).hasMessageContaining("checksum");
    }
  }

  @Test
  void movedUnconvertedRecordPreventsTheDrop() {
    try (SortedStore.BulkLoad load = source.beginBulkLoad()) {
      addEntry(load, "unconverted", SplitValues.formatRecord(false, "kept", "old"));
      load.commit();
    }

    assertThat(copyStore(source, receiver.stores, "copy").dropColumnGroups()).isFalse();
  }

  @Test
  void searchFindsCompressedTextUntilThePurge() {
    SortedStore copy = copyStore(source, receiver.stores, "copy");
    assertThat(readRunFiles(receiver))
        .noneMatch(
            content -> content.contains(REMOVED_TEXT + 77) || content.contains(formatToken(77)));
    assertThat(receiver.disk.listFilesContaining(REMOVED_TEXT + 77)).hasSize(1);
    assertThat(receiver.disk.listFilesContaining(formatToken(77))).hasSize(1);

    assertPurgeLeavesNoSymbol(receiver, copy);
  }

  @Test
  void mainFileDoesNotInheritTheSymbolsOfWholeValues() {
    SortedStore store = receiver.stores.create("store");
    loadRecords(store);
    store.deleteAfter(Keys.START);
    store.beginSplitting(SPLITTER);
    loadRecords(store);

    assertPurgeLeavesNoSymbol(receiver, store);
  }

  /** A symbol has at most eight bytes, so this searches for shorter parts of the removed text. */
  private static void assertPurgeLeavesNoSymbol(SimulatedNode node, SortedStore store) {
    String pattern = "(?s).*(<rem|move|ved>).*";
    assertThat(readRunFiles(node)).anyMatch(content -> content.matches(pattern));
    assertThat(store.dropColumnGroups()).isTrue();
    node.finishBackgroundTasks();
    assertThat(node.disk.listFiles()).noneMatch(name -> readFile(node, name).matches(pattern));
    assertThat(node.disk.listFilesContaining(REMOVED_TEXT)).isEmpty();
  }

  private static void loadRecords(SortedStore store) {
    try (SortedStore.BulkLoad load = store.beginBulkLoad()) {
      IntStream.range(0, ROW_COUNT)
          .forEach(index -> addEntry(load, formatKey(index), formatRecord(index)));
      load.commit();
    }
    store.flush();
  }

  private static List<String> readRunFiles(SimulatedNode node) {
    return node.listRunFiles().stream().map(name -> readFile(node, name)).toList();
  }

  private static String readFile(SimulatedNode node, String name) {
    try (Disk.File file = node.disk.open(name)) {
      return new String(file.read(0, (int) file.size()), ISO_8859_1);
    }
  }

  private static String formatKey(int index) {
    return "key" + (100_000 + index);
  }

  private static String formatRecord(int index) {
    return SplitValues.formatRecord(true, formatToken(index), Integer.toString(Math.abs(index)));
  }

  private static String formatToken(int index) {
    byte[] token = new byte[60];
    new SplittableRandom(index).nextBytes(token);
    return Base64.getEncoder().encodeToString(token);
  }
}
