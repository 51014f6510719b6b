package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transition;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.postgres.RestoreFixture.Backup;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restored database has not passed the gates of the steps that it repeats. */
final class RestoredContractIT {
  private static final String ORDERS =
      "CREATE TABLE t (id int PRIMARY KEY, total numeric(12, 3)); INSERT INTO t VALUES (1, 1.255), (2, 2)";

  private static final String PLAN =
      """
      {name: cents, table: t, from: v1, to: v2, access: table, operations: [transform: {columns: [total],
        into: [{name: cents, sql_type: bigint}], sql_up: {cents: total * 100}, sql_down: {total: cents / 100.0}}]}
      """;

  private static final String LOSS_REFUSAL = "would lose an old value in 1 row";

  @Test
  void lossyRowHoldsContractUntilItIsCorrectedOrItsLossIsAccepted() throws Exception {
    try (RestoreFixture fixture = new RestoreFixture()) {
      DrivenShard shard = fixture.shard;
      shard.createTables(ORDERS);
      shard.startMigration(PLAN);
      shard.advanceTo(Phase.SITE_CUTOVER);
      Backup backup = fixture.takeBackup();
      fixture.move.runSql(Site.A, "app", "UPDATE t SET total = 1.25 WHERE id = 1");
      assertThat(shard.fenceLoss()).isZero();
      shard.takeStep(new Transition.Advance(false));

      // The leader keeps its term, and with it the count that the gate has used.
      fixture.restoreBackup(Site.A, backup);
      fixture.awaitProblem(LOSS_REFUSAL);
      assertThat(queryRow(shard, "total")).containsExactly("1.255");
      fixture.move.runSql(Site.A, "app", "UPDATE t SET cents = 125 WHERE id = 1");
      shard.awaitEpoch(Site.A);
      shard.finishPurge();
      assertThat(queryRow(shard, "cents")).containsExactly("125");

      // The control log has dropped the plan by now.
      fixture.restoreBackup(Site.A, backup);
      fixture.runPrintedStatement(Site.A, LOSS_REFUSAL);
      shard.awaitEpoch(Site.A);
      shard.cleanUp();
      assertThat(queryRow(shard, "t")).containsExactly("(1,126)");
    }
  }

  @Test
  void epochThatIsSetByHandSkipsNoStep() throws Exception {
    try (RestoreFixture fixture = new RestoreFixture()) {
      DrivenShard shard = fixture.shard;
      shard.createTables(ORDERS.replace("1.255", "1.25"));
      shard.setPaused(true);
      shard.startMigration(PLAN);
      Backup backup = fixture.takeBackup();
      shard.setPaused(false);
      shard.advanceTo(Phase.CONTRACT);
      shard.cleanUp();
      List<String> expected = fixture.readContents(Site.A);

      fixture.restoreBackup(Site.A, backup);
      fixture.awaitProblem("old copy");
      fixture.move.runSql(
          Site.A, "twoshape", "UPDATE twoshape.control SET epoch = " + shard.getEpoch().number());
      shard.awaitEpoch(Site.A);
      assertThat(fixture.readContents(Site.A)).isEqualTo(expected);
    }
  }

  @Test
  void standbyThatIsCopiedBehindTheLossFenceAcceptsALossyWriteAfterARollback() throws Exception {
    try (MoveFixture move = new MoveFixture(new DrivenShard())) {
      DrivenShard shard = move.shard();
      shard.createTables(ORDERS);
      shard.startMigration(PLAN.replace("access: table", "access: table, target_site: b"));
      shard.advanceTo(Phase.SITE_CUTOVER);
      assertThat(shard.fenceLoss()).isOne();
      move.recopyStandby(false);
      shard.waitUntil(
          () -> !shard.queryAsAdmin(Site.A, "SELECT srrelid FROM pg_subscription_rel").isEmpty());

      assertThat(shard.verifyRows().mismatch()).isEmpty();
      shard.rollBackTo(Phase.READ_FLIP);

      move.runSql(Site.A, "app", "UPDATE t SET total = 2.001 WHERE id = 2");
    }
  }

  @Test
  void rollbackOfARestoredControlLogDoesNotPassForTheContractOfTheSameNumber() throws Exception {
    try (RestoreFixture fixture = new RestoreFixture()) {
      DrivenShard shard = fixture.shard;
      shard.createTables(ORDERS.replace("1.255", "1.25"));
      shard.startMigration(PLAN);
      shard.advanceTo(Phase.SITE_CUTOVER);
      Epoch restored = shard.getEpoch();
      shard.takeStep(new Transition.Advance(false));
      shard.endTerm();

      shard.commitEpoch(
          Transitions.applyTransition(restored, new Transition.Rollback(false, false)));
      shard.startNextTerm();

      fixture.awaitProblem("restore the control nodes again");
      assertThat(shard.hasEpoch(Site.A)).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cleanupOrDiscardWaitsForTheEndOfARestore(boolean discards) throws Exception {
    try (RestoreFixture fixture = new RestoreFixture()) {
      DrivenShard shard = fixture.shard;
      shard.createTables(ORDERS.replace("1.255", "1.25"));
      shard.startMigration(PLAN);
      shard.advanceTo(Phase.SITE_CUTOVER);
      if (discards) {
        shard.rollBackTo(Phase.BASELINE);
      } else {
        assertThat(shard.fenceLoss()).isZero();
        shard.advanceTo(Phase.CONTRACT);
      }
      TestServer server = shard.getServer(Site.A);
      String database = fixture.move.getDatabase(Site.A);
      String dump = server.directory.resolve(database + ".dump").toString();
      server.runProgram("pg_dump", "-Uadmin", "-Fc", "--no-sync", "-f", dump, database);
      shard.takeStep(discards ? new Transition.Discard(null) : new Transition.Cleanup(null));
      List<String> expected = fixture.readContents(Site.A);

      fixture.move.endTerm();
      fixture.move.recreateDatabase(Site.A);
      server.runProgram(
          "pg_restore", "-Uadmin", "--section=pre-data", "--section=data", "-d", database, dump);
      shard.startNextTerm();
      shard.waitUntil(
          () -> shard.hasEpoch(Site.A) || shard.listProblems().toString().contains("restored"));
      assertThat(shard.hasEpoch(Site.A)).as("the step has run without the triggers").isFalse();
      server.runProgram(
          "pg_restore", "-Uadmin", "--section=post-data", "-j2", "-d", database, dump);

      shard.awaitEpoch(Site.A);
      assertThat(fixture.readContents(Site.A)).isEqualTo(expected);
    }
  }

  private static List<String> queryRow(DrivenShard shard, String expression) {
    return shard.queryAsAdmin(Site.A, "SELECT " + expression + " FROM t WHERE id = 1");
  }
}
