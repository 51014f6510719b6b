package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.twoshape.core.epoch.Phase;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/** A table in the state that release 0.2.0 left after contract and a next plan. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class ContractUpgradeIT extends ReleaseFixture {
  ContractUpgradeIT() throws Exception {
    restoreState("0.2.0", State.NEXT_PLAN);
    shard.startNextTerm();
    shard.advanceTo(Phase.DUAL_SHAPE);
    awaitContractUpgrade();
  }

  @Test
  void partitionInTheFormerSchemaRefusesAStraggler() {
    assertRefused(
        oldApp, "INSERT INTO t_high (id) VALUES (100)", "shape v1 of this table does not exist");
    newApp.execute("INSERT INTO public.t_high (id) VALUES (101)");
    oldApp.execute("INSERT INTO t_v2.t (id) VALUES (102)");
    assertThat(newApp.queryTexts("SELECT id FROM t_high")).containsExactlyInAnyOrder("101", "102");
  }

  @Test
  void partitionInTheFormerSchemaRefusesAStragglersTruncate() {
    assertThat(catchThrowable(() -> countRowsAfterTruncate("t_high")))
        .hasMessageContaining("shape v1 of this table does not exist");
    assertThat(catchThrowable(() -> countRowsAfterTruncate("t_v2.t; TRUNCATE t_high")))
        .as("the error after an earlier statement has locked the table")
        .hasMessageContaining("shape v1 of this table does not exist");
    assertThat(countRowsAfterTruncate("t_v2.t")).isZero();
  }

  private long countRowsAfterTruncate(String table) {
    return owner.callAndRollBack(
        () -> owner.queryLong("TRUNCATE " + table + "; SELECT count(*) FROM t_v2.t"));
  }

  @Test
  void partitionIsWritableOnceItIsDetachedOrItsTableHasMovedBack() {
    for (String change : List.of("DETACH PARTITION t_high", "SET SCHEMA public")) {
      assertThat(
              owner.callAndRollBack(
                  () ->
                      owner.queryLong(
                          "ALTER TABLE t_v2.t "
                              + change
                              + "; INSERT INTO t_high (id) VALUES (103); SELECT max(id) FROM t_high")))
          .isEqualTo(103);
    }
  }

  @Test
  void partitionInTheFormerSchemaRefusesAReadOfAnOldColumn() {
    assertRefused(oldApp, "SELECT weight FROM t_high", "does not exist");
  }

  @Test
  void partitionInTheFormerSchemaServesItsTableViewsAndMaintenance() {
    assertThat(
            owner.callAndRollBack(
                () -> {
                  for (String sql :
                      List.of(
                          "INSERT INTO t_v2.t (id) VALUES (150)",
                          "REINDEX TABLE t_high",
                          "ANALYZE t_high",
                          "ALTER TABLE t_high ADD UNIQUE (id, city)",
                          "CREATE TABLE events (id int)",
                          "INSERT INTO events VALUES (150)",
                          "ALTER TABLE events ADD FOREIGN KEY (id) REFERENCES t_high",
                          "INSERT INTO events VALUES (150)",
                          "CREATE TABLE t_next (LIKE t_high INCLUDING ALL)",
                          "TABLE t_next",
                          "CREATE VIEW report AS SELECT id AS t_high FROM t_high")) {
                    owner.execute(sql);
                  }
                  return owner.queryLong("SELECT max(t_high) FROM report");
                }))
        .isEqualTo(150);
  }

  @Test
  void tableWithALaterPlanKeepsItsRequiredFields() {
    assertRefused(
        newApp,
        "UPDATE t SET address_unparsed = NULL, unit = '1' WHERE id = 2",
        "must supply street");
  }
}
