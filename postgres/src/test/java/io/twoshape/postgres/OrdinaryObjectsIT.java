package io.twoshape.postgres;

import static io.twoshape.postgres.MoveFixture.CUTOVER;
import static io.twoshape.postgres.MoveFixture.NOTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transition;
import io.twoshape.expectedfailure.ExpectedFailure;
import io.twoshape.postgres.sql.SqlSession;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Objects that logical replication does not carry as they are. */
final class OrdinaryObjectsIT {
  private static final String PLAN = "{name: move, table: notes, from: v1, target_site: b}";

  private final DrivenShard shard = new DrivenShard();
  @AutoClose private final MoveFixture move = new MoveFixture(shard);

  OrdinaryObjectsIT() throws Exception {}

  @Test
  void tablesWithoutAUsablePrimaryKeyMove() throws Exception {
    shard.createTables(
        NOTES
            + """
            CREATE TABLE events (id int, amount int); CREATE TABLE nullable (id int UNIQUE, amount int);
            CREATE TABLE indexed (id int NOT NULL UNIQUE, amount int, data json);
            CREATE TABLE chosen (id int NOT NULL, amount int, data json); CREATE UNIQUE INDEX by_id ON chosen (id);
            ALTER TABLE chosen REPLICA IDENTITY USING INDEX by_id;
            CREATE TABLE nothing (id int PRIMARY KEY, amount int); ALTER TABLE nothing REPLICA IDENTITY NOTHING;
            CREATE TABLE parts (id int, amount int) PARTITION BY HASH (id);
            CREATE TABLE part PARTITION OF parts FOR VALUES WITH (MODULUS 1, REMAINDER 0);
            CREATE TABLE ranks (id int PRIMARY KEY DEFERRABLE, amount int);
            INSERT INTO events VALUES (0, 0), (0, 0); INSERT INTO ranks VALUES (-1, 1), (-2, 2)
            """);
    moveWithWrites(
        List.of("events", "nullable", "indexed", "chosen", "nothing", "parts", "ranks"),
        "UPDATE ranks SET id = -3 - id WHERE id < 0");
  }

  @Test
  void objectsAreRestoredInASchemaThatAnotherRoleOwns() {
    shard.createTables(
        NOTES
            + "CREATE SCHEMA \"Granted\"; CREATE SCHEMA revoked; GRANT ALL ON SCHEMA \"Granted\", revoked TO app");
    move.runSql(
        Site.A,
        "app",
        "CREATE VIEW \"Granted\".one AS SELECT 1; CREATE VIEW revoked.one AS SELECT 1");
    move.runDdl("REVOKE CREATE ON SCHEMA revoked FROM app", Site.A);
    Stream.of(Site.values()).forEach(site -> move.runSql(site, "admin", "GRANT app TO twoshape"));
    try {
      assertThat(shard.inspectPlan(PLAN).blockers()).isEmpty();
    } finally {
      Stream.of(Site.values())
          .forEach(site -> move.runSql(site, "admin", "REVOKE app FROM twoshape"));
    }
  }

  @Test
  void unloggedTablesMoveWithTheirRows() throws Exception {
    shard.createTables(
        NOTES
            + """
            CREATE UNLOGGED TABLE cache (id int, amount int, number serial); ALTER SEQUENCE cache_number_seq SET LOGGED;
            CREATE UNLOGGED TABLE locks (id int PRIMARY KEY, amount int, holder int, number serial);
            CREATE UNLOGGED TABLE holders (id int PRIMARY KEY, amount int, lock int REFERENCES locks, note int REFERENCES notes);
            ALTER TABLE locks ADD CONSTRAINT held FOREIGN KEY (holder) REFERENCES holders INITIALLY DEFERRED;
            COMMENT ON CONSTRAINT held ON locks IS 'a cycle';
            INSERT INTO locks VALUES (0, 0, 0); INSERT INTO holders VALUES (0, 0, 0); INSERT INTO cache VALUES (0, 0)
            """);
    moveWithWrites(List.of("cache", "locks", "holders"), "SELECT");
  }

  @Test
  void tablesThatAreCreatedOrLoseTheirIndexDuringTheMoveAreAdapted() {
    shard.createTables(
        NOTES
            + "CREATE TABLE t (id int NOT NULL); CREATE UNIQUE INDEX by_id ON t (id); INSERT INTO t VALUES (1)");
    shard.startMigration(PLAN);
    shard.advanceTo(Phase.READ_FLIP);
    move.runDdl("DROP INDEX by_id; CREATE UNLOGGED TABLE staging (id int)", Site.values());
    move.runDdl("INSERT INTO staging VALUES (1)", Site.A);
    shard.advanceTo(Phase.SITE_CUTOVER);
    move.runDdl("UPDATE t SET id = 2; UPDATE staging SET id = 2", Site.B);
    shard.rollBackTo(Phase.BASELINE);
    assertThat(shard.queryAsAdmin(Site.A, "TABLE t UNION ALL TABLE staging"))
        .containsExactly("2", "2");
    assertThat(
            shard.queryAsAdmin(
                Site.A,
                "SELECT concat(relpersistence, relreplident) FROM pg_class WHERE relname IN ('t', 'staging') ORDER BY relname"))
        .containsExactly("ud", "pd");
  }

  @Test
  void whatCannotMoveIsRefusedBeforeAnythingChanges() {
    shard.createTables(
        NOTES
            + """
            CREATE TABLE documents (id int UNIQUE, data json); CREATE TABLE ranks (id int PRIMARY KEY DEFERRABLE, location point);
            CREATE UNLOGGED TABLE large (padding char(1900)); INSERT INTO large SELECT '' FROM generate_series(1, 18000)
            """);
    assertThat(shard.inspectPlan(PLAN).blockers())
        .hasSize(3)
        .asString()
        .contains("[inexact-equality]", "public.documents", "public.ranks", "[unlogged-table]");
    assertThat(shard.queryAsAdmin(Site.A, "SELECT to_regnamespace('twoshape')"))
        .containsOnlyNulls();
  }

  @Test
  @ExpectedFailure("inexact-equality")
  void tableWithAJsonColumnAndNoKeyIsAccepted() {
    shard.createTables(NOTES + "CREATE TABLE documents (data json)");
    assertThat(shard.inspectPlan(PLAN).blockers()).isEmpty();
  }

  @Test
  void materializedViewsFollowEachRefresh() throws Exception {
    shard.createTables(
        NOTES
            + """
            CREATE TABLE sales (id int PRIMARY KEY, amount int); INSERT INTO sales VALUES (0, 1);
            CREATE MATERIALIZED VIEW totals AS SELECT 1 AS id, sum(amount), timestamptz '2020-01-01 00:00+00'::text AS zone FROM sales;
            CREATE UNIQUE INDEX ON totals (id); CREATE MATERIALIZED VIEW doubled AS SELECT sum * 2 FROM totals;
            CREATE MATERIALIZED VIEW unpopulated AS TABLE sales WITH NO DATA
            """);
    move.runDdl("ALTER DATABASE $DATABASE SET TimeZone = 'Asia/Tokyo'", Site.values());
    List<String> expectedSchema = SchemaDumps.dumpSchema(shard, Site.A);
    shard.startMigration(PLAN);
    shard.advanceTo(Phase.READ_FLIP);
    shard.awaitGates(CUTOVER);
    assertThat(shard.queryAsAdmin(Site.B, "SELECT zone FROM totals, doubled"))
        .containsExactly("2020-01-01 09:00:00+09");
    String refresh =
        "UPDATE sales SET amount = amount + 1; REFRESH MATERIALIZED VIEW CONCURRENTLY totals; REFRESH MATERIALIZED VIEW doubled";
    move.runDdl(refresh, Site.A);
    awaitRows(Site.B, "TABLE doubled", "4");

    // No leader can follow this refresh before the seal.
    shard.awaitGates(CUTOVER);
    move.endTerm();
    move.runDdl(refresh, Site.A);
    shard.commitTransition(CUTOVER);
    shard.startNextTerm();
    shard.awaitEpoch(Site.B);
    shard.applyTransition(new Transition.HandOver());
    awaitRows(Site.B, "TABLE doubled", "6");

    move.runDdl(refresh, Site.B);
    shard.rollBackTo(Phase.READ_FLIP);
    awaitRows(Site.A, "TABLE doubled", "8");
    finishMove();
    assertThat(SchemaDumps.dumpSchema(shard, Site.B)).isEqualTo(expectedSchema);
    assertThatThrownBy(() -> shard.queryAsAdmin(Site.B, "TABLE unpopulated"))
        .hasMessageContaining("not been populated");
  }

  @Test
  void viewIsRefreshedAgainAfterTheViewThatItReads() {
    prepareViews();
    // The server reports a concurrent refresh late, so the driver can see these in reverse order.
    move.runDdl("UPDATE sales SET amount = 2; REFRESH MATERIALIZED VIEW totals", Site.A);
    awaitRows(Site.B, "TABLE totals", "2");
    awaitRows(Site.B, "TABLE doubled", "4");
  }

  /** The open transaction stands for the refresh of a worker that is frozen. */
  @Test
  void refreshAtTheStandbyDoesNotKeepItFromOpening() {
    prepareViews();
    move.endTerm();
    shard
        .connect(Site.B, "twoshape", "public")
        .execute("BEGIN; SELECT twoshape.refresh_view('totals', '', '{}')");
    move.runSql(Site.B, "twoshape", "SELECT twoshape.set_fence(true)");
    assertThat(shard.queryAsAdmin(Site.B, "TABLE twoshape.fence")).containsExactly("t");
  }

  @Test
  void refreshThatACutoverHasOvertakenIsRepeatedAfterTheEndOfTheMove() {
    prepareViews();
    shard.advanceTo(Phase.SITE_CUTOVER);
    shard.awaitGates(new Transition.Rollback(true, false));
    try (SqlSession lockerA = shard.connect(Site.A, "admin", "public")) {
      // This blocks each refresh at site a until the move has ended.
      lockerA.execute("SELECT pg_advisory_lock(1)");
      move.runDdl("UPDATE sales SET amount = 2; REFRESH MATERIALIZED VIEW totals", Site.B);
      shard.rollBackTo(Phase.EXPAND);
      shard.commitTransition(new Transition.Rollback(true, false));
    }
    shard.awaitEpoch(Site.A);
    awaitRows(Site.A, "TABLE totals", "2");
  }

  @Test
  void forcedRowSecurityHidesNoRowFromTheMoveAndStaysInForce() throws Exception {
    shard.createTables(
        NOTES
            + """
            CREATE TABLE accounts (id int PRIMARY KEY, amount int); INSERT INTO accounts VALUES (-1, 0);
            ALTER TABLE accounts ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; CREATE POLICY own ON accounts TO app USING (id >= 0)
            """);
    String remedy = "ALTER ROLE twoshape BYPASSRLS";
    assertThat(shard.inspectPlan(PLAN).blockers()).singleElement().asString().contains(remedy);
    runWithPrivilege(
        remedy,
        "ALTER ROLE twoshape NOBYPASSRLS",
        () -> {
          moveWithWrites(List.of("accounts"), "SELECT");
          return true;
        });
    assertThat(shard.connect(Site.B, "owner", "public").queryTexts("TABLE accounts")).isEmpty();
  }

  @Test
  void eventTriggersMoveAndIgnoreTheDriversCommands() throws Exception {
    shard.createTables(
        NOTES
            + """
            CREATE TABLE ddl_log (id int, amount int, tag text);
            CREATE FUNCTION log_ddl() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.ddl_log VALUES (-1, 0, TG_TAG); END'
            """);
    move.runSql(
        Site.A,
        "admin",
        """
        CREATE EVENT TRIGGER "Unused" ON sql_drop WHEN TAG IN ('DROP TABLE', 'DROP VIEW') EXECUTE FUNCTION log_ddl();
        ALTER EVENT TRIGGER "Unused" DISABLE; COMMENT ON EVENT TRIGGER "Unused" IS 'it''s off';
        CREATE EVENT TRIGGER log_ddl ON ddl_command_end EXECUTE FUNCTION log_ddl()
        """);
    String remedy = "GRANT SET ON PARAMETER event_triggers TO twoshape";
    assertThat(shard.inspectPlan(PLAN).blockers())
        .hasSize(2)
        .allMatch(line -> line.contains(remedy));
    runWithPrivilege(
        remedy,
        "REVOKE SET ON PARAMETER event_triggers FROM twoshape",
        () -> {
          List<String> expectedSchema = SchemaDumps.dumpSchema(shard, Site.A);
          shard.startMigration(PLAN);
          shard.advanceTo(Phase.READ_FLIP);
          for (String name : List.of("\"Unused\"", "log_ddl")) {
            move.awaitBlocker("event trigger " + name + " differs");
            move.runSql(
                Site.B,
                "admin",
                shard
                    .describeBlockers()
                    .replaceAll("(?s).*standby database: | \\(and 1 more\\)", ""));
          }
          finishMoveWithWrites(List.of("ddl_log"), "SELECT");
          assertThat(SchemaDumps.dumpSchema(shard, Site.B)).isEqualTo(expectedSchema);
          return true;
        });
    move.runSql(Site.B, "owner", "CREATE TYPE mood AS ENUM ()");
    assertThat(shard.queryAsAdmin(Site.B, "SELECT tag FROM ddl_log WHERE id < 0"))
        .containsExactly("CREATE TYPE");
  }

  @Test
  void driverThatIsASuperuserNeedsNoHelpWithEventTriggersAndExtensions() throws Exception {
    shard.createTables(NOTES + "CREATE TABLE t (id int, amount int)");
    move.runSql(
        Site.A,
        "admin",
        """
        CREATE EXTENSION dblink;
        CREATE FUNCTION refuse_ddl() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN RAISE ''no DDL''; END';
        CREATE EVENT TRIGGER refuse_ddl ON ddl_command_start EXECUTE FUNCTION refuse_ddl()
        """);
    runWithPrivilege(
        "ALTER ROLE twoshape SUPERUSER",
        "ALTER ROLE twoshape NOSUPERUSER",
        () -> {
          moveWithWrites(List.of("t"), "SELECT");
          return true;
        });
    assertThatThrownBy(() -> move.runSql(Site.B, "owner", "DROP TABLE t"))
        .hasMessageContaining("no DDL");
  }

  @Test
  void extensionThatNeedsASuperuserMovesWithItsTables() throws Exception {
    shard.createTables(NOTES + "CREATE SCHEMA tools");
    move.runSql(Site.A, "admin", "CREATE EXTENSION dblink SCHEMA tools");
    List<String> blockers = shard.inspectPlan(PLAN).blockers();
    assertThat(blockers).singleElement().asString().startsWith("[extension-privilege]");
    move.runSql(Site.B, "admin", blockers.getFirst().replaceFirst(".*target database: ", ""));

    // No extension of PostgreSQL's own has a configuration table, so this adds two, as a script
    // would.
    for (Site site : Site.values()) {
      move.runSql(
          site,
          "admin",
          """
          CREATE SEQUENCE tools.unit_ids; CREATE TABLE tools.units (id bigint PRIMARY KEY, data jsonb); INSERT INTO tools.units VALUES (0, '{}');
          ALTER EXTENSION dblink ADD TABLE tools.units; ALTER EXTENSION dblink ADD SEQUENCE tools.unit_ids;
          UPDATE pg_extension SET extconfig = ARRAY['tools.units', 'tools.unit_ids']::regclass[],
            extcondition = ARRAY['WHERE data ' || chr(63) || ' ''name''', ''] WHERE extname = 'dblink'
          """);
    }
    String insert =
        "UPDATE tools.units SET data = data || jsonb_build_object('seen', now()) WHERE id > 0; "
            + "INSERT INTO tools.units VALUES (nextval('tools.unit_ids'), '{\"name\": \"mile\"}')";
    move.runSql(Site.A, "admin", insert);
    assertThat(shard.inspectPlan(PLAN).blockers()).asString().contains("GRANT pg_read_all_data");
    runWithPrivilege(
        "GRANT pg_read_all_data TO twoshape",
        "REVOKE pg_read_all_data, pg_write_all_data FROM twoshape",
        () -> {
          assertThat(shard.inspectPlan(PLAN).blockers()).asString().contains("pg_write_all_data");
          runAtBothSites("GRANT pg_write_all_data TO twoshape");
          shard.startMigration(PLAN);
          shard.advanceTo(Phase.READ_FLIP);
          shard.awaitGates(CUTOVER);
          move.endTerm();
          move.runSql(Site.A, "admin", insert);
          shard.commitTransition(CUTOVER);
          shard.startNextTerm();
          move.assertSealDoesNotDrain();
          shard.advanceTo(Phase.SITE_CUTOVER);
          move.runSql(Site.B, "admin", insert);
          shard.startNextTerm();
          shard.rollBackTo(Phase.READ_FLIP);
          move.runSql(Site.A, "admin", insert);
          shard.startNextTerm();
          finishMove();
          return true;
        });
    String query = "SELECT units::text FROM tools.units ORDER BY id";
    assertThat(shard.queryAsAdmin(Site.B, query))
        .hasSize(5)
        .isEqualTo(shard.queryAsAdmin(Site.A, query));
  }

  @Test
  void updatedRowOfAnExtensionsTableIsCopiedDespiteACascadingKey() {
    prepareReferencedExtensionTable();
    move.runDdl("UPDATE units SET name = 'statute mile' WHERE id = 1", Site.A);
    awaitRows(Site.B, "SELECT name FROM lengths JOIN units USING (id)", "statute mile");
  }

  @Test
  void deletedRowOfAnExtensionsTableIsCopiedDespiteACascadingKey() {
    prepareReferencedExtensionTable();
    move.runDdl("INSERT INTO lengths VALUES (2); DELETE FROM units WHERE id = 1", Site.A);
    shard.waitUntil(
        () ->
            shard.queryAsAdmin(Site.B, "TABLE units").size() == 1
                || shard.listProblems().toString().contains("public.units"));
    assertThat(shard.listProblems().toString()).doesNotContain("public.units");
    shard.awaitNoProblem();
    move.switchSite(CUTOVER);
    assertThat(shard.queryAsAdmin(Site.B, "TABLE lengths")).containsExactly("2");
  }

  @Test
  @ExpectedFailure("the view at the new primary")
  void refreshJustBeforeACutoverIsVisibleAfterIt() {
    prepareViews();
    try (SqlSession lockerB = shard.connect(Site.B, "admin", "public")) {
      // This reader blocks each refresh at site b, which would otherwise race with the assertion.
      lockerB.execute("BEGIN; SELECT FROM totals");
      move.runDdl("UPDATE sales SET amount = 2; REFRESH MATERIALIZED VIEW totals", Site.A);
      move.switchSite(CUTOVER);
      assertThat(lockerB.queryTexts("TABLE totals"))
          .as("the view at the new primary")
          .containsExactly("2");
    }
  }

  private void prepareReferencedExtensionTable() {
    runAtBothSites(
        """
        CREATE EXTENSION dblink; CREATE TABLE units (id int PRIMARY KEY, name text); GRANT ALL ON units TO owner;
        ALTER EXTENSION dblink ADD TABLE units;
        UPDATE pg_extension SET extconfig = '{units}'::regclass[], extcondition = '{""}' WHERE extname = 'dblink'
        """);
    move.runDdl(
        NOTES
            + """
            INSERT INTO units VALUES (1, 'mile'), (2, 'yard');
            CREATE TABLE lengths (id int PRIMARY KEY REFERENCES units ON DELETE CASCADE); INSERT INTO lengths VALUES (1)
            """,
        Site.A);
    shard.startMigration(PLAN);
    shard.advanceTo(Phase.READ_FLIP);
    shard.awaitGates(CUTOVER);
  }

  private void prepareViews() {
    shard.createTables(
        NOTES
            + """
            CREATE TABLE sales (id int PRIMARY KEY, amount int); INSERT INTO sales VALUES (0, 1);
            CREATE MATERIALIZED VIEW totals AS SELECT sum(amount) FROM sales, CAST(pg_advisory_xact_lock(1) AS text) AS wait;
            CREATE VIEW sums AS TABLE totals; CREATE MATERIALIZED VIEW doubled AS SELECT sum * 2 FROM sums
            """);
    shard.startMigration(PLAN);
    shard.advanceTo(Phase.READ_FLIP);
    shard.awaitGates(CUTOVER);
  }

  /** Each of {@code tables} has the columns id and amount. */
  private void moveWithWrites(List<String> tables, String extraWrite) throws Exception {
    List<String> expectedSchema = SchemaDumps.dumpSchema(shard, Site.A);
    shard.startMigration(PLAN);
    finishMoveWithWrites(tables, extraWrite);
    assertThat(SchemaDumps.dumpSchema(shard, Site.B)).isEqualTo(expectedSchema);
  }

  /** Writes all the time until the first cutover is ready, and then once at each primary. */
  private void finishMoveWithWrites(List<String> tables, String extraWrite) throws Exception {
    try (TableWriter _ =
        new TableWriter(shard.connect(Site.A, "app", "public"), tables, extraWrite)) {
      shard.advanceTo(Phase.READ_FLIP);
      shard.awaitGates(CUTOVER);
    }
    List<Runnable> cutovers =
        List.of(
            () -> shard.advanceTo(Phase.SITE_CUTOVER),
            () -> shard.rollBackTo(Phase.READ_FLIP),
            this::finishMove);
    for (Runnable cutover : cutovers) {
      Site primary = shard.getEpoch().primarySite();
      try (SqlSession app = shard.connect(primary, "app", "public")) {
        TableWriter.writeTables(app, tables, extraWrite);
      }
      List<List<String>> expectedRows = readRows(primary, tables);
      cutover.run();
      assertThat(readRows(primary.getOther(), tables))
          .isEqualTo(expectedRows)
          .noneMatch(List::isEmpty);
    }
  }

  private List<List<String>> readRows(Site site, List<String> tables) {
    return tables.stream()
        .map(table -> shard.queryAsAdmin(site, "SELECT t::text FROM " + table + " AS t ORDER BY 1"))
        .toList();
  }

  private void finishMove() {
    shard.advanceTo(Phase.CONTRACT);
    shard.applyTransition(new Transition.Detach());
  }

  private void awaitRows(Site site, String query, String expectedRow) {
    shard.waitUntil(() -> shard.queryAsAdmin(site, query).equals(List.of(expectedRow)));
  }

  /** Roles belong to the servers, which later tests share. */
  private void runWithPrivilege(String grant, String revocation, Callable<Boolean> action)
      throws Exception {
    runAtBothSites(grant);
    try {
      var _ = action.call();
    } finally {
      runAtBothSites(revocation);
    }
  }

  private void runAtBothSites(String sql) {
    for (Site site : Site.values()) {
      move.runSql(site, "admin", sql);
    }
  }
}
