package io.twoshape.store.storage;

import static io.twoshape.store.storage.Callbacks.awaitCallback;
import static io.twoshape.store.storage.Callbacks.awaitResult;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.row.Bytes;
import io.twoshape.core.row.Row;
import io.twoshape.core.runtime.ChunkSink;
import io.twoshape.core.runtime.ChunkSource;
import io.twoshape.core.schema.Migration;
import io.twoshape.core.schema.RecordMapper;
import io.twoshape.core.schema.Table;
import io.twoshape.lsm.LsmSettings;
import io.twoshape.lsm.LsmStores;
import io.twoshape.plan.Plan;
import io.twoshape.plan.RecordMappers;
import io.twoshape.plan.SchemaFile;
import io.twoshape.simruntime.SimDisk;
import io.twoshape.simruntime.SimProcess;
import io.twoshape.simruntime.SimWorld;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the storage layer on a simulated disk, with a loop that forces each schedule. */
final class ShardStorageTest {
  static final Table V1 =
      SchemaFile.parse(
              "schema.yaml",
              "{table: t, shape: v1, key: {name: id, type: text}, columns: [{name: a, type: text}]}")
          .getFirst();
  static final Table DUAL =
      Plan.parse(
              "plan.yaml",
              "{name: p, table: t, from: v1, to: v2, operations: [{drop_column: {column: a}}]}")
          .attach(V1, 2)
          .withStage(Migration.Stage.DUAL);
  static final Table CONTRACTED = DUAL.withStage(Migration.Stage.CONTRACTED);
  private static final String MANIFEST_FILE = "shard-0.manifest";
  private static final String OLD_VALUE = "value-of-the-old-column";
  private static final List<String> KEYS =
      List.of("\0", "a", "a\0", "a\0\0", "aa", "b", "é", "\uffff", "😀", "😀a");

  private final SimWorld world = new SimWorld(1);
  private final SimDisk disk = world.createDisk();
  private SimProcess process;
  private LsmStores stores;
  private ShardStorage storage;
  private long position;

  @BeforeEach
  void openStorage() {
    process = world.startNode(1, Site.A);
    stores = new LsmStores(disk, process.getLoop(), LsmSettings.forMemory(32 << 20, 1 << 20));
    storage = new ShardStorage(0, stores, disk, process.getLoop());
  }

  @AfterEach
  void crashNode() {
    process.crash();
  }

  @Test
  void singleRowStepsVisitEachKeyOnce() {
    KEYS.forEach(key -> putRow(V1, key, key));
    getTable().beginRewrite(++position, DUAL);
    assertThat(finishRewrite()).isEqualTo(new RewriteCounts(KEYS.size(), KEYS.size(), 0, ""));
    assertThat(readRows(storage).keySet()).containsExactlyElementsOf(KEYS);
  }

  @Test
  void rewritesThatHaveNotBegunShareOnePassAcrossARestart() {
    KEYS.forEach(key -> putRow(V1, key, key));
    getTable().beginRewrite(++position, DUAL);
    getTable()
        .beginRewrite(
            ++position, Plan.parse("plan.yaml", DUAL.migration().planText()).amend(DUAL, 9));
    Map<String, Bytes> expected = readRows(storage);
    runStep(3);
    checkpointStorage();
    restartNode();

    assertThat(finishRewrite().scannedCount()).isEqualTo(KEYS.size() - 3);
    assertThat(storage.getRewriteCounts().scannedCount()).isEqualTo(KEYS.size());
    assertThat(readRows(storage)).isEqualTo(expected);
  }

  @Test
  void writesDuringAStepWinOverItsFile() {
    List.of("a", "b", "c").forEach(key -> putRow(V1, key, "old"));
    getTable().beginRewrite(++position, DUAL);
    RewriteCounts counts =
        awaitResult(
            world,
            onDone -> {
              getTable().runRewriteStep(10, StepPatches.NONE, () -> {}, onDone);
              putRow(DUAL, "a", "new");
              getTable().write("b", null);
              putRow(DUAL, "d", "inserted");
            });
    assertThat(counts.lostRaceCount()).isEqualTo(2);
    assertThat(readRows(storage)).containsOnlyKeys("a", "c", "d");
    assertThat(RecordMappers.create(DUAL).read(getTable().get("a"), "v1").get("a"))
        .isEqualTo("new");
  }

  @Test
  void stepEndsAfterOneRowOnceItHoldsManyConcurrentWrites() {
    List.of("a", "b", "c").forEach(key -> putRow(V1, key, "old"));
    getTable().beginRewrite(++position, DUAL);

    RewriteCounts counts =
        awaitResult(
            world,
            onDone -> {
              getTable().runRewriteStep(10, StepPatches.NONE, () -> {}, onDone);
              for (int index = 0; index < 50; index++) {
                putRow(DUAL, "d" + index, "x".repeat(100_000));
              }
            });

    assertThat(counts.scannedCount()).isEqualTo(1);
    finishRewrite();
    assertThat(readRows(storage)).hasSize(53);
  }

  @Test
  void stepEndsOnceALargeDefaultHasProducedItsBytes() {
    Table widened =
        Plan.parse(
                "plan.yaml",
                "{name: p, table: t, from: v1, to: v2, operations: [{add_column: {column: b, type: text, default: %s}}]}"
                    .formatted("x".repeat(128 << 10)))
            .attach(V1, 2)
            .withStage(Migration.Stage.DUAL);
    IntStream.range(0, 200).forEach(index -> putRow(V1, "k" + index, "old"));
    getTable().beginRewrite(++position, widened);

    RewriteCounts counts =
        awaitResult(
            world, onDone -> getTable().runRewriteStep(1000, StepPatches.NONE, () -> {}, onDone));

    assertThat(counts.scannedCount()).isEqualTo(128);
  }

  @Test
  void rowDeletedAfterACrashPastTheCheckpointStaysDeleted() {
    List.of("a", "b", "c", "d").forEach(key -> putRow(V1, key, "old"));
    getTable().beginRewrite(++position, DUAL);
    runStep(1);
    checkpointStorage();
    runStep(2);
    restartNode();
    getTable().write("c", null);
    assertThat(finishRewrite().scannedCount()).as("rows after the durable cursor").isEqualTo(2);
    assertThat(readRows(storage)).containsOnlyKeys("a", "b", "d");
  }

  @Test
  void purgeDeletesTheOldFilesOnlyAfterACheckpoint() {
    String value = "Zq81xKv0-unique-value";
    putRow(V1, "a", value);
    checkpointStorage();
    getTable().beginRewrite(++position, CONTRACTED);
    finishRewrite();
    assertThat(storage.isFullyRewritten()).isFalse();
    assertThat(disk.listFilesContaining(value)).isNotEmpty();
    checkpointStorage();
    world.runFor(Duration.ofSeconds(1));
    assertThat(storage.isFullyRewritten()).as("while the old file is a spare").isFalse();
    stores.deleteSpareFiles();
    world.runUntil(storage::isFullyRewritten, Duration.ofSeconds(1));
    assertThat(disk.listFilesContaining(value)).isEmpty();
  }

  @Test
  void purgeAfterABackfillTakesOneStepAndEndsWithACheckpoint() {
    backfillRows();
    putRow(DUAL, "unflushed", OLD_VALUE);
    List<String> generations = stores.listNames();
    getTable().beginRewrite(++position, CONTRACTED);

    runStep(1);
    world.runFor(Duration.ofSeconds(1));

    assertThat(stores.listNames()).isEqualTo(generations);
    assertThat(disk.listFilesContaining(OLD_VALUE)).isEmpty();
    assertThat(storage.isFullyRewritten()).as("while a restart would replay old rows").isFalse();
    checkpointStorage();
    assertThat(storage.isFullyRewritten()).isTrue();
  }

  @Test
  void purgeThatIsReplayedAfterItsDropRewritesTheReplayedRows() {
    backfillRows();
    byte[] logged = putRow(DUAL, "logged", OLD_VALUE);
    getTable().beginRewrite(++position, CONTRACTED);
    runStep(1);
    Map<String, Bytes> expected = readRows(storage);

    restartNode();
    getTable().write("logged", logged);
    getTable().beginRewrite(position, CONTRACTED);
    finishRewriteAndDeleteFiles();

    assertThat(readRows(storage)).isEqualTo(expected);
    assertThat(disk.listFilesContaining(OLD_VALUE)).isEmpty();
  }

  @Test
  void onlyAReadOfTheSplittingAttemptsTargetLeavesOutTheOldColumn() {
    backfillRows();
    Table secondAttempt = attachSecondAttempt();
    byte[] whole = getTable().get("a");

    assertThat(getTable().getReader().getForRead("b", RecordMappers.create(DUAL), "v2", false))
        .asString(StandardCharsets.ISO_8859_1)
        .doesNotContain(OLD_VALUE);
    assertThat(getTable().getReader().getForRead("a", RecordMappers.create(DUAL), "v1", false))
        .isEqualTo(whole);
    assertThat(
            getTable()
                .getReader()
                .getForRead("a", RecordMappers.create(secondAttempt), "v2", false))
        .isEqualTo(whole);
  }

  @Test
  void onlyAReadOfTheSameAttemptSkipsAPendingRewrite() {
    putRow(V1, "a", OLD_VALUE);
    byte[] stored = getTable().get("a");
    getTable().beginRewrite(++position, DUAL);
    Table secondAttempt = attachSecondAttempt();

    assertThat(getTable().getReader().getForRead("a", RecordMappers.create(DUAL), "v1", false))
        .isEqualTo(stored);
    for (Table table : List.of(secondAttempt, DUAL.withStage(Migration.Stage.DISCARDED))) {
      assertThat(getTable().getReader().getForRead("a", RecordMappers.create(table), "v1", false))
          .isEqualTo(getTable().get("a"))
          .isNotEqualTo(stored);
    }
  }

  @Test
  void discardAfterABackfillKeepsTheOldColumn() {
    backfillRows();
    getTable().beginRewrite(++position, DUAL.withStage(Migration.Stage.DISCARDED));
    finishRewriteAndDeleteFiles();

    assertThat(RecordMappers.create(V1).read(getTable().get("a"), "v1").get("a"))
        .isEqualTo(OLD_VALUE);
    assertThat(disk.listFiles()).noneMatch(name -> name.contains("companion"));
  }

  @Test
  void activatedCopyStaysStagedUntilACheckpoint() {
    putRow(V1, "copied", "x");
    ShardStorage source = storage;
    storage = new ShardStorage(1, stores, disk, process.getLoop());
    copyRows(source, storage, CopyKind.SITE_COPY);
    assertThat(storage.activateCopy(position)).isTrue();
    restartNode();
    storage = new ShardStorage(1, stores, disk, process.getLoop());
    assertThat(readRows(storage)).isEmpty();
    assertThat(storage.activateCopy(position)).isTrue();
    checkpointStorage();
    assertThat(storage.activateCopy(position)).isFalse();
    assertThat(readRows(storage)).containsOnlyKeys("copied");
  }

  @Test
  void corruptFileFailsTheScanAndEmptiesTheShardAtRestart() {
    IntStream.range(0, 2000).forEach(i -> putRow(V1, "key" + i, "value" + i));
    checkpointStorage();
    String file =
        disk.listFiles().stream().filter(name -> name.endsWith(".run")).findFirst().orElseThrow();
    disk.corrupt(file, disk.open(file).size() / 2);
    assertThatThrownBy(() -> readRows(storage))
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContaining("checksum");
    restartNode();
    assertThat(storage.getMetadata()).isNull();
    assertThat(readRows(storage)).isEmpty();
  }

  @Test
  void rowsThatAreOlderThanTheManifestEmptyTheShard() {
    SimDisk older = checkpointValue("old");
    checkpointValue("new");

    restartOnRowsOf(older);

    assertThat(storage.getMetadata()).isNull();
    assertThat(readRows(storage)).isEmpty();
  }

  @Test
  void laterRowsFromBeforeARestoreEmptyTheShard() {
    SimDisk origin = checkpointValue("first");
    checkpointValue("second");
    SimDisk abandoned = checkpointValue("third");
    disk.restoreFile(MANIFEST_FILE, origin);
    restartOnRowsOf(origin);
    assertThat(storage.getMetadata()).isNotNull();
    checkpointValue("fourth");

    restartOnRowsOf(abandoned);

    assertThat(storage.getMetadata()).isNull();
  }

  @Test
  void repeatedCrashesBetweenTheRowsAndTheManifestKeepTheShard() {
    SimDisk origin = checkpointValue("first");
    for (int crashCount = 0; crashCount < 3; crashCount++) {
      checkpointValue("later");
      disk.restoreFile(MANIFEST_FILE, origin);
      restartNode();

      assertThat(readRows(storage)).containsOnlyKeys("a");
    }
  }

  @Test
  void unreadableManifestEmptiesTheShard() {
    checkpointValue("first");
    disk.makeUnreadable(MANIFEST_FILE, 10);

    restartNode();

    assertThat(storage.getMetadata()).isNull();
  }

  /**
   * However far the cursor is, a replica and its copy read as if each rewrite had been
   * instantaneous.
   */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void randomSchedulesMatchAnInstantaneousRewrite(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Map<String, Bytes> expected = new HashMap<>();
    ShardStorage copy = new ShardStorage(1, stores, disk, process.getLoop());
    for (Table table :
        List.of(V1, DUAL, DUAL.withStage(Migration.Stage.DISCARDED), DUAL, CONTRACTED)) {
      RecordMapper mapper = RecordMappers.create(table);
      getTable().beginRewrite(++position, table);
      expected.replaceAll(
          (_, record) ->
              Bytes.copyOf(
                  Objects.requireNonNullElse(
                      mapper.rewrite(record.toByteArray()), record.toByteArray())));
      for (int i = 0; i < 20; i++) {
        String key = KEYS.get(random.nextInt(KEYS.size()));
        int choice = random.nextInt(8);
        if (choice == 0 && getTable().hasPendingRewrite()) {
          runStep(1 + random.nextInt(3));
        } else if (choice == 1) {
          getTable().write(key, null);
          expected.remove(key);
        } else {
          expected.put(key, Bytes.copyOf(putRow(table, key, "value" + i)));
        }
        assertThat(readRows(storage)).isEqualTo(expected);
        expected.forEach(
            (present, record) ->
                assertThat(getTable().get(present)).isEqualTo(record.toByteArray()));
      }
      copyRows(storage, copy, CopyKind.SNAPSHOT);
      assertThat(readRows(copy)).isEqualTo(expected);
    }
  }

  private TableStorage getTable() {
    return storage.getTable(V1.id());
  }

  private byte[] putRow(Table table, String key, String value) {
    byte[] record =
        table.equals(CONTRACTED)
            ? RecordMappers.create(table).put(null, "v2", Row.EMPTY, ++position)
            : RecordMappers.create(table).put(null, "v1", Row.of("a", value), ++position);
    getTable().write(key, record);
    return record;
  }

  private RewriteCounts runStep(int rowLimit) {
    return awaitResult(
        world, onDone -> getTable().runRewriteStep(rowLimit, StepPatches.NONE, () -> {}, onDone));
  }

  private RewriteCounts finishRewrite() {
    RewriteCounts total = RewriteCounts.ZERO;
    while (getTable().hasPendingRewrite()) {
      total = total.add(runStep(1));
    }
    return total;
  }

  private static Table attachSecondAttempt() {
    return Plan.parse("plan.yaml", DUAL.migration().planText())
        .attach(DUAL.withStage(Migration.Stage.RETAINED), 9);
  }

  private void backfillRows() {
    KEYS.forEach(key -> putRow(V1, key, OLD_VALUE));
    getTable().beginRewrite(++position, DUAL);
    finishRewriteAndDeleteFiles();
  }

  private void finishRewriteAndDeleteFiles() {
    finishRewrite();
    checkpointStorage();
    world.runFor(Duration.ofSeconds(1));
    stores.deleteSpareFiles();
    world.runFor(Duration.ofSeconds(1));
    assertThat(storage.isFullyRewritten()).isTrue();
  }

  private void checkpointStorage() {
    awaitCallback(world, onDone -> storage.checkpoint(position, new byte[1], onDone));
  }

  /** Returns a copy of the disk after the checkpoint. */
  private SimDisk checkpointValue(String value) {
    putRow(V1, "a", value);
    checkpointStorage();
    return disk.copy();
  }

  private void restartOnRowsOf(SimDisk backup) {
    backup.listFiles().stream()
        .filter(name -> !name.equals(MANIFEST_FILE))
        .forEach(name -> disk.restoreFile(name, backup));
    restartNode();
  }

  private void restartNode() {
    crashNode();
    openStorage();
  }

  private void copyRows(ShardStorage sender, ShardStorage receiver, CopyKind kind) {
    ChunkSource source =
        sender.getCopies().exportTables(kind, () -> position, () -> CopyCompression.NONE);
    receiver.getCopies().beginImport(kind, new CopyBase(position, 0, Epoch.INITIAL, new byte[1]));
    ChunkSink sink = ShardCopiesTest.openSink(receiver, kind);
    while (true) {
      Optional<byte[]> chunk = awaitResult(world, source::readNext);
      if (chunk.isEmpty()) {
        break;
      }
      awaitCallback(world, onDone -> sink.write(chunk.get(), onDone));
    }
    source.close();
    awaitCallback(world, sink::finish);
  }

  private static Map<String, Bytes> readRows(ShardStorage source) {
    Map<String, Bytes> rows = new LinkedHashMap<>();
    try (TableView view = source.getTable(V1.id()).openView()) {
      assertThat(
              view.scan(
                  new byte[0],
                  (key, record) ->
                      rows.put(key.decodeUtf8(), Bytes.copyOf(record.toByteArray())) == null))
          .as("no key repeats")
          .isTrue();
    }
    return rows;
  }
}
