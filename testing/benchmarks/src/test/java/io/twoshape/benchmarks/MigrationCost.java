package io.twoshape.benchmarks;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import com.github.luben.zstd.Zstd;
import io.twoshape.core.codec.ByteReader;
import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.codec.ByteWriter;
import io.twoshape.core.runtime.Disk;
import io.twoshape.core.schema.Migration;
import io.twoshape.core.schema.RecordMapper;
import io.twoshape.core.schema.Table;
import io.twoshape.lsm.LsmSettings;
import io.twoshape.lsm.LsmStores;
import io.twoshape.lsm.RowCompression;
import io.twoshape.lsm.SectionBatch;
import io.twoshape.lsm.SortedStore;
import io.twoshape.lsm.SortedStores;
import io.twoshape.plan.Plan;
import io.twoshape.plan.RecordMappers;
import io.twoshape.plan.SchemaFile;
import io.twoshape.plan.record.RecordSplitter;
import io.twoshape.plan.record.RecordSplitter.Role;
import io.twoshape.rpc.loop.NettyEventLoop;
import io.twoshape.server.disk.FileDisk;
import io.twoshape.testkit.data.ShipmentGenerator;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import net.jpountz.lz4.LZ4Factory;

/**
 * Measures one replica's CPU time and output bytes per row for each stage of a migration, and for
 * the prototypes in journal/migration-cost.md. In the checkout's root: {@code
 * testing/benchmarks/run MigrationCost NEW_DIRECTORY [--compress]}.
 */
final class MigrationCost {
  private static final int ROW_COUNT = 150_000;

  /** The first round compiles the code, and is not reported. */
  private static final int ROUND_COUNT = 6;

  private static final byte[] START = new byte[0];
  private static final Table TABLE = SchemaFile.load(Path.of("examples/shipments.yaml")).getFirst();
  private static final Table EXPANDED =
      Plan.load(Path.of("examples/split-address.yaml")).attach(TABLE, 2);
  private static final RecordMapper DUAL = RecordMappers.create(EXPANDED);
  private static final RecordMapper CONTRACTED =
      RecordMappers.create(EXPANDED.withStage(Migration.Stage.CONTRACTED));
  private static final Hasher64 HASHER = Hashing.komihash5_0();

  /** Its column group part holds the derived cells. */
  private static final RecordSplitter OVERLAY_SPLITTER =
      new RecordSplitter(
          0,
          IntStream.range(0, EXPANDED.nextColumnId())
              .mapToObj(id -> id < TABLE.nextColumnId() ? Role.KEPT : Role.REMOVED)
              .toList());

  private final Map<String, List<Long>> nanosByStage = new LinkedHashMap<>();
  private final Map<String, Long> bytesByStage = new LinkedHashMap<>();
  private final Map<String, SortedStore> stores = new LinkedHashMap<>();
  private final List<byte[]> keys =
      IntStream.range(0, ROW_COUNT)
          .mapToObj(index -> "shp-%012d".formatted(index).getBytes(StandardCharsets.UTF_8))
          .toList();
  private final ByteSlice rewritten = new ByteSlice();
  private final ByteWriter joined = new ByteWriter();
  private final byte[] buffer = new byte[1 << 20];
  private final SortedStores engine;
  private long digest;

  MigrationCost(SortedStores engine) {
    this.engine = engine;
  }

  static void main(String[] arguments) throws IOException {
    Disk disk = new FileDisk(Files.createDirectory(Path.of(arguments[0])));
    try (NettyEventLoop loop = new NettyEventLoop("engine", Throwable::printStackTrace)) {
      LsmSettings settings =
          LsmSettings.forMemory(1 << 28, 1 << 28)
              .withMappedBytesMax(() -> 1 << 30)
              .withCompression(
                  List.of(arguments).contains("--compress")
                      ? RowCompression.ALL
                      : RowCompression.NONE);
      new MigrationCost(loop.call(() -> new LsmStores(disk, loop, settings))).runRounds();
    }
  }

  private void runRounds() {
    SortedStore source = engine.create("source");
    RecordMapper baseline = RecordMappers.create(TABLE);
    ShipmentGenerator generator = new ShipmentGenerator(1);
    loadStore(
        source,
        load -> {
          for (int index = 0; index < ROW_COUNT; index++) {
            byte[] record = baseline.put(null, "v1", generator.generateRow(index), index + 1);
            load.add(ByteSlice.of(keys.get(index)), ByteSlice.of(record));
          }
        });
    for (int round = 0; round < ROUND_COUNT; round++) {
      SortedStore backfilled = createSplitStore("backfilled");
      measureStage("backfill", () -> rewriteStore(source, DUAL, backfilled));
      measureVerification(backfilled);
      measureCopy(backfilled);
      measureReads("read, backfilled", backfilled::get);
      measureReads("read, original", source::get);
      measureReads("read, original, rewritten first", key -> DUAL.rewrite(source.get(key)));
      measureOverlay(source);
      stores.values().forEach(SortedStore::close);
      stores.keySet().forEach(engine::delete);
      stores.clear();
      engine.deleteSpareFiles();
    }
    nanosByStage.forEach(
        (stage, samples) -> {
          List<Long> nanos = samples.stream().skip(1).sorted().toList();
          System.out.printf(
              "%s: %d ns/row (%d-%d), %d bytes/row%n",
              stage,
              nanos.get(nanos.size() / 2),
              nanos.getFirst(),
              nanos.getLast(),
              bytesByStage.get(stage));
        });
  }

  private void measureVerification(SortedStore store) {
    measureScan("scan", store, (_, record) -> digest += record.getLength());
    measureScan(
        "scan and hash",
        store,
        (key, record) ->
            digest = HASHER.hashLongLongLongToLong(digest, computeHash(key), computeHash(record)));
    measureScan(
        "scan and inspect",
        store,
        (_, record) -> {
          RecordMapper.Inspection inspection = DUAL.inspect(record, true);
          if (inspection.finding() == RecordMapper.Finding.SHAPES_DISAGREE || inspection.lossy()) {
            throw new AssertionError("a backfilled row failed its inspection");
          }
        });
  }

  private void measureCopy(SortedStore store) {
    List<byte[]> chunks = new ArrayList<>();
    measureStage("export", () -> exportStore(store, _ -> {}));
    exportStore(store, chunk -> chunks.add(chunk.toByteArray()));
    for (int level : new int[] {1, -1, -5}) {
      measureCodec(
          "Zstandard " + level,
          chunks,
          chunk -> Arrays.copyOf(buffer, (int) Zstd.compress(buffer, chunk, level)),
          frame -> Zstd.decompress(buffer, frame));
    }
    LZ4Factory lz4 = LZ4Factory.nativeInstance();
    measureCodec(
        "LZ4",
        chunks,
        chunk -> Arrays.copyOf(buffer, lz4.fastCompressor().compress(chunk, buffer)),
        frame -> lz4.safeDecompressor().decompress(frame, buffer));
    measureStage(
        "import", () -> loadStore(createSplitStore("copy"), load -> addChunks(chunks, load)));
    measureStage("export sections", () -> exportSections(store, _ -> {}));
    measureStage(
        "export and import sections",
        () ->
            loadStore(
                createSplitStore("moved"), load -> exportSections(store, load::tryAddSections)));
  }

  private void measureCodec(
      String name,
      List<byte[]> chunks,
      UnaryOperator<byte[]> compressor,
      Consumer<byte[]> decompressor) {
    List<byte[]> frames = new ArrayList<>();
    measureStage(
        "compress, " + name,
        () -> {
          chunks.stream().map(compressor).forEach(frames::add);
          return frames.stream().mapToLong(frame -> frame.length).sum();
        });
    measureTime("decompress, " + name, () -> frames.forEach(decompressor));
  }

  /**
   * An overlay's value is the version of the row that it was derived from, and the derived cells.
   */
  private void measureOverlay(SortedStore source) {
    SortedStore overlay = createStore("overlay");
    ByteWriter derived = new ByteWriter();
    ByteWriter value = new ByteWriter();
    Consumer<SortedStore.BulkLoad> loader =
        load ->
            scanStore(
                source,
                (key, record) -> {
                  DUAL.rewrite(record, rewritten);
                  OVERLAY_SPLITTER.splitRecord(rewritten, joined, derived);
                  value.clear();
                  value.writeVarLong(RecordMapper.readVersion(record));
                  value.writeSlice(ByteSlice.of(derived.getBuffer(), 0, derived.size()));
                  load.add(key, ByteSlice.of(value.getBuffer(), 0, value.size()));
                });
    measureStage("prototype: overlay backfill", () -> loadStore(overlay, loader));
    measureReads(
        "prototype: read with overlay", key -> joinOverlay(source.get(key), overlay.get(key)));
    // Joining two files and dropping the old cells is the same work as an overlay's purge.
    measureStage(
        "prototype: overlay purge",
        () -> rewriteStore(stores.get("backfilled"), CONTRACTED, createStore("purged")));
  }

  private byte[] joinOverlay(byte[] record, byte[] overlayValue) {
    ByteReader input = ByteSlice.of(overlayValue).createReader();
    if (input.readVarLong() != RecordMapper.readVersion(ByteSlice.of(record))) {
      throw new AssertionError("the overlay has another row version");
    }
    input.readSlice(rewritten);
    RecordSplitter.joinParts(ByteSlice.of(record), rewritten, joined);
    return joined.toByteArray();
  }

  private static long exportSections(SortedStore store, Consumer<SectionBatch> onBatch) {
    long byteCount = 0;
    try (SortedStore.Export export = store.beginExport(START)) {
      for (SectionBatch batch = export.readSections();
          batch != null;
          batch = export.readSections()) {
        onBatch.accept(batch);
        byteCount += batch.sections().getLength();
      }
    }
    return byteCount;
  }

  private static long exportStore(SortedStore store, Consumer<ByteSlice> onChunk) {
    long byteCount = 0;
    try (SortedStore.Export export = store.beginExport(START)) {
      for (ByteSlice chunk = export.readChunk(); chunk != null; chunk = export.readChunk()) {
        onChunk.accept(chunk);
        byteCount += chunk.getLength();
      }
    }
    return byteCount;
  }

  private static void addChunks(List<byte[]> chunks, SortedStore.BulkLoad load) {
    ByteSlice key = new ByteSlice();
    ByteSlice record = new ByteSlice();
    for (byte[] chunk : chunks) {
      for (ByteReader input = ByteSlice.of(chunk).createReader(); input.hasRemaining(); ) {
        input.readSlice(key);
        input.readSlice(record);
        load.add(key, record);
      }
    }
  }

  private long rewriteStore(SortedStore source, RecordMapper mapper, SortedStore target) {
    return loadStore(
        target,
        load ->
            scanStore(
                source,
                (key, record) ->
                    load.add(key, mapper.rewrite(record, rewritten) ? rewritten : record)));
  }

  private static long loadStore(SortedStore store, Consumer<SortedStore.BulkLoad> loader) {
    try (SortedStore.BulkLoad load = store.beginBulkLoad()) {
      loader.accept(load);
      load.commit();
    }
    store.flush();
    return store.estimateBytes();
  }

  private static void scanStore(SortedStore store, BiConsumer<ByteSlice, ByteSlice> onRow) {
    try (SortedStore.Snapshot snapshot = store.openSnapshot()) {
      snapshot.scan(
          START,
          (key, record) -> {
            onRow.accept(key, record);
            return true;
          });
    }
  }

  private SortedStore createStore(String name) {
    return stores.computeIfAbsent(name, engine::create);
  }

  private SortedStore createSplitStore(String name) {
    SortedStore store = createStore(name);
    store.beginSplitting(RecordSplitter.forTable(EXPANDED));
    return store;
  }

  private static long computeHash(ByteSlice bytes) {
    return HASHER.hashBytesToLong(bytes.getArray(), bytes.getOffset(), bytes.getLength());
  }

  private void measureScan(
      String stage, SortedStore store, BiConsumer<ByteSlice, ByteSlice> onRow) {
    measureTime(stage, () -> scanStore(store, onRow));
  }

  private void measureReads(String stage, UnaryOperator<byte[]> lookup) {
    IntStream indexes = new SplittableRandom(1).ints(ROW_COUNT, 0, ROW_COUNT);
    measureTime(
        stage, () -> indexes.forEach(index -> DUAL.read(lookup.apply(keys.get(index)), "v1")));
  }

  private void measureTime(String stage, Runnable work) {
    measureStage(
        stage,
        () -> {
          work.run();
          return 0;
        });
  }

  /** {@code work} returns the size of its output. */
  private void measureStage(String stage, LongSupplier work) {
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    bytesByStage.put(stage, work.getAsLong() / ROW_COUNT);
    long nanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
    nanosByStage.computeIfAbsent(stage, _ -> new ArrayList<>()).add(nanos / ROW_COUNT);
  }
}
