package io.twoshape.plan;

import static io.twoshape.plan.StoredRow.parseTable;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.Row;
import io.twoshape.core.row.RowProblem;
import io.twoshape.core.schema.Migration.Stage;
import io.twoshape.expectedfailure.ExpectedFailure;
import io.twoshape.plan.input.InvalidInputException;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No write of another column, amendment, second attempt or discard replaces a written value. */
class WrittenValuesTest {
  private static final String SPLIT =
      "split_column: {column: location, into: [aisle, bin], separator: '-'}";
  private static final String ADD = "add_column: {column: contact, type: text, default: never}";
  private static final String CENTS =
      "transform: {columns: [dollars], into: [{name: cents, type: integer}], up: {cents: dollars * 100}, down: {dollars: cents / 10}}";
  private static final String SIZES =
      "transform: {columns: [kg, cm], into: [{name: g, type: integer}, {name: mm, type: integer}], up: {g: 'kg != null && kg >= 0 ? dyn(kg * 1000) : null', mm: 'cm != null ? int(cm) * 10 : 0'}, down: {kg: 'g != null ? dyn(g / 1000) : null', cm: string(mm / 10)}}";
  private static final String GROSS_WEIGHT =
      "transform: {columns: [net, tare], into: [{name: net_g, type: integer}, {name: gross_g, type: integer}], up: {net_g: net * 1000, gross_g: (net + tare) * 1000}, down: {net: net_g / 1000, tare: (gross_g - net_g) / 1000}}";
  private static final String TWO_COPIES =
      "transform: {columns: [body], into: [{name: raw, type: text}, {name: search, type: text}], up: {raw: body, search: body.lowerAscii()}, down: {body: raw}}";

  @ParameterizedTest
  @CsvSource({"nullable: false", "default: fresh"})
  void rowOfTheOldShapeGetsTheOldShapeValue(String option) {
    new StoredRow(parseTable("weight integer"))
        .runPlan("add_column: {column: tier, type: text, old_shape_value: legacy, " + option + "}")
        .putRow("v1", "{'weight':1}")
        .finishMigration(Stage.CONTRACTED)
        .assertRow("v2", "{'weight':1,'tier':'legacy'}");
  }

  @Test
  void sourceWriteKeepsAnIndependentTargetValue() {
    new StoredRow(parseTable("weight integer, length integer"))
        .runPlan(
            "transform: {columns: [weight, length], into: [{name: g, type: integer}, {name: mm, type: integer}], up: {g: weight * 1000, mm: length * 1000}, down: {weight: g / 1000, length: mm / 1000}}")
        .putRow("v2", "{'g':1750,'mm':2000}")
        .patchRow("v1", "{'length':3}")
        .finishMigration(Stage.CONTRACTED)
        .assertRow("v2", "{'g':1750,'mm':3000}");
  }

  @Test
  void targetWriteKeepsAnIndependentLossyValueAndItsReport() {
    String transform =
        "transform: {columns: [price, tax], into: [{name: p, type: integer}, {name: t, type: integer}], up: {p: int(price * 100.0), t: int(tax * 100.0)}, down: {price: double(p) / 100.0, tax: double(t) / 100.0}}";
    StoredRow row =
        new StoredRow(parseTable("price double, tax double"))
            .putRow("v1", "{'price':19.99,'tax':1.5}")
            .runPlan(transform)
            .patchRow("v2", "{'t':175}")
            .assertRow("v1", "{'price':19.99,'tax':1.75}");
    assertThat(row.findProblem(RowProblem.LOSSY)).contains("19.98");

    row.runPlan(transform.replace("int(price * 100.0)", "int(math.round(price * 100.0))"))
        .assertRow("v2", "{'p':1999,'t':175}")
        .finishMigration(Stage.DISCARDED)
        .assertRow("v1", "{'price':19.99,'tax':1.75}");
  }

  @Test
  void writeThatCannotKeepAnIndependentValueIsRefusedWhileBothShapesAreWritable() {
    StoredRow row =
        new StoredRow(parseTable("net integer, tare integer"))
            .runPlan(GROSS_WEIGHT)
            .putRow("v2", "{'net_g':1750,'gross_g':2750}");

    assertThatThrownBy(() -> row.patchRow("v1", "{'tare':2}"))
        .hasMessageContaining("change all of these columns at once");
    row.enterStage(Stage.RETAINED)
        .patchRow("v1", "{'tare':2}")
        .assertRow("v1", "{'net':1,'tare':2}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {"v1 | {'cm':'30'}", "v2 | {'mm':300}"})
  void correctionOfAFailedRowAppliesTheAmendmentToItsOtherColumns(String shape, String patch) {
    new StoredRow(parseTable("kg integer, cm text"))
        .runPlan(SIZES.replace("1000", "100").replace("int(cm)", "size(cm)"))
        .putRow("v1", "{'kg':5,'cm':'long'}")
        .runPlan(SIZES)
        .patchRow(shape, patch)
        .assertRow("v1", "{'kg':5,'cm':'30'}")
        .assertRow("v2", "{'g':5000,'mm':300}");
  }

  @Test
  void correctingSaveIsRefusedIfAValueWouldNotReadBack() {
    StoredRow row =
        new StoredRow(parseTable("kg integer, cm text"))
            .runPlan(SIZES.replace("1000", "100").replace("int(cm)", "size(cm)"))
            .putRow("v1", "{'kg':5,'cm':'long'}")
            .runPlan(SIZES)
            .assertRow("v2", "{'g':500,'mm':40}");

    assertThatThrownBy(() -> row.putRow("v2", "{'g':500,'mm':300}"))
        .hasMessageContaining("another value for column 'g'");
    row.putRow("v2", "{'g':5000,'mm':300}").assertRow("v1", "{'kg':5,'cm':'30'}");
  }

  @Test
  void correctingSaveAfterARollbackReadsBack() {
    new StoredRow(parseTable("kg integer, cm text"))
        .runPlan(SIZES.replace("1000", "100"))
        .putRow("v2", "{'g':5000,'mm':0}")
        .runPlan(SIZES.replace("mm / 10", "mm * mm / mm / 10"))
        .enterStage(Stage.RETAINED)
        .assertRow("v1", "{'kg':50,'cm':'0'}")
        .putRow("v1", "{'kg':50,'cm':'30'}")
        .assertRow("v1", "{'kg':50,'cm':'30'}")
        .assertRow("v2", "{'g':5000,'mm':300}");
  }

  @Test
  void untranslatableValueBesideAWrittenNullCanBeCorrected() {
    new StoredRow(parseTable("kg integer, cm text"))
        .runPlan(SIZES)
        .putRow("v2", "{'g':null,'mm':300}")
        .enterStage(Stage.RETAINED)
        .patchRow("v1", "{'cm':'30 cm'}")
        .patchRow("v1", "{'cm':'31'}")
        .assertRow("v2", "{'g':null,'mm':310}");
  }

  @Test
  void conflictingWriteAfterARollbackKeepsAnIndependentValue() {
    StoredRow row =
        new StoredRow(parseTable("net integer, tare integer"))
            .runPlan(GROSS_WEIGHT)
            .putRow("v2", "{'net_g':1750,'gross_g':2750}")
            .enterStage(Stage.RETAINED)
            .patchRow("v1", "{'tare':2}");

    assertThat(row.readRow("v2").get("net_g")).isEqualTo(1750L);
    assertThat(row.findProblem(RowProblem.FAILED)).contains("disagree");
    row.finishMigration(Stage.DISCARDED).assertRow("v1", "{'net':1,'tare':2}");
  }

  @Test
  @ExpectedFailure("disagree")
  void shapesAgreeAfterAConflictingWriteAfterARollback() {
    StoredRow row =
        new StoredRow(parseTable("net integer, tare integer"))
            .runPlan(GROSS_WEIGHT)
            .putRow("v2", "{'net_g':1750,'gross_g':2750}")
            .enterStage(Stage.RETAINED)
            .patchRow("v1", "{'tare':2}");

    assertThat(row.findProblem(RowProblem.FAILED)).isNull();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "v2 | {'gross_g':4750} | {'net':1,'tare':3,'note':'a'} | 1750",
        "v2 | {'net_g':1000}   | {'net':1,'tare':3,'note':'a'} | 1000",
        "v1 | {'net':2}        | {'net':2,'tare':3,'note':'a'} | 2000"
      })
  void conflictOutlastsOtherWritesAndAttemptsUntilItIsCorrected(
      String shape, String correction, String expectedSource, long expectedNet) {
    StoredRow row =
        new StoredRow(parseTable("net integer, tare integer, note text"))
            .runPlan(GROSS_WEIGHT)
            .putRow("v2", "{'net_g':1750,'gross_g':2750}")
            .enterStage(Stage.EXPANDED)
            .putRow("v1", "{'net':1,'tare':2}")
            .enterStage(Stage.RETAINED)
            .runPlan(GROSS_WEIGHT.replace("(net + tare)", "(net + 4 / (tare - 2))"))
            .assertRow("v2", "{'net_g':1750,'gross_g':3000}")
            .runPlan(GROSS_WEIGHT)
            .putRow("v2", "{'net_g':1750,'gross_g':3000,'note':'a'}")
            .assertRow("v1", "{'net':1,'tare':2,'note':'a'}")
            .patchRow("v1", "{'tare':3}")
            .assertRow("v2", "{'net_g':1750,'gross_g':4000,'note':'a'}");
    assertThat(row.findProblem(RowProblem.FAILED)).contains("disagree");

    row.patchRow(shape, correction).assertRow("v1", expectedSource);

    assertThat(row.findProblem(RowProblem.FAILED)).isNull();
    assertThat(row.readRow("v2").get("net_g")).isEqualTo(expectedNet);
  }

  @Test
  void secondAttemptCannotDeriveARenamedColumn() {
    StoredRow row =
        new StoredRow(parseTable("dollars integer"))
            .runPlan("rename_column: {from: dollars, to: cents}")
            .putRow("v2", "{'cents':550}")
            .enterStage(Stage.RETAINED);

    assertThatThrownBy(() -> row.runPlan(CENTS))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("would change what clients wrote to column cents");
    row.runPlan("rename_column: {from: dollars, to: amount}")
        .assertRow("v2", "{'amount':550}")
        .enterStage(Stage.RETAINED);
    assertThatThrownBy(() -> row.runPlan(CENTS)).hasMessageContaining("wrote to column cents");
  }

  @Test
  void secondAttemptCannotLeaveARenamedColumnsNameToAnUntouchedColumn() {
    StoredRow row =
        new StoredRow(parseTable("address text, delivery text, dollars integer"))
            .runPlan(
                "rename_column: {from: address, to: billing}",
                "rename_column: {from: delivery, to: address}")
            .putRow("v2", "{'address':'dock','billing':'office'}")
            .enterStage(Stage.RETAINED);

    assertThatThrownBy(() -> row.runPlan(CENTS)).hasMessageContaining("wrote to column address");
  }

  @Test
  void untranslatableWriteAfterARollbackKeepsAnIndependentValue() {
    new StoredRow(parseTable("kg integer, cm text"))
        .runPlan(SIZES)
        .putRow("v2", "{'g':1750,'mm':200}")
        .enterStage(Stage.EXPANDED)
        .patchRow("v1", "{'cm':''}")
        .putRow("v1", "{'kg':1,'cm':''}")
        .assertRow("v1", "{'kg':1,'cm':''}")
        .patchRow("v1", "{'cm':'30'}")
        .assertRow("v2", "{'g':1750,'mm':300}");
  }

  @Test
  void patchThatLeavesAShapeAllNullKeepsAnIndependentValue() {
    new StoredRow(parseTable("kg integer, cm text"))
        .runPlan(SIZES)
        .putRow("v1", "{'kg':-2,'cm':'20'}")
        .patchRow("v2", "{'mm':null}")
        .assertRow("v1", "{'kg':-2,'cm':null}")
        .putRow("v1", "{'kg':2,'cm':'1'}")
        .patchRow("v1", "{'cm':null}")
        .patchRow("v2", "{'g':null}")
        .runPlan(SIZES)
        .assertRow("v2", "{'g':null,'mm':0}")
        .putRow("v2", "{'mm':20}")
        .assertRow("v2", "{'mm':20}");
  }

  @Test
  void replacedPlanDoesNotTranslateALaterWrite() {
    StoredRow row =
        new StoredRow(parseTable("dollars integer"))
            .runPlan(CENTS)
            .runPlan(CENTS.replace("dollars * 100", "int(uint(dollars))"))
            .enterStage(Stage.EXPANDED)
            .putRow("v1", "{'dollars':-5}");

    assertThatThrownBy(() -> row.readRow("v2"))
        .hasFieldOrPropertyWithValue("code", ErrorCode.TRANSLATION_FAILED);
    row.runPlan(CENTS).assertRow("v2", "{'cents':-500}");
  }

  @Test
  void valueThatOnlyAnAmendmentTranslatedStaysReadable() {
    String failing = CENTS.replace("dollars * 100", "int(uint(dollars))");
    new StoredRow(parseTable("dollars integer, note text"))
        .runPlan(failing)
        .enterStage(Stage.EXPANDED)
        .putRow("v1", "{'dollars':-5}")
        .patchRow("v1", "{'note':'a'}")
        .runPlan(CENTS)
        .runPlan(failing)
        .assertRow("v2", "{'cents':-500,'note':'a'}")
        .patchRow("v2", "{'note':'b'}")
        .assertRow("v2", "{'cents':-500,'note':'b'}");
  }

  @Test
  void saveThatOmitsAWrittenNullKeepsItForLaterAmendments() {
    String transform =
        "transform: {columns: [a, b], into: [{name: x, type: integer}, {name: y, type: integer}], up: {x: '%s', y: '%s'}, down: {a: '%s', b: '%s'}}";
    String independent = transform.formatted("a == null ? 0 : a", "b", "x", "y");
    new StoredRow(parseTable("a integer, b integer"))
        .runPlan(independent)
        .putRow("v2", "{'x':1,'y':2}")
        .patchRow("v1", "{'a':null}")
        .runPlan(
            transform.formatted(
                "a == null || b < 0 ? 0 : a",
                "a != null && a < 0 ? 0 : b",
                "y < 0 ? 0 : x",
                "x < 0 ? 0 : y"))
        .putRow("v1", "{'b':2}")
        .runPlan(independent)
        .assertRow("v1", "{'b':2}");
  }

  @Test
  void valuesThatShareAUnitAreDerivedTogether() {
    new StoredRow(parseTable("width integer, height integer, scale integer"))
        .putRow("v1", "{'width':2,'height':3,'scale':10}")
        .runPlan(
            "transform: {columns: [width, height, scale], into: [{name: w, type: integer}, {name: h, type: integer}], up: {w: width * scale, h: height * scale}, down: {width: w, height: h, scale: '1'}}")
        .patchRow("v2", "{'w':25}")
        .assertRow("v1", "{'width':25,'height':30,'scale':1}");
  }

  @Test
  void amendmentKeepsTheTextOfACarriedEdit() {
    new StoredRow(parseTable("location text"))
        .runPlan(SPLIT)
        .putRow("v2", "{'aisle':'A-7','bin':'shelf 12'}")
        .putRow("v1", "{'location':'A-7-shelf 13'}")
        .runPlan(SPLIT)
        .rewriteRecord()
        .assertRow("v2", "{'aisle':'A-7','bin':'shelf 13'}")
        .runPlan(SPLIT.replace("'-'", "'/'"))
        .assertRow("v2", "{'aisle':'A-7-shelf 13','bin':null}")
        .finishMigration(Stage.DISCARDED)
        .assertRow("v1", "{'location':'A-7-shelf 13'}");
  }

  @Test
  void amendmentKeepsAPatchThatEqualledTheDefault() {
    new StoredRow(parseTable("name text"))
        .putRow("v1", "{}")
        .runPlan(ADD)
        .patchRow("v2", "{'contact':'never'}")
        .runPlan(ADD.replace("never", "weekly"))
        .assertRow("v2", "{'contact':'never'}");
  }

  @Test
  void amendmentKeepsARemovalThatRelease010StoredWithoutATombstone() {
    new StoredRow(parseTable("name text"))
        .runPlan(ADD)
        // Version 1, format 1, attempt 2, and the cell of the name "A".
        .setRecord(HexFormat.of().parseHex("010102020241"))
        .assertRow("v2", "{'name':'A'}")
        .runPlan(ADD)
        .runPlan(ADD)
        .assertRow("v2", "{'name':'A'}")
        .rewriteRecord()
        .runPlan(ADD)
        .assertRow("v2", "{'name':'A'}");
  }

  @Test
  void secondAttemptCannotAddAnOutput() {
    StoredRow row =
        new StoredRow(parseTable("location text")).runPlan(SPLIT).enterStage(Stage.RETAINED);

    assertThatThrownBy(() -> row.runPlan(SPLIT.replace("bin]", "bin, level]")))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("no other output");
  }

  @Test
  void amendmentWhoseDownFailsChangesNoValueEvenInADiscard() {
    StoredRow row =
        new StoredRow(parseTable("dollars integer, note text"))
            .runPlan(CENTS)
            .putRow("v2", "{'cents':550}")
            .runPlan(CENTS.replace("/ 10", "/ 100"))
            .runPlan(CENTS.replace("/ 10", "/ (cents - 550)"))
            .assertRow("v1", "{'dollars':5}");
    assertThat(row.findProblem(RowProblem.FAILED)).contains("cannot translate [cents]");
    row.enterStage(Stage.DISCARDED).assertRow("v1", "{'dollars':5}");

    row.enterStage(Stage.DUAL)
        .putRow("v1", "{'dollars':5,'note':'saved'}")
        .patchRow("v2", "{'note':'patched'}")
        .assertRow("v2", "{'cents':550,'note':'patched'}");
    assertThat(row.findProblem(RowProblem.FAILED)).isNotNull();
    assertThat(row.patchRow("v2", "{'cents':600}").findProblem(RowProblem.FAILED)).isNull();
  }

  @Test
  void amendmentWhoseUpFailsLeavesTheNewShapeReadable() {
    StoredRow row =
        new StoredRow(parseTable("dollars integer"))
            .putRow("v1", "{'dollars':-5}")
            .runPlan(CENTS)
            .runPlan(CENTS.replace("dollars * 100", "int(uint(dollars))"))
            .assertRow("v2", "{'cents':-500}");

    assertThat(row.findProblem(RowProblem.FAILED)).contains("cannot translate [dollars]");
    assertThatThrownBy(() -> row.patchRow("v1", "{'dollars':-6}"))
        .hasFieldOrPropertyWithValue("code", ErrorCode.TRANSLATION_FAILED);
  }

  @Test
  @ExpectedFailure("cannot translate \\[dollars\\]")
  void rowThatNoPlanTranslatesIsReadableInTheNewShape() {
    StoredRow row =
        new StoredRow(parseTable("dollars integer, note text"))
            .putRow("v1", "{'dollars':-5,'note':'refund'}")
            .runPlan(CENTS.replace("dollars * 100", "int(uint(dollars))"));

    assertThat(row.readRow("v2").get("note")).isEqualTo("refund");
  }

  @Test
  void rowThatThePlanMakesTooLargeIsReportedAndStaysWritable() {
    Row large = Row.of("body", "A".repeat(140_000));
    StoredRow row =
        new StoredRow(parseTable("body text, status text"))
            .writeRow("v1", large, true)
            .runPlan(TWO_COPIES);

    assertThat(row.findProblem(RowProblem.FAILED)).contains("exceeds the limit");
    assertThat(row.patchRow("v2", "{'status':'old'}").readRow("v1").get("status")).isEqualTo("old");
    assertThat(row.patchRow("v1", "{'body':'A'}").findProblem(RowProblem.FAILED)).isNull();
    assertThatThrownBy(() -> row.writeRow("v1", large, false))
        .hasMessageContaining("exceeds the limit of 262144 bytes in shape v2");
  }
}
