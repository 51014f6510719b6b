package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

/** Reads of a migrating table on a physical replica. */
final class ReplicaReadsIT {
  @Test
  void bothShapesAreReadableWithTheTemporarySchemaFirst() throws Exception {
    try (TestServer server = TestServer.create();
        DrivenShard shard = new DrivenShard(server, TestServer.getShared(Site.B))) {
      shard.createTables(ShapeFixture.WEIGHT_TABLE);
      shard.startMigration(ShapeFixture.SAME_NAME_PLAN);
      try (TestReplica replica = new TestReplica(server)) {
        replica.startServer(TestServer.findFreePort());
        try (SqlSession app = replica.connect(shard.shard.getUrl(Site.A).database(), "app")) {
          app.execute("SET search_path = pg_temp, public");
          assertThat(app.queryLong("SELECT weight FROM t")).isEqualTo(5);
          app.execute("SET search_path = pg_temp, t_v2, public");
          assertThat(app.queryLong("SELECT weight FROM t")).isEqualTo(5000);
        }
      }
    }
  }

  @Test
  void snapshotFromBeforeTheConversionFailsAndHoldsBackContract() throws Exception {
    runWithOldSnapshot(
        "on",
        (shard, report) -> {
          report.execute("SAVEPOINT before_read");
          ShapeFixture.assertRefused(report, "TABLE t_v2.t", "older than the new shape");
          endBackup(shard);
          shard.waitUntil(() -> shard.describeBlockers().contains("a transaction on the replica"));
          report.execute("ROLLBACK");
          assertThat(report.queryLong("SELECT grams FROM t_v2.t")).isEqualTo(5000);
          shard.advanceTo(Phase.CONTRACT);
        });
  }

  @Test
  void snapshotFromBeforeTheConversionReadsNoNullAfterContract() throws Exception {
    runWithOldSnapshot(
        "off",
        (shard, report) -> {
          shard.waitUntil(() -> shard.describeBlockers().contains("replicas cannot be ended"));
          endBackup(shard);
          shard.advanceTo(Phase.CONTRACT);
          awaitReplay(shard);
          ShapeFixture.assertRefused(report, "SELECT grams FROM t_v2.t", "conflict with recovery");
        });
  }

  @Test
  void replicaThatIsDisconnectedAtContractReadsNoNull() throws Exception {
    runWithOldSnapshot(
        "off",
        (shard, report) -> {
          setReplicationAllowed(shard, false);
          var _ =
              shard.queryAsAdmin(
                  Site.A, "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_replication");
          // A new term has no result from the time of the connection.
          shard.startNextTerm();
          assertThat(shard.awaitBlockers(text -> text.isEmpty() || text.contains("replicas")))
              .contains("replicas cannot be ended");
          endBackup(shard);
          shard.advanceTo(Phase.CONTRACT);
          setReplicationAllowed(shard, true);
          awaitReplay(shard);
          ShapeFixture.assertRefused(report, "SELECT grams FROM t_v2.t", "conflict with recovery");
        });
  }

  private static void setReplicationAllowed(DrivenShard shard, boolean isAllowed) {
    var _ =
        shard.queryAsAdmin(
            Site.A, "ALTER ROLE replicator " + (isAllowed ? "LOGIN" : "NOLOGIN") + "; SELECT 1");
  }

  /** The conversion fills the added column of an attached table's rows. */
  @Test
  void snapshotFromBeforeAColumnIsAddedToPartitionsHoldsBackContract() throws Exception {
    runWithOldSnapshot(
        "on",
        ShapeFixture.PARTITIONED_TABLE,
        ShapeFixture.HEADER + "  - add_column: {column: tag, type: integer, default: 7}",
        (shard, report) -> {
          endBackup(shard);
          shard.waitUntil(() -> shard.describeBlockers().contains("a transaction on the replica"));
          report.execute("ROLLBACK");
          shard.advanceTo(Phase.CONTRACT);
        });
  }

  private static void endBackup(DrivenShard shard) {
    var _ =
        shard.queryAsAdmin(
            Site.A,
            "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = 'pg_dump'");
  }

  private static void runWithOldSnapshot(
      String feedback, BiConsumer<DrivenShard, SqlSession> action) throws Exception {
    runWithOldSnapshot(feedback, ShapeFixture.WEIGHT_TABLE, ShapeFixture.GRAMS_PLAN, action);
  }

  /** Runs {@code action} just before contract, with a replica's transaction from before expand. */
  private static void runWithOldSnapshot(
      String feedback, String tables, String plan, BiConsumer<DrivenShard, SqlSession> action)
      throws Exception {
    try (TestServer server = TestServer.create();
        DrivenShard shard = new DrivenShard(server, TestServer.getShared(Site.B))) {
      shard.createTables(tables);
      String database = shard.shard.getUrl(Site.A).database();
      var _ =
          shard.queryAsAdmin(
              Site.A,
              "CREATE ROLE replicator LOGIN REPLICATION PASSWORD %s; SELECT 1"
                  .formatted(Sql.quoteText(TestServer.PASSWORD)));
      // Otherwise the removal of a row version could cancel the replica's transaction.
      SqlSession backup = shard.connect(Site.A, "owner", "public");
      backup.execute("SET application_name = pg_dump; SET idle_in_transaction_session_timeout = 0");
      backup.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
      try (TestReplica replica = new TestReplica(server)) {
        replica.startServer(TestServer.findFreePort());
        try (SqlSession admin = replica.connect(database, "admin");
            SqlSession report = replica.connect(database, "app")) {
          report.execute("SET idle_in_transaction_session_timeout = 0");
          report.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
          for (String setting :
              List.of(
                  "hot_standby_feedback = " + feedback,
                  "wal_receiver_status_interval = 1",
                  "wal_retrieve_retry_interval = 100",
                  "max_standby_streaming_delay = " + (feedback.equals("on") ? -1 : 0),
                  "primary_conninfo = $$host=127.0.0.1 user=replicator password='%s' port=%s$$"
                      .formatted(
                          TestServer.PASSWORD.replaceAll("['\\\\]", "\\\\$0"), server.port))) {
            admin.execute("ALTER SYSTEM SET " + setting);
          }
          admin.execute("SELECT pg_reload_conf()");
          awaitReplay(shard);
          shard.startMigration(plan);
          shard.advanceTo(Phase.SITE_CUTOVER);
          awaitReplay(shard);
          action.accept(shard, report);
        }
      }
    }
  }

  private static void awaitReplay(DrivenShard shard) {
    String lsn = shard.queryAsAdmin(Site.A, "SELECT pg_current_wal_flush_lsn()").getFirst();
    shard.waitUntil(
        () ->
            shard
                .queryAsAdmin(Site.A, "SELECT replay_lsn >= '" + lsn + "' FROM pg_stat_replication")
                .contains("t"));
  }
}
