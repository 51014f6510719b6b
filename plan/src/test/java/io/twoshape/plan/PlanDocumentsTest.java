package io.twoshape.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import org.junit.jupiter.api.Test;

final class PlanDocumentsTest {
  private static final String PLAN =
      """
      name: change
      from: v1
      to: v2
      tables:
        - {table: t, operations: [drop_column: {column: a}]}
        - {table: u, to: v3, access: table, operations: [drop_column: {column: b}]}
      """;

  @Test
  void itemOverridesTheDefaults() {
    assertThat(Plan.parseTables("plan.yaml", PLAN))
        .extracting(Plan::name, Plan::table, Plan::from, Plan::to, Plan::access)
        .containsExactly(
            tuple("change", "t", "v1", "v2", Access.VIEW),
            tuple("change", "u", "v1", "v3", Access.TABLE));
  }

  @Test
  void errorsNameTheLine() {
    assertRefused(PLAN.replace("table: u", "table: t"), 6, "table t is listed twice");
    assertRefused(PLAN + "table: w", 7, "'table' belongs in an item");
    assertRefused(PLAN + "  - {table: w}", 7, "table w requires 'operations'");
    assertRefused(PLAN.replace("access: table", "target_site: b"), 6, "target_site");
    assertRefused("{name: change, tables: []}", 1, "at least one table");
  }

  @Test
  void callerWithOneTableRefusesSeveral() {
    assertThatThrownBy(() -> Plan.parse("plan.yaml", PLAN))
        .hasMessageContaining("only PostgreSQL supports several 'tables'");
  }

  private static void assertRefused(String plan, int line, String expectedMessage) {
    assertThatThrownBy(() -> Plan.parseTables("plan.yaml", plan))
        .hasMessageContainingAll("plan.yaml:" + line, expectedMessage);
  }
}
