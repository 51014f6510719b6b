package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transition;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.plan.Plan;
import io.twoshape.postgres.shape.ShapeScripts;
import io.twoshape.postgres.sql.SqlSession;
import org.junit.jupiter.api.Test;

/** Phase changes while the application's transactions hold the table's lock. */
final class TableLockIT extends ShapeFixture {
  TableLockIT() throws Exception {}

  @Test
  void dualShapeAndContractWaitForTheLockBeforeTheyCommit() {
    migrateTo(Phase.EXPAND, WEIGHT_TABLE, GRAMS_PLAN);
    assertGateFollowsTheLock(new Transition.Advance(false));
    shard.advanceTo(Phase.SITE_CUTOVER);
    assertGateFollowsTheLock(new Transition.Advance(false));
  }

  @Test
  void amendmentAndDiscardWaitForTheLockBeforeTheyCommit() {
    migrateTo(Phase.EXPAND, WEIGHT_TABLE, GRAMS_PLAN.replace("1000", "100"));
    assertGateFollowsTheLock(
        new Transition.Amend(
            Plan.parse("plan.yaml", GRAMS_PLAN)
                .amend(
                    shard.inspectPlan(GRAMS_PLAN).tables().getFirst(),
                    shard.getEpoch().number() + 1)));
    shard.rollBackTo(Phase.BASELINE);
    assertGateFollowsTheLock(new Transition.Discard(null));
  }

  @Test
  void gateSeesTheLockModeOfAConcurrentIndexBuild() {
    migrateTo(Phase.EXPAND, WEIGHT_TABLE, GRAMS_PLAN);
    owner.execute("BEGIN; LOCK t IN SHARE UPDATE EXCLUSIVE MODE");
    assertFirstProbeClosesTheGate();
  }

  @Test
  void gateSeesAPreparedTransaction() {
    migrateTo(Phase.EXPAND, WEIGHT_TABLE, GRAMS_PLAN);
    oldApp.execute("BEGIN; INSERT INTO t VALUES (2); PREPARE TRANSACTION 'lock_holder'");
    try {
      assertFirstProbeClosesTheGate();
      assertThat(shard.describeBlockers()).contains("prepared transaction 'lock_holder'");
    } finally {
      oldApp.execute("ROLLBACK PREPARED 'lock_holder'");
    }
  }

  @Test
  void rollbackClosesTheNewShapeWithoutTheLock() {
    migrateTo(Phase.DUAL_SHAPE, WEIGHT_TABLE, GRAMS_PLAN);
    SqlSession superuser = shard.connect(Site.A, "admin", "public");
    newApp.execute("PREPARE read_grams AS SELECT grams FROM t WHERE id = 1; EXECUTE read_grams");
    owner.execute("BEGIN; TABLE t");
    newApp.execute("BEGIN; INSERT INTO t (id, grams) VALUES (2, 1750)");
    long processId = newApp.queryLong("SELECT pg_backend_pid()");

    shard.commitTransition(new Transition.Rollback(false, false));
    awaitProblem("still uses the new shape: process " + processId);
    assertThat(shard.getStatus(Site.A).epoch()).isLessThan(shard.getEpoch().number());
    newApp.execute("COMMIT");
    shard.awaitEpoch(Site.A);
    assertRefused(newApp, "DELETE FROM t", "permission denied");
    assertRefused(superuser, "DELETE FROM t_v2.t", "read-only");
    superuser.execute("UPDATE t SET weight = ? WHERE id = 1", Long.MAX_VALUE);
    assertRefused(newApp, "EXECUTE read_grams", "cannot translate");

    shard.rollBackTo(Phase.BASELINE);
    assertRefused(superuser, "DELETE FROM t_v2.t", "read-only");
    assertThat(newApp.queryLong("SELECT grams FROM t WHERE id + 0 = 2")).isEqualTo(1750);

    owner.execute("COMMIT; DELETE FROM t WHERE id = 1");
    shard.waitUntil(() -> newApp.queryBoolean("SELECT pg_relation_is_updatable('t', false) = 0"));
    shard.startMigration(GRAMS_PLAN);
    shard.advanceTo(Phase.DUAL_SHAPE);
    assertThat(newApp.queryLong("UPDATE t SET grams = grams + 1 RETURNING grams")).isEqualTo(1751);
  }

  @Test
  void rollbackKeepsTheShortTimeout() {
    migrateTo(Phase.DUAL_SHAPE, WEIGHT_TABLE, GRAMS_PLAN);
    stopDriver();
    SqlSession driver = shard.connect(Site.A, "twoshape", "pg_catalog");
    Epoch rolledBack =
        Transitions.applyTransition(shard.getEpoch(), new Transition.Rollback(false, false));
    String preparation = ShapeScripts.planEpoch(driver, rolledBack).formatPreparation();
    oldApp.execute("BEGIN; TABLE t");
    assertRefused(driver, preparation, "lock timeout on table");
    oldApp.execute("COMMIT");
    assertThat(driver.queryTexts(preparation + "SHOW lock_timeout")).containsExactly("50ms");
  }

  @Test
  void rollbackDoesNotWaitForADump() {
    migrateTo(Phase.DUAL_SHAPE, WEIGHT_TABLE, GRAMS_PLAN);
    // On PostgreSQL 15, pg_dump keeps this lock after it has read the view's definition.
    newApp.execute("SET application_name = pg_dump; BEGIN; LOCK t IN ACCESS SHARE MODE");
    shard.applyTransition(new Transition.Rollback(false, false));
    assertRefused(oldApp, "DELETE FROM t_v2.t", "permission denied");
  }

  @Test
  void startIsRefusedWhileTheLockIsUnavailable() {
    shard.createTables(WEIGHT_TABLE);
    long processId = oldApp.queryLong("BEGIN; SELECT pg_backend_pid() FROM t");
    String blockers = describePlanBlockers(GRAMS_PLAN);
    assertThat(blockers).as("the blockers of a start").contains("lock", "process " + processId);

    oldApp.execute("COMMIT");
    owner.execute(blockers.substring(blockers.indexOf("CREATE SCHEMA")));
    shard.startMigration(GRAMS_PLAN);
    assertThat(shard.queryAsAdmin(Site.A, "SELECT lock_timeout_ms FROM twoshape.control"))
        .containsExactly("500");
  }

  @Test
  void moveContinuesAfterARollbackWithoutTheLock() {
    migrateTo(
        Phase.READ_FLIP,
        WEIGHT_TABLE + "; ALTER TABLE t DROP note, ADD due timestamptz DEFAULT '2020-01-01'",
        "target_site: b\n" + GRAMS_PLAN);
    owner.execute("BEGIN; TABLE t");
    shard.rollBackTo(Phase.EXPAND);
    shard.awaitEpoch(Site.B);
    owner.execute("COMMIT");
    shard.advanceTo(Phase.SITE_CUTOVER);
    assertThat(
            shard
                .connect(Site.B, "app", "t_v2, public")
                .queryTexts("UPDATE t SET due = DEFAULT RETURNING (grams, due::date)"))
        .containsExactly("(5000,2020-01-01)");
  }

  private void assertFirstProbeClosesTheGate() {
    shard.startNextTerm();
    assertThat(
            shard.awaitBlockers(text -> !text.contains("the locks of shard 0 have not been read")))
        .as("the blockers of dual-shape")
        .contains("the lock of table");
  }

  private void assertGateFollowsTheLock(Transition transition) {
    shard.awaitGates(transition);
    long processId = oldApp.queryLong("BEGIN; SELECT pg_backend_pid() FROM t");
    // Another database's transaction can age this snapshot, so the conversion gate may name it too.
    shard.waitUntil(
        () ->
            shard
                .describeBlockers(transition)
                .lines()
                .anyMatch(
                    reason ->
                        reason.contains("process " + processId)
                            && reason.contains("lock_timeout_ms")));
    oldApp.execute("COMMIT");
    shard.awaitGates(transition);
  }
}
