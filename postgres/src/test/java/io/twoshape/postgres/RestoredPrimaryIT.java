package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.ShardStatus.Replication.State;
import io.twoshape.core.epoch.Phase;
import io.twoshape.expectedfailure.ExpectedFailure;
import io.twoshape.postgres.replication.LostCommits;
import io.twoshape.postgres.sql.SqlSession;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

/** The orchestrator refuses a detach while the driver reports that the primary has diverged. */
final class RestoredPrimaryIT {
  private static final String IS_WAITING =
      "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = ?)";

  @Test
  void primaryThatLacksCommitsOfItsStandbyIsDivergedUntilTheOperatorAbandonsTheCopy()
      throws Exception {
    restorePrimary(
        true,
        false,
        (shard, move) -> {
          shard.waitUntil(() -> getState(shard) == State.DIVERGED);
          move.awaitProblem("recover those rows from the standby first");
          shard.startNextTerm();
          shard.awaitEpoch(Site.A);
          shard.waitUntil(() -> getState(shard) == State.DIVERGED);
          assertThat(shard.queryAsAdmin(Site.B, "TABLE notes")).hasSize(1);

          assertRecopyIsRefused(shard, "the standby has commits that the primary has lost");
          move.recopyStandby(true);
          shard.waitUntil(() -> getState(shard) == State.COPYING);
        });
  }

  @Test
  void baseBackupThatLacksACommitWithoutAHeartbeatIsDivergedUntilTheOperatorAbandonsTheCopy()
      throws Exception {
    restorePrimary(
        false,
        false,
        (shard, move) -> {
          shard.waitUntil(() -> getState(shard) == State.DIVERGED);
          move.awaitProblem("may have commits that it has lost; the primary was restored");
          assertRecopyIsRefused(shard, "--accept-loss");

          move.runSql(Site.B, "twoshape", "SELECT twoshape.abandon_copy()");
          shard.waitUntil(() -> getState(shard) == State.COPYING);
        });
  }

  @Test
  void fileSnapshotThatLacksACommitWithoutAHeartbeatHoldsADetach() throws Exception {
    restorePrimary(false, true, (shard, _) -> awaitDivergenceRisk(shard));
  }

  @Test
  void restartHoldsADetachUntilTheSitesAreVerified() throws Exception {
    try (TestServer server = TestServer.create();
        DrivenShard shard = new DrivenShard(TestServer.getShared(Site.A), server)) {
      shard.createTables(MoveFixture.NOTES);
      shard.startMigration(MoveFixture.PLAN);
      shard.advanceTo(Phase.CONTRACT);
      shard.waitUntil(() -> shard.describeDivergenceRisk().isEmpty());

      server.crash();
      server.start();
      awaitDivergenceRisk(shard);

      assertThat(shard.verifyRows().mismatch()).isEmpty();
      shard.waitUntil(() -> shard.describeDivergenceRisk().isEmpty());
    }
  }

  @Test
  void databaseThatIsRestoredOnARunningServerKeepsItsStandby() throws Exception {
    try (DrivenShard shard = new DrivenShard()) {
      MoveFixture move = new MoveFixture(shard);
      shard.createTables(MoveFixture.NOTES);
      move.prepareCutover();
      move.endTerm();
      move.runSql(Site.A, "app", "INSERT INTO notes VALUES (1)");
      shard.waitUntil(() -> !shard.queryAsAdmin(Site.B, "TABLE notes").isEmpty());
      move.runSql(Site.B, "twoshape", "SELECT twoshape.abandon_copy()");
      move.runSql(
          Site.A,
          "twoshape",
          "SELECT twoshape.stop_replication('%s'); DELETE FROM public.notes"
              .formatted(shard.shard.formatSlotName(Site.A)));
      try (SqlSession admin = shard.getServer(Site.A).connect("postgres", "admin")) {
        String name = move.getDatabase(Site.A);
        admin.execute(
            "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = ?", name);
        admin.execute("ALTER DATABASE %1$s RENAME TO %1$s_backup".formatted(name));
        admin.execute("CREATE DATABASE %1$s OWNER owner TEMPLATE %1$s_backup".formatted(name));
        admin.execute("DROP DATABASE %s_backup".formatted(name));
      }
      assertRecopyIsRefused(shard, "restored or replaced");

      // An older backup also lacks heartbeats.
      move.runSql(Site.A, "admin", "UPDATE twoshape.heartbeats SET number = 0");
      shard.startNextTerm();
      shard.awaitEpoch(Site.A);
      shard.waitUntil(() -> getState(shard) == State.DIVERGED);
    }
  }

  @Test
  void backupFromBeforeTheCopyHoldsADetachWhileTheStandbyIsUnreachable() throws Exception {
    try (RestoreFixture fixture = new RestoreFixture()) {
      DrivenShard shard = fixture.shard;
      MoveFixture move = fixture.move;
      shard.createTables(MoveFixture.NOTES);
      shard.setPaused(true);
      shard.startMigration(MoveFixture.PLAN);
      shard.waitUntil(() -> shard.describeDivergenceRisk().isEmpty());
      // The primary has kept running, so it has lost nothing.
      assertThat(inspectWithoutStandby(move)).isEmpty();

      RestoreFixture.Backup backup = fixture.takeBackup();
      shard.setPaused(false);
      move.runSql(Site.A, "app", "INSERT INTO notes VALUES (1)");
      shard.waitUntil(() -> shard.getStatus(Site.A) != null && getState(shard) == State.STREAMING);
      move.endTerm();
      fixture.restoreBackup(Site.A, backup);

      assertThat(inspectWithoutStandby(move)).contains("restarted or restored");
      assertThat(shard.queryAsAdmin(Site.B, "TABLE notes")).hasSize(1);
    }
  }

  @Test
  @ExpectedFailure("the write at the former primary")
  void formerPrimaryThatIsRestoredFromADumpRefusesWritesWithoutALeader() throws Exception {
    try (RestoreFixture fixture = new RestoreFixture()) {
      MoveFixture move = fixture.move;
      fixture.shard.createTables(MoveFixture.NOTES);
      move.prepareCutover();
      RestoreFixture.Backup backup = fixture.takeBackup();
      move.switchSite(MoveFixture.CUTOVER);
      move.endTerm();

      fixture.restoreBackup(Site.A, backup);

      assertThat(catchThrowable(() -> move.runSql(Site.A, "app", "INSERT INTO notes VALUES (1)")))
          .as("the write at the former primary")
          .isNotNull();
    }
  }

  /** Returns a new leader's first verdict on a detach, while site B refuses its connections. */
  private static String inspectWithoutStandby(MoveFixture move) {
    DrivenShard shard = move.shard();
    move.endTerm();
    try (SqlSession admin = shard.getServer(Site.B).connect("postgres", "admin")) {
      String command = "ALTER DATABASE " + move.getDatabase(Site.B) + " ALLOW_CONNECTIONS ";
      admin.execute(command + false);
      try {
        shard.startNextTerm();
        AtomicReference<String> risk = new AtomicReference<>();
        shard.waitUntil(
            () ->
                !risk.updateAndGet(_ -> shard.describeDivergenceRisk())
                    .matches("has not been inspected yet|the primary does not answer"));
        return risk.get();
      } finally {
        admin.execute(command + true);
      }
    }
  }

  @Test
  void heartbeatThatWaitsForASynchronousReplicaIsNoDivergence() throws Exception {
    try (TestServer server = TestServer.create();
        DrivenShard shard = new DrivenShard(server, TestServer.getShared(Site.B))) {
      MoveFixture move = new MoveFixture(shard);
      shard.createTables(MoveFixture.NOTES);
      move.prepareCutover();
      move.endTerm();
      SqlSession admin = shard.connect(Site.A, "admin", "public");
      SqlSession primary = shard.connect(Site.A, "twoshape", "public");
      SqlSession standby = shard.connect(Site.B, "twoshape", "public");
      admin.execute("ALTER SYSTEM SET synchronous_standby_names = absent");
      admin.execute("SELECT pg_reload_conf()");
      SqlSession writer = shard.connect(Site.A, "twoshape", "public");
      AtomicBoolean isWriting = new AtomicBoolean(true);
      try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
        Future<Optional<String>> failure;
        try {
          // Commits start to wait some time after the reload.
          threads.execute(
              () -> {
                while (isWriting.get()) {
                  writer.execute(
                      "UPDATE twoshape.heartbeats SET number = number + 1 WHERE site = 'a'");
                }
              });
          shard.waitUntil(() -> admin.queryBoolean(IS_WAITING, "SyncRep"));
          long number = admin.queryLong("SELECT number FROM twoshape.heartbeats WHERE site = 'a'");
          shard.waitUntil(() -> readHeartbeat(shard) > number);
          Future<Optional<String>> check =
              threads.submit(() -> LostCommits.findFailure(Site.A, primary, standby));
          shard.waitUntil(() -> check.isDone() || admin.queryBoolean(IS_WAITING, "transactionid"));
          failure = check;
        } finally {
          isWriting.set(false);
          admin.execute("ALTER SYSTEM RESET synchronous_standby_names");
          admin.execute("SELECT pg_reload_conf()");
        }
        assertThat(failure.get()).isEmpty();
      }
    }
  }

  private static void restorePrimary(
      boolean hasLeaderAtCommit, boolean hasSlots, BiConsumer<DrivenShard, MoveFixture> check)
      throws Exception {
    try (TestServer server = TestServer.create();
        DrivenShard shard = new DrivenShard(server, TestServer.getShared(Site.B))) {
      MoveFixture move = new MoveFixture(shard);
      shard.createTables(MoveFixture.NOTES);
      move.prepareCutover();
      if (!hasLeaderAtCommit) {
        move.endTerm();
      }
      try (TestReplica backup = new TestReplica(server)) {
        if (hasSlots) {
          backup.copySlots();
        }
        move.runSql(Site.A, "app", "INSERT INTO notes VALUES (1)");
        shard.waitUntil(() -> !shard.queryAsAdmin(Site.B, "TABLE notes").isEmpty());
        if (hasLeaderAtCommit) {
          long number = readHeartbeat(shard);
          shard.waitUntil(() -> readHeartbeat(shard) > number);
          move.endTerm();
        }
        server.crash();
        backup.startWithoutPromotion(server.port);
        if (hasSlots) {
          // The standby's WAL position reveals the loss only until the primary has passed it.
          move.runSql(
              Site.A,
              "admin",
              "SELECT pg_logical_emit_message(true, 'test', repeat('x', 1000000))");
        }
        shard.startNextTerm();
        shard.awaitEpoch(Site.A);
        assertThat(shard.queryAsAdmin(Site.A, "TABLE notes")).isEmpty();
        check.accept(shard, move);
      } finally {
        server.start();
      }
    }
  }

  private static void awaitDivergenceRisk(DrivenShard shard) {
    shard.waitUntil(() -> shard.describeDivergenceRisk().contains("restarted or restored"));
  }

  private static void assertRecopyIsRefused(DrivenShard shard, String message) {
    assertThatThrownBy(() -> new MoveFixture(shard).recopyStandby(false))
        .hasMessageContaining(message);
    assertThat(shard.queryAsAdmin(Site.B, "TABLE notes")).hasSize(1);
  }

  private static long readHeartbeat(DrivenShard shard) {
    return Long.parseLong(
        shard
            .queryAsAdmin(Site.B, "SELECT number FROM twoshape.heartbeats WHERE site = 'a'")
            .getFirst());
  }

  private static State getState(DrivenShard shard) {
    return shard.getStatus(Site.A).replication().state();
  }
}
