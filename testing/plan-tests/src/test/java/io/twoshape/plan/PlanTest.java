package io.twoshape.plan;

import static io.twoshape.plan.Examples.CUSTOMERS;
import static io.twoshape.plan.Examples.SHIPMENTS;
import static io.twoshape.plan.Examples.SPLIT_ADDRESS;
import static io.twoshape.plan.Examples.createPlan;
import static io.twoshape.plan.Examples.parseRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twoshape.core.row.Row;
import io.twoshape.core.schema.Migration.Stage;
import io.twoshape.core.schema.Table;
import io.twoshape.plan.input.InvalidInputException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlanTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      table: shipments | table: shipment  | 2: unknown table 'shipment'; did you mean 'shipments'?
      from: v1         | from: v0         | 3: 'from' is v0, but table shipments has shape v1
      to: v2           | to: v1           | 4: 'to' must differ
      site: b          | site: c          | 5: 'target_site': unknown value 'c'; expected one of: a, b
      split_column     | split_colum      | 7: unknown key 'split_colum'; did you mean 'split_column'?
      column: address  | column: adress   | 8: unknown column 'adress'; did you mean 'address'?
      column: address  | column: id       | 8: a plan cannot change the key
      column: address  | column: weight_grams | 8: column 'weight_grams' has type integer
      street, unit     | unit, street     | 9: 'into' must name one column for each field
      street, unit     | street           | 9: 'into' must name one column for each field
      street           | status           | 9: duplicate column 'status'
      address_unparsed | city             | 10: duplicate column 'city'
      postal-address   | postal           | 11: unknown translator 'postal'
      """)
  void refusesDefectAtItsLine(String original, String replacement, String expected) {
    String text = SPLIT_ADDRESS.text().replace(original, replacement);
    assertThatThrownBy(() -> Plan.parse("plan.yaml", text).attach(SHIPMENTS, 2))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageStartingWith("plan.yaml:" + expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      add_column: {column: tier, type: text, nullable: false} | 'default' is required
      add_column: {column: tier, type: integer, default: low} | must be a 64-bit integer
      add_column: {column: tier, type: integer, old_shape_value: low} | invalid 'old_shape_value'
      drop_column: {column: first_name}                       | 'default' is required
      merge_columns: {columns: [fax, fax], into: x, separator: x} | already the input
      split_column: {column: fax, into: [a, b]}               | either 'translator' or 'separator'
      transform: {columns: [fax], into: [{name: n, type: integer}], up: {n: size(mail)}, down: {fax: string(n)}} | undeclared reference to 'mail'
      transform: {columns: [fax], into: [{name: n, type: integer}], up: {n: fax}, down: {fax: string(n)}}        | invalid expression for 'n'
      transform: {columns: [fax], into: [{name: n, type: integer}], up: {n: size(fax)}, down: {}}                | missing key 'fax'
      transform: {columns: [balance], into: [{name: n, type: double}], up: {n: balance * 2}, down: {balance: n}} | no matching overload
      """)
  void refusesInvalidOperation(String operation, String expected) {
    assertThatThrownBy(() -> createPlan(CUSTOMERS, operation).attach(CUSTOMERS, 2))
        .hasMessageStartingWith("plan.yaml:6: ")
        .hasMessageContaining(expected);
  }

  @Test
  void expressionsCanTestAndReturnNull() {
    Plan plan =
        createPlan(
                CUSTOMERS,
                """
        transform:
            columns: [fax, mail]
            into: [{name: number, type: integer}]
            up: {number: "fax != null && fax.matches('^[0-9]+$') ? dyn(int(fax)) : null"}
            down: {fax: string(number), mail: "null"}
        """)
            .bindTable(CUSTOMERS);
    assertThat(plan.translateUp(Row.of("fax", "12"))).isEqualTo(Row.of("number", 12));
    assertThat(plan.translateUp(Row.of("mail", "x"))).isEqualTo(Row.of("number", null));
    assertThatThrownBy(() -> plan.translateUp(Row.of("fax", "9".repeat(30))))
        .hasMessageContaining("'number' failed")
        .hasMessageNotContaining("999");
  }

  @Test
  void secondAttemptMustKeepColumnsThatClientsWrote() {
    Table expanded = SPLIT_ADDRESS.attach(SHIPMENTS, 2);
    Table retained = expanded.withStage(Stage.RETAINED);
    Plan other =
        createPlan(
            SHIPMENTS, "split_column: {column: address, into: [street, city], separator: ','}");

    assertThat(SPLIT_ADDRESS.attach(retained, 5).migration().target())
        .isEqualTo(expanded.migration().target());
    assertThatThrownBy(() -> other.attach(expanded, 5))
        .hasMessageContaining("already being migrated");
    assertThatThrownBy(() -> other.attach(retained, 5))
        .hasMessageContaining("would lose what clients wrote");
    Table afterDiscard = other.attach(expanded.withStage(Stage.DISCARDED), 5);
    assertThat(afterDiscard.migration().target().findColumn("street").id())
        .isEqualTo(expanded.nextColumnId());
  }

  @Test
  void contractedShapeNameCannotBeReused() {
    Table contracted = SPLIT_ADDRESS.attach(SHIPMENTS, 2).withStage(Stage.CONTRACTED);
    Plan back =
        Plan.parse(
            "plan.yaml",
            "{name: back, table: shipments, from: v2, to: v1, operations: [drop_column: {column: notes}]}");
    assertThatThrownBy(() -> back.attach(contracted, 9))
        .hasMessageContaining("shape v1 was retired");
  }

  @Test
  void reportsTranslatorVersions() {
    assertThat(Translators.getVersions())
        .containsEntry("range", List.of(7))
        .containsKey("postal-address");
    assertThat(SPLIT_ADDRESS.getTranslatorVersions()).containsOnlyKeys("postal-address");
  }

  @Test
  void customerExamplesMigrateTwice() {
    Table table = CUSTOMERS;
    byte[] record =
        RecordMappers.create(table)
            .put(
                null,
                "v1",
                parseRow(
                    "{'first_name':'Ann','last_name':'Lee','mail':'a@b.c','fax':'1','balance':19.99,'newsletter':'Y'}"),
                1);
    long attempt = 1;
    for (String file : List.of("customers-v2.yaml", "customers-v3.yaml")) {
      table = Plan.load(Examples.resolvePath(file)).attach(table, ++attempt);
      record = RecordMappers.create(table).rewrite(record);
      table = table.withStage(Stage.CONTRACTED);
      record = RecordMappers.create(table).rewrite(record);
    }
    assertThat(table.finishMigration().retiredShapes()).containsExactly("v1", "v2");
    assertThat(RecordMappers.create(table).read(record, "v3"))
        .isEqualTo(
            parseRow(
                "{'full_name':'Ann Lee','email_user':'a','email_domain':'b.c','balance_cents':1999,'newsletter':true,'tier':'standard'}"));
  }

  @Test
  void schemaFileNumbersTablesAndRefusesDuplicates() {
    String table =
        "- {table: %s, shape: v1, key: {name: id, type: text}, columns: [{name: %s, type: text}]}\n";
    String first = "tables:\n" + table.formatted("a", "x");
    assertThat(SchemaFile.parse("s.yaml", first + table.formatted("b", "x")))
        .extracting(Table::id)
        .containsExactly(1, 2);
    assertThatThrownBy(() -> SchemaFile.parse("s.yaml", first + table.formatted("a", "x")))
        .hasMessage("s.yaml:3: duplicate table 'a'");
    assertThatThrownBy(() -> SchemaFile.parse("s.yaml", first + table.formatted("b", "ID")))
        .hasMessage("s.yaml:3: duplicate column 'ID'");
  }
}
