package io.twoshape.storenode.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.row.Bytes;
import io.twoshape.core.row.Row;
import io.twoshape.core.runtime.ChunkSink;
import io.twoshape.core.runtime.ChunkSource;
import io.twoshape.core.runtime.Disk;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.schema.Migration;
import io.twoshape.core.schema.RecordMapper;
import io.twoshape.core.schema.Table;
import io.twoshape.lsm.LsmSettings;
import io.twoshape.lsm.LsmStores;
import io.twoshape.lsm.RowCompression;
import io.twoshape.lsm.SortedStore;
import io.twoshape.plan.Plan;
import io.twoshape.plan.RecordMappers;
import io.twoshape.plan.SchemaFile;
import io.twoshape.rpc.loop.NettyEventLoop;
import io.twoshape.server.disk.FileTrees;
import io.twoshape.simruntime.StoredText;
import io.twoshape.store.storage.CopyBase;
import io.twoshape.store.storage.CopyCompression;
import io.twoshape.store.storage.CopyKind;
import io.twoshape.store.storage.ScanCursor;
import io.twoshape.store.storage.ShardStorage;
import io.twoshape.store.storage.StepPatches;
import io.twoshape.store.storage.TableStorage;
import io.twoshape.store.storage.TableView;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares a shard's storage with a sorted map on the production event loop, pools and files,
 * through a backfill, a purge, copies and process kills. The seed fixes the operations, but not the
 * threads' schedule.
 */
final class ShardStorageModelTest {
  private static final int KEY_COUNT = 600;
  private static final String OLD_VALUE = "value-of-the-old-column";
  private static final Table V1 =
      SchemaFile.parse(
              "schema.yaml",
              "{table: t, shape: v1, key: {name: id, type: text}, columns: [{name: old, type: text}, {name: kept, type: text}]}")
          .getFirst();
  private static final Table DUAL =
      Plan.parse(
              "plan.yaml",
              "{name: p, table: t, from: v1, to: v2, operations: [{drop_column: {column: old}}]}")
          .attach(V1, 2)
          .withStage(Migration.Stage.DUAL);
  private static final Table CONTRACTED = DUAL.withStage(Migration.Stage.CONTRACTED);

  /** Background work, of which one of each kind runs at a time. */
  private enum Task {
    SCAN,
    CHECKPOINT,
    COPY,
    PREFETCH,
    REWRITE_STEP
  }

  private final NavigableMap<String, Bytes> expectedRows = new TreeMap<>();
  private final List<Consumer<TableStorage>> log = new ArrayList<>();
  private final Set<Task> runningTasks = EnumSet.noneOf(Task.class);
  private final Set<Task> finishedTasks = EnumSet.noneOf(Task.class);
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  @TempDir Path directory;
  private SplittableRandom random;
  private NettyEventLoop loop;
  private LsmStores stores;
  private ShardStorage storage;
  private ShardStorage copy;
  private RecordMapper mapper = RecordMappers.create(V1);
  private boolean contracted;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  @Timeout(300)
  void storageMatchesItsModel(long seed) throws IOException {
    random = new SplittableRandom(seed);
    runKilledProcesses(() -> {});
    runKilledProcesses(() -> beginRewrite(DUAL));
    runProcess(
        () -> {}, () -> storage.isFullyRewritten() && finishedTasks.size() == Task.values().length);
    contracted = true;
    runKilledProcesses(() -> beginRewrite(CONTRACTED));
    runProcess(() -> {}, () -> storage.isFullyRewritten());

    for (Path file : FileTrees.listChildren(directory)) {
      if (file.getFileName().toString().startsWith("shard-0-")) {
        assertThat(StoredText.contains(Files.readAllBytes(file), OLD_VALUE))
            .as(file.toString())
            .isFalse();
      }
    }
  }

  private void runKilledProcesses(Runnable firstOperation) {
    for (int index = 0; index < 4; index++) {
      int killPosition = log.size() + random.nextInt(100, 1500);
      runProcess(index == 0 ? firstOperation : () -> {}, () -> log.size() >= killPosition);
    }
  }

  /** Restarts the storage, runs random operations until {@code finished}, and kills it. */
  private void runProcess(Runnable firstOperation, BooleanSupplier finished) {
    KillableDisk disk = new KillableDisk(directory);
    try (NettyEventLoop started =
        new NettyEventLoop(
            "model",
            failure -> {
              if (!disk.isKilled()) {
                failures.add(failure);
              }
            })) {
      loop = started;
      loop.execute(
          () -> {
            openStorage(disk.getDisk());
            firstOperation.run();
          });
      int deletePercent = random.nextBoolean() ? 10 : 70;
      while (!loop.call(() -> runOperation(deletePercent, finished))) {
        assertThat(failures).isEmpty();
      }
      disk.kill();
    }
    assertThat(failures).isEmpty();
  }

  private void openStorage(Disk disk) {
    int mappedBytesMax = random.nextInt(256 << 10);
    stores =
        new LsmStores(
            disk,
            loop,
            new LsmSettings(
                random.nextInt(48 << 10, 256 << 10),
                random.nextInt(64 << 10),
                () -> mappedBytesMax,
                random.nextInt(1, 32),
                1 << random.nextInt(4, 10),
                random.nextInt(1024, 16 << 10),
                List.of(RowCompression.values())
                    .get(mappedBytesMax % RowCompression.values().length)));
    storage = new ShardStorage(0, stores, disk, loop);
    copy = new ShardStorage(1, stores, disk, loop);
    runningTasks.clear();
    byte[] metadata = storage.getMetadata();
    replayAndCompare(storage, metadata == null ? 0 : ByteBuffer.wrap(metadata).getInt());
  }

  private boolean runOperation(int deletePercent, BooleanSupplier finished) {
    TableStorage table = storage.getTable(V1.id());
    String key = "key" + random.nextInt(KEY_COUNT);
    byte[] expectedRecord =
        expectedRows.containsKey(key) ? expectedRows.get(key).toByteArray() : null;
    assertThat(table.get(key)).as(key).isEqualTo(expectedRecord);
    switch (random.nextInt(100)) {
      case 0 -> startTask(Task.SCAN, onDone -> scanRows(table.openView(), key, onDone));
      case 1 ->
          startTask(
              Task.CHECKPOINT,
              onDone ->
                  storage.checkpoint(
                      log.size(), ByteBuffer.allocate(4).putInt(log.size()).array(), onDone));
      case 2 -> startTask(Task.COPY, this::copyShard);
      case 3 -> startTask(Task.PREFETCH, onDone -> table.prefetchRows(List.of(key), onDone));
      case 4 -> stores.deleteSpareFiles();
      case 5, 6 -> {
        if (table.hasPendingRewrite()) {
          startTask(
              Task.REWRITE_STEP,
              onDone -> table.runRewriteStep(40, StepPatches.NONE, () -> {}, _ -> onDone.run()));
        }
      }
      default -> writeRow(key, random.nextInt(100) < deletePercent ? null : drawRecord());
    }
    return finished.getAsBoolean();
  }

  private void startTask(Task task, Consumer<Runnable> start) {
    if (runningTasks.add(task)) {
      start.accept(
          () -> {
            runningTasks.remove(task);
            finishedTasks.add(task);
          });
    }
  }

  private byte[] drawRecord() {
    Row.Builder row =
        Row.builder().set("kept", "k".repeat(random.nextInt(random.nextInt(50) == 0 ? 5000 : 60)));
    return contracted
        ? mapper.put(null, "v2", row.build(), log.size() + 1)
        : mapper.put(null, "v1", row.set("old", OLD_VALUE).build(), log.size() + 1);
  }

  private void writeRow(String key, byte[] record) {
    expectedRows.compute(key, (_, _) -> record == null ? null : Bytes.copyOf(record));
    appendChange(table -> table.write(key, record));
  }

  private void beginRewrite(Table next) {
    mapper = RecordMappers.create(next);
    expectedRows.replaceAll(
        (_, record) ->
            Optional.ofNullable(mapper.rewrite(record.toByteArray()))
                .map(Bytes::copyOf)
                .orElse(record));
    long position = log.size() + 1L;
    appendChange(table -> table.beginRewrite(position, next));
  }

  private void appendChange(Consumer<TableStorage> change) {
    log.add(change);
    change.accept(storage.getTable(V1.id()));
  }

  private void replayAndCompare(ShardStorage target, int position) {
    TableStorage table = target.getTable(V1.id());
    log.subList(position, log.size()).forEach(change -> change.accept(table));
    try (TableView view = table.openView()) {
      assertThat(readPages(view, "")).isEqualTo(expectedRows);
    }
  }

  private void scanRows(TableView view, String afterKey, Runnable onDone) {
    Map<String, Bytes> expected = new TreeMap<>(expectedRows.tailMap(afterKey, false));
    loop.offload(
        EventLoop.Pool.STORAGE,
        () -> readPages(view, afterKey),
        rows -> {
          assertThat(rows).isEqualTo(expected);
          view.close();
          onDone.run();
        });
  }

  private void copyShard(Runnable onDone) {
    int position = log.size();
    copy.getCopies()
        .beginImport(CopyKind.SNAPSHOT, new CopyBase(position, 0, Epoch.INITIAL, new byte[0]));
    copyChunks(
        storage.getCopies().exportTables(CopyKind.SNAPSHOT, log::size, () -> CopyCompression.NONE),
        copy.getCopies().installSnapshot(() -> replayAndCompare(copy, position)),
        onDone);
  }

  private static void copyChunks(ChunkSource source, ChunkSink sink, Runnable onDone) {
    source.readNext(
        chunk ->
            chunk.ifPresentOrElse(
                content -> sink.write(content, () -> copyChunks(source, sink, onDone)),
                () -> {
                  source.close();
                  sink.finish(onDone);
                }));
  }

  /** Reads to the end, and starts a new scan wherever the store offers to stop. */
  private static Map<String, Bytes> readPages(TableView view, String afterKey) {
    Map<String, Bytes> rows = new LinkedHashMap<>();
    ScanCursor cursor = new ScanCursor();
    cursor.moveTo(ByteSlice.of(afterKey.getBytes(ISO_8859_1)));
    SortedStore.Visitor visitor =
        new SortedStore.Visitor() {
          @Override
          public boolean visit(ByteSlice key, ByteSlice record) {
            assertThat(rows.put(key.decodeUtf8(), Bytes.copyOf(record.toByteArray()))).isNull();
            return true;
          }

          @Override
          public boolean tryStopAfter(ByteSlice key) {
            cursor.moveTo(key);
            return true;
          }
        };
    while (!view.scan(cursor.getKey(), visitor)) {
      // The visitor has moved the cursor.
    }
    return rows;
  }
}
