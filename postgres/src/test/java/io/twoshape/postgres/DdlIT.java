package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Transition;
import io.twoshape.postgres.sql.SqlSession;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Files of DDL run once, and leave the two sites equal. */
final class DdlIT {
  private static final String TABLES =
      MoveFixture.NOTES
          + """
          CREATE TYPE state AS ENUM ('new');
          CREATE TABLE orders (id int PRIMARY KEY, total int NOT NULL DEFAULT 1, state state DEFAULT 'new');
          INSERT INTO orders (id) SELECT -generate_series(1, 200); INSERT INTO notes VALUES (-1, 'text');
          CREATE TABLE history (id serial PRIMARY KEY, name text, time timestamptz DEFAULT clock_timestamp());
          CREATE TABLE lines (order_id int REFERENCES orders, price numeric); INSERT INTO lines VALUES (-1, 1.0)
          """;

  private static final String WRITE =
      "INSERT INTO orders (id) VALUES ($ID); INSERT INTO notes (id, note) VALUES ($ID, 'text'); UPDATE orders SET total = total + 1 WHERE id = -1";

  /** Each # becomes the number of the run. */
  private static final String MIGRATION =
      """
      SET lock_timeout = 0;
      BEGIN;
      CREATE TABLE countries# (id serial PRIMARY KEY, token uuid DEFAULT gen_random_uuid(), name text);
      INSERT INTO countries# (name) VALUES ('it''s; here'), (E'a\\\\b?');
      ALTER TABLE orders ADD country_id# int, ADD legacy# text DEFAULT 'x';
      UPDATE orders SET country_id# = 1 + abs(id) % 2, legacy# = random()::text;
      ALTER TABLE orders ADD FOREIGN KEY (country_id#) REFERENCES countries#;
      ALTER TABLE orders RENAME legacy# TO renamed#;
      UPDATE orders SET total = total + 1 WHERE id = -2;
      ALTER TABLE orders DROP renamed#;
      GRANT SELECT ON countries# TO app;
      INSERT INTO history (name) VALUES ('first');
      COMMIT;
      ALTER TABLE orders ADD token# uuid NOT NULL DEFAULT gen_random_uuid() UNIQUE;
      ALTER TABLE orders ADD created# timestamptz NOT NULL DEFAULT now();
      ALTER TABLE notes ADD token# uuid DEFAULT gen_random_uuid();
      ALTER TABLE lines ADD number# bigserial;
      ALTER TYPE state ADD VALUE 'paid#';
      UPDATE orders SET state = 'paid#' WHERE id = -3;
      CREATE INDEX CONCURRENTLY ON orders (country_id#);
      CREATE UNIQUE INDEX CONCURRENTLY by_number# ON lines (number#);
      DROP INDEX CONCURRENTLY by_number#;
      ALTER TABLE orders ADD CONSTRAINT positive# CHECK (total > 0) NOT VALID;
      ALTER TABLE orders VALIDATE CONSTRAINT positive#;
      CREATE FUNCTION double#(int) RETURNS int BEGIN ATOMIC SELECT $1 * 2; END;
      DO $$ BEGIN
        INSERT INTO history (name) VALUES ('second');
        ALTER TABLE history ADD old# float;
        UPDATE history SET old# = random();
        ALTER TABLE history RENAME old# TO new#;
        ALTER TABLE history ALTER new# SET DEFAULT 0, ALTER new# SET NOT NULL;
      END $$;
      CREATE TEMP TABLE selected AS SELECT -4 AS id;
      UPDATE orders SET total = total + 1 WHERE id IN (TABLE selected);
      DROP TABLE selected;
      SELECT id, random() INTO sample# FROM orders;
      CREATE MATERIALIZED VIEW names# AS SELECT name FROM countries#;
      BEGIN; DELETE FROM history; ALTER TABLE history DROP name; ROLLBACK;
      COMMENT ON SCHEMA public IS 'run #';
      VACUUM orders
      """;

  private final Queue<String> waitReasons = new ConcurrentLinkedQueue<>();
  private DrivenShard shard;
  private MoveFixture move;

  @BeforeEach
  void createShard() throws Exception {
    shard = new DrivenShard();
    move = new MoveFixture(shard);
    shard.createTables(TABLES);
    shard.awaitEpoch(Site.A);
  }

  @AfterEach
  void closeShard() {
    shard.close();
  }

  @Test
  void migrationRunsWithoutAMoveAndInEachDirectionUnderWrites() throws Exception {
    try (MoveWriter writer = new MoveWriter(shard, WRITE)) {
      runMigration(1);
      move.prepareCutover();
      runMigration(2);
      move.switchSite(MoveFixture.CUTOVER);
      writer.awaitWrites();
      runMigration(3);
      move.switchSite(MoveFixture.ROLLBACK);
      writer.assertNoWriteIsLost("SELECT id FROM orders");
    }
    shard.awaitGates(MoveFixture.CUTOVER);
    move.assertSitesAreEqual();
    assertThat(queryPrimary("SELECT total FROM orders WHERE id IN (-2, -4)"))
        .containsExactly("4", "4");
    assertThat(queryPrimary("SELECT name FROM history")).hasSize(6);
    assertThat(
            queryPrimary("SELECT DISTINCT tableowner FROM pg_tables WHERE schemaname = 'public'"))
        .containsExactly("owner");
  }

  @Test
  void failedFileContinuesAfterItsLastCommitAtTheOtherSite() throws Exception {
    move.prepareCutover();
    String start =
        """
        CREATE SCHEMA audit; SET search_path = audit, public;
        BEGIN; SET LOCAL search_path = public; INSERT INTO history (name) VALUES ('once'); COMMIT;
        """;
    assertThatThrownBy(() -> runFile("file", start + "CREATE TABEL t ()"))
        .hasMessageContaining("line 3: syntax error");
    assertThat(queryPrimary("TABLE history")).isEmpty();
    assertThatThrownBy(() -> runFile("file", start + "CREATE TABLE t (id missing)"))
        .hasMessageContaining("line 3: type \"missing\" does not exist");
    move.switchSite(MoveFixture.CUTOVER);
    assertThatThrownBy(() -> runFile("file", "SELECT 1")).hasMessageContaining("--name");
    assertThat(runFile("file", start + "CREATE TABLE t (id int)")).isEqualTo(1);
    assertThat(runFile("file", start + "CREATE TABLE t (id int)")).isZero();
    assertThat(shard.queryAsAdmin(Site.A, "SELECT count(*) FROM audit.t")).containsExactly("0");
    assertThat(queryPrimary("TABLE history")).hasSize(1);

    assertThatThrownBy(
            () -> runFile("temp", "CREATE TEMP TABLE x AS SELECT 1; CREATE TABLE y AS TABLE x"))
        .hasMessageContaining("temporary table");
    assertThatThrownBy(() -> runFile("batches", "DO $$ BEGIN DELETE FROM history; COMMIT; END $$"))
        .hasMessageContaining("run it with psql");
    runFile(
        "key",
        """
        BEGIN; ALTER TABLE history DROP CONSTRAINT history_pkey; UPDATE history SET id = 7;
        ALTER TABLE history ADD PRIMARY KEY (name); COMMIT; UPDATE history SET id = 8
        """);
    assertThat(queryPrimary("SELECT relreplident FROM pg_class WHERE relname = 'history'"))
        .containsExactly("d");
    move.switchSite(MoveFixture.ROLLBACK);
    move.assertSitesAreEqual();
  }

  @Test
  void changeOfAnotherSessionNeitherFailsAFileNorCountsAsItsOwn() throws Exception {
    move.prepareCutover();
    // The hash of the catalog changes while a statement drops a temporary table.
    runFileBesideTransaction(
        "CREATE TEMP TABLE x (); DO $$ BEGIN DROP TABLE x; PERFORM pg_advisory_xact_lock(1); END $$",
        "SELECT pg_advisory_xact_lock(1); COMMENT ON TABLE lines IS 'other'");
    // GRANT updates the table's row of pg_class without waiting for the table's lock.
    runFileBesideTransaction(
        "REVOKE SELECT ON history FROM app", "ALTER TABLE history SET (fillfactor = 90)");
    for (Site site : Site.values()) {
      assertThat(shard.queryAsAdmin(site, "SELECT has_table_privilege('app', 'history', 'SELECT')"))
          .containsExactly("f");
    }
  }

  @Test
  void waitingFileBlocksNoWriterButEachCutover() throws Exception {
    move.prepareCutover();
    SqlSession reader = shard.connect(Site.A, "app", "public");
    reader.execute("BEGIN; SELECT FROM orders");
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
        MoveWriter writer = new MoveWriter(shard, WRITE)) {
      Future<Integer> run = threads.submit(() -> runFile("file", "ALTER TABLE orders ADD x int"));
      try {
        shard.waitUntil(() -> waitReasons.toString().contains("line 1 does not get its locks"));
        writer.awaitWrites();
        shard.waitUntil(() -> shard.requestGates(MoveFixture.CUTOVER).contains("[ddl-running]"));
        shard.commitTransition(MoveFixture.CUTOVER);
        shard.waitUntil(() -> shard.findSealRefusal().isPresent() || move.isDrained());
        assertThat(shard.findSealRefusal().orElseThrow()).contains("twoshape ddl is running");
        shard.applyTransition(new Transition.Abort());
      } finally {
        reader.close();
      }
      assertThat(run.get()).isEqualTo(1);
      move.switchSite(MoveFixture.CUTOVER);
      writer.assertNoWriteIsLost("SELECT id FROM orders WHERE x IS NULL");
    }
  }

  @Test
  void interruptedConcurrentIndexIsBuiltOnce() throws Exception {
    move.prepareCutover();
    String script =
        "INSERT INTO history (name) VALUES ('once'); CREATE INDEX CONCURRENTLY ON orders (total)";
    SqlSession blocker = shard.connect(Site.A, "app", "public");
    blocker.execute("BEGIN; UPDATE orders SET total = 2 WHERE id = -1");
    terminateWhenWaiting(script, "CREATE INDEX%");
    blocker.execute("COMMIT");

    // The next attempt ends between the build and the record of its progress.
    SqlSession admin = shard.connect(Site.A, "admin", "public");
    admin.execute("BEGIN; LOCK twoshape.ddl_steps");
    terminateWhenWaiting(script, "%send_concurrent_changes%");
    admin.close();

    assertThat(runFile("file", script + "; SELECT")).isEqualTo(2);
    assertThatThrownBy(
            () -> runFile("unique", "CREATE UNIQUE INDEX CONCURRENTLY ON orders (total)"))
        .hasMessageContaining("could not create unique index");
    for (Site site : Site.values()) {
      assertThat(
              shard.queryAsAdmin(
                  site,
                  "SELECT indisvalid FROM pg_index WHERE indrelid = 'orders'::regclass AND NOT indisprimary"))
          .containsExactly("t");
      assertThat(shard.queryAsAdmin(site, "TABLE history")).hasSize(1);
    }
  }

  @Test
  void statementThatFailsAtTheStandbyIsNamedAndCanBeSkipped() throws Exception {
    move.prepareCutover();
    move.runDdl("CREATE SCHEMA audit", Site.B);
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<Integer> run =
          threads.submit(
              () ->
                  runFile(
                      "file",
                      "BEGIN; INSERT INTO history DEFAULT VALUES;\nCREATE SCHEMA audit; COMMIT"));
      String failure = "line 2 of 'twoshape ddl' fails at the standby with SQLSTATE 42P06";
      shard.waitUntil(() -> waitReasons.toString().contains(failure));
      move.awaitProblem(failure);
      move.runSql(Site.B, "twoshape", "SELECT twoshape.skip_failed_statement()");
      run.get();
    }
    runFile("next", "\nCREATE SCHEMA archive");
    move.switchSite(MoveFixture.CUTOVER);
    assertThat(queryPrimary("TABLE history")).hasSize(1);
  }

  @Test
  void standbyReplaysAStatementWithThePrimarysRowsAndSettings() throws Exception {
    move.runDdl("ALTER TABLE orders ADD CHECK (id <> -7) NOT VALID", Site.A);
    move.prepareCutover();
    String start =
        """
        SET app.region = 'eu'; CREATE TABLE flags (name text PRIMARY KEY); INSERT INTO flags VALUES ('keep');
        DO $$ BEGIN
          IF NOT EXISTS (TABLE flags) THEN TRUNCATE lines; END IF;
          EXECUTE 'CREATE SCHEMA ' || current_setting('app.region');
        END $$;
        DO $$ BEGIN ALTER TABLE history RENAME TO changes; TRUNCATE changes; END $$;
        ALTER TABLE orders ADD created timestamptz DEFAULT now();
        ALTER TABLE orders ADD token uuid DEFAULT gen_random_uuid();
        """;
    assertThatThrownBy(() -> runFile("file", start + "TABLE missing"))
        .hasMessageContaining("missing");
    runFile(
        "file", start + "INSERT INTO changes (name) VALUES (current_setting('app.region', true))");
    move.switchSite(MoveFixture.CUTOVER);
    move.assertSitesAreEqual();
    assertThat(queryPrimary("SELECT name FROM changes")).containsExactly("eu");
  }

  @Test
  void tableThatOnlyTheStandbyTruncatesIsComparedAgain() throws Exception {
    move.prepareCutover();
    runFile(
        "file",
        """
        DO $$ BEGIN
          IF current_setting('session_replication_role') = 'replica' THEN TRUNCATE lines; END IF;
          CREATE SCHEMA audit;
        END $$
        """);
    assertThat(shard.queryAsAdmin(Site.B, "TABLE lines")).isEmpty();
    shard.waitUntil(
        () -> shard.requestGates(MoveFixture.CUTOVER).contains("differs between the sites"));
  }

  @Test
  void replayMayOutlastTheSendersTimeout() throws Exception {
    for (Site site : Site.values()) {
      move.runSql(site, "admin", "ALTER DATABASE $DATABASE SET wal_sender_timeout = '2s'");
    }
    move.endTerm();
    shard.startNextTerm();
    move.prepareCutover();
    // The rows exceed the buffers of the stream's socket.
    runFile(
        "file",
        """
        BEGIN; DO $$ BEGIN CREATE SCHEMA audit; PERFORM pg_sleep(3); END $$;
        UPDATE notes SET note = repeat('x', 50000000); DELETE FROM notes; COMMIT
        """);
    move.assertSitesAreEqual();
  }

  @Test
  void jobCanCreateAPartitionWhileAFileRuns() throws Exception {
    runFileBesideJob(
        "CREATE TABLE events_2 PARTITION OF events DEFAULT; INSERT INTO events VALUES (2)",
        Duration.ofSeconds(90));
    move.switchSite(MoveFixture.CUTOVER);
    assertThat(queryPrimary("TABLE events")).containsExactly("2");
  }

  @Test
  void jobCanRenameAPartitionWhileAFileRuns() throws Exception {
    runFileBesideJob(
        "ALTER TABLE events_1 RENAME TO events_one; INSERT INTO events VALUES (1)",
        Duration.ofSeconds(90));
    move.switchSite(MoveFixture.CUTOVER);
    assertThat(queryPrimary("TABLE events_one")).containsExactly("1");
  }

  private void runFileBesideJob(String job, Duration timeout) throws Exception {
    shard.createTables(
        "CREATE TABLE events (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE events_1 PARTITION OF events FOR VALUES IN (1)");
    move.prepareCutover();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<Integer> run;
      try (SqlSession blocker = shard.connect(Site.A, "app", "public")) {
        blocker.execute("BEGIN; SELECT FROM orders");
        run =
            threads.submit(
                () ->
                    runFile(
                        "file",
                        "ALTER TABLE orders ADD x int; CREATE INDEX ON events (id)",
                        timeout));
        shard.waitUntil(() -> waitReasons.toString().contains("line 1 does not get its locks"));
        move.runDdl(job, Site.A);
      }
      run.get();
    }
  }

  /** Commits {@code otherScript} once the file waits for one of its locks. */
  private void runFileBesideTransaction(String script, String otherScript) throws Exception {
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<Integer> run;
      try (SqlSession other = shard.connect(Site.A, "owner", "public")) {
        other.execute("BEGIN; " + otherScript);
        run = threads.submit(() -> runFile(script, "SET lock_timeout = '1min'; " + script));
        move.awaitLockWait(Site.A, "twoshape ddl", run);
        other.execute("COMMIT");
      }
      run.get();
    }
  }

  private void terminateWhenWaiting(String script, String queryPattern) {
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<Integer> run = threads.submit(() -> runFile("file", script));
      String termination =
          """
          SELECT pg_terminate_backend(pid) FROM pg_stat_activity
          WHERE datname = current_database() AND wait_event_type = 'Lock' AND query LIKE '%s'
          """
              .formatted(queryPattern);
      shard.waitUntil(() -> run.isDone() || !queryPrimary(termination).isEmpty());
      assertThatThrownBy(run::get).hasMessageContaining("terminating connection");
    }
  }

  private void runMigration(int number) throws InterruptedException {
    runFile("migration " + number, MIGRATION.replace("#", Integer.toString(number)));
  }

  private int runFile(String name, String script) throws InterruptedException {
    return runFile(name, script, Duration.ofSeconds(90));
  }

  private int runFile(String name, String script, Duration timeout) throws InterruptedException {
    return move.runDdlFile(name, script, timeout, waitReasons::add);
  }

  private List<String> queryPrimary(String sql) {
    return shard.queryAsAdmin(shard.getEpoch().primarySite(), sql);
  }
}
