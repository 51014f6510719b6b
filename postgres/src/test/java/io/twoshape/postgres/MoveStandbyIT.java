package io.twoshape.postgres;

import static io.twoshape.postgres.MoveFixture.NOTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transition;
import io.twoshape.postgres.replication.HeartbeatWriter;
import io.twoshape.postgres.sql.PostgresPrograms;
import io.twoshape.postgres.sql.SqlSession;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Statements that have another effect at the standby than at the primary. */
final class MoveStandbyIT {
  private static final String UNCOPIED_TABLES =
      "SELECT srrelid::regclass FROM pg_subscription_rel WHERE srsubstate <> 'r'";

  private final DrivenShard shard = new DrivenShard();
  @AutoClose private final MoveFixture move = new MoveFixture(shard);

  MoveStandbyIT() throws Exception {}

  @Test
  void writeWithoutTriggersAtTheStandbyReachesNoClient() throws InterruptedException {
    shard.createTables(NOTES + "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)");
    move.prepareCutover();
    move.runDdl(
        "ALTER TABLE t DISABLE TRIGGER USER; DELETE FROM t; ALTER TABLE t ENABLE TRIGGER USER",
        Site.B);
    try (SqlSession standby = shard.connect(Site.B, "twoshape", "public");
        SqlSession primary = shard.connect(Site.A, "twoshape", "public")) {
      HeartbeatWriter.awaitReplication(Site.B, standby, primary, Duration.ofMinutes(1));
      assertThat(primary.queryTexts("TABLE t")).containsExactly("1");
    }
    move.assertSealIsRefused();
    move.awaitBlocker("\"t\" differs between the sites");

    awaitRows("SELECT DISTINCT tgenabled FROM pg_trigger WHERE tgrelid = 't'::regclass", "A");
    assertThatThrownBy(
            () ->
                move.runSql(Site.B, "admin", "SET session_replication_role = replica; TRUNCATE t"))
        .hasMessageContaining("not the primary");
  }

  @Test
  void truncationOfACopiedAndAnUncopiedTableKeepsTheirForeignKey() {
    shard.createTables(
        NOTES
            + """
            CREATE FUNCTION is_allowed() RETURNS boolean RETURN coalesce(current_query() !~ '^COPY', false);
            CREATE TABLE batches (id int PRIMARY KEY); CREATE TABLE items (id int PRIMARY KEY REFERENCES batches CHECK (is_allowed()));
            INSERT INTO batches VALUES (1); INSERT INTO items VALUES (1)
            """);
    shard.startMigration(MoveFixture.PLAN);
    awaitRows(UNCOPIED_TABLES, "items");
    move.runSql(
        Site.A,
        "app",
        "TRUNCATE batches CASCADE; INSERT INTO batches VALUES (2); INSERT INTO items VALUES (2)");
    move.runDdl(
        "CREATE OR REPLACE FUNCTION is_allowed() RETURNS boolean RETURN true", Site.values());
    shard.advanceTo(Phase.SITE_CUTOVER);
    assertThat(shard.queryAsAdmin(Site.B, "TABLE items")).containsExactly("2");
    assertThatThrownBy(() -> move.runSql(Site.B, "app", "INSERT INTO items VALUES (1)"))
        .hasMessageContaining("foreign key");
  }

  @Test
  void tableThatIsDroppedBeforeItsCopyDoesNotStopTheMove() {
    shard.createTables(
        NOTES
            + "CREATE TABLE t (id int PRIMARY KEY CHECK (coalesce(current_query() !~ '^COPY', false))); INSERT INTO t VALUES (1)");
    shard.startMigration(MoveFixture.PLAN);
    awaitRows(UNCOPIED_TABLES, "t");
    move.runDdl("DROP TABLE t", Site.A);
    shard.waitUntil(() -> shard.queryAsAdmin(Site.B, UNCOPIED_TABLES).isEmpty());
    move.runDdl("DROP TABLE t", Site.B);
    shard.advanceTo(Phase.SITE_CUTOVER);
    assertThat(move.isOpen(Site.B)).isTrue();
  }

  @Test
  void rowsThatViolateATimeDependentCheckAreCopied() {
    shard.createTables(
        NOTES
            + """
            CREATE FUNCTION is_pending(due timestamptz) RETURNS boolean IMMUTABLE RETURN due >= CURRENT_TIMESTAMP;
            CREATE TABLE jobs (id int PRIMARY KEY, due timestamptz CHECK (due >= now()), created timestamptz CHECK (created <= now())) PARTITION BY LIST (id);
            CREATE TABLE all_jobs PARTITION OF jobs DEFAULT; CREATE TABLE offers (due timestamptz PRIMARY KEY CHECK (is_pending(due)));
            CREATE FUNCTION is_open(due timestamptz) RETURNS boolean LANGUAGE sql AS 'SELECT public.is_pending(due)';
            CREATE TABLE bids (due timestamptz PRIMARY KEY CHECK (is_open(due))); INSERT INTO bids VALUES (now());
            INSERT INTO jobs VALUES (1, now(), now()); INSERT INTO offers VALUES (now())
            """);
    shard.startMigration(MoveFixture.PLAN);
    shard.advanceTo(Phase.SITE_CUTOVER);
    SqlSession app = shard.connect(Site.B, "app", "public");
    assertThat(app.queryTexts("SELECT id FROM jobs JOIN offers USING (due)")).containsExactly("1");
    ShapeFixture.assertRefused(app, "INSERT INTO jobs VALUES (2, 'epoch')", "jobs_due_check");
    ShapeFixture.assertRefused(app, "INSERT INTO offers VALUES ('epoch')", "offers_due_check");
    assertThat(app.queryTexts("SELECT id FROM jobs JOIN bids USING (due)")).containsExactly("1");
    ShapeFixture.assertRefused(app, "INSERT INTO bids VALUES ('epoch')", "bids_due_check");
    assertThat(
            app.queryTexts(
                "SELECT convalidated FROM pg_constraint WHERE conname = 'jobs_created_check'"))
        .containsExactly("t", "t");
  }

  @Test
  void lostSlotOfOneTablesCopyAbandonsTheCopy() {
    shard.createTables(NOTES);
    move.prepareCutover();
    // The state of a table whose rows are copied, and whose later changes must come from its slot.
    move.runSql(
        Site.B,
        "admin",
        "UPDATE pg_subscription_rel SET srsubstate = 'f' WHERE srrelid = 'notes'::regclass");
    move.awaitProblem("the slot of table public.notes is lost");
  }

  @Test
  void targetWhereConversionWouldFireTriggersIsRefused() {
    shard.createTables(
        ShapeFixture.ADDRESS_TABLE
            + "; CREATE TRIGGER skip BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()");
    String remedy = "GRANT SET ON PARAMETER session_replication_role TO twoshape";
    move.runSql(Site.B, "admin", "REVOKE SET ON PARAMETER session_replication_role FROM twoshape");
    try {
      assertThat(shard.inspectPlan("target_site: b\n" + ShapeFixture.readAddressPlan()).blockers())
          .singleElement()
          .asString()
          .contains("at site b", remedy);
      assertThat(shard.inspectPlan("{name: move, table: t, from: v1, target_site: b}").blockers())
          .isEmpty();
    } finally {
      move.runSql(Site.B, "admin", remedy);
    }
  }

  @Test
  void indexesThatHideRowsFromTheStreamAreRefused() {
    shard.createTables(
        NOTES
            + """
            CREATE TABLE scans (id int NOT NULL, code text, upper_code text GENERATED ALWAYS AS (upper(code)) STORED); ALTER TABLE scans REPLICA IDENTITY FULL;
            CREATE INDEX by_id ON scans USING hash (id); CREATE INDEX by_code ON scans USING hash (code); CREATE INDEX by_upper ON scans (id, upper_code)
            """);
    assertThat(shard.inspectPlan(MoveFixture.PLAN).blockers())
        .asString()
        .contains("index public.by_code", "index public.by_upper")
        .doesNotContain("by_id");
  }

  @Test
  void skippedChangeInvalidatesTheVerification() {
    assumeTrue(
        Integer.parseInt(shard.queryAsAdmin(Site.B, "SHOW server_version_num").getFirst())
            >= 180_000);
    shard.createTables(
        NOTES
            + "CREATE TABLE t (code text); ALTER TABLE t REPLICA IDENTITY FULL; INSERT INTO t VALUES (NULL)");
    move.prepareCutover();
    move.runDdl("CREATE INDEX ON t USING hash (code)", Site.B);
    assertThat(shard.verifyRows().mismatch()).isEmpty();
    move.runSql(Site.A, "app", "DELETE FROM t");
    move.awaitProblem("\"t\" differs between the sites");
  }

  @Test
  void partitionOfASuperuserIsNamedAsWhatTheRollbackWaitsFor() {
    shard.createTables(NOTES + "CREATE TABLE t (id int PRIMARY KEY) PARTITION BY LIST (id)");
    move.prepareCutover();
    shard.advanceTo(Phase.SITE_CUTOVER);
    Transition rollback = new Transition.Rollback(true, false);
    move.runSql(Site.B, "admin", "CREATE TABLE t_1 PARTITION OF t FOR VALUES IN (1)");
    shard.waitUntil(() -> shard.describeBlockers(rollback).contains("give it another owner"));
    assertThat(shard.describeBlockers(rollback)).doesNotContain("t_1 of shard 0 must be compared");
  }

  @Test
  void constraintThatThePurgeValidatedDoesNotStopTheNextMove() {
    shard.createTables(ShapeFixture.ADDRESS_TABLE);
    shard.startMigration("target_site: b\n" + ShapeFixture.readAddressPlan());
    shard.advanceTo(Phase.CONTRACT);
    shard.startMigration("{name: back, table: t, from: v2, target_site: a}");
    shard.advanceTo(Phase.SITE_CUTOVER);
    assertThat(shard.connect(Site.A, "app", "t_v2").queryTexts("SELECT city FROM t"))
        .containsExactly("Boston");
  }

  @Test
  void renamedEnumLabelAndTextSearchMappingInvalidateTheVerification() {
    shard.createTables(
        NOTES
            + """
            CREATE TYPE service AS ENUM ('express'); CREATE TABLE parcels (id int PRIMARY KEY, service service);
            CREATE TEXT SEARCH CONFIGURATION search (COPY = english);
            CREATE TABLE texts (body text PRIMARY KEY, words tsvector GENERATED ALWAYS AS (to_tsvector('search', body)) STORED)
            """);
    move.prepareCutover();
    move.endTerm();
    move.runDdl(
        "ALTER TYPE service RENAME VALUE 'express' TO 'legacy'; ALTER TEXT SEARCH CONFIGURATION search DROP MAPPING FOR word",
        Site.B);
    assertThat(shard.queryAsAdmin(Site.B, "SELECT twoshape.list_unverified_tables()"))
        .containsExactly("public.parcels", "public.texts");
  }

  @Test
  void functionsThatDependOnTheSessionAreRefusedUntilTheyArePinned() {
    shard.createTables(
        NOTES
            + """
            CREATE EXTENSION citext; CREATE DOMAIN email AS citext;
            CREATE FUNCTION is_valid(email text) RETURNS boolean IMMUTABLE LANGUAGE sql AS $$ SELECT email ~ '@' $$;
            CREATE TABLE users (email text PRIMARY KEY CHECK (is_valid(email)));
            CREATE FUNCTION is_express(service citext) RETURNS boolean IMMUTABLE LANGUAGE sql AS $$ SELECT service = 'express' $$;
            CREATE FUNCTION get_day(instant timestamptz) RETURNS date IMMUTABLE RETURN instant::date;
            CREATE TABLE parcels (id int PRIMARY KEY, service citext, sent timestamptz,
              is_express boolean GENERATED ALWAYS AS (is_express(service)) STORED, day date GENERATED ALWAYS AS (get_day(sent)) STORED)
            """);
    List<String> remedies =
        List.of(
            "ALTER FUNCTION public.is_express(public.citext) SET search_path = public",
            "ALTER FUNCTION public.get_day(timestamp with time zone) SET TimeZone = 'UTC'");
    assertThat(shard.inspectPlan(MoveFixture.PLAN).blockers())
        .hasSize(2)
        .asString()
        .contains(remedies);
    move.runDdl(String.join(";", remedies), Site.A);
    move.prepareCutover();
    move.runDdl("ALTER FUNCTION get_day RESET ALL", Site.values());
    shard.waitUntil(() -> shard.describeBlockers().contains(remedies.getLast()));
  }

  @Test
  void generatedColumnThatReadsTheSessionIsRefused() {
    shard.createTables(
        NOTES
            + """
            CREATE FUNCTION get_tenant() RETURNS text IMMUTABLE RETURN '/*' || current_setting('app.tenant', true) || '*/';
            CREATE FUNCTION join_tags(tags text[]) RETURNS text IMMUTABLE LANGUAGE sql AS $$ /* doesn't call now() */ SELECT array_to_string(tags, ' ') -- not random()
            $$;
            CREATE TABLE parcels (id int PRIMARY KEY, tags text[],
              tenant text GENERATED ALWAYS AS (get_tenant()) STORED, words text GENERATED ALWAYS AS (join_tags(tags)) STORED)
            """);
    String remedy = "ALTER TABLE public.parcels ALTER tenant DROP EXPRESSION";
    assertThat(shard.inspectPlan(MoveFixture.PLAN).blockers())
        .singleElement()
        .asString()
        .contains("current_setting", remedy);
    move.runDdl(remedy, Site.A);
    assertThat(shard.inspectPlan(MoveFixture.PLAN).blockers()).isEmpty();
  }

  @Test
  void triggersOfABusyTableWaitForTheOperatorsLockTimeout() {
    shard.createTables(NOTES + "CREATE TABLE t (id int PRIMARY KEY)");
    SqlSession app = shard.connect(Site.A, "app", "public");
    long pid = app.queryLong("BEGIN; INSERT INTO t VALUES (1); SELECT pg_backend_pid()");
    shard.startMigration(MoveFixture.PLAN);
    move.awaitProblem("table public.t, whose oldest holder is process " + pid);
    move.runSql(Site.A, "twoshape", "UPDATE twoshape.control SET lock_timeout_ms = 2000");
    shard.waitUntil(
        () ->
            !shard
                .queryAsAdmin(
                    Site.A,
                    "SELECT pid FROM pg_locks WHERE relation = 't'::regclass AND waitstart < clock_timestamp() - interval '300 ms'")
                .isEmpty());
    app.execute("COMMIT");
    shard.waitUntil(() -> shard.listProblems().isEmpty());
  }

  @Test
  void ownerWhoseRoleTheDriverCannotSetIsRefused() {
    shard.createTables(NOTES + "CREATE TABLE t (id int PRIMARY KEY)");
    move.runSql(
        Site.A,
        "admin",
        "CREATE ROLE owner_$DATABASE; GRANT owner_$DATABASE TO twoshape WITH SET FALSE; ALTER TABLE t OWNER TO owner_$DATABASE");
    assertThat(shard.inspectPlan(MoveFixture.PLAN).blockers())
        .asString()
        .contains("TO twoshape WITH SET TRUE");
  }

  @Test
  void ownerCanStillDumpTheDatabase() throws InterruptedException {
    shard.createTables(NOTES);
    shard.setPaused(true);
    shard.startMigration(MoveFixture.PLAN);
    assertThat(
            PostgresPrograms.runClient(
                shard.getServer(Site.A).createUrl(move.getDatabase(Site.A), "owner"),
                "",
                Duration.ofMinutes(1),
                "pg_dump"))
        .contains("COPY twoshape.control");
  }

  private void awaitRows(String standbyQuery, String expected) {
    shard.waitUntil(() -> shard.queryAsAdmin(Site.B, standbyQuery).equals(List.of(expected)));
  }

  @Test
  void literalThatResemblesAClockCallIsAccepted() {
    shard.createTables(
        NOTES
            + """
            CREATE FUNCTION format_label(price text) RETURNS text IMMUTABLE RETURN 'Buy now (' || price || ')';
            CREATE TABLE offers (price text PRIMARY KEY, label text GENERATED ALWAYS AS (format_label(price)) STORED)
            """);
    assertThat(shard.inspectPlan(MoveFixture.PLAN).blockers()).isEmpty();
    move.runDdl(
        "CREATE OR REPLACE FUNCTION format_label(price text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'SELECT now()' INTO price; RETURN price; END $$",
        Site.A);
    assertThat(shard.inspectPlan(MoveFixture.PLAN).blockers()).asString().contains("uses now");
  }
}
