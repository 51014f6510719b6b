package io.twoshape.postgres;

import static io.twoshape.postgres.MoveFixture.NOTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transition;
import io.twoshape.expectedfailure.ExpectedFailure;
import io.twoshape.postgres.replication.HeartbeatWriter;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Checks and generated columns that have another result in the apply worker than in a client. */
final class MoveExpressionsIT {
  private static final String DOMAIN_CHECK = "CHECK ((VALUE <= now()))";

  private final DrivenShard shard = new DrivenShard();
  @AutoClose private final MoveFixture move = new MoveFixture(shard);

  MoveExpressionsIT() throws Exception {}

  @Test
  void timeDependentChecksRefuseOnlyClients() {
    shard.createTables(
        NOTES
            + """
            CREATE DOMAIN deadline AS timestamptz CHECK (VALUE >= now()); CREATE TABLE jobs (due deadline PRIMARY KEY); INSERT INTO jobs VALUES (now());
            CREATE DOMAIN past AS timestamptz CHECK (VALUE <= now()); CREATE DOMAIN listed AS timestamptz CHECK (VALUE <= now());
            CREATE TABLE events (created past PRIMARY KEY, times listed[]); INSERT INTO events VALUES (now(), ARRAY[now()]);
            CREATE TABLE payments (paid_on date PRIMARY KEY CHECK (paid_on = current_date OR paid_on = 'infinity') NO INHERIT, created timestamptz CHECK (created <= now()));
            ALTER TABLE payments ADD CONSTRAINT unvalidated CHECK (CASE WHEN created > now() THEN false END) NOT VALID;
            CREATE TABLE offers (due timestamptz PRIMARY KEY CONSTRAINT "Is due?" CHECK (due >= now())) PARTITION BY RANGE (due);
            CREATE TABLE bids (due timestamptz PRIMARY KEY CHECK (CASE WHEN due >= now() THEN true ELSE false END)); CREATE TABLE new_bids (LIKE bids INCLUDING ALL) INHERITS (bids);
            DO $$ BEGIN EXECUTE 'ALTER TABLE jobs ADD CHECK (due < now()) NOT ENFORCED'; EXCEPTION WHEN syntax_error THEN /* before version 18 */ END $$;
            CREATE TABLE all_offers PARTITION OF offers DEFAULT; COMMENT ON CONSTRAINT "Is due?" ON offers IS '100% of ''offers''';
            COMMENT ON CONSTRAINT "Is due?" ON all_offers IS 'partition'
            """);
    String checksQuery =
        "SELECT ROW(conname, conislocal, connoinherit, pg_get_expr(conbin, conrelid), obj_description(oid, 'pg_constraint'))::text FROM pg_constraint WHERE contype = 'c' AND connamespace = 'public'::regnamespace AND conname <> 'retired_by_twoshape' ORDER BY 1";
    move.prepareCutover();
    List<String> expectedChecks = shard.queryAsAdmin(Site.A, checksQuery);
    insertExpiringRows(Site.A);
    shard.advanceTo(Phase.SITE_CUTOVER);
    insertExpiringRows(Site.B);
    shard.rollBackTo(Phase.READ_FLIP);
    shard.advanceTo(Phase.CONTRACT);
    shard
        .connect(Site.B, "owner", "public")
        .execute("CREATE TEMP TABLE staging (LIKE bids INCLUDING ALL)");
    shard.applyTransition(new Transition.Detach());
    shard.waitUntil(
        () ->
            shard.listProblems().isEmpty()
                && !shard.queryAsAdmin(Site.B, checksQuery).toString().contains("is_apply_worker"));
    assertThat(shard.queryAsAdmin(Site.B, checksQuery)).containsExactlyElementsOf(expectedChecks);
    move.runSql(Site.B, "owner", "CALL twoshape.move_table_back('notes_v2.notes')");

    assertThat(shard.queryAsAdmin(Site.B, "TABLE jobs")).hasSize(3);
    shard.waitUntil(
        () -> shard.queryAsAdmin(Site.B, "TABLE twoshape.suspended_constraints").isEmpty());
    assertThat(
            shard.queryAsAdmin(
                Site.B,
                "SELECT convalidated FROM pg_constraint WHERE conname IN ('past_check', 'payments_created_check', 'unvalidated') ORDER BY conname"))
        .containsExactly("t", "t", "f");
  }

  @Test
  void domainCheckThatACopyHasExemptedIsValidAfterTheMove() {
    createLargeTableWithDomain();
    move.runDdl(
        "CREATE DOMAIN deadline AS timestamptz CHECK (VALUE >= now()); CREATE TABLE offers (due deadline PRIMARY KEY); INSERT INTO offers VALUES (now())",
        Site.A);
    move.prepareCutover();
    assertThat(endMoveAndReadDomainCheck()).isEqualTo(DOMAIN_CHECK);
  }

  @Test
  @ExpectedFailure("VALUE <= now.*NOT VALID")
  void domainCheckOfALargeTableIsValidAfterAStreamError() {
    createLargeTableWithDomain();
    move.prepareCutover();
    // StreamMonitor runs these scripts once the stream keeps failing.
    try (SqlSession standby = shard.connect(Site.B, "twoshape", "pg_catalog")) {
      standby
          .queryTexts(
              Sql.loadScript("check-exemptions"),
              true,
              standby.queryTexts(Sql.loadScript("time-dependent-checks")))
          .forEach(script -> standby.execute("SELECT twoshape.run_script(?)", script));
    }
    shard.startNextTerm();
    assertThat(endMoveAndReadDomainCheck()).isEqualTo(DOMAIN_CHECK);
  }

  @Test
  @ExpectedFailure("VALUE <= now.*NOT VALID")
  void checkOfADomainInAnArrayAndACompositeColumnIsValidAfterACopyError() {
    shard.createTables(
        NOTES
            + """
            CREATE DOMAIN past AS timestamptz CHECK (VALUE <= now()); CREATE TYPE visit AS (created past);
            CREATE TABLE events (id int PRIMARY KEY, times past[], last_visit visit);
            CREATE DOMAIN deadline AS timestamptz CHECK (VALUE >= now()); CREATE TABLE offers (due deadline PRIMARY KEY); INSERT INTO offers VALUES (now())
            """);
    move.prepareCutover();
    assertThat(endMoveAndReadDomainCheck()).isEqualTo(DOMAIN_CHECK);
  }

  private void createLargeTableWithDomain() {
    shard.createTables(
        NOTES
            + """
            CREATE DOMAIN past AS timestamptz CHECK (VALUE <= now()); CREATE TABLE jobs (id int PRIMARY KEY, created past, padding char(1000));
            INSERT INTO jobs SELECT generate_series(1, 5000), now(), ''
            """);
  }

  private String endMoveAndReadDomainCheck() {
    shard.advanceTo(Phase.CONTRACT);
    shard.applyTransition(new Transition.Detach());
    String query =
        "SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname = 'past_check'";
    shard.waitUntil(
        () -> !shard.queryAsAdmin(Site.B, query).toString().contains("is_apply_worker"));
    return shard.queryAsAdmin(Site.B, query).getFirst();
  }

  @Test
  void generatedValueThatDiffersAtTheStandbyStopsTheSeal() throws InterruptedException {
    shard.createTables(
        NOTES
            + """
            CREATE FUNCTION format_code(code bytea) RETURNS text IMMUTABLE RETURN concat(code);
            CREATE TABLE labels (code bytea PRIMARY KEY, created timestamptz DEFAULT now(), label text GENERATED ALWAYS AS (format_code(code)) STORED)
            """);
    move.prepareCutover();
    move.endTerm();
    try (SqlSession first = shard.connect(Site.A, "app", "public");
        SqlSession second = shard.connect(Site.A, "app", "public");
        SqlSession primary = shard.connect(Site.A, "twoshape", "public");
        SqlSession standby = shard.connect(Site.B, "twoshape", "public")) {
      first.execute(
          "BEGIN ISOLATION LEVEL SERIALIZABLE; SET TimeZone = 'Etc/GMT-14'; INSERT INTO labels VALUES ('a'), ('b')");
      second.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO labels VALUES ('c')");
      first.execute("COMMIT");
      second.execute("COMMIT; UPDATE labels SET code = code || code");
      HeartbeatWriter.awaitReplication(Site.A, primary, standby, Duration.ofMinutes(1));
      assertThat(standby.queryTexts("SELECT twoshape.list_unverified_tables()")).isEmpty();
      first.execute("SET bytea_output = escape; INSERT INTO labels VALUES ('d')");
    }
    shard.commitTransition(MoveFixture.CUTOVER);
    shard.startNextTerm();
    move.assertSealDoesNotDrain();
    move.awaitBlocker("\"labels\" differs between the sites; if a generated column differs");

    move.runDdl("ALTER TABLE labels ALTER label DROP EXPRESSION", Site.B);
    move.runDdl(
        "ALTER TABLE labels ALTER label DROP EXPRESSION; UPDATE labels SET label = label || ''",
        Site.A);
    shard.advanceTo(Phase.SITE_CUTOVER);
    assertThat(shard.queryAsAdmin(Site.B, "SELECT label FROM labels WHERE code = 'd'"))
        .containsExactly("d");
  }

  /** Returns once the standby has the rows, and no gate is open on an earlier inspection. */
  private void insertExpiringRows(Site primary) {
    try (SqlSession app = shard.connect(primary, "app", "public")) {
      ShapeFixture.assertRefused(app, "INSERT INTO jobs VALUES ('epoch')", "deadline_check");
      ShapeFixture.assertRefused(app, "INSERT INTO offers VALUES ('epoch')", "Is due?");
      ShapeFixture.assertRefused(app, "INSERT INTO payments VALUES ('epoch')", "paid_on_check");
      // These zones are 26 hours apart, so at least one date differs from the standby's.
      app.execute(
          """
          INSERT INTO jobs VALUES (now()); INSERT INTO offers VALUES (now()); INSERT INTO new_bids VALUES (now()); DELETE FROM payments;
          SET TimeZone = 'Etc/GMT-14'; INSERT INTO payments VALUES (current_date);
          SET TimeZone = 'Etc/GMT+12'; INSERT INTO payments VALUES (current_date)
          """);
    }
    String query =
        "SELECT jobs::text FROM jobs UNION ALL SELECT offers::text FROM offers UNION ALL SELECT payments::text FROM payments ORDER BY 1";
    List<String> expectedRows = shard.queryAsAdmin(primary, query);
    shard.waitUntil(() -> shard.queryAsAdmin(primary.getOther(), query).equals(expectedRows));
    shard.startNextTerm();
  }
}
