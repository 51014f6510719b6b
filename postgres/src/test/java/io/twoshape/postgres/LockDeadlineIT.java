package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transition;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.expectedfailure.ExpectedFailure;
import io.twoshape.postgres.shape.ShapeScripts;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Each lock that blocks clients has one deadline and no scan under it, and status names its holder.
 */
final class LockDeadlineIT extends ShapeFixture {
  private static final Transition ADVANCE = new Transition.Advance(false);
  private static final String ENTRY_READ_COUNT =
      "SELECT pg_stat_get_xact_tuples_returned(id) FROM unnest('{twoshape.queue, twoshape.queue_pkey}'::regclass[]) AS id";

  private final SqlSession holder = connectWithoutIdleTimeout("owner");
  private final SqlSession admin = connectWithoutIdleTimeout("admin");

  LockDeadlineIT() throws Exception {}

  /** The holder begins after the gates were read, so the epoch is already committed. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT FROM t",
        "DELETE FROM t WHERE false",
        "SET LOCAL application_name = pg_dump; LOCK t IN ACCESS SHARE MODE",
        "SELECT FROM t_high"
      })
  void everyStepNamesTheHolderAndLetsClientsPass(String statement) {
    migrateTo(Phase.EXPAND, PARTITIONED_TABLE, GRAMS_PLAN);
    takeStepBesideHolder(ADVANCE, statement);
    shard.rollBackTo(Phase.BASELINE);
    takeStepBesideHolder(new Transition.Discard(null), statement);
    shard.finishPurge();
    shard.startMigration(GRAMS_PLAN);
    shard.advanceTo(Phase.SITE_CUTOVER);
    for (Transition step :
        List.of(new Transition.DisableOldShape(), new Transition.EnableOldShape(), ADVANCE)) {
      takeStepBesideHolder(step, statement);
    }
    shard.finishPurge();
    takeStepBesideHolder(new Transition.Cleanup(null), statement);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE t_low ENABLE TRIGGER ALL",
        "CREATE TABLE t_new PARTITION OF t DEFAULT",
        "ALTER TABLE t DETACH PARTITION t_high"
      })
  void repairNamesTheHolder(String ddl) {
    migrateTo(Phase.DUAL_SHAPE, PARTITIONED_TABLE, GRAMS_PLAN);
    stopDriver();
    owner.execute(ddl);
    long processId =
        holder.queryLong("BEGIN; LOCK t, t_high IN ROW EXCLUSIVE MODE; SELECT pg_backend_pid()");
    shard.startNextTerm();
    assertThat(awaitLockProblem()).contains("oldest holder is process " + processId);
  }

  /** The repair reaches one of the two partitions after the other. */
  @Test
  void repairBlocksNoClientWhileItWaitsForAVacuum() {
    migrateTo(Phase.DUAL_SHAPE, PARTITIONED_TABLE, GRAMS_PLAN);
    stopDriver();
    owner.execute("ALTER TABLE t ENABLE TRIGGER USER");
    for (String partition : List.of("t_low", "t_high")) {
      assertThat(listLockModesBesideVacuum(partition)).doesNotContain("ShareRowExclusiveLock");
    }
  }

  /** Returns the modes of all locks of a new term's statement that waits for {@code partition}. */
  private List<String> listLockModesBesideVacuum(String partition) {
    holder.execute("BEGIN; LOCK " + partition + " IN SHARE UPDATE EXCLUSIVE MODE");
    shard.startNextTerm();
    AtomicReference<List<String>> modes = new AtomicReference<>(List.of());
    String query =
        """
        WITH locks AS MATERIALIZED (
          SELECT pg_locks.* FROM pg_locks JOIN pg_database ON oid = database AND datname = current_database())
        SELECT mode FROM locks WHERE pid IN (SELECT pid FROM locks WHERE relation = ?::regclass AND NOT granted)
        """;
    shard.waitUntil(() -> !modes.updateAndGet(_ -> admin.queryTexts(query, partition)).isEmpty());
    stopDriver();
    holder.execute("COMMIT");
    return modes.get();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT twoshape.lock_tables('{t}', '{t_v2.t}')",
        "SELECT twoshape.change_table('t', 'ALTER TABLE t ADD CHECK (true) NOT VALID', true)"
      })
  void partitionsShareOneTimeout(String request) {
    migrateTo(Phase.EXPAND, PARTITIONED_TABLE, GRAMS_PLAN);
    stopDriver();
    admin.execute("UPDATE twoshape.control SET lock_timeout_ms = 2000");
    SqlSession secondHolder = connectWithoutIdleTimeout("owner");
    holder.execute("BEGIN; LOCK t_low IN ACCESS SHARE MODE");
    secondHolder.execute("BEGIN; LOCK t_high IN ACCESS SHARE MODE");

    CompletableFuture<Void> attempt = startStatement(request);
    awaitWaitTime("t_low", "1.2 s", attempt);
    holder.execute("COMMIT");
    awaitWaitTime("t_high", "1.2 s", attempt);
    secondHolder.execute("COMMIT");

    assertThatThrownBy(attempt::join).hasMessageContaining("lock timeout on table");
  }

  /**
   * PostgreSQL cancels autovacuum, which has this lock, once a request has waited for that long.
   */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT twoshape.lock_tables('{t}', '{t_v2.t}')",
        "SELECT twoshape.change_table('t', 'LOCK t')"
      })
  void waitForAVacuumOutlastsTheDeadlockTimeout(String request) {
    migrateTo(Phase.EXPAND, WEIGHT_TABLE, GRAMS_PLAN);
    stopDriver();
    admin.execute("UPDATE twoshape.control SET lock_timeout_ms = 2000");
    holder.execute("BEGIN; LOCK t IN SHARE UPDATE EXCLUSIVE MODE");

    CompletableFuture<Void> attempt = startStatement("SET deadlock_timeout = '1min'; " + request);
    awaitWaitTime("t", "2.2 s", attempt);
    holder.execute("COMMIT");

    attempt.join();
  }

  @Test
  void dualShapeReadsOnlyTheLatestEntriesUnderItsLock() {
    ShapeScripts.Script script = planDualShape(ADDRESS_TABLE, readAddressPlan());
    oldApp.execute("INSERT INTO t SELECT generate_series(2, 1001), '2 Oak St, Salem, MA 01970'");
    admin.execute("BEGIN; " + script.preconditions());
    long readCount = countEntryReads();
    assertThat(readCount).isGreaterThanOrEqualTo(1000);

    admin.execute(script.checks());

    assertThat(countEntryReads() - readCount).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dualShapeSeesARowThatFailsJustBeforeItsLock(boolean beginsBeforeTheScan) {
    ShapeScripts.Script script = planDualShape(WEIGHT_TABLE, GRAMS_PLAN);
    String write = "BEGIN; INSERT INTO t VALUES (2, %s)".formatted(Long.MAX_VALUE);
    holder.execute(beginsBeforeTheScan ? write : "BEGIN");
    // A later commit moves the snapshot's end beyond the open transaction.
    oldApp.execute("INSERT INTO t VALUES (3, 1)");
    admin.execute("BEGIN; " + script.preconditions());
    holder.execute((beginsBeforeTheScan ? "" : write + "; ") + "COMMIT");

    assertRefused(admin, script.checks(), "some rows are not converted");
  }

  @Test
  void stepThatOutlastsTheStatementTimeoutGetsALongerOne() {
    migrateTo(
        Phase.SITE_CUTOVER,
        WEIGHT_TABLE + "; CREATE VIEW notes AS SELECT note FROM t",
        HEADER
            + """
              - rename_column: {from: weight, to: mass}
              - replace_dependents: {views: [notes], sql: SELECT pg_sleep(5.1) FROM t WHERE id = 2}
            """);
    oldApp.execute("INSERT INTO t VALUES (2)");
    shard.applyTransition(ADVANCE);
    assertThat(newApp.queryLong("SELECT sum(mass) FROM t")).isEqualTo(5);
  }

  @Test
  void refinementSkipsARowThatAForeignKeyHasLockedIfItWritesAUniqueColumn() {
    migrateTo(
        Phase.DUAL_SHAPE,
        ADDRESS_TABLE + "; CREATE TABLE events (parcel_id int REFERENCES t)",
        TABLE_ACCESS + readAddressPlan());
    owner.execute("CREATE UNIQUE INDEX ON t (street, id)");
    stopDriver();
    oldApp.execute(
        "INSERT INTO t (id, address) SELECT id, id || ' Oak St, Salem, MA 01970' FROM generate_series(2, 3) AS id");
    holder.execute("BEGIN; INSERT INTO events VALUES (2)");
    shard.startNextTerm();

    awaitCondition("street IS NOT NULL FROM t WHERE id = 3");

    holder.execute("COMMIT");
    awaitCondition("street IS NOT NULL FROM t WHERE id = 2");
  }

  @Test
  void serverEndsTheStatementOfAnInterruptedStep() {
    holder.execute("SELECT pg_advisory_lock(53)");
    SqlSession driver = shard.connect(Site.A, "twoshape", "public");
    long processId = driver.queryLong("SET statement_timeout = 0; SELECT pg_backend_pid()");
    Thread step =
        Thread.startVirtualThread(
            () -> {
              var _ = catchThrowable(() -> driver.execute("SELECT pg_advisory_lock(53)"));
            });
    awaitLockWait("pg_advisory_lock");

    step.interrupt();

    awaitCondition("NOT EXISTS (SELECT FROM pg_stat_activity WHERE pid = " + processId + ")");
  }

  @Test
  void queryOfDependentsDoesNotDeadlockWithTruncate() {
    shard.createTables(PARTITIONED_TABLE + "; CREATE INDEX ON t ((weight + 1))");
    holder.execute("BEGIN; LOCK ONLY t");
    SqlSession driver = shard.connect(Site.A, "twoshape", "pg_catalog");
    CompletableFuture<Void> query =
        CompletableFuture.runAsync(
            () ->
                driver.execute(
                    Sql.loadScript("replaced-dependents"),
                    "public.t",
                    List.of("weight"),
                    List.of(),
                    List.of(),
                    List.of()),
            Thread::startVirtualThread);
    awaitWaitTime("t", "0", query);

    holder.execute("LOCK t NOWAIT; TRUNCATE t; COMMIT");

    query.join();
  }

  @Test
  @ExpectedFailure("the old shape is enabled beside a reader")
  void rollbackOfADisabledShapeNeedsNoLock() {
    migrateTo(Phase.SITE_CUTOVER, WEIGHT_TABLE, GRAMS_PLAN);
    shard.takeStep(new Transition.DisableOldShape());
    holder.execute("BEGIN; SELECT FROM t");
    shard.commitTransition(new Transition.EnableOldShape());
    shard.waitUntil(
        () -> shard.hasEpoch(Site.A) || shard.listProblems().toString().contains("lock timeout"));
    assertThat(shard.hasEpoch(Site.A)).as("the old shape is enabled beside a reader").isTrue();
  }

  @Test
  @ExpectedFailure("the result of a save beside a foreign key's check")
  void saveOfAnUnchangedUniqueValueDoesNotWaitForAForeignKey() {
    migrateTo(
        Phase.DUAL_SHAPE,
        WEIGHT_TABLE
            + "; ALTER TABLE t ADD UNIQUE (note); CREATE TABLE events (id int REFERENCES t)",
        GRAMS_PLAN);
    stopDriver();
    holder.execute("BEGIN; INSERT INTO events VALUES (1)");
    oldApp.execute("SET lock_timeout = '100ms'");
    assertThat(catchThrowable(() -> oldApp.execute("UPDATE t SET weight = 6, note = note")))
        .as("the result of a save beside a foreign key's check")
        .isNull();
  }

  private void takeStepBesideHolder(Transition step, String statement) {
    shard.awaitGates(step);
    long processId = holder.queryLong("BEGIN; " + statement + "; SELECT pg_backend_pid()");
    shard.commitTransition(step);
    awaitProblem("oldest holder is process " + processId);
    assertThat(oldApp.queryLong("SELECT count(id) FROM t")).isEqualTo(1);
    holder.execute("COMMIT");
    shard.awaitEpoch(Site.A);
    shard.awaitNoProblem();
  }

  private String awaitLockProblem() {
    AtomicReference<String> problems = new AtomicReference<>("");
    shard.waitUntil(
        () -> problems.updateAndGet(_ -> shard.listProblems().toString()).contains("lock timeout"));
    return problems.get();
  }

  private ShapeScripts.Script planDualShape(String tables, String plan) {
    migrateTo(Phase.EXPAND, tables, plan);
    shard.awaitGates(ADVANCE);
    stopDriver();
    return ShapeScripts.planEpoch(
        shard.connect(Site.A, "twoshape", "pg_catalog"),
        Transitions.applyTransition(shard.getEpoch(), ADVANCE));
  }

  private long countEntryReads() {
    return admin.queryTexts(ENTRY_READ_COUNT).stream().mapToLong(Long::parseLong).sum();
  }

  private CompletableFuture<Void> startStatement(String sql) {
    SqlSession session = shard.connect(Site.A, "admin", "public");
    return CompletableFuture.runAsync(() -> session.execute(sql), Thread::startVirtualThread);
  }

  /**
   * Waits until a request for {@code table} has waited for {@code interval}, or {@code run} ends.
   */
  private void awaitWaitTime(String table, String interval, CompletableFuture<?> run) {
    shard.waitUntil(
        () ->
            run.isDone()
                || admin.queryBoolean(
                    """
                    SELECT EXISTS (
                      SELECT FROM pg_locks JOIN pg_database ON oid = database AND datname = current_database()
                      WHERE relation = ?::regclass AND waitstart < clock_timestamp() - ?::interval)
                    """,
                    table,
                    interval));
  }

  private SqlSession connectWithoutIdleTimeout(String user) {
    SqlSession session = shard.connect(Site.A, user, "public");
    session.execute("SET idle_in_transaction_session_timeout = 0");
    return session;
  }
}
