package io.twoshape.plan;

import static io.twoshape.plan.Examples.createMapper;
import static io.twoshape.plan.Examples.createPlan;
import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.row.Row;
import io.twoshape.core.row.RowProblem;
import io.twoshape.core.schema.Migration.Stage;
import io.twoshape.core.schema.RecordMapper;
import io.twoshape.core.schema.Table;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LossyRowsTest {
  private static final Map<String, String> OPERATIONS =
      Map.of(
          "integer",
          "transform: {columns: [a], into: [{name: a, type: integer}], up: {a: int(a)}, down: {a: string(a)}}",
          "truncate",
          "transform: {columns: [x], into: [{name: x, type: integer}], up: {x: int(x * 100.0)}, down: {x: double(x) / 100.0}}",
          "round",
          "transform: {columns: [x], into: [{name: x, type: integer}], up: {x: int(math.round(x * 100.0))}, down: {x: double(x) / 100.0}}",
          "divide",
          "transform: {columns: [a], into: [{name: a, type: integer}], up: {a: int(a)}, down: {a: string(a * a / a)}}",
          "merge",
          "merge_columns: {columns: [a, b], into: c, separator: ' '}",
          "required",
          "merge_columns: {columns: [r, b], into: c, separator: ' '}",
          "split",
          "split_column: {column: a, into: [c, d], separator: ' '}",
          "range",
          "split_column: {column: a, into: [low, high], unparsed: c, translator: range}",
          "drop",
          "drop_column: {column: a}",
          "add",
          "add_column: {column: c, type: text, default: added}");
  private static final Table TABLE =
      SchemaFile.parse(
              "schema",
              "{table: t, shape: v1, key: {name: id, type: text}, columns: [{name: a, type: text}, {name: b, type: text}, {name: x, type: double}, {name: r, type: text, nullable: false}]}")
          .getFirst();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      integer  | {'a':'420'}                |
      integer  | {'a':null}                 |
      integer  | {}                         |
      integer  | {'a':'00420'}              | {'a':'00420'} is recovered as {'a':'420'}
      truncate | {'x':19.99}                | {'x':19.99} is recovered as {'x':19.98}
      round    | {'x':19.99}                |
      round    | {'x':-0.0}                 |
      round    | {'x':0.001}                | {'x':0.001} is recovered as {'x':0.0}
      divide   | {'a':'0'}                  | cannot translate [a] to [a]
      merge    | {'a':'Ann','b':'de la Rue'} |
      merge    | {'a':'Mary Ann','b':'Lee'} | {'a':'Mary Ann'} is recovered as {'a':'Mary'}
      merge    | {'b':'Lee'}                | {'a':null} is recovered as {'a':'Lee'}
      required | {'r':'Amara'}              |
          required | {'r':'Amara','b':''}       |
          split    | {'a':' two  spaces '}      |
      range    | {'a':'1..2'}               |
      range    | {'a':'unparsed'}           |
      range    | {'a':' 1..2 '}             |
      range    | {'a':'1..2#remark'}        | {'a':'1..2#remark'} is recovered as {'a':'1..2'}
      drop     | {'a':'dropped'}            |
      add      | {'a':'kept'}               |
      """)
  void findsTheSameLossBeforeAndAfterConversion(String operation, String row, String expectedLoss) {
    RecordMapper dual = createDualMapper(operation);
    byte[] unconverted = RecordMappers.create(TABLE).put(null, "v1", createRow(row), 1);

    String loss = dual.findLoss(ByteSlice.of(dual.put(null, "v1", createRow(row), 1)));

    assertThat(dual.findProblem(unconverted, RowProblem.LOSSY)).isEqualTo(loss);
    if (expectedLoss == null) {
      assertThat(loss).isNull();
    } else {
      assertThat(loss).startsWith(expectedLoss.replace('\'', '"'));
    }
  }

  @Test
  void onlyAChangeOfTheNewValueEndsTheLoss() {
    RecordMapper dual = createDualMapper("integer");
    byte[] lossy = dual.put(null, "v1", createRow("{'a':'00420'}"), 1);

    byte[] saved = dual.put(lossy, "v2", createRow("{'a':420,'b':'other'}"), 2);
    byte[] changed = dual.patch(lossy, "v2", createRow("{'a':421}"), 2);

    assertThat(dual.findLoss(ByteSlice.of(saved))).contains("00420");
    assertThat(dual.findLoss(ByteSlice.of(changed))).isNull();
  }

  /** Parses a row, and supplies the required column if it is missing. */
  private static Row createRow(String json) {
    Row row = Examples.parseRow(json);
    return row.contains("r") ? row : row.toBuilder().set("r", "").build();
  }

  private static RecordMapper createDualMapper(String operation) {
    return createMapper(createPlan(TABLE, OPERATIONS.get(operation)).attach(TABLE, 2), Stage.DUAL);
  }
}
