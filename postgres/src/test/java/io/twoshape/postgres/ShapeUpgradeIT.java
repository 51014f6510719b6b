package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transition;
import org.junit.jupiter.api.Test;

/**
 * The resource is pg_dump's output for a database that release 0.2.0 brought to dual-shape, with
 * default privileges for role app. Row 2 was written in the new shape, and row 3 awaits refinement.
 */
final class ShapeUpgradeIT extends ShapeFixture {
  /** That release refused the shipped plan's nullif. */
  private static final String PLAN =
      readAddressPlan(US_ORDER_JOIN).replaceFirst("nullif\\((.*), ''\\)", "$1")
          + GRAMS_PLAN.substring(HEADER.length());

  ShapeUpgradeIT() throws Exception {
    migrateTo(
        Phase.DUAL_SHAPE,
        "CREATE TABLE t (id int PRIMARY KEY, weight bigint DEFAULT 1, address text)",
        PLAN);
    emptyDatabase();
    shard.restoreDump(Site.A, "dual-shape-0.2.0.sql.gz");
  }

  @Test
  void databaseGetsTheCorrectedTriggersAndPrivilegesWithoutAPhaseChange() {
    oldApp.execute("UPDATE twoshape.control SET script_epoch = script_epoch");
    shard.startNextTerm();
    awaitRefinement();
    assertRefused(oldApp, "UPDATE twoshape.control SET script_epoch = 0", "permission denied");
    assertRefused(oldApp, "SELECT twoshape.enqueue_row(2, '{}', NULL)", "does not exist");
    newApp.execute("INSERT INTO public.t VALUES (4, 1)");
    oldApp.execute("UPDATE t SET address = replace(address, '12', '14') WHERE id = 2");
    shard.advanceTo(Phase.CONTRACT);
    assertThat(
            newApp.queryTexts(
                "SELECT concat_ws('|', grams, street, unit, city) FROM t ORDER BY id"))
        .containsExactly(
            "5000|1 Elm St|Boston",
            "1750|14 Elm St|rear dock|Salem",
            "3000|3 Oak Ave|Denver",
            "1000");
  }

  @Test
  void requiredFieldsAreReadFromTheScriptsOfThatRelease() {
    oldApp.execute("INSERT INTO t (id, address) VALUES (4, 'barn')");
    long lastEpoch = shard.getEpoch().number();
    shard.startNextTerm();
    awaitRefinement();
    shard.advanceTo(Phase.CONTRACT);
    stopDriver();
    executeAsAdmin(
        UpgradeRemediesIT.DROP_REQUIRED_TRIGGERS
            + "; UPDATE twoshape.epochs SET script = '' WHERE number > "
            + lastEpoch);
    shard.startNextTerm();
    awaitContractUpgrade();
    String update =
        "UPDATE t SET address_unparsed = NULL, street = '1 Elm St', city = %s WHERE id = 4";
    assertRefused(newApp, update.formatted("NULL"), "must supply city");
    newApp.execute(update.formatted("'Boston'"));
  }

  @Test
  void pendingRollbackIsInstalled() {
    shard.commitTransition(new Transition.Rollback(false, false));
    shard.startNextTerm();
    shard.awaitEpoch(Site.A);
    assertThat(newApp.queryTexts("SELECT grams FROM t ORDER BY id"))
        .containsExactly("5000", "1750", "3000");
    assertRefused(newApp, "DELETE FROM t", "cannot delete from view");
  }

  @Test
  void rollbackNeedsNoLockBeforeTheTriggersAreReplaced() {
    owner.execute("BEGIN; TABLE t");
    shard.commitTransition(new Transition.Rollback(false, false));
    shard.startNextTerm();
    shard.awaitEpoch(Site.A);
    assertRefused(newApp, "UPDATE t SET grams = 1", "permission denied");
    shard.rollBackTo(Phase.BASELINE);
    oldApp.execute("UPDATE t SET weight = 6 WHERE id = 1");

    owner.execute("COMMIT");
    shard.startMigration(PLAN);
    shard.advanceTo(Phase.DUAL_SHAPE);
    newApp.execute("UPDATE t SET grams = 3500 WHERE id = 3");
    assertThat(newApp.queryTexts("SELECT grams || city FROM t ORDER BY id"))
        .containsExactly("6000Boston", "1750Salem", "3500Denver");
  }
}
