package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.ShardStatus.Replication.State;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transition;
import io.twoshape.expectedfailure.ExpectedFailure;
import io.twoshape.postgres.replication.HeartbeatWriter;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.server.driver.DriverProvider.DatabaseEpoch;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/**
 * The resources are pg_dump's output for both sites, after release 0.2.0 had cut over with {@link
 * MoveFixture#PLAN}. No dump has the slots, the subscriptions' state or the database's grants.
 */
final class MoveUpgradeIT {
  private final DrivenShard shard = new DrivenShard();
  @AutoClose private final MoveFixture move = new MoveFixture(shard);

  MoveUpgradeIT() throws Exception {
    shard.createTables(MoveFixture.NOTES);
    shard.setPaused(true);
    shard.startMigration(MoveFixture.PLAN);
    move.endTerm();
    shard.setPaused(false);
    while (!shard.getEpoch().sealed()) {
      shard.commitTransition(MoveFixture.CUTOVER);
    }
    shard.commitTransition(new Transition.HandOver());
    for (Site site : Site.values()) {
      restoreSite(site);
    }
    for (Site site : Site.values()) {
      move.createSubscription(site, "twoshape");
    }
    move.runSql(Site.A, "admin", "REVOKE CONNECT ON DATABASE $DATABASE FROM PUBLIC, owner");
  }

  @Test
  void moveRollsBackAndFinishes() {
    move.runSql(Site.B, "app", "INSERT INTO notes (note) VALUES ('before the upgrade')");
    shard.startNextTerm();
    shard.rollBackTo(Phase.READ_FLIP);
    assertThat(move.isOpen(Site.B)).isFalse();
    move.runSql(Site.A, "app", "INSERT INTO notes_v2.notes (remark) VALUES ('rolled back')");
    awaitHeartbeatSubscription(Site.A);
    shard.advanceTo(Phase.CONTRACT);
    shard.applyTransition(new Transition.Detach());
    assertThat(
            shard
                .connect(Site.B, "app", "notes_v2")
                .queryTexts("SELECT id || ' ' || remark FROM notes ORDER BY id"))
        .containsExactly("1 copied", "2 streamed back", "3 before the upgrade", "4 rolled back");
    assertThat(move.isOpen(Site.A)).isFalse();
    assertThat(shard.queryAsAdmin(Site.B, "SELECT pubname FROM pg_publication")).isEmpty();
  }

  @Test
  void writeWithoutTriggersAtTheStandbyReachesNoClient() throws InterruptedException {
    shard.startNextTerm();
    assertStandbyWriteReachesNoClient();
  }

  /** Writes as soon as status reports the stream. */
  private void assertStandbyWriteReachesNoClient() throws InterruptedException {
    shard.waitUntil(
        () ->
            Optional.ofNullable(shard.getStatus(Site.B))
                .filter(status -> status.replication().state() == State.STREAMING)
                .isPresent());
    move.runDdl(
        "ALTER TABLE notes DISABLE TRIGGER twoshape_fence; DELETE FROM notes WHERE id = 1", Site.A);
    try (SqlSession standby = shard.connect(Site.A, "twoshape", "public");
        SqlSession primary = shard.connect(Site.B, "twoshape", "public")) {
      HeartbeatWriter.awaitReplication(Site.A, standby, primary, Duration.ofMinutes(1));
      assertThat(primary.queryTexts("SELECT id FROM notes ORDER BY id")).containsExactly("1", "2");
    }
  }

  @Test
  void upgradeWaitsForAWriteTransactionAtTheStandby() throws InterruptedException {
    try (SqlSession admin = shard.connect(Site.A, "admin", "public")) {
      admin.execute("CREATE TABLE drafts (id int)");
      long pid = admin.queryLong("BEGIN; INSERT INTO drafts VALUES (1); SELECT pg_backend_pid()");
      shard.startNextTerm();
      move.awaitProblem("of process " + pid);
      admin.execute("COMMIT; DROP TABLE drafts");
    }
    assertStandbyWriteReachesNoClient();
  }

  @Test
  void databaseAnswersAControlRecoveryBeforeItsUpgrade() {
    assertThat(PostgresProvider.readDatabaseEpoch(shard.shard, Site.B))
        .hasValueSatisfying(
            database ->
                assertThat(database)
                    .returns(shard.getEpoch().number(), DatabaseEpoch::number)
                    .returns(true, DatabaseEpoch::serving));
  }

  @Test
  @ExpectedFailure("the epoch that a recovery can take")
  void controlRecoveryCanTakeTheEpochFromADatabaseBeforeItsUpgrade() {
    assertThat(
            PostgresProvider.readDatabaseEpoch(shard.shard, Site.B)
                .orElseThrow()
                .lastInstalled()
                .number())
        .as("the epoch that a recovery can take")
        .isEqualTo(shard.getEpoch().number());
  }

  private void awaitHeartbeatSubscription(Site primary) {
    String query =
        "SELECT subpublications FROM pg_subscription WHERE oid IN (SELECT srsubid FROM pg_subscription_rel)";
    shard.waitUntil(() -> shard.queryAsAdmin(primary, query).contains("{twoshape_heartbeats}"));
  }

  private void restoreSite(Site site) throws IOException {
    move.runSql(
        site,
        "admin",
        "DROP SCHEMA IF EXISTS twoshape, twoshape_table_1, notes_v2 CASCADE; DROP TABLE IF EXISTS notes; GRANT CONNECT ON DATABASE $DATABASE TO PUBLIC, owner, twoshape");
    shard.restoreDump(site, "site-cutover-0.2.0-" + site + ".sql.gz");
    move.createSlot(site);
  }
}
