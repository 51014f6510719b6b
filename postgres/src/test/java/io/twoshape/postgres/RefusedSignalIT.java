package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.postgres.access.PrimaryConfirmation;
import io.twoshape.postgres.sql.SqlSession;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The driver beside processes that only a superuser may signal. */
final class RefusedSignalIT {
  private static final String WORKER =
      "SELECT pid FROM pg_stat_subscription WHERE pid IS NOT NULL AND relid IS NULL";

  @AutoClose private final TestServer serverA = TestServer.create();
  @AutoClose private final TestServer serverB = TestServer.create();
  private final DrivenShard shard = new DrivenShard(serverA, serverB);
  private final MoveFixture move = new MoveFixture(shard);

  RefusedSignalIT() throws Exception {
    shard.createTables(MoveFixture.NOTES);
    move.prepareCutover();
    move.endTerm();
  }

  @AfterEach
  void closeShard() {
    shard.close();
  }

  @Test
  void confirmationIgnoresAnApplyWorkerWithoutARole() throws Exception {
    serverA.crash();
    serverA.start();
    try (AutoCloseable _ = suspendStartingWorker();
        PrimaryConfirmation confirmation = new PrimaryConfirmation(shard.shard)) {
      assertThat(
              confirmation.confirmPrimary(
                  Site.A, Epoch.INITIAL, PrimaryConfirmation.Evidence.OTHER_DATABASE))
          .isEqualTo(PrimaryConfirmation.Outcome.CONFIRMED);
    }
  }

  @Test
  void promotionWaitsForAnApplyWorkerWithoutARole() throws Exception {
    Future<?> preparation;
    try (AutoCloseable _ = suspendStartingWorker()) {
      preparation = startSql(Site.B, "twoshape", "CALL twoshape.set_preparation(1, 'REVOCABLE')");
      awaitSleep(Site.B, "set_preparation", preparation);
      assertThat(preparation).isNotDone();
    }
    preparation.get();
    assertThat(shard.queryAsAdmin(Site.B, WORKER)).isEmpty();
  }

  @Test
  void superusersParallelWorkerIsNoApplicationSession() throws Exception {
    Future<?> query =
        startSql(
            Site.B,
            "admin",
            "SET SESSION AUTHORIZATION app; SET debug_parallel_query = on; SELECT pg_sleep(50)");
    awaitSleep(Site.B, "debug_parallel_query|^ ?SELECT pg_sleep", query);
    String workers = "SELECT usename FROM pg_stat_activity WHERE backend_type = 'parallel worker'";
    assertThat(shard.queryAsAdmin(Site.B, workers)).containsExactly("app");

    move.runSql(Site.B, "twoshape", "SELECT twoshape.terminate_sessions()");
    assertThat(shard.queryAsAdmin(Site.B, workers)).containsExactly("app");
  }

  /** Returns the action that resumes the standby's worker, which has not chosen its role yet. */
  private AutoCloseable suspendStartingWorker() throws Exception {
    SqlSession locker = shard.connect(Site.B, "admin", "public");
    String blockedWorker =
        WORKER
            + " AND pid IN (SELECT pid FROM pg_locks WHERE NOT granted AND relation = 'pg_authid'::regclass)";
    locker.execute("BEGIN; LOCK pg_authid");
    shard.waitUntil(
        () -> {
          locker.execute(
              "SELECT pg_stat_clear_snapshot(); SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usesysid IS NOT NULL AND pid IN (%s)"
                  .formatted(WORKER));
          return !locker
              .queryTexts(
                  blockedWorker
                      + " AND pid NOT IN (SELECT pid FROM pg_stat_activity WHERE usesysid IS NOT NULL)")
              .isEmpty();
        });
    var pids = locker.queryTexts(blockedWorker);
    TestServer.sendSignal("-STOP", pids);
    locker.execute("ROLLBACK");
    return () -> TestServer.sendSignal("-CONT", pids);
  }

  private Future<?> startSql(Site site, String user, String sql) {
    SqlSession session = shard.connect(site, user, "public");
    FutureTask<?> task = new FutureTask<>(() -> session.execute(sql), null);
    Thread.startVirtualThread(task);
    return task;
  }

  private void awaitSleep(Site site, String queryPattern, Future<?> run) {
    String query =
        "SELECT pid FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND query ~ '%s'"
            .formatted(queryPattern);
    shard.waitUntil(() -> run.isDone() || !shard.queryAsAdmin(site, query).isEmpty());
  }
}
