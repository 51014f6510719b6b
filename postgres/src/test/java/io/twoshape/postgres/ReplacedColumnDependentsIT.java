package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.epoch.Phase;
import org.junit.jupiter.api.Test;

/** Only the application's objects that depend on a replaced column block a plan. */
final class ReplacedColumnDependentsIT extends ShapeFixture {
  ReplacedColumnDependentsIT() throws Exception {}

  @Test
  void applicationViewInTheNewSchemaIsADependent() {
    migrateTo(Phase.EXPAND, WEIGHT_TABLE, GRAMS_PLAN);
    shard.rollBackTo(Phase.BASELINE);
    executeAsAdmin("CREATE MATERIALIZED VIEW t_v2.report AS SELECT weight FROM public.t");
    assertThat(shard.inspectPlan(GRAMS_PLAN).blockers())
        .singleElement()
        .asString()
        .contains("t_v2.report depends on column weight");
  }

  @Test
  void fieldOfAContractedSplitCanBeReplaced() {
    migrateTo(Phase.CONTRACT, ADDRESS_TABLE, readAddressPlan());
    shard.cleanUp();
    assertThat(
            describePlanBlockers(
                HEADER.replace("v2", "v3").replace("v1", "v2") + "  - drop_column: {column: unit}"))
        .isEmpty();
  }
}
