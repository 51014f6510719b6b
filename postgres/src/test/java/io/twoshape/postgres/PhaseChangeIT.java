package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transition;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.postgres.shape.ShapeScripts;
import io.twoshape.postgres.sql.SqlSession;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A phase change completes under ordinary traffic and DDL, or its gate names the obstacle. */
final class PhaseChangeIT extends ShapeFixture {
  private static final String NEW_SHAPE_WRITE = "UPDATE t SET grams = 7000";

  PhaseChangeIT() throws Exception {
    migrateTo(Phase.DUAL_SHAPE, WEIGHT_TABLE, GRAMS_PLAN);
  }

  @Test
  void rollbackThatWasPlannedBeforeAStalledCommitIsPlannedAgain() {
    shard.rollBackTo(Phase.EXPAND);
    Transition rollback = new Transition.Rollback(false, false);
    Epoch rolledBack =
        Transitions.applyTransition(
            Transitions.applyTransition(shard.getEpoch(), new Transition.Advance(false)), rollback);
    SqlSession driver = shard.connect(Site.A, "twoshape", "pg_catalog");
    ShapeScripts.Script early = ShapeScripts.planEpoch(driver, rolledBack);
    shard.advanceTo(Phase.DUAL_SHAPE);
    assertThatThrownBy(
            () ->
                driver.execute(
                    "SELECT twoshape.install_epoch(?, ?, 0, ?, ?)",
                    shard.getTerm(),
                    rolledBack.number(),
                    early.formatPreparation(),
                    early.changes()))
        .hasMessageContaining("changed the table meanwhile");
    shard.applyTransition(rollback);
    assertRefused(newApp, NEW_SHAPE_WRITE, "cannot update view");
  }

  @Test
  void viewOnTheNewShapeSurvivesARollbackAndHoldsBackDiscard() {
    owner.execute("CREATE VIEW heavy AS SELECT grams FROM t_v2.t");
    shard.advanceTo(Phase.SITE_CUTOVER);
    shard.rollBackTo(Phase.BASELINE);
    assertRefused(newApp, NEW_SHAPE_WRITE, "cannot update view");
    assertThat(owner.queryLong("TABLE heavy")).isEqualTo(5000);
    shard.waitUntil(
        () -> shard.describeBlockers(new Transition.Discard(null)).contains("view public.heavy"));
    owner.execute("DROP VIEW heavy");
    shard.awaitGates(new Transition.Discard(null));
  }

  @Test
  void amongOverlappingTransactionsARollbackCompletesAndAnAdvanceNeedsALongerTimeout()
      throws Exception {
    runAmongTransactions(
        0.4,
        () -> {
          shard.rollBackTo(Phase.EXPAND);
          assertRefused(newApp, NEW_SHAPE_WRITE, "permission denied for view");
          shard.commitTransition(new Transition.Advance(false));
          awaitProblem("raise twoshape.control.lock_timeout_ms");
          executeAsAdmin("UPDATE twoshape.control SET lock_timeout_ms = 1000");
          shard.awaitEpoch(Site.A);
          newApp.execute(NEW_SHAPE_WRITE);
        });
  }

  @Test
  void transactionsOfAFewLinkRoundTripsNeedNoLongerTimeout() throws Exception {
    runAmongTransactions(
        0.16,
        () -> {
          shard.advanceTo(Phase.CONTRACT);
          newApp.execute(NEW_SHAPE_WRITE);
        });
  }

  /** Each of four clients' transactions lasts until its own quarter of the cycle. */
  private void runAmongTransactions(double cycleSeconds, Runnable action) throws Exception {
    AtomicBoolean running = new AtomicBoolean(true);
    List<Future<?>> clients = new ArrayList<>();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      try {
        for (int index = 0; index < 4; index++) {
          SqlSession session = shard.connect(Site.A, "app", "public");
          String transaction =
              "SELECT pg_sleep(%1$s - mod(extract(epoch FROM clock_timestamp()) + %1$s / 4 * %2$s, %1$s)) FROM t"
                  .formatted(cycleSeconds, index);
          clients.add(
              threads.submit(
                  () -> {
                    while (running.get()) {
                      session.execute(transaction);
                    }
                  }));
        }
        action.run();
      } finally {
        running.set(false);
      }
    }
    for (Future<?> client : clients) {
      client.get();
    }
  }

  @Test
  void copyOfTheTableInAnotherSchemaDoesNotBlockARollback() {
    owner.execute("CREATE SCHEMA backup; CREATE TABLE backup.t AS TABLE t");
    shard.rollBackTo(Phase.BASELINE);
    assertRefused(newApp, NEW_SHAPE_WRITE, "cannot update view");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ALTER TABLE t DROP COLUMN note CASCADE", "DROP TABLE t CASCADE"})
  void discardCompletesAfterDdlThatDropsTheView(String ddl) {
    shard.rollBackTo(Phase.BASELINE);
    stopDriver();
    owner.execute(ddl);
    shard.commitTransition(new Transition.Discard(null));
    shard.startNextTerm();
    shard.awaitEpoch(Site.A);
    assertRefused(newApp, "SELECT * FROM t", "does not exist any more");
  }

  @Test
  void tableThatIsDroppedAndCreatedAgainIsReported() {
    owner.execute("DROP TABLE t CASCADE; " + WEIGHT_TABLE);
    awaitProblem("table t or all of its triggers were dropped");
    shard.rollBackTo(Phase.BASELINE);
    discardShape();
    shard.awaitNoProblem();
    assertThat(owner.queryTexts("SELECT t::text FROM t")).containsExactly("(1,5,)");
  }

  @Test
  void columnGrantDoesNotBlockContract() {
    owner.execute("REVOKE SELECT ON t FROM app; GRANT SELECT (id) ON t TO app");
    shard.advanceTo(Phase.CONTRACT);
    assertThat(oldApp.queryLong("SELECT id FROM t")).isEqualTo(1);
    assertRefused(newApp, "SELECT grams FROM t", "permission denied");
    assertRefused(oldApp, "SELECT grams FROM t", "permission denied");
    shard.cleanUp();
    assertThat(newApp.queryLong("SELECT id FROM t")).isEqualTo(1);
    assertRefused(newApp, "SELECT grams FROM t", "permission denied");
  }
}
