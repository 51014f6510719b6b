package io.twoshape.plan;

import static io.twoshape.plan.Examples.createMapper;
import static io.twoshape.plan.Examples.omitNulls;
import static io.twoshape.plan.Examples.parseRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twoshape.core.row.Row;
import io.twoshape.core.schema.Migration.Stage;
import io.twoshape.core.schema.RecordMapper;
import io.twoshape.core.schema.Table;
import io.twoshape.plan.input.InvalidInputException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The protection of unparsed text in the migrations that follow a contracted split. */
class InheritedConstraintsTest {
  private static final Table SPLIT =
      Examples.SPLIT_ADDRESS
          .attach(Examples.SHIPMENTS, 2)
          .withStage(Stage.CONTRACTED)
          .finishMigration();
  private static final Row UNPARSED_ROW = Row.of("address_unparsed", "ask at the gate");
  private static final byte[] UNPARSED =
      RecordMappers.create(SPLIT).put(null, "v2", UNPARSED_ROW, 1);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          rename_column: {from: region, to: state} | {'state':'ID'} | {'street':'s','city':'c'}
          drop_column: {column: country} | {'city':'c'} | {'street':'s','city':'c'}
          split_column: {column: postal_code, into: [zip5, zip4], separator: '-'} | {'zip4':'1'} | {'street':'s','city':'c'}
          split_column: {column: street, into: [house, road], separator: ' '} | {'city':'c'} | {'house':'1','city':'c'}
          merge_columns: {columns: [street, unit], into: line, separator: /} | {'line':'s'} | {'line':'s','city':'c'}
          transform: {columns: [city], into: [{name: city_id, type: integer}], up: {city_id: size(city)}, down: {city: string(city_id)}} | {'city_id':1} | {'street':'s','city_id':1}
          """)
  void unparsedTextStaysProtected(String operation, String partial, String complete) {
    Table table = attachPlan(operation);
    for (RecordMapper mapper :
        List.of(
            createMapper(table, Stage.DUAL),
            createMapper(table, Stage.CONTRACTED),
            RecordMappers.create(table.withStage(Stage.CONTRACTED).finishMigration()))) {
      assertThatThrownBy(() -> mapper.patch(UNPARSED, "v3", parseRow(partial), 2))
          .hasMessageContaining("must be null while address_unparsed has text");
      for (String row : List.of(partial, "{'status':'delivered'}")) {
        assertThatThrownBy(() -> mapper.put(UNPARSED, "v3", parseRow(row), 2))
            .hasMessageContaining("must be null while address_unparsed has text");
      }
      assertThat(mapper.read(mapper.put(UNPARSED, "v3", parseRow(complete), 2), "v3"))
          .isEqualTo(parseRow(complete));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          drop_column: {column: address_unparsed} | discard_unparsed: true
          drop_column: {column: street} | must supply it
          merge_columns: {columns: [street, address_unparsed], into: line, separator: /} | only copy
          merge_columns: {columns: [unit, notes], into: remarks, separator: /} | combine them with [notes]
          """)
  void planThatCannotKeepTheRuleIsRefused(String operation, String message) {
    assertThatThrownBy(() -> attachPlan(operation))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining(message);
  }

  @Test
  void unparsedTextNullsADroppedFieldInTheSourceShape() {
    RecordMapper mapper =
        createMapper(attachPlan("drop_column: {column: country, default: US}"), Stage.DUAL);
    byte[] structured = mapper.put(null, "v3", parseRow("{'street':'s','city':'c'}"), 1);
    assertThat(mapper.read(structured, "v2").get("country")).isEqualTo("US");
    for (byte[] previous : new byte[][] {null, structured}) {
      assertThat(omitNulls(mapper.read(mapper.put(previous, "v3", UNPARSED_ROW, 2), "v2")))
          .isEqualTo(UNPARSED_ROW);
    }
  }

  @Test
  void discardedTextStaysProtectedUntilContract() {
    Table table = attachPlan("drop_column: {column: address_unparsed, discard_unparsed: true}");
    Row city = Row.of("city", "Boise");
    assertThatThrownBy(() -> createMapper(table, Stage.DUAL).patch(UNPARSED, "v3", city, 2))
        .hasMessageContaining("replace that text in shape v2");
    RecordMapper contracted = createMapper(table, Stage.CONTRACTED);
    assertThat(contracted.read(contracted.patch(UNPARSED, "v3", city, 2), "v3")).isEqualTo(city);
  }

  private static Table attachPlan(String operation) {
    return Plan.parse(
            "next.yaml",
            "{name: next, table: shipments, from: v2, to: v3, operations: [%s]}"
                .formatted(operation))
        .attach(SPLIT, 9);
  }
}
