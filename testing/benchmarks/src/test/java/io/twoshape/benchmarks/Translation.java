package io.twoshape.benchmarks;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.codec.ByteWriter;
import io.twoshape.core.row.Row;
import io.twoshape.core.schema.Migration;
import io.twoshape.core.schema.RecordMapper;
import io.twoshape.core.schema.Table;
import io.twoshape.plan.Plan;
import io.twoshape.plan.RecordMappers;
import io.twoshape.plan.SchemaFile;
import io.twoshape.testkit.data.ShipmentGenerator;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Measures one thread's CPU time and allocation per record in the mapper. In the checkout's root:
 * {@code testing/benchmarks/run Translation}.
 */
final class Translation {
  /** Few enough to stay in the CPU cache, as the block that a scan has just read does. */
  private static final int ROW_COUNT = 2000;

  private static final int ROUND_COUNT = 1001;
  private static final com.sun.management.ThreadMXBean THREADS =
      (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();

  public static void main(String[] arguments) {
    Table table = SchemaFile.load(Path.of("examples/shipments.yaml")).getFirst();
    Table expanded = Plan.load(Path.of("examples/split-address.yaml")).attach(table, 2);
    RecordMapper baseline = RecordMappers.create(table);
    RecordMapper dual = RecordMappers.create(expanded);
    RecordMapper contracted = RecordMappers.create(expanded.withStage(Migration.Stage.CONTRACTED));
    ShipmentGenerator generator = new ShipmentGenerator(1);
    List<byte[]> original =
        IntStream.range(0, ROW_COUNT)
            .mapToObj(index -> baseline.put(null, "v1", generator.generateRow(index), index + 1))
            .toList();
    List<byte[]> converted = original.stream().map(dual::rewrite).toList();
    var validFindings = List.of(RecordMapper.Finding.CLEAN, RecordMapper.Finding.UNPARSED);
    ByteSlice result = new ByteSlice();
    ByteWriter reply = new ByteWriter();
    Row status = Row.of("status", "lost");

    timeStep("backfill", original, record -> dual.rewrite(ByteSlice.of(record), result));
    timeStep("verify", converted, record -> validFindings.contains(dual.inspect(record)));
    timeStep("loss check", converted, record -> dual.findLoss(ByteSlice.of(record)) == null);
    timeStep("purge", converted, record -> contracted.rewrite(ByteSlice.of(record), result));
    timeStep("patch", converted, record -> dual.patch(record, "v1", status, 1).length > 0);
    for (String shape : List.of("v1", "v2")) {
      timeStep(
          "read and encode " + shape,
          converted,
          record -> {
            reply.clear();
            Row.CODEC.write(reply, dual.read(record, shape));
            return reply.size() > 0;
          });
    }
  }

  private static void timeStep(String name, List<byte[]> records, Predicate<byte[]> step) {
    long[] nanosPerRow = new long[ROUND_COUNT];
    long bytesPerRow = 0;
    for (int round = 0; round < ROUND_COUNT; round++) {
      long startBytes = THREADS.getCurrentThreadAllocatedBytes();
      long startNanos = THREADS.getCurrentThreadCpuTime();
      if (!records.stream().allMatch(step)) {
        throw new AssertionError(name + " returned an unexpected result");
      }
      nanosPerRow[round] = (THREADS.getCurrentThreadCpuTime() - startNanos) / records.size();
      bytesPerRow = (THREADS.getCurrentThreadAllocatedBytes() - startBytes) / records.size();
    }
    Arrays.sort(nanosPerRow);
    System.out.printf(
        "%s: %d ns/row, %d bytes/row%n", name, nanosPerRow[ROUND_COUNT / 2], bytesPerRow);
  }
}
