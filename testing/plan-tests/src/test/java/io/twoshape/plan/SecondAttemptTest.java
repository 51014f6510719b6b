package io.twoshape.plan;

import static io.twoshape.plan.Examples.createMapper;
import static io.twoshape.plan.Examples.createPlan;
import static io.twoshape.plan.Examples.parseRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.codec.ByteWriter;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.Row;
import io.twoshape.core.schema.Migration;
import io.twoshape.core.schema.Migration.Stage;
import io.twoshape.core.schema.RecordMapper;
import io.twoshape.core.schema.Table;
import io.twoshape.expectedfailure.ExpectedFailure;
import io.twoshape.plan.input.InvalidInputException;
import io.twoshape.plan.record.RecordSplitter;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SecondAttemptTest {
  private static final Table ACCOUNTS =
      SchemaFile.parse(
              "schema",
              "{table: accounts, shape: v1, key: {name: id, type: text}, columns: [{name: dollars, type: integer}]}")
          .getFirst();
  private static final String SPLIT =
      "split_column: {column: location, into: [aisle, bin], separator: '%s'}";
  private static final Plan ADD_DISCOUNT =
      createPlan(ACCOUNTS, "add_column: {column: discount, type: integer, default: 10}");

  private final Table defective = createTransform("cents / 10").attach(ACCOUNTS, 2);
  private final byte[] writtenCents =
      createMapper(defective, Stage.DUAL).put(null, "v2", parseRow("{'cents':500}"), 7);

  @ParameterizedTest
  @ValueSource(strings = {"{'discount':10}", "{'discount':null}", "{}"})
  void removedColumnStaysAbsentInALaterAttempt(String inserted) {
    Table first = ADD_DISCOUNT.attach(ACCOUNTS, 2);
    RecordMapper mapper = createMapper(first, Stage.DUAL);
    byte[] record = mapper.put(mapper.put(null, "v2", parseRow(inserted), 7), "v2", Row.EMPTY, 8);
    record = mapper.put(record, "v1", parseRow("{'dollars':1}"), 9);

    Table second = ADD_DISCOUNT.attach(first.withStage(Stage.RETAINED), 6);
    byte[] backfilled = createMapper(second, Stage.DUAL).rewrite(record);
    byte[] purged = createMapper(second, Stage.CONTRACTED).rewrite(backfilled);
    assertThat(createMapper(second, Stage.DUAL).read(record, "v2"))
        .isEqualTo(createMapper(second, Stage.CONTRACTED).read(purged, "v2"))
        .isEqualTo(parseRow("{'dollars':1}"));

    ByteWriter mainPart = new ByteWriter();
    RecordSplitter.forTable(second)
        .splitRecord(ByteSlice.of(backfilled), mainPart, new ByteWriter());
    assertThat(mainPart.toByteArray()).isEqualTo(purged);
  }

  @Test
  void savedDerivedValueIsDerivedAgain() {
    RecordMapper mapper = createMapper(defective, Stage.DUAL);
    byte[] record = mapper.put(null, "v1", parseRow("{'dollars':5}"), 7);
    record = mapper.put(record, "v2", mapper.read(record, "v2"), 8);

    Plan plan = Plan.parse("plan", defective.migration().planText().replace("* 100", "* 1000"));
    assertThat(RecordMappers.create(plan.amend(defective, 6)).read(record, "v2"))
        .isEqualTo(parseRow("{'cents':5000}"));
  }

  @Test
  void discardKeepsTheValueOfTheCorrectedPlan() {
    Table discarded =
        createTransform("cents / 100").amend(defective, 6).withStage(Stage.DISCARDED, 9);
    RecordMapper mapper = RecordMappers.create(discarded);
    RecordMapper afterPurge = RecordMappers.create(discarded.finishMigration());

    assertThat(mapper.read(writtenCents, "v1"))
        .isEqualTo(afterPurge.read(mapper.rewrite(writtenCents), "v1"))
        .isEqualTo(afterPurge.read(mapper.patch(writtenCents, "v1", Row.EMPTY, 8), "v1"))
        .isEqualTo(parseRow("{'dollars':5}"));
  }

  @Test
  void failedDownNeverServesAStoredValueIfTheEarlierPlanIsUnknown() {
    RecordMapper mapper =
        RecordMappers.create(
            storeAsEarlierRelease(
                createTransform("cents / (cents - 500)").amend(defective, 6), Map.of("cel", 2)));

    assertThatThrownBy(() -> mapper.read(mapper.patch(writtenCents, "v1", Row.EMPTY, 8), "v1"))
        .hasFieldOrPropertyWithValue("code", ErrorCode.TRANSLATION_FAILED);
    Row corrected = parseRow("{'dollars':50}");
    assertThat(mapper.read(mapper.put(writtenCents, "v1", corrected, 8), "v1"))
        .isEqualTo(corrected);
    assertThat(mapper.read(writtenCents, "v2")).isEqualTo(parseRow("{'cents':500}"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "table: accounts | table: other | change 'table' from accounts to other",
        "to: v2 | to: v3 | change 'to' from v2 to v3",
        "to: v2 | 'to: v2\ntarget_site: b' | change 'target_site' from none to b",
        "integer | double | [discount double]",
        "discount | rebate | [rebate integer]",
        "default: 10 | default: 10, nullable: false | [discount integer not null]"
      })
  void amendmentMustKeepBothShapesAndTheSite(String original, String replacement, String message) {
    Plan changed = Plan.parse("plan", ADD_DISCOUNT.text().replace(original, replacement));
    assertThatThrownBy(() -> changed.amend(ADD_DISCOUNT.attach(ACCOUNTS, 2), 3))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining(message);
  }

  @Test
  void migrationSelectsTheTranslatorVersion() {
    assertThat(deriveUnit(Map.of())).as("as release 0.1.0 stored it").isEqualTo("No 35");
    assertThat(deriveUnit(Map.of("postal-address", 2))).isEqualTo("No 35");
    assertThat(deriveUnit(Examples.SPLIT_ADDRESS.getTranslatorVersions())).isNull();
    assertThatThrownBy(() -> deriveUnit(Map.of("postal-address", 1)))
        .hasMessageContaining("version 1 of translator 'postal-address' is required");
  }

  @Test
  void planMayPinTheVersionOfATranslatorThatItUses() {
    String pin = "\ntranslator_versions: {postal-address: 2}";
    assertThat(Plan.parse("plan", Examples.SPLIT_ADDRESS.text() + pin).getTranslatorVersions())
        .containsEntry("postal-address", 2);
    assertThatThrownBy(() -> Plan.parse("plan", ADD_DISCOUNT.text() + pin))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("postal-address");
  }

  @Test
  @ExpectedFailure("cannot translate \\[cents\\]")
  void rowStaysReadableAfterAFailingAmendmentOfAnEarlierRelease() {
    Table amended = createTransform("cents / (cents - 500)").amend(defective, 6);

    assertThat(
            RecordMappers.create(storeAsEarlierRelease(amended, Map.of("cel", 2)))
                .read(writtenCents, "v1"))
        .isEqualTo(parseRow("{'dollars':50}"));
  }

  @Test
  void furtherAttemptRemembersThatAnEarlierReleaseLostAPlan() {
    Table amended = createTransform("cents / (cents - 500)").amend(defective, 6);
    Table released = storeAsEarlierRelease(amended, Map.of("cel", 2));

    // In 0.1.0, a second attempt looks like a first one.
    Table unmarked = storeAsEarlierRelease(defective, Map.of());

    assertThat(Stream.of(defective, amended, released, unmarked))
        .map(table -> createTransform("cents / (cents - 500)").amend(table, 7))
        .map(table -> table.migration().hasAllPlans())
        .containsExactly(true, true, false, false);
  }

  @Test
  void nodeThatLacksAnEarlierTranslatorUsesNoOlderPlan() {
    Migration.Attempt first = defective.migration().describeAttempt();
    Migration.Attempt missing =
        new Migration.Attempt(4, "plan", first.planText(), Map.of("cel", 99), 0);
    Table amended = createTransform("cents / (cents - 500)").amend(defective, 6);
    RecordMapper mapper =
        RecordMappers.create(replaceAttempts(amended, Map.of("cel", 2), List.of(missing, first)));

    assertThatThrownBy(() -> mapper.read(writtenCents, "v1"))
        .hasFieldOrPropertyWithValue("code", ErrorCode.TRANSLATION_FAILED);
  }

  @Test
  void attemptThatAnEarlierReleaseBeganKeepsItsConversion() {
    amendCarriedEditAsEarlierRelease("/").assertRow("v1", "{'location':'A-7/shelf 13'}");
  }

  @Test
  @ExpectedFailure("A-7/shelf 13")
  void carriedEditOutlivesAnAmendmentOfAnEarlierRelease() {
    amendCarriedEditAsEarlierRelease("-")
        .runPlan(SPLIT.formatted("/"))
        .assertRow("v1", "{'location':'A-7-shelf 13'}");
  }

  private static StoredRow amendCarriedEditAsEarlierRelease(String separator) {
    StoredRow row =
        new StoredRow(StoredRow.parseTable("location text"))
            .runPlan(SPLIT.formatted("-"))
            .putRow("v2", "{'aisle':'A-7','bin':'shelf 12'}")
            .putRow("v1", "{'location':'A-7-shelf 13'}")
            .runPlan(SPLIT.formatted(separator));
    row.setTable(storeAsEarlierRelease(row.getTable(), Map.of()));
    return row.rewriteRecord();
  }

  private static Table storeAsEarlierRelease(Table table, Map<String, Integer> translatorVersions) {
    return replaceAttempts(table, translatorVersions, List.of());
  }

  private static Table replaceAttempts(
      Table table,
      Map<String, Integer> translatorVersions,
      List<Migration.Attempt> earlierAttempts) {
    Migration current = table.migration();
    Migration migration =
        new Migration(
            "plan",
            current.planText(),
            "",
            current.attempt(),
            current.target(),
            Stage.DUAL,
            translatorVersions,
            current.floorEpoch(),
            earlierAttempts,
            0,
            false);
    return new Table(
        1,
        table.name(),
        table.key(),
        table.shape(),
        migration,
        table.retiredShapes(),
        table.nextColumnId());
  }

  private static Object deriveUnit(Map<String, Integer> translatorVersions) {
    RecordMapper mapper =
        RecordMappers.create(
            storeAsEarlierRelease(
                Examples.SPLIT_ADDRESS.attach(Examples.SHIPMENTS, 2), translatorVersions));
    Row row = Row.of("address", "2210 State Highway No 35, Wall, NJ 07719");
    return mapper.read(mapper.put(null, "v1", row, 7), "v2").get("unit");
  }

  private static Plan createTransform(String down) {
    return createPlan(
        ACCOUNTS,
        "transform: {columns: [dollars], into: [{name: cents, type: integer}], up: {cents: dollars * 100}, down: {dollars: "
            + down
            + "}}");
  }
}
