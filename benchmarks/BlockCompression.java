import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import io.twoshape.core.codec.ByteWriter;
import io.twoshape.core.schema.RecordMapper;
import io.twoshape.plan.RecordMappers;
import io.twoshape.plan.SchemaFile;
import io.twoshape.testkit.data.ShipmentGenerator;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import net.jpountz.lz4.LZ4Factory;

/**
 * Measures what compressed blocks would save and cost on stored shipment rows. A point read would
 * decompress one block.
 *
 * <p>In the checkout's root: {@code java -cp "$(echo .twoshape-build/[0-9]*)/*"
 * benchmarks/BlockCompression.java}.
 */
final class BlockCompression {
  private static final int ROW_COUNT = 100_000;

  static void main() throws IOException {
    String schema = Files.readString(Path.of("examples/shipments.yaml"));
    RecordMapper mapper = RecordMappers.create(SchemaFile.parse("schema", schema).getFirst());
    LZ4Factory lz4 = LZ4Factory.fastestInstance();
    try (ZstdCompressCtx compressor = new ZstdCompressCtx().setLevel(1);
        ZstdDecompressCtx decompressor = new ZstdDecompressCtx()) {
      for (int blockBytes : List.of(1 << 10, 4 << 10, 256 << 10)) {
        List<byte[]> blocks = createBlocks(mapper, blockBytes);
        for (int round = 0; round < 3; round++) {
          measureCodec(
              "LZ4", blocks, lz4.fastCompressor()::compress, lz4.safeDecompressor()::decompress);
          measureCodec("Zstandard", blocks, compressor::compress, decompressor::decompress);
        }
      }
    }
  }

  private static List<byte[]> createBlocks(RecordMapper mapper, int blockBytes) {
    ShipmentGenerator generator = new ShipmentGenerator(1);
    List<byte[]> blocks = new ArrayList<>();
    ByteWriter block = new ByteWriter();
    for (int index = 1; index <= ROW_COUNT; index++) {
      block.writeBytes(ShipmentGenerator.formatKey(index).getBytes(StandardCharsets.UTF_8));
      block.writeBytes(mapper.put(null, "v1", generator.generateRow(index), index));
      if (block.size() >= blockBytes || index == ROW_COUNT) {
        blocks.add(block.toByteArray());
        block.clear();
      }
    }
    return blocks;
  }

  private static void measureCodec(
      String name,
      List<byte[]> blocks,
      UnaryOperator<byte[]> compressor,
      BiFunction<byte[], Integer, byte[]> decompressor) {
    long startNanos = getCpuNanos();
    List<byte[]> compressed = blocks.stream().map(compressor).toList();
    long compressedNanos = getCpuNanos();
    long contentBytes = 0;
    for (int index = 0; index < blocks.size(); index++) {
      contentBytes += decompressor.apply(compressed.get(index), blocks.get(index).length).length;
    }
    System.out.printf(
        "%-9s %6d B blocks: size %.2f, compression %.2f us per row, decompression %.2f us per block%n",
        name,
        contentBytes / blocks.size(),
        compressed.stream().mapToDouble(block -> block.length).sum() / contentBytes,
        (compressedNanos - startNanos) / 1e3 / ROW_COUNT,
        (getCpuNanos() - compressedNanos) / 1e3 / blocks.size());
  }

  private static long getCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
