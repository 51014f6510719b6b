package io.twoshape.storedriver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twoshape.core.epoch.Epoch;
import io.twoshape.plan.TableDeclarations;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The keys of a plan that only PostgreSQL needs. */
class PlanKeysTest {
  private static final String PLAN =
      "name: p\ntable: t\nfrom: v1\nto: v2\noperations: [drop_column: {column: a}]\n";

  private final LinkedCluster cluster = new LinkedCluster(6, 6);
  private final StoreDriver driver =
      new StoreDriver(
          cluster.leader.driver(),
          cluster.leader.driver(),
          cluster.leader.process().getLoop(),
          new StoreDriver.Settings(Duration.ofSeconds(1), Duration.ofSeconds(60)));

  @Test
  void accessIsAcceptedAndEachDeclarationIsRefusedByName() {
    assertThat(driver.inspectPlan("plan.yaml", PLAN + "access: table", Epoch.INITIAL)).isEmpty();
    assertThat(TableDeclarations.KEYS)
        .isNotEmpty()
        .allSatisfy(
            key ->
                assertThatThrownBy(
                        () -> driver.inspectPlan("plan.yaml", PLAN + key + ": []", Epoch.INITIAL))
                    .hasMessageContaining("only PostgreSQL supports '" + key + "'"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "change_type: {column: a, sql_type: uuid}",
        "set_not_null: {column: a}",
        "set_not_null: {column: a, null_value: x}",
        "add_index: {name: i, definition: (a)}",
        "add_constraint: {name: c, definition: UNIQUE (a)}",
        "set_primary_key: {columns: [a]}",
        "widen_integer: {column: a}",
        "rename_table: {to: u}",
        "replace_dependents: {views: [v]}"
      })
  void eachSqlOperationIsRefusedByName(String operation) {
    String plan = PLAN.replace("drop_column: {column: a}", operation);
    assertThatThrownBy(() -> driver.inspectPlan("plan.yaml", plan, Epoch.INITIAL))
        .hasMessageContaining(
            "only PostgreSQL supports '%s'", operation.substring(0, operation.indexOf(':')));
  }
}
