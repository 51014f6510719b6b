package io.twoshape.postgres;

import static io.twoshape.postgres.MoveFixture.CUTOVER;
import static io.twoshape.postgres.MoveFixture.NOTES;
import static io.twoshape.postgres.MoveFixture.PLAN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transition;
import io.twoshape.postgres.check.Waivers;
import io.twoshape.postgres.replication.MoveChecks;
import io.twoshape.postgres.shape.ShapeLayout;
import io.twoshape.postgres.shape.ShapeRepairs;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The target of a move gives every role the answers of the source, or the move is refused. */
final class MoveCatalogIT {
  private static final String DATABASE_GRANTS =
      "SELECT unnest(datacl)::text FROM pg_database WHERE datname = current_database() ORDER BY 1";

  private final DrivenShard shard = new DrivenShard();
  @AutoClose private final MoveFixture move = new MoveFixture(shard);

  MoveCatalogIT() throws Exception {}

  /** These belong to the servers, so they would block every other test's move. */
  @AfterEach
  void dropSharedObjects() {
    for (Site site : Site.values()) {
      move.runSql(
          site,
          "admin",
          "DROP ROLE IF EXISTS bulk_reader, local_monitor; SELECT pg_replication_origin_drop(roname) FROM pg_replication_origin WHERE roname = 'ingest'");
    }
  }

  @Test
  void ddlAtEitherSiteStopsASealThatTheGatesHaveAllowed() {
    shard.createTables(NOTES + "CREATE SEQUENCE numbers AS integer");
    move.prepareCutover();
    move.runDdl("ALTER SEQUENCE numbers AS bigint; SELECT setval('numbers', 3e9::bigint)", Site.A);
    move.assertSealIsRefused();
    move.awaitBlocker("sequence public.numbers differs");
    move.runDdl("ALTER SEQUENCE numbers AS bigint", Site.B);
    shard.awaitGates(CUTOVER);
    move.runDdl("ALTER TABLE notes ENABLE ROW LEVEL SECURITY", Site.B);
    move.assertSealIsRefused();
  }

  @Test
  void gateAdvisesNoDdlForATriggerThatWaitsForAWriter() {
    shard.createTables(NOTES);
    move.prepareCutover();
    move.endTerm();
    move.runDdl("DROP TRIGGER twoshape_fence ON notes", Site.A);
    SqlSession app = shard.connect(Site.A, "app", "public");
    app.execute("BEGIN; INSERT INTO notes VALUES (1)");
    shard.startNextTerm();
    move.awaitBlocker("trigger twoshape_fence on public.notes differs from site a; twoshape");
    app.execute("COMMIT");
    shard.awaitGates(CUTOVER);
  }

  @Test
  void sealDrainsIfTheStandbyRecordsItsTriggersAfterTheLastComparison() {
    shard.createTables(NOTES);
    move.prepareCutover();
    move.endTerm();
    try (SqlSession standby = shard.connect(Site.B, "twoshape", "pg_catalog")) {
      ShapeLayout layout = ShapeLayout.listInstalled(standby, shard.getEpoch()).getFirst();
      standby.execute(new ShapeRepairs(standby, layout).formatTriggerRecording(false));
    }
    // A term that starts sealed does not compare the catalogs again.
    shard.commitTransition(CUTOVER);
    shard.startNextTerm();
    shard.waitUntil(
        () ->
            move.isDrained()
                || shard.listProblems().toString().contains("since they were compared"));
    assertThat(move.isDrained()).as("the seal has drained").isTrue();
  }

  @Test
  void settingsOfAReaderWithCreateroleAreCompared() {
    shard.createTables(NOTES);
    for (Site site : Site.values()) {
      move.runSql(
          site, "admin", "CREATE ROLE bulk_reader LOGIN CREATEROLE IN ROLE pg_read_all_data");
    }
    move.runSql(
        Site.A,
        "admin",
        "ALTER ROLE bulk_reader IN DATABASE $DATABASE SET TimeZone = 'Asia/Tokyo'");
    assertThat(shard.inspectPlan(PLAN).blockers().toString())
        .as("the move's blockers")
        .contains("TimeZone of role bulk_reader");
  }

  @Test
  void rolesMustBeEqualAndTheDatabasesGrantsMoveExactly() {
    // Contract leaves such a view.
    shard.createTables(NOTES + "CREATE VIEW retired AS SELECT; GRANT SELECT ON retired TO PUBLIC");
    String roles =
        """
        CREATE ROLE watcher LOGIN; CREATE ROLE bulk_reader LOGIN IN ROLE pg_read_all_data; CREATE ROLE gatekeeper;
        ALTER ROLE app IN DATABASE $DATABASE SET app.tenant = 'hidden';
        """;
    move.runSql(
        Site.A,
        "admin",
        roles
            + """
            ALTER ROLE watcher BYPASSRLS; GRANT CONNECT, CREATE ON DATABASE $DATABASE TO watcher; REVOKE TEMPORARY ON DATABASE $DATABASE FROM PUBLIC;
            GRANT CONNECT ON DATABASE $DATABASE TO gatekeeper WITH GRANT OPTION; SET ROLE gatekeeper; GRANT CONNECT ON DATABASE $DATABASE TO app
            """);
    move.runSql(
        Site.B,
        "admin",
        "ALTER ROLE twoshape IN DATABASE $DATABASE SET TimeZone = 'Pacific/Chatham'");
    String blockers = shard.inspectPlan(PLAN).blockers().toString();
    move.runSql(
        Site.B,
        "admin",
        roles
            + "ALTER ROLE watcher SUPERUSER; CREATE ROLE local_monitor LOGIN IN ROLE pg_monitor, pg_read_all_data");
    assertThat(blockers)
        .contains("has: role watcher", "has: role bulk_reader", "BYPASSRLS of role watcher")
        .contains(
            "app.tenant of role app",
            "GRANT gatekeeper TO twoshape",
            "overrides the default TimeZone")
        .doesNotContain("hidden");
    move.runSql(
        Site.B,
        "admin",
        "ALTER ROLE twoshape IN DATABASE $DATABASE RESET ALL; ALTER DATABASE $DATABASE SET TimeZone = 'Pacific/Chatham'");
    assertThat(shard.inspectPlan(PLAN).blockers().toString())
        .contains("SUPERUSER of role watcher", "lack the default TimeZone");

    for (Site site : Site.values()) {
      move.runSql(
          site,
          "admin",
          "GRANT gatekeeper TO twoshape; ALTER ROLE watcher NOSUPERUSER BYPASSRLS; ALTER DATABASE $DATABASE RESET ALL");
    }
    List<String> expected = shard.queryAsAdmin(Site.A, DATABASE_GRANTS);
    move.runSql(
        Site.A, "admin", "CREATE ROLE lease LOGIN PASSWORD " + Sql.quoteText(TestServer.PASSWORD));
    SqlSession lease = shard.connect(Site.A, "lease", "public");
    move.runSql(Site.A, "admin", "DROP ROLE lease");
    move.prepareCutover();
    shard.advanceTo(Phase.SITE_CUTOVER);
    assertThatThrownBy(() -> lease.execute("SELECT")).isInstanceOf(DatabaseException.class);
    assertThat(shard.queryAsAdmin(Site.B, DATABASE_GRANTS)).isEqualTo(expected);
    shard.rollBackTo(Phase.READ_FLIP);
    assertThat(shard.queryAsAdmin(Site.A, DATABASE_GRANTS)).isEqualTo(expected);

    // A seal of release 0.2.0 has recorded only the grantees.
    shard.applyTransition(CUTOVER);
    move.runSql(
        Site.A, "twoshape", "UPDATE twoshape.control SET connect_roles = '{dropped,PUBLIC}'");
    shard.applyTransition(new Transition.Abort());
    assertThat(move.isOpen(Site.A)).isTrue();
  }

  @Test
  void planCheckListsWhatReplicationCannotCarry() throws InterruptedException {
    shard.createTables(
        NOTES
            + "CREATE TABLE parent (id int PRIMARY KEY); CREATE TABLE child (x int, PRIMARY KEY (id)) INHERITS (parent); ALTER TABLE parent ADD y int");
    move.runSql(Site.A, "admin", "REVOKE ALL ON FUNCTION pg_sleep FROM PUBLIC");
    assertThat(shard.inspectPlan(PLAN).blockers())
        .hasSize(2)
        .asString()
        .contains("the column order of public.child", "the access to pg_catalog.pg_sleep");

    shard.createTables(
        """
        CREATE TABLE lines (quantity int, total int GENERATED ALWAYS AS (quantity * 2) STORED PRIMARY KEY);
        CREATE EXTENSION citext; CREATE DOMAIN corners AS point[];
        CREATE TABLE log (body json, shape corners, tag citext, name varchar(9), amount numeric, data jsonb, sizes int[], network cidr);
        ALTER TABLE log REPLICA IDENTITY FULL;
        CREATE FUNCTION is_positive(n int) RETURNS boolean LANGUAGE plpgsql AS 'BEGIN RETURN n > 0; END';
        CREATE FUNCTION is_valid(n int) RETURNS boolean LANGUAGE plpgsql AS 'BEGIN RETURN is_positive(n); END';
        CREATE FUNCTION is_qualified(n int) RETURNS boolean LANGUAGE plpgsql AS 'BEGIN RETURN public.is_valid(abs(n)); END';
        CREATE TYPE mood AS ENUM ('a'); CREATE TABLE moods (mood mood PRIMARY KEY) PARTITION BY HASH (mood);
        ALTER TABLE lines ADD CHECK (is_qualified(quantity))
        """);
    move.runSql(
        Site.A,
        "admin",
        "CREATE FOREIGN DATA WRAPPER remote; CREATE SERVER depot FOREIGN DATA WRAPPER remote; CREATE USER MAPPING FOR app SERVER depot OPTIONS (password 'x'); SELECT pg_replication_origin_create('ingest')");
    assertThat(shard.inspectPlan(PLAN).blockers())
        .hasSize(8)
        .asString()
        .contains("user mapping for app", "origin 'ingest'", "hash of an enum")
        .contains("generated column total", "column body", "column shape", "column tag")
        .contains("ALTER FUNCTION public.is_valid(integer) SET search_path = public");

    try (SqlSession source = shard.connect(Site.A, "twoshape", "pg_catalog");
        SqlSession target = shard.connect(Site.B, "twoshape", "pg_catalog")) {
      assertThat(
              new MoveChecks(shard.shard, Site.A, site -> site == Site.A ? source : target)
                  .listCopyBlockers(Collections.nCopies(40, shard.shard), new Waivers(List.of())))
          .anyMatch(finding -> finding.message().contains("max_logical_replication_workers is 40"));
    }
  }
}
