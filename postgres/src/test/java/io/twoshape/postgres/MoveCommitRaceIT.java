package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.twoshape.core.cluster.Site;
import io.twoshape.expectedfailure.ExpectedFailure;
import io.twoshape.postgres.sql.SqlSession;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A commit that starts between a seal's check of its session and the signal. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class MoveCommitRaceIT {
  private static final String IS_WAITING =
      "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = ? AND query ~ ?)";

  /** Delays the signal until the commit is blocked, or has applied and waits for a replica. */
  private static final String DELAYED_SIGNAL =
      """
      CREATE FUNCTION public.pg_terminate_backend(session_pid int) RETURNS boolean LANGUAGE plpgsql AS $$
      BEGIN
        WHILE EXISTS (SELECT FROM pg_stat_get_activity(session_pid) WHERE coalesce(wait_event, '') NOT IN ('SyncRep', 'advisory')) LOOP
          PERFORM pg_sleep(0.01);
        END LOOP;
        RETURN set_config('test.is_signalled', pg_catalog.pg_terminate_backend(session_pid)::text, true);
      END $$
      """;

  private static final String DEFERRING_TRIGGER =
      """
      CREATE TABLE checks (id int PRIMARY KEY);
      CREATE FUNCTION defer_constraints() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN SET CONSTRAINTS ALL DEFERRED; RETURN NULL; END';
      CREATE CONSTRAINT TRIGGER defer_constraints AFTER INSERT ON checks INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION defer_constraints();
      """;

  private static final String READ_ONLY_CHECK =
      "BEGIN; INSERT INTO notes VALUES (%s); SET TRANSACTION READ ONLY; SET CONSTRAINTS ALL IMMEDIATE; COMMIT";

  private final TestServer serverA = TestServer.create();
  private final DrivenShard shard = new DrivenShard(serverA, TestServer.getShared(Site.B));
  private final MoveFixture move = new MoveFixture(shard);

  MoveCommitRaceIT() throws Exception {
    shard.createTables(
        MoveFixture.NOTES
            + DEFERRING_TRIGGER
            + "CREATE FUNCTION check_now() RETURNS void LANGUAGE sql AS 'SET CONSTRAINTS ALL IMMEDIATE'");
    move.prepareCutover();
    shard.holdGates(MoveFixture.CUTOVER);
  }

  @AfterAll
  void stopServer() {
    try (serverA) {
      shard.close();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO notes VALUES (1)",
        "SET CONSTRAINTS ALL IMMEDIATE; INSERT INTO notes VALUES (2)",
        "INSERT INTO notes VALUES (3); SET CONSTRAINTS ALL IMMEDIATE",
        "SAVEPOINT first; INSERT INTO notes VALUES (4); ROLLBACK TO first; INSERT INTO notes VALUES (4)",
        "INSERT INTO notes VALUES (5); DO $$ BEGIN FOR i IN 1..3 LOOP SET CONSTRAINTS ALL IMMEDIATE; SET CONSTRAINTS ALL DEFERRED; END LOOP; END $$",
        "INSERT INTO notes VALUES (6); SELECT check_now()",
        "DELETE FROM notes WHERE false; RESET ALL; INSERT INTO notes VALUES (7); SET CONSTRAINTS ALL IMMEDIATE",
        "INSERT INTO notes VALUES (8); RESET ALL; SAVEPOINT first; SET CONSTRAINTS ALL IMMEDIATE; ROLLBACK TO first",
        "INSERT INTO notes VALUES (9); SET TRANSACTION READ ONLY"
      })
  void commitBetweenTheSealsCheckAndItsSignalAppliesOnlyIfItIsAnswered(String writes)
      throws Exception {
    assertCommitAppliesOnlyIfAnswered(writes, "COMMIT");
  }

  @Test
  void commitThatResemblesSetConstraintsAppliesOnlyIfItIsAnswered() throws Exception {
    assertCommitAppliesOnlyIfAnswered("INSERT INTO notes VALUES (10)", "COMMIT /* constraints */");
  }

  @Test
  void commitAfterSetConstraintsInReadOnlyModeAppliesOnlyIfItIsAnswered() throws Exception {
    assertCommitAppliesOnlyIfAnswered(
        "INSERT INTO notes VALUES (11); SET TRANSACTION READ ONLY; SET CONSTRAINTS ALL IMMEDIATE",
        "COMMIT");
  }

  @Test
  void triggerThatDefersConstraintsDoesNotBlockASeal() throws Exception {
    assertCommitAppliesOnlyIfAnswered(
        "INSERT INTO checks VALUES (1); RESET ALL; INSERT INTO notes VALUES (12); SET CONSTRAINTS ALL IMMEDIATE",
        "COMMIT");
  }

  @Test
  void readOnlyCommitThatResemblesSetConstraintsAppliesOnlyIfItIsAnswered() throws Exception {
    assertCommitAppliesOnlyIfAnswered(
        "INSERT INTO notes VALUES (13); SET TRANSACTION READ ONLY", "COMMIT /* constraints */");
  }

  @Test
  void commitAfterARolledBackSetConstraintsAppliesOnlyIfItIsAnswered() throws Exception {
    assertCommitAppliesOnlyIfAnswered(
        "INSERT INTO notes VALUES (14); SET TRANSACTION READ ONLY; SAVEPOINT first; SET CONSTRAINTS ALL IMMEDIATE; ROLLBACK TO first",
        "COMMIT");
  }

  @Test
  @ExpectedFailure("the rows of a commit whose error is")
  void commitAfterCloseAllInReadOnlyModeAppliesOnlyIfItIsAnswered() throws Exception {
    assertCommitAppliesOnlyIfAnswered(
        "INSERT INTO notes VALUES (15); SET TRANSACTION READ ONLY; SET CONSTRAINTS ALL IMMEDIATE; CLOSE ALL",
        "COMMIT");
  }

  @Test
  void sessionKeepsAtMostOneCursor() {
    try (SqlSession app = shard.connect(Site.A, "app", "public")) {
      for (int id = 101; id <= 120; id++) {
        app.execute(READ_ONLY_CHECK.formatted(id));
      }
      assertThat(app.queryLong("SELECT count(*) FROM notes WHERE id BETWEEN 101 AND 120"))
          .isEqualTo(20);
      assertThat(app.queryTexts("SELECT name FROM pg_cursors WHERE is_holdable"))
          .hasSizeLessThan(2);
    }
  }

  /** COPY FREEZE refuses a session that has a cursor. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "DO $$ BEGIN INSERT INTO notes VALUES (17); COMMIT; END $$",
        "BEGIN; INSERT INTO notes VALUES (18); COMMIT /* constraints */"
      })
  void commitWithoutSetConstraintsLeavesNoCursor(String sql) {
    assertNoCursorRemains(sql);
  }

  @Test
  @ExpectedFailure("the session's cursors")
  void commitAfterSetConstraintsInReadOnlyModeLeavesNoCursor() {
    assertNoCursorRemains(READ_ONLY_CHECK.formatted(19));
  }

  private void assertNoCursorRemains(String sql) {
    try (SqlSession app = shard.connect(Site.A, "app", "public")) {
      app.execute(sql);
      assertThat(app.queryTexts("SELECT name FROM pg_cursors WHERE is_holdable"))
          .as("the session's cursors")
          .isEmpty();
    }
  }

  @Test
  void prepareThatResemblesSetConstraintsSucceeds() {
    try (SqlSession app = shard.connect(Site.A, "app", "public")) {
      app.execute("BEGIN; INSERT INTO notes VALUES (16)");
      app.execute("PREPARE TRANSACTION 'set constraints'");
      app.execute("COMMIT PREPARED 'set constraints'");
      assertThat(app.queryTexts("SELECT id FROM notes")).contains("16");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"SET CONSTRAINTS ALL IMMEDIATE; COMMIT", "COMMIT /* constraints */"})
  void transactionThatBecomesReadOnlyCommits(String commit) {
    move.runSql(
        Site.A,
        "app",
        "BEGIN; DELETE FROM notes; INSERT INTO notes VALUES (0); SET TRANSACTION READ ONLY; "
            + commit);
    assertThat(shard.queryAsAdmin(Site.A, "SELECT id FROM notes")).containsExactly("0");
  }

  private void assertCommitAppliesOnlyIfAnswered(String writes, String commit) throws Exception {
    SqlSession admin = shard.connect(Site.A, "admin", "public");
    long rowCount = admin.queryLong("SELECT count(*) FROM notes");
    admin.execute("ALTER SYSTEM SET synchronous_standby_names = absent");
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
        SqlSession app = shard.connect(Site.A, "app", "public");
        SqlSession seal = shard.connect(Site.A, "twoshape", "public, pg_catalog")) {
      admin.execute("SELECT pg_reload_conf()");
      shard.waitUntil(() -> admin.queryBoolean(IS_WAITING, "SyncRep", "twoshape"));
      long pid = app.queryLong("BEGIN; " + writes + "; SELECT pg_backend_pid()");
      assertThat(
              admin.queryTexts(
                  "SELECT mode FROM pg_locks WHERE locktype = 'advisory' AND pid = ?", pid))
          .as("the locks that would block a seal before the commit")
          .isEmpty();
      seal.execute("BEGIN; " + DELAYED_SIGNAL);
      String termination =
          "SELECT twoshape.signal_sessions(ARRAY[?::int]); SELECT current_setting('test.is_signalled', true) = 'true'";
      Future<?> signal =
          threads.submit(() -> shard.waitUntil(() -> seal.queryBoolean(termination, pid)));
      shard.waitUntil(() -> admin.queryBoolean(IS_WAITING, "PgSleep", "signal_sessions\\("));
      Throwable error = catchThrowable(() -> app.execute(commit));
      signal.get();
      move.awaitNoSession("usename = 'app'");
      assertThat(admin.queryLong("SELECT count(*) FROM notes") - rowCount)
          .as("the rows of a commit whose error is %s", error)
          .isEqualTo(error == null ? 1 : 0);
    } finally {
      admin.execute("ALTER SYSTEM RESET synchronous_standby_names");
      admin.execute("SELECT pg_reload_conf()");
      move.awaitNoSession("wait_event = 'SyncRep'");
    }
  }
}
