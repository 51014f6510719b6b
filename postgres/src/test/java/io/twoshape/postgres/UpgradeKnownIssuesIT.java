package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.twoshape.core.epoch.Phase;
import io.twoshape.expectedfailure.ExpectedFailure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/** The open bugs of a table in the state that release 0.2.0 left after contract and a next plan. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class UpgradeKnownIssuesIT extends ShapeFixture {
  UpgradeKnownIssuesIT() throws Exception {
    migrateTo(
        Phase.CONTRACT,
        PARTITIONED_TABLE + "; INSERT INTO t VALUES (2, 1, 'barn')",
        readAddressPlan());
    shard.startMigration(GRAMS_PLAN.replace("v2", "v3").replace("v1", "v2"));
    stopDriver();
    executeAsAdmin(UpgradeRemediesIT.DROP_REQUIRED_TRIGGERS);
    owner.execute("DROP VIEW public.t_high; ALTER TABLE t_v2.t_high SET SCHEMA public");
    shard.startNextTerm();
    shard.advanceTo(Phase.DUAL_SHAPE);
  }

  @Test
  @ExpectedFailure("the error of an old version's write")
  void partitionInTheFormerSchemaRefusesAStraggler() {
    assertThat(catchThrowable(() -> oldApp.execute("INSERT INTO t_high (id) VALUES (100)")))
        .as("the error of an old version's write")
        .isNotNull();
  }

  @Test
  @ExpectedFailure("the error of an update that erases the address")
  void tableWithALaterPlanKeepsItsRequiredFields() {
    assertThat(
            catchThrowable(
                () ->
                    newApp.execute(
                        "UPDATE t SET address_unparsed = NULL, unit = '1' WHERE id = 2")))
        .as("the error of an update that erases the address")
        .isNotNull();
  }
}
