package io.twoshape.benchmarks;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.codec.ByteWriter;
import io.twoshape.core.runtime.Disk;
import io.twoshape.core.schema.RecordMapper;
import io.twoshape.lsm.LsmSettings;
import io.twoshape.lsm.LsmStores;
import io.twoshape.lsm.RowCompression;
import io.twoshape.lsm.SortedStore;
import io.twoshape.plan.RecordMappers;
import io.twoshape.plan.SchemaFile;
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
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import net.jpountz.lz4.LZ4Factory;

/**
 * Compares the engine's compression with codecs under which a point read would decompress one
 * block. The values are generated shipments, or the lines of a file.
 *
 * <p>In the checkout's root: {@code testing/benchmarks/run BlockCompression NEW_DIRECTORY
 * [VALUES_FILE]}.
 */
final class BlockCompression {
  private static final int SHIPMENT_COUNT = 150_000;

  /** The first round compiles the code. */
  private static final int ROUND_COUNT = 4;

  private final List<byte[]> values;
  private final List<byte[]> keys;

  BlockCompression(List<byte[]> values) {
    this.values = values;
    // One of 64 shards has every 64th key.
    keys =
        IntStream.range(0, values.size())
            .mapToObj(
                index -> ShipmentGenerator.formatKey(64L * index).getBytes(StandardCharsets.UTF_8))
            .toList();
  }

  static void main(String[] arguments) throws IOException {
    Path directory = Files.createDirectory(Path.of(arguments[0]));
    BlockCompression benchmark =
        new BlockCompression(
            arguments.length > 1 ? readLines(Path.of(arguments[1])) : generateShipments());
    try (NettyEventLoop loop = new NettyEventLoop("engine", Throwable::printStackTrace)) {
      LsmStores plain = openStores(directory.resolve("plain"), loop, RowCompression.NONE);
      LsmStores compressing =
          openStores(directory.resolve("compressing"), loop, RowCompression.ALL);
      for (int round = 0; round < ROUND_COUNT; round++) {
        benchmark.measureEngine("engine, uncompressed", plain);
        benchmark.measureEngine("engine", compressing);
        benchmark.measureLibraries();
      }
    }
  }

  private static List<byte[]> readLines(Path file) throws IOException {
    return Files.readAllLines(file).stream()
        .map(line -> line.getBytes(StandardCharsets.UTF_8))
        .toList();
  }

  private static List<byte[]> generateShipments() {
    RecordMapper mapper =
        RecordMappers.create(SchemaFile.load(Path.of("examples/shipments.yaml")).getFirst());
    ShipmentGenerator generator = new ShipmentGenerator(1);
    return IntStream.rangeClosed(1, SHIPMENT_COUNT)
        .mapToObj(index -> mapper.put(null, "v1", generator.generateRow(index), index))
        .toList();
  }

  private static LsmStores openStores(
      Path directory, NettyEventLoop loop, RowCompression compression) throws IOException {
    Disk disk = new FileDisk(Files.createDirectory(directory));
    LsmSettings settings =
        LsmSettings.forMemory(1 << 28, 1 << 28)
            .withMappedBytesMax(() -> 1 << 30)
            .withCompression(compression);
    return loop.call(() -> new LsmStores(disk, loop, settings));
  }

  private void measureEngine(String name, LsmStores stores) {
    try (SortedStore store = stores.create("store")) {
      double loadMicros = measureMicros(() -> loadValues(store)) / values.size();
      double scanMicros = measureMicros(() -> scanValues(store)) / values.size();
      IntStream indexes = new SplittableRandom(1).ints(values.size(), 0, values.size());
      double getMicros =
          measureMicros(() -> indexes.forEach(index -> store.get(keys.get(index)))) / values.size();
      System.out.printf(
          "%s: %d bytes per row with its key and index, load %.2f us, scan %.2f us, get %.2f us%n",
          name, store.estimateBytes() / values.size(), loadMicros, scanMicros, getMicros);
    }
    stores.delete("store");
  }

  private void loadValues(SortedStore store) {
    try (SortedStore.BulkLoad load = store.beginBulkLoad()) {
      for (int index = 0; index < values.size(); index++) {
        load.add(ByteSlice.of(keys.get(index)), ByteSlice.of(values.get(index)));
      }
      load.commit();
    }
    store.flush();
  }

  private static void scanValues(SortedStore store) {
    try (SortedStore.Snapshot snapshot = store.openSnapshot()) {
      snapshot.scan(new byte[0], (_, _) -> true);
    }
  }

  private void measureLibraries() {
    LZ4Factory lz4 = LZ4Factory.fastestInstance();
    try (ZstdCompressCtx compressor =
            new ZstdCompressCtx().setLevel(1).setMagicless(true).setDictID(false);
        ZstdDecompressCtx decompressor = new ZstdDecompressCtx().setMagicless(true)) {
      for (int blockBytes : List.of(1 << 10, 4 << 10, 256 << 10)) {
        List<byte[]> blocks = joinValues(blockBytes);
        measureCodec(
            "LZ4", blocks, lz4.fastCompressor()::compress, lz4.safeDecompressor()::decompress);
        measureCodec("Zstandard", blocks, compressor::compress, decompressor::decompress);
      }
      byte[] dictionary = trainDictionary();
      compressor.loadDict(dictionary);
      decompressor.loadDict(dictionary);
      measureCodec(
          "Zstandard with a dictionary", values, compressor::compress, decompressor::decompress);
    }
  }

  private byte[] trainDictionary() {
    byte[][] sample =
        new SplittableRandom(1)
            .ints(2000, 0, values.size())
            .mapToObj(values::get)
            .toArray(byte[][]::new);
    byte[] dictionary = new byte[16 << 10];
    return Arrays.copyOf(dictionary, (int) Zstd.trainFromBuffer(sample, dictionary));
  }

  private List<byte[]> joinValues(int blockBytes) {
    List<byte[]> blocks = new ArrayList<>();
    ByteWriter block = new ByteWriter();
    for (byte[] value : values) {
      if (block.size() >= blockBytes) {
        blocks.add(block.toByteArray());
        block.clear();
      }
      block.writeBytes(value);
    }
    blocks.add(block.toByteArray());
    return blocks;
  }

  private void measureCodec(
      String name,
      List<byte[]> blocks,
      UnaryOperator<byte[]> compressor,
      BiFunction<byte[], Integer, byte[]> decompressor) {
    List<byte[]> frames = new ArrayList<>();
    double compressionMicros =
        measureMicros(() -> blocks.stream().map(compressor).forEach(frames::add));
    IntStream indexes = IntStream.range(0, blocks.size());
    double decompressionMicros =
        measureMicros(
            () ->
                indexes.forEach(
                    index -> {
                      var _ = decompressor.apply(frames.get(index), blocks.get(index).length);
                    }));
    System.out.printf(
        "%s, %d-byte blocks: %d of %d bytes per value, compression %.2f us per row, decompression %.2f us per block%n",
        name,
        sumBytes(blocks) / blocks.size(),
        sumBytes(frames) / values.size(),
        sumBytes(values) / values.size(),
        compressionMicros / values.size(),
        decompressionMicros / blocks.size());
  }

  private static long sumBytes(List<byte[]> arrays) {
    return arrays.stream().mapToLong(array -> array.length).sum();
  }

  private static double measureMicros(Runnable work) {
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    work.run();
    return (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos) / 1e3;
  }
}
