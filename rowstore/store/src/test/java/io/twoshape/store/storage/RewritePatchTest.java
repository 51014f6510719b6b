package io.twoshape.store.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.row.Row;
import io.twoshape.core.schema.RecordMapper;
import io.twoshape.core.schema.Table;
import io.twoshape.plan.Plan;
import io.twoshape.plan.RecordMappers;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

final class RewritePatchTest {
  private static final long REWRITE_POSITION = 10;
  private static final RecordMapper BASELINE = RecordMappers.create(ShardStorageTest.V1);
  private static final Table EXPANDED =
      Plan.parse(
              "plan.yaml",
              """
                  {name: p, table: t, from: v1, to: v2,
                   operations: [{add_column: {column: b, type: text, default: added}}]}
                  """)
          .attach(ShardStorageTest.V1, 2);

  /** The receiver's mapper changes no record, so only a patch can. */
  @Property(seed = "1", tries = 50)
  void patchRewritesExactlyTheRecordsThatBothReplicasHold(
      @ForAll @IntRange(max = 9000) int rowCount, @ForAll Random random) {
    List<RewritePatch> patches = new ArrayList<>();
    RewritePass sender = createPass(EXPANDED, new StepPatches(List.of(), patches::add));
    byte[][] senderRecords = new byte[rowCount][];
    for (int index = 0; index < rowCount; index += random.nextInt(1, 3)) {
      senderRecords[index] = createRecord(random);
      sender.rewriteRecord(createKey(index), ByteSlice.of(senderRecords[index]));
    }
    sender.finishPatch(createKey(rowCount).toByteArray(), RewritePatch.Boundary.TABLE);

    RewritePass receiver = createPass(ShardStorageTest.V1, new StepPatches(patches, _ -> {}));
    for (int index = 0; index < rowCount; index += random.nextInt(1, 3)) {
      byte[] record = createRecord(random);
      assertThat(receiver.rewriteRecord(createKey(index), ByteSlice.of(record)).toByteArray())
          .isEqualTo(
              Arrays.equals(record, senderRecords[index])
                  ? RecordMappers.create(EXPANDED).rewrite(record)
                  : record);
    }
  }

  private static RewritePass createPass(Table table, StepPatches patches) {
    RewritePass pass =
        new RewritePass(
            List.of(new RecordRewriter(REWRITE_POSITION, new CompiledPlan(table), false)));
    pass.usePatches(patches);
    return pass;
  }

  private static byte[] createRecord(Random random) {
    return BASELINE.put(
        null, "v1", Row.of("a", "value " + random.nextInt(2)), random.nextInt(1, 3));
  }

  private static ByteSlice createKey(int index) {
    return ByteSlice.of(("row-" + (10_000 + index)).getBytes(StandardCharsets.UTF_8));
  }
}
