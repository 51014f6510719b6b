package io.twoshape.plan;

import static io.twoshape.plan.Examples.SHIPMENTS;
import static io.twoshape.plan.Examples.createMapper;
import static io.twoshape.plan.Examples.createPlan;
import static io.twoshape.plan.Examples.parseRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.Limits;
import io.twoshape.core.row.RefusalException;
import io.twoshape.core.row.Row;
import io.twoshape.core.schema.Migration.Stage;
import io.twoshape.core.schema.RecordMapper;
import io.twoshape.core.schema.RecordMapper.Finding;
import io.twoshape.core.schema.Table;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

class TranslationRulesTest {
  private static final Table EXPANDED = Examples.SPLIT_ADDRESS.attach(SHIPMENTS, 2);
  private static final RecordMapper BASELINE = RecordMappers.create(SHIPMENTS);
  private static final RecordMapper DUAL = createMapper(EXPANDED, Stage.DUAL);
  private static final byte[] UNCONVERTED =
      insertRow("{'address':'12 elm st  salem or 97301','notes':null,'weight_grams':1500}");

  @Test
  void refusesMixedShapesUnknownShapesAndWrongTypes() {
    Row mixed = parseRow("{'address':'x','city':'y'}");
    assertRefused(
        () -> DUAL.put(null, "v1", mixed, 1), ErrorCode.BAD_REQUEST, "unknown column 'city'");
    assertRefused(
        () -> DUAL.put(null, "v2", mixed, 1), ErrorCode.BAD_REQUEST, "unknown column 'address'");
    assertRefused(() -> DUAL.put(null, "", Row.EMPTY, 1), ErrorCode.BAD_REQUEST, "unknown shape");
    assertRefused(
        () -> DUAL.put(null, "v1", Row.of("weight_grams", "secret"), 1),
        ErrorCode.BAD_REQUEST,
        "'weight_grams' must be a 64-bit integer");
  }

  @Test
  void patchOfUnconvertedRowTranslatesFirstAndKeepsOtherColumns() {
    byte[] record = DUAL.patch(UNCONVERTED, "v2", Row.of("city", "Keizer"), 2);
    assertThat(DUAL.read(record, "v1"))
        .isEqualTo(
            parseRow("{'address':'12 elm st, Keizer, or 97301','notes':null,'weight_grams':1500}"));
    assertThat(DUAL.read(record, "v2"))
        .isEqualTo(DUAL.read(UNCONVERTED, "v2").toBuilder().set("city", "Keizer").build());
  }

  @Test
  void statusOnlyWriteConvertsTheRow() {
    assertThat(DUAL.inspect(UNCONVERTED)).isEqualTo(Finding.NEEDS_REWRITE);
    for (String shape : List.of("v1", "v2")) {
      byte[] record = DUAL.patch(UNCONVERTED, shape, Row.of("status", "sent"), 2);
      assertThat(DUAL.inspect(record)).isEqualTo(Finding.CLEAN);
      assertThat(DUAL.read(record, "v1").get("address")).isEqualTo("12 elm st  salem or 97301");
    }
  }

  @Test
  void absentNullEmptyAndTheTextNullStayDistinct() {
    for (Row row :
        List.of(
            Row.EMPTY, Row.of("address", null), Row.of("address", ""), Row.of("address", "null"))) {
      Row target = DUAL.read(DUAL.put(null, "v1", row, 1), "v2");
      assertThat(DUAL.read(DUAL.put(null, "v2", target, 1), "v1")).isEqualTo(row);
    }
  }

  @Test
  void unparsedTextIsReplacedOnlyByACompleteAddressEvenAfterContract() {
    String text = "12 Elm St, rear dock, Salem, OR 97301";
    byte[] unconverted = insertRow("{'address':'" + text + "'}");
    assertGuardsUnparsedText(DUAL, unconverted, text);
    byte[] purged = createMapper(EXPANDED, Stage.CONTRACTED).rewrite(DUAL.rewrite(unconverted));
    assertGuardsUnparsedText(
        RecordMappers.create(EXPANDED.withStage(Stage.CONTRACTED).finishMigration()), purged, text);
  }

  @Test
  void inspectionFindsACorruptedShape() {
    byte[] record = DUAL.rewrite(UNCONVERTED);
    record[new String(record, StandardCharsets.ISO_8859_1).lastIndexOf("salem")] = 'x';
    assertThat(DUAL.inspect(record)).isEqualTo(Finding.SHAPES_DISAGREE);
  }

  @Test
  void correctedPlanReplacesDerivedValuesAndKeepsWrittenOnes() {
    String operation =
        "transform: {columns: [weight_grams], into: [{name: kg, type: integer}], up: {kg: weight_grams / %1$d}, down: {weight_grams: kg * %1$d}}";
    Table first = createPlan(SHIPMENTS, operation.formatted(100)).attach(SHIPMENTS, 2);
    byte[] derived = createMapper(first, Stage.DUAL).rewrite(UNCONVERTED);
    byte[] written = createMapper(first, Stage.DUAL).patch(UNCONVERTED, "v2", Row.of("kg", 7), 2);
    byte[] edited =
        createMapper(first, Stage.RETAINED).patch(written, "v1", Row.of("weight_grams", 3000), 3);

    RecordMapper second =
        RecordMappers.create(
            createPlan(SHIPMENTS, operation.formatted(1000))
                .attach(first.withStage(Stage.RETAINED), 8));
    Function<byte[], List<Object>> readWeights =
        record ->
            List.of(
                second.read(record, "v1").get("weight_grams"), second.read(record, "v2").get("kg"));
    List<List<Long>> expected = List.of(List.of(1500L, 1L), List.of(7000L, 7L), List.of(3000L, 3L));
    assertThat(Stream.of(derived, written, edited).map(readWeights)).isEqualTo(expected);
    assertThat(Stream.of(derived, written, edited).map(second::rewrite).map(readWeights))
        .isEqualTo(expected);
  }

  @Test
  void throwingTranslatorFailsOnlyItsRowAndAllowsRollback() {
    Table table =
        createPlan(
                SHIPMENTS,
                "split_column: {column: notes, into: [low, high], unparsed: rest, translator: range}")
            .attach(SHIPMENTS, 2);
    RecordMapper mapper = createMapper(table, Stage.DUAL);
    Row row = Row.of("notes", "secret defect");
    byte[] record =
        mapper.patch(BASELINE.put(null, "v1", row, 1), "v1", Row.of("status", "sent"), 2);

    assertThat(mapper.inspect(record)).isEqualTo(Finding.NEEDS_REWRITE);
    assertRefused(
        () -> mapper.rewrite(record), ErrorCode.TRANSLATION_FAILED, "IllegalStateException");
    assertRefused(() -> mapper.put(null, "v1", row, 3), ErrorCode.TRANSLATION_FAILED, "[notes]");
    assertThat(mapper.inspect(mapper.patch(record, "v1", Row.of("notes", "1..2"), 3)))
        .isEqualTo(Finding.CLEAN);
    RecordMapper retained = createMapper(table, Stage.RETAINED);
    assertThat(retained.read(retained.put(null, "v1", row, 3), "v1")).isEqualTo(row);
    assertThat(createMapper(table, Stage.DISCARDED).inspect(record)).isEqualTo(Finding.CLEAN);
  }

  @Test
  void siteOnlyPlanRewritesNothingAndRetiresNoShape() {
    Table table =
        Plan.parse("plan.yaml", "{name: move, table: shipments, from: v1, target_site: b}")
            .attach(SHIPMENTS, 2);
    for (Stage stage : Stage.values()) {
      assertThat(createMapper(table, stage).rewrite(UNCONVERTED)).isNull();
    }
    assertThat(table.withStage(Stage.CONTRACTED).finishMigration()).isEqualTo(SHIPMENTS);
  }

  @Test
  void enforcesKeyAndRowLimits() {
    RecordMapper customers = RecordMappers.create(Examples.CUSTOMERS);
    customers.validateKey("-17");
    assertRefused(() -> customers.validateKey("017"), ErrorCode.BAD_REQUEST, "leading zeros");
    assertRefused(
        () -> customers.put(null, "v1", Row.EMPTY, 1),
        ErrorCode.BAD_REQUEST,
        "'first_name' is required");
    assertRefused(() -> DUAL.validateKey(""), ErrorCode.BAD_REQUEST, "empty");
    assertRefused(() -> DUAL.validateKey("é".repeat(513)), ErrorCode.TOO_LARGE, "1024");
    assertRefused(
        () -> DUAL.patch(UNCONVERTED, "v1", Row.of("notes", "x".repeat(Limits.ROW_BYTES_MAX)), 2),
        ErrorCode.TOO_LARGE,
        "limit");
    byte[] largest =
        BASELINE.put(null, "v1", Row.of("address", "x".repeat(Limits.ROW_BYTES_MAX - 4)), 1);
    assertThat(DUAL.inspect(DUAL.rewrite(largest))).isEqualTo(Finding.TOO_LARGE);
  }

  private static void assertGuardsUnparsedText(RecordMapper mapper, byte[] record, String text) {
    assertThat(mapper.read(record, "v2").get("address_unparsed")).isEqualTo(text);
    for (String json :
        List.of(
            "{'city':'X'}",
            "{'city':'X','address_unparsed':null}",
            "{'street':' ','city':'X','address_unparsed':null}")) {
      assertRefused(
          () -> mapper.patch(record, "v2", parseRow(json), 2),
          ErrorCode.BAD_REQUEST,
          "at least street, city");
      assertRefused(
          () -> mapper.put(record, "v2", parseRow(json), 2),
          ErrorCode.BAD_REQUEST,
          "at least street, city");
    }
    assertThat(
            mapper.inspect(
                mapper.patch(
                    record,
                    "v2",
                    parseRow("{'street':'1 Oak St','city':'X','address_unparsed':null}"),
                    2)))
        .isEqualTo(Finding.CLEAN);
  }

  private static byte[] insertRow(String json) {
    return BASELINE.put(null, "v1", parseRow(json), 1);
  }

  private static void assertRefused(ThrowingCallable call, ErrorCode code, String message) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            RefusalException.class, e -> assertThat(e.getCode()).isEqualTo(code))
        .hasMessageContaining(message)
        .hasMessageNotContaining("secret");
  }
}
