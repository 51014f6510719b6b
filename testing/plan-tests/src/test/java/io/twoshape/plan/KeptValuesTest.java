package io.twoshape.plan;

import static io.twoshape.plan.StoredRow.parseTable;
import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.codec.ByteWriter;
import io.twoshape.core.row.RowProblem;
import io.twoshape.core.schema.Migration.Stage;
import io.twoshape.plan.record.RecordSplitter;
import org.junit.jupiter.api.Test;

/** The old values that the purge of a restored shard keeps. */
class KeptValuesTest {
  private static final String TO_INTEGER =
      "transform: {columns: [%1$s], into: [{name: %1$s, type: integer}], up: {%1$s: int(%1$s)}, down: {%1$s: string(%1$s)}}";

  private final StoredRow row =
      new StoredRow(parseTable("code text, zone text, size text"))
          .putRow("v1", "{'code':'00420','zone':'n/a','size':'5'}")
          .runPlan(
              TO_INTEGER.formatted("code"),
              TO_INTEGER.formatted("zone"),
              TO_INTEGER.formatted("size"))
          .purgeKeepingLoss();

  @Test
  void eachLossyOrFailedValueStaysUntilAPatchNamesItsColumn() {
    row.assertRow("v2", "{'code':420,'size':5}").putRow("v2", "{'code':420,'zone':1,'size':6}");
    assertThat(row.findProblem(RowProblem.LOSSY)).contains("00420", "n/a").doesNotContain("size");
    assertThat(RecordMappers.create(row.getTable()).ignoresReplacedRecord(row.getRecord()))
        .isFalse();

    row.patchRow("v2", "{'zone':1}");
    assertThat(row.findProblem(RowProblem.LOSSY)).contains("00420").doesNotContain("n/a");
    assertThat(row.patchRow("v2", "{'code':420}").findProblem(RowProblem.LOSSY)).isNull();
  }

  @Test
  void valuesOutlastALaterMigrationOfTheirColumn() {
    row.runPlan(
            Plan.parse(
                "plan",
                "{name: next, table: items, from: v2, to: v3, operations: [{transform: {columns: [code], into: [{name: label, type: text}], up: {label: string(code)}, down: {code: int(label)}}}]}"))
        .rewriteRecord();
    ByteWriter mainPart = new ByteWriter();
    RecordSplitter.forTable(row.getTable())
        .splitRecord(ByteSlice.of(row.getRecord()), mainPart, new ByteWriter());

    assertThat(row.finishMigration(Stage.CONTRACTED).getRecord()).isEqualTo(mainPart.toByteArray());
    assertThat(row.patchRow("v3", "{'size':7}").findProblem(RowProblem.LOSSY)).contains("00420");
    row.patchRow("v3", "{'label':'00420','zone':1,'size':7}");
    assertThat(row.findProblem(RowProblem.LOSSY)).isNull();
  }
}
