package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transition;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.expectedfailure.ExpectedFailure;
import io.twoshape.plan.Plan;
import io.twoshape.postgres.shape.ShapeScripts;
import io.twoshape.postgres.shape.TableLock;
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
                .amend(shard.inspectPlan(GRAMS_PLAN).table(), shard.getEpoch().number() + 1)));
    shard.rollBackTo(Phase.BASELINE);
    assertGateFollowsTheLock(new Transition.Discard(null));
  }

  @Test
  void rollbackKeepsTheShortTimeoutBehindAnOldTransaction() {
    migrateTo(Phase.DUAL_SHAPE, WEIGHT_TABLE, GRAMS_PLAN);
    oldApp.execute("BEGIN; SELECT pg_sleep(3.1) FROM t");
    // With the long timeout, the statement's timeout would expire first.
    assertRefused(
        shard.connect(Site.A, "twoshape", "public"),
        "SET statement_timeout = '20s'; SELECT twoshape.lock_table('t', 't_v2.t', 60000)",
        "lock timeout on table");
  }

  @Test
  @ExpectedFailure("the rollback's lock_timeout")
  void repeatedRollbackKeepsTheShortTimeout() {
    migrateTo(Phase.DUAL_SHAPE, WEIGHT_TABLE, GRAMS_PLAN);
    stopDriver();
    SqlSession driver = shard.connect(Site.A, "twoshape", "pg_catalog");
    Epoch rolledBack =
        Transitions.applyTransition(shard.getEpoch(), new Transition.Rollback(false, false));
    TableLock lock = new TableLock();
    Runnable attempt =
        () ->
            assertThat(
                    driver.queryTexts(
                        ShapeScripts.planEpoch(driver, rolledBack, lock).preparation()
                            + "SHOW lock_timeout"))
                .as("the rollback's lock_timeout")
                .containsExactly("50ms");
    oldApp.execute("BEGIN; TABLE t");
    assertThatThrownBy(() -> lock.runTransaction(attempt))
        .hasMessageContaining("lock timeout on table");
    // Outlasts the backoff between two long waits.
    oldApp.execute("COMMIT; SELECT pg_sleep(0.5)");
    lock.runTransaction(attempt);
  }

  @Test
  @ExpectedFailure("the blockers of a start")
  void startIsRefusedWhileTheLockIsUnavailable() {
    shard.createTables(WEIGHT_TABLE);
    oldApp.execute("BEGIN; TABLE t");
    assertThat(describePlanBlockers(GRAMS_PLAN)).as("the blockers of a start").contains("lock");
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

  private void assertFirstProbeClosesTheGate() {
    shard.startNextTerm();
    shard.waitUntil(
        () -> !shard.describeBlockers().contains("the locks of shard 0 have not been read"));
    assertThat(shard.describeBlockers())
        .as("the blockers of dual-shape")
        .contains("the lock of table");
  }

  private void assertGateFollowsTheLock(Transition transition) {
    shard.awaitGates(transition);
    long processId = oldApp.queryLong("BEGIN; SELECT pg_backend_pid() FROM t");
    shard.waitUntil(() -> shard.describeBlockers(transition).contains("process " + processId));
    assertThat(shard.describeBlockers(transition)).contains("lock_timeout_ms");
    oldApp.execute("COMMIT");
    shard.awaitGates(transition);
  }
}
