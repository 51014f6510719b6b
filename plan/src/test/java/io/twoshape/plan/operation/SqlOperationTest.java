package io.twoshape.plan.operation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twoshape.plan.Access;
import io.twoshape.plan.Plan;
import io.twoshape.plan.input.InvalidInputException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SqlOperationTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          change_type: {column: a}                                              | missing key 'sql_type'
          change_type: {column: a, sql_type: date, time_zone: EST}              | must be UTC or a name
          change_type: {column: a, sql_type: int, null_value: 0, nullable: yes} | cannot be combined
          set_not_null: {column: a, to: b}                                      | key 'to'
          set_primary_key: {columns: [a, a]}                                    | none twice
          rename_table: {to: sales.u}                                           | no schema
          rename_table: {to: u}, rename_table: {to: w}                          | only once
          replace_dependents: {sql: DROP VIEW v}                                | requires a name
          drop_column: {column: a, default: 1, keep_default: true}              | cannot be combined
          add_index: {name: i, definition: (a)}, add_constraint: {name: i, definition: UNIQUE (a)} | duplicate name
          """)
  void invalidOperationIsRefusedWithItsCause(String operations, String cause) {
    assertThatThrownBy(() -> parsePlan(operations))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining(cause);
  }

  @Test
  void planWithoutAColumnChangeNeedsNoView() {
    assertThat(parsePlan("set_not_null: {column: a}").access()).isEqualTo(Access.TABLE);
    assertThat(parsePlan("rename_table: {to: u}, drop_column: {column: a}").access())
        .isEqualTo(Access.TABLE);
    assertThat(parsePlan("set_not_null: {column: a, null_value: 0}").access())
        .isEqualTo(Access.VIEW);
  }

  private static Plan parsePlan(String operations) {
    return Plan.parse(
        "plan.yaml", "name: p\ntable: t\nfrom: v1\nto: v2\noperations: [" + operations + "]");
  }
}
