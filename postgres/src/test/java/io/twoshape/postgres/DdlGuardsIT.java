package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twoshape.core.cluster.Site;
import io.twoshape.postgres.sql.SqlSession;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** DDL during a move neither stops the stream, nor changes a row in it, nor fails a write. */
final class DdlGuardsIT {
  private static final String SCHEMAS =
      MoveFixture.NOTES
          + """
          CREATE TYPE state AS ENUM ('packed', 'sent'); CREATE SCHEMA live; CREATE SCHEMA staging;
          CREATE TABLE live.parcels (id int PRIMARY KEY, state state); CREATE TABLE staging.parcels (LIKE live.parcels INCLUDING ALL);
          """;

  private static final String LABEL_SHIFT =
      "BEGIN; ALTER TYPE state RENAME VALUE 'sent' TO 'delivered'; ALTER TYPE state RENAME VALUE 'packed' TO 'sent'; COMMIT";

  private final DrivenShard shard = new DrivenShard();
  @AutoClose private final MoveFixture move = new MoveFixture(shard);

  DdlGuardsIT() throws Exception {}

  @Test
  void noWriterSpansAChangeOfItsTypeOrSchema() throws Exception {
    shard.createTables(
        SCHEMAS
            + """
            CREATE TYPE size AS (width int); CREATE DOMAIN sizes AS size[];
            CREATE TYPE grade AS ENUM ('low', 'high'); CREATE TYPE grades AS RANGE (subtype = grade);
            CREATE FUNCTION is_allowed(int) RETURNS boolean RETURN true;
            CREATE TABLE boxes (id int PRIMARY KEY CHECK (is_allowed(id)), sizes sizes, grades grades_multirange)
            """);
    move.prepareCutover();
    for (Map.Entry<String, String> each :
        List.of(
            Map.entry("INSERT INTO live.parcels VALUES (1, 'sent')", LABEL_SHIFT),
            Map.entry(
                "INSERT INTO live.parcels VALUES (2)",
                "BEGIN; ALTER SCHEMA live RENAME TO previous; ALTER SCHEMA staging RENAME TO live; ALTER SCHEMA previous RENAME TO staging; COMMIT"),
            Map.entry(
                "INSERT INTO boxes VALUES (1, '{(1)}')", "ALTER TYPE size ADD ATTRIBUTE depth int"),
            Map.entry(
                "INSERT INTO boxes VALUES (2, NULL, '{[low,high]}')",
                "ALTER TYPE grade RENAME VALUE 'low' TO 'basic'"),
            Map.entry(
                "INSERT INTO boxes VALUES (3)",
                "CREATE OR REPLACE FUNCTION is_allowed(int) RETURNS boolean RETURN $1 <> 3"))) {
      assertThat(runFileBesideTransaction(each.getValue(), each.getKey(), () -> {}))
          .as("whether %s has waited", each.getValue())
          .isTrue();
      move.assertSitesAreEqual();
    }
    assertThat(
            runFileBesideTransaction(
                "ALTER TYPE state ADD VALUE 'lost'; ALTER TYPE size DROP ATTRIBUTE depth",
                "INSERT INTO live.parcels VALUES (3, 'sent')",
                () -> {}))
        .as("whether a new label, or another table's type, has waited")
        .isFalse();
    move.assertSitesAreEqual();
  }

  @Test
  void comparisonWaitsForAWriterThatSpansDdlByHand() {
    shard.createTables(SCHEMAS);
    move.prepareCutover();
    try (SqlSession writer = beginTransaction("INSERT INTO live.parcels VALUES (1, 'sent')")) {
      move.runDdl(LABEL_SHIFT, Site.B, Site.A);
      move.awaitProblem("table live.parcels cannot be compared until");
      writer.execute("COMMIT");
    }
    shard.waitUntil(
        () -> shard.requestGates(MoveFixture.CUTOVER).contains("differs between the sites"));
  }

  @Test
  void statementThatBreaksAPublishedTableIsRolledBack() throws Exception {
    shard.createTables(
        MoveFixture.NOTES
            + """
            CREATE TYPE size AS (width int); CREATE TABLE scans (count int, size size); INSERT INTO scans VALUES (1, '(1)');
            CREATE TABLE hooks (id int PRIMARY KEY, payload json); INSERT INTO hooks VALUES (1, '{}');
            CREATE TABLE tags (code int NOT NULL, payload json); CREATE UNIQUE INDEX tags_code ON tags (code);
            CREATE TRIGGER skip BEFORE UPDATE ON hooks FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()
            """);
    move.prepareCutover();
    Map.of(
            "ALTER TABLE scans ADD payload json DEFAULT '{}'",
            "inexact-equality",
            "ALTER TYPE size ADD ATTRIBUTE payload json",
            "inexact-equality",
            "ALTER TABLE hooks DROP CONSTRAINT hooks_pkey",
            "inexact-equality",
            "BEGIN; ALTER TABLE hooks DROP CONSTRAINT hooks_pkey; UPDATE hooks SET id = 2; ALTER TABLE hooks ADD PRIMARY KEY (id); COMMIT",
            "inexact-equality",
            "DROP INDEX CONCURRENTLY tags_code",
            "inexact-equality",
            "ALTER TABLE scans ADD total int GENERATED ALWAYS AS (count * 2) STORED PRIMARY KEY, REPLICA IDENTITY DEFAULT",
            "generated-replica-identity",
            "ALTER TABLE scans ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY",
            "row-security-privilege",
            "ALTER TABLE hooks ENABLE ALWAYS TRIGGER skip",
            "always-trigger")
        .forEach(
            (script, checkId) ->
                assertThatThrownBy(() -> move.runDdlFile(script))
                    .as(script)
                    .hasMessageContaining("[" + checkId + "]"));
    move.runSql(Site.A, "app", "UPDATE scans SET count = 2; UPDATE hooks SET id = 3");
    move.runDdlFile(
        """
        BEGIN; ALTER TABLE hooks DROP CONSTRAINT hooks_pkey; ALTER TABLE hooks ADD PRIMARY KEY (id); COMMIT;
        BEGIN; ALTER TABLE scans ADD payload json DEFAULT '{}', ADD total int GENERATED ALWAYS AS (count * 2) STORED;
        ALTER TABLE scans ADD PRIMARY KEY (count); COMMIT;
        UPDATE scans SET count = 3
        """);
    move.assertSitesAreEqual();
  }

  @Test
  void concurrentDropOfAReplicaIdentityFailsNoUpdate() throws Exception {
    shard.createTables(
        MoveFixture.NOTES
            + "CREATE TABLE tags (code int NOT NULL, count int); CREATE UNIQUE INDEX tags_old ON tags (code); INSERT INTO tags VALUES (1, 0)");
    move.prepareCutover();
    move.runDdlFile("CREATE UNIQUE INDEX CONCURRENTLY tags_new ON tags (code) INCLUDE (count)");
    Runnable update = () -> move.runSql(Site.A, "app", "UPDATE tags SET count = count + 1");
    assertThat(runFileBesideTransaction("DROP INDEX CONCURRENTLY tags_old", "TABLE tags", update))
        .isTrue();
    update.run();
    move.assertSitesAreEqual();
    for (Site site : Site.values()) {
      assertThat(
              shard.queryAsAdmin(
                  site, "SELECT indisreplident FROM pg_index WHERE indrelid = 'tags'::regclass"))
          .containsExactly("t");
    }
  }

  /**
   * Runs {@code beforeCommit} and commits {@code statement} once the file waits for a lock or has
   * ended. Returns whether it has waited.
   */
  private boolean runFileBesideTransaction(String script, String statement, Runnable beforeCommit)
      throws Exception {
    String lockWaits =
        "SELECT pid FROM pg_stat_activity WHERE datname = current_database() AND wait_event = 'virtualxid' AND application_name = 'twoshape ddl'";
    AtomicBoolean hasTimedOut = new AtomicBoolean();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
        SqlSession client = beginTransaction(statement)) {
      Future<Integer> run =
          threads.submit(
              () ->
                  move.runDdlFile(
                      script,
                      script,
                      Duration.ofSeconds(90),
                      reason -> hasTimedOut.compareAndSet(false, reason.contains("its locks"))));
      shard.waitUntil(
          () ->
              run.isDone()
                  || hasTimedOut.get()
                  || !shard.queryAsAdmin(Site.A, lockWaits).isEmpty());
      boolean hasWaited = !run.isDone();
      beforeCommit.run();
      client.execute("COMMIT");
      run.get();
      return hasWaited;
    }
  }

  private SqlSession beginTransaction(String statement) {
    SqlSession session = shard.connect(Site.A, "owner", "public");
    session.execute("BEGIN; " + statement);
    return session;
  }
}
