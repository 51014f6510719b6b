package io.twoshape.postgres;

import static io.twoshape.postgres.MoveFixture.CUTOVER;
import static io.twoshape.postgres.MoveFixture.NOTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transition;
import io.twoshape.postgres.sql.PostgresPrograms;
import io.twoshape.postgres.sql.SqlSession;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A move whose servers are restored, fail over or are lost. */
final class MoveFailoverIT {
  @AutoClose private final TestServer serverB = TestServer.create();
  private final DrivenShard shard = new DrivenShard(TestServer.getShared(Site.A), serverB);
  private final MoveFixture move = new MoveFixture(shard);

  MoveFailoverIT() throws Exception {
    shard.createTables(NOTES);
    move.prepareCutover();
  }

  @AfterEach
  void closeShard() {
    shard.close();
  }

  @Test
  void restoredStandbyNeverOpensWithoutItsLostCommits() throws Exception {
    // Without a control leader, no heartbeat falls into the gap.
    shard.endTerm();
    loseCommitAtStandby(1);
    shard.startNextTerm();
    move.awaitBlocker("differs between the sites");
    move.assertSealIsRefused();

    shard.waitUntil(() -> shard.getStatus(Site.A).replication().peerReachable());
    loseCommitAtStandby(2);
    move.awaitProblem("the stream has a gap");
  }

  @Test
  void cutoverWaitsForAnAsynchronousReplicaAndTheStreamForASynchronousOne() throws Exception {
    String port = Integer.toString(TestServer.findFreePort());
    serverB.runProgram(
        "pg_basebackup", "-D", "replica", "-U", "admin", "-NRC", "-S", "replica", "-c", "fast");
    move.awaitBlocker("slot replica is not streaming");
    serverB.runProgram("pg_ctl", "start", "-D", "replica", "-l", "replica.log", "-o", "-p " + port);
    try {
      assertPausedReplicaStopsTheDrain(CUTOVER);
      shard.advanceTo(Phase.SITE_CUTOVER);
      assertPausedReplicaStopsTheDrain(new Transition.Rollback(true, false));
      shard.rollBackTo(Phase.READ_FLIP);

      serverB.appendSettings("synchronous_standby_names = walreceiver");
      move.runSql(Site.B, "admin", "SELECT pg_reload_conf()");
      shard.waitUntil(
          () ->
              shard
                  .queryAsAdmin(Site.B, "SELECT subsynccommit FROM pg_subscription")
                  .equals(List.of("on")));
    } finally {
      serverB.appendSettings("synchronous_standby_names = ''");
      move.runSql(Site.B, "admin", "SELECT pg_reload_conf()");
      serverB.runProgram("pg_ctl", "stop", "-D", "replica", "-m", "immediate");
    }
  }

  @Test
  void fileCopyFromBeforeTheSealRefusesWrites() throws Exception {
    shard.advanceTo(Phase.SITE_CUTOVER);
    try (TestReplica copy = new TestReplica(serverB)) {
      // The first write of a restarted primary waits for the control leader, and does not fail.
      serverB.crash();
      serverB.start();
      move.runSql(Site.B, "app", "INSERT INTO notes VALUES (1)");
      shard.startNextTerm();
      shard.rollBackTo(Phase.READ_FLIP);
      copy.startWithoutPromotion(TestServer.findFreePort());
      try (SqlSession app = copy.connect(move.getDatabase(Site.B), "app")) {
        assertThatThrownBy(() -> app.execute("INSERT INTO public.notes VALUES (2)"))
            .hasMessageContaining("has not confirmed that it is the primary");
      }
    }
  }

  @Test
  void promotedReplicaAcceptsWritesOnlyIfItIsStillThePrimary() throws Exception {
    shard.advanceTo(Phase.SITE_CUTOVER);
    try (TestReplica outdated = new TestReplica(serverB)) {
      shard.rollBackTo(Phase.READ_FLIP);
      outdated.promote(TestServer.findFreePort());
      try (SqlSession app = outdated.connect(move.getDatabase(Site.B), "app")) {
        assertThatThrownBy(() -> app.execute("INSERT INTO public.notes VALUES (1)"))
            .hasMessageContaining("has been promoted");
      }
    }

    shard.advanceTo(Phase.SITE_CUTOVER);
    try (TestReplica current = new TestReplica(serverB)) {
      serverB.crash();
      current.promote(serverB.port);
      shard.waitUntil(
          () ->
              catchThrowable(() -> move.runSql(Site.B, "app", "INSERT INTO notes VALUES (1)"))
                  == null);
      assertRestoredDumpAcceptsWrites();
    } finally {
      serverB.start();
    }
  }

  @Test
  void lostStandbyBlocksNeitherContractNorDetach() throws Exception {
    shard.advanceTo(Phase.CONTRACT);
    shard.cleanUp();
    shard.startMigration(
        "{name: next, table: notes, from: v2, to: v3, target_site: a, operations: [rename_column: {from: remark, to: body}]}");
    shard.advanceTo(Phase.SITE_CUTOVER);
    serverB.crash();
    try {
      shard.startNextTerm();
      shard.waitUntil(() -> shard.isLost(Site.B) && !shard.isLost(Site.A));
      shard.advanceTo(Phase.CONTRACT);
      shard.applyTransition(new Transition.Detach());
      assertThat(shard.queryAsAdmin(Site.A, "SELECT pubname FROM pg_publication")).isEmpty();
    } finally {
      serverB.start();
    }
  }

  @Test
  void standbyWithAnAbandonedCopyBlocksNeitherContractNorDetach() {
    shard.advanceTo(Phase.SITE_CUTOVER);
    // Until the old site has received the handover, the cutover is in progress there.
    shard.awaitEpoch(Site.A);
    move.runSql(Site.A, "twoshape", "SELECT twoshape.abandon_copy()");
    move.awaitProblem("is no current copy");
    assertThat(shard.isLost(Site.A)).as("the old site counts as lost").isTrue();
    shard.advanceTo(Phase.CONTRACT);
    shard.applyTransition(new Transition.Detach());
    assertThat(shard.queryAsAdmin(Site.B, "SELECT pubname FROM pg_publication")).isEmpty();
  }

  /** Server A has an earlier timeline than the one that site B's dump records. */
  private void assertRestoredDumpAcceptsWrites() throws InterruptedException {
    TestServer serverA = shard.getServer(Site.A);
    String database = serverA.createDatabase();
    String dump = serverB.directory.resolve("dump").toString();
    serverB.runProgram(
        "pg_dump",
        "-U",
        "admin",
        "-Fc",
        "--no-subscriptions",
        "-f",
        dump,
        move.getDatabase(Site.B));
    serverA.runProgram("pg_restore", "-U", "admin", "-1", "-d", database, dump);
    try (SqlSession app = serverA.connect(database, "app")) {
      assertThat(app.queryTexts("INSERT INTO public.notes VALUES (2); SELECT id FROM public.notes"))
          .containsExactlyInAnyOrder("1", "2");
    }
  }

  /** Restores the standby from a snapshot that lacks row {@code id}. */
  private void loseCommitAtStandby(int id) throws Exception {
    insertAndAwaitSlot(-id);
    serverB.crash();
    runCommand("cp", "-a", "data", "snapshot");
    serverB.start();
    insertAndAwaitSlot(id);
    serverB.crash();
    Files.move(serverB.directory.resolve("data"), serverB.directory.resolve("lost" + id));
    Files.move(serverB.directory.resolve("snapshot"), serverB.directory.resolve("data"));
    serverB.start();
  }

  private void insertAndAwaitSlot(int id) {
    move.runSql(Site.A, "app", "INSERT INTO notes VALUES (" + id + ")");
    String query =
        "SELECT 1 FROM pg_replication_slots WHERE database = current_database() AND confirmed_flush_lsn >= '%s'"
            .formatted(shard.queryAsAdmin(Site.A, "SELECT pg_current_wal_flush_lsn()").getFirst());
    shard.waitUntil(() -> !shard.queryAsAdmin(Site.A, query).isEmpty());
  }

  /** A failover to that replica would lose commits at a target, and reopen a source. */
  private void assertPausedReplicaStopsTheDrain(Transition seal) throws InterruptedException {
    shard.awaitGates(seal);
    String senderPid =
        shard
            .queryAsAdmin(
                Site.B, "SELECT active_pid FROM pg_replication_slots WHERE slot_name = 'replica'")
            .getFirst();
    runCommand("kill", "-STOP", senderPid);
    try {
      if (seal.equals(CUTOVER)) {
        move.awaitBlocker("lags by more than 300 ms");
      }
      shard.commitTransition(seal);
      move.awaitProblem("a physical replica has not stored the cutover");
      assertThat(move.isDrained()).isFalse();
    } finally {
      runCommand("kill", "-CONT", senderPid);
    }
    shard.applyTransition(new Transition.Abort());
  }

  private void runCommand(String... command) throws InterruptedException {
    var _ =
        PostgresPrograms.runProgram(
            new ProcessBuilder(command).directory(serverB.directory.toFile()),
            Duration.ofMinutes(1));
  }
}
