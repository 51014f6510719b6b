package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.row.RowProblem;
import io.twoshape.plan.Plan;
import io.twoshape.postgres.shape.PlanDryRun;
import io.twoshape.postgres.shape.ShapeLayout;
import io.twoshape.postgres.sql.DatabaseUrl;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.Shard;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** Plans that are refused before anything changes, and similar ones that work. */
final class PlanCheckIT extends ShapeFixture {
  PlanCheckIT() throws Exception {}

  @Test
  void lossyRowsOfColumnsWithTwoCollationsAreListed() {
    migrateTo(
        Phase.EXPAND,
        "CREATE TABLE t (id int PRIMARY KEY, a text COLLATE \"POSIX\", b text COLLATE \"C\"); INSERT INTO t VALUES (1, 'a x', 'b')",
        HEADER + "  - merge_columns: {columns: [a, b], into: ab, separator: ' '}");
    assertThat(listProblemKeys(RowProblem.LOSSY)).containsExactly("{\"id\": 1}");
  }

  @Test
  void codeThatWouldSeeTheWrongColumnsIsNamed() {
    shard.createTables(WEIGHT_TABLE);
    assertThat(describeBlockersWithTrigger("NEW.note := NEW.weight * 2"))
        .contains("mentions column weight");
    assertThat(describeBlockersWithTrigger("INSERT INTO history SELECT NEW.*"))
        .contains("expands a whole row");
    assertThat(describeBlockersWithTrigger("INSERT INTO history VALUES (OLD.*)"))
        .contains("expands a whole row");
    assertThat(
            describeBlockersWithTrigger(
                "INSERT INTO history SELECT row_to_json(NEW.*, true) WHERE (NEW.*) IS DISTINCT FROM (OLD.*)"))
        .contains("trigger on_write uses a whole row in line 1");
    assertThat(describePlanBlockers(HEADER + "  - rename_column: {from: note, to: remark}"))
        .isEmpty();
    owner.execute(
        "CREATE OR REPLACE TRIGGER on_write AFTER UPDATE ON t FOR EACH ROW EXECUTE FUNCTION on_write()");
    assertThat(describePlanBlockers(SAME_NAME_PLAN)).isEmpty();
    owner.execute(
        "CREATE FUNCTION add_item() RETURNS void LANGUAGE sql AS 'UPDATE t SET weight = weight + 3'");
    assertThat(describePlanBlockers(SAME_NAME_PLAN)).contains("public.add_item()");
    assertThat(describePlanBlockers(GRAMS_PLAN)).isEmpty();
  }

  @Test
  void usersOfTheRowTypeAndDisabledStatisticsAreNamed() {
    shard.createTables(
        WEIGHT_TABLE
            + "; CREATE TABLE history (old_rows t[]); CREATE FUNCTION is_light(t) RETURNS boolean LANGUAGE sql AS 'SELECT $1.weight < 9'");
    executeAsAdmin(
        "ALTER DATABASE " + shard.shard.getUrl(Site.A).database() + " SET track_counts = off");
    assertThat(describePlanBlockers(SAME_NAME_PLAN))
        .contains("column old_rows", "public.is_light", "track_counts");
  }

  @Test
  void collationAndADefaultOfTheViewPassToTheContractedTable() {
    migrateTo(
        Phase.EXPAND,
        "CREATE TABLE t (id int PRIMARY KEY, name text COLLATE \"POSIX\")",
        HEADER + "  - split_column: {column: name, into: [first, last], separator: ' '}");
    executeAsAdmin("ALTER VIEW t_v2.t ALTER first SET DEFAULT 'Ada'");
    shard.advanceTo(Phase.CONTRACT);
    assertThat(
            newApp.queryTexts("INSERT INTO t VALUES (1) RETURNING first || pg_collation_for(last)"))
        .containsExactly("Ada\"POSIX\"");
  }

  @Test
  void timeDependentCheckIsNamedOnlyIfARowHasExpired() {
    shard.createTables(
        WEIGHT_TABLE
            + "; ALTER TABLE t ADD created timestamptz DEFAULT now() CHECK (created <= now())");
    assertThat(describePlanBlockers(GRAMS_PLAN)).isEmpty();
    owner.execute("ALTER TABLE t ADD due timestamptz DEFAULT now() CHECK (due >= now())");
    assertThat(describePlanBlockers(GRAMS_PLAN))
        .contains("DROP CONSTRAINT t_due_check")
        .doesNotContain("created");
    assertThat(describePlanBlockers(HEADER + "  - drop_column: {column: note}")).isEmpty();
  }

  @Test
  void columnGrantsAreNamed() {
    shard.createTables(WEIGHT_TABLE + "; GRANT SELECT (id) ON t TO app");
    assertThat(describePlanBlockers(GRAMS_PLAN)).isEmpty();
    owner.execute("REVOKE SELECT ON t FROM app; GRANT SELECT (id, note) ON t TO app, PUBLIC");
    assertThat(describePlanBlockers(GRAMS_PLAN))
        .contains("role app may read only some columns", "PUBLIC may");
  }

  @Test
  void changeOfTheSchemaDuringTheCheckIsNoDifference() {
    shard.createTables(WEIGHT_TABLE + "; CREATE TABLE other ()");
    SqlSession holder = shard.connect(Site.A, "owner", "public");
    holder.execute("BEGIN; LOCK other");
    CompletableFuture<String> blockers =
        CompletableFuture.supplyAsync(
            () -> describePlanBlockers(GRAMS_PLAN + "target_site: b"), Thread::startVirtualThread);
    // The comment changes between the check's own read of the catalog and pg_dump's.
    shard.waitUntil(
        () -> {
          owner.execute("COMMENT ON TABLE t IS '" + System.nanoTime() + "'");
          return blockers.isDone()
              || owner.queryBoolean(
                  "SELECT EXISTS (SELECT FROM pg_locks WHERE relation = 'other'::regclass AND NOT granted)");
        });
    holder.execute("COMMIT");
    assertThat(blockers.join()).isEmpty();
  }

  @Test
  void subscriptionOfTheApplicationIsNamed() {
    String table = "CREATE TABLE t (id int PRIMARY KEY, weight bigint)";
    migrateTo(Phase.EXPAND, table, GRAMS_PLAN);
    shard
        .connect(Site.B, "owner", "public")
        .execute(table + "; CREATE PUBLICATION feed FOR TABLE t");
    String connection =
        shard.shard.getUrl(Site.B).formatConnectionString()
            + " "
            + DatabaseUrl.formatSetting("password", TestServer.PASSWORD);
    executeAsAdmin(
        "CREATE SUBSCRIPTION feed CONNECTION %s PUBLICATION feed WITH (create_slot = false, enabled = false)"
            .formatted(Sql.quoteText(connection)));
    assertThat(describePlanBlockers(GRAMS_PLAN)).contains("subscription feed");
    awaitProblem("subscription feed");
  }

  @Test
  void implicitCastThatDependsOnTheTimeZoneIsRefused() {
    shard.createTables("CREATE TABLE t (id int PRIMARY KEY, due timestamp)");
    String plan =
        HEADER
            + "  - transform: {columns: [due], into: [{name: due_at, sql_type: timestamptz}], sql_up: {due_at: \"dueZONE\"}, sql_down: {due: \"due_atZONE\"}}";
    assertThatThrownBy(() -> shard.inspectPlan(plan.replace("ZONE", "")))
        .hasMessageContaining("session settings");
    assertThat(describePlanBlockers(plan.replace("ZONE", " AT TIME ZONE 'UTC'"))).isEmpty();
  }

  @Test
  void domainThatRejectsNullNeedsADefault() {
    shard.createTables(
        "CREATE DOMAIN mass AS bigint NOT NULL; CREATE TABLE t (id int PRIMARY KEY, weight mass)");
    String plan = GRAMS_PLAN.replace("up:", "sql_up:").replace("down:", "sql_down:");
    assertThatThrownBy(() -> shard.inspectPlan(plan))
        .hasMessageContaining("give the column a default");
    owner.execute("ALTER TABLE t ALTER weight SET DEFAULT 0");
    shard.startMigration(plan);
    oldApp.execute("INSERT INTO t VALUES (1, 5)");
    shard.advanceTo(Phase.READ_FLIP);
    newApp.execute("INSERT INTO t VALUES (2, 7000)");
    assertThat(oldApp.queryLong("SELECT sum(weight) FROM t")).isEqualTo(12);
  }

  @Test
  void nullPartOfAMergeAndAColumnNamedFoundAreRecoverable() {
    migrateTo(
        Phase.SITE_CUTOVER,
        "CREATE TABLE t (id int PRIMARY KEY, first text NOT NULL, last text, found text); INSERT INTO t VALUES (1, 'Cher', NULL, 'dock 4'), (2, 'Mary Ann', 'Li', NULL)",
        HEADER
            + "  - merge_columns: {columns: [first, last], into: name, separator: ' '}\n  - split_column: {column: found, into: [area, number], separator: ' '}");
    assertThat(shard.fenceLoss()).isEqualTo(1);
    assertRefused(newApp, "UPDATE t SET id = 0 WHERE id = 2", "cannot be recovered");
    newApp.execute("UPDATE t SET id = 0 WHERE id = 1");
  }

  @Test
  void sizeOfTextIsRefusedUnlessTheEncodingIsUtf8() {
    TestServer server = shard.getServer(Site.A);
    try (SqlSession admin = server.connect("postgres", "admin");
        SqlSession ascii = server.connect("ascii", "owner")) {
      admin.execute("CREATE DATABASE ascii OWNER owner ENCODING SQL_ASCII TEMPLATE template0");
      ascii.execute("SET search_path = public; " + WEIGHT_TABLE);
    }
    Function<String, List<String>> listBlockers =
        plan ->
            new PlanInspector(Plan.parseTables("plan.yaml", plan), shard.getEpoch())
                .inspectShards(
                    List.of(
                        new Shard("ascii", 0, Map.of(Site.A, server.createUrl("ascii", "owner")))),
                    1)
                .blockers();
    assertThat(listBlockers.apply(GRAMS_PLAN)).isEmpty();
    assertThatThrownBy(
            () ->
                listBlockers.apply(
                    HEADER
                        + "  - transform: {columns: [note], into: [{name: label, type: text}, {name: width, type: integer}], up: {label: note, width: size(note)}, down: {note: label}}"))
        .hasMessageContaining("has SQL_ASCII");
  }

  @Test
  void clearingUnparsedTextNeedsTheRequiredFieldsAfterContract() {
    migrateTo(
        Phase.CONTRACT,
        ADDRESS_TABLE + "; UPDATE t SET address = 'leave at the front desk'",
        readAddressPlan());
    assertRefused(newApp, "UPDATE t SET address_unparsed = NULL, unit = '2'", "must supply street");
    newApp.execute("UPDATE t SET address_unparsed = NULL, street = '1 Elm St', city = 'Boston'");
  }

  @Test
  void functionsThatMatchColumnsByPositionAreNamed() {
    shard.createTables(
        WEIGHT_TABLE
            + """
            ; CREATE FUNCTION unsafe_result(OUT r t) LANGUAGE plpgsql AS 'BEGIN SELECT * INTO r FROM t; END';
            CREATE FUNCTION unsafe_variable() RETURNS text LANGUAGE plpgsql AS 'DECLARE r public.t%ROWTYPE; BEGIN SELECT * INTO r FROM t; RETURN r.note; END';
            CREATE FUNCTION unsafe_source() RETURNS text LANGUAGE plpgsql AS 'DECLARE r t; BEGIN SELECT * INTO r FROM public.t; RETURN r.note; END';
            CREATE FUNCTION unsafe_list(OUT a int, OUT b text) LANGUAGE plpgsql AS 'BEGIN SELECT * INTO a, b FROM t; END';
            CREATE FUNCTION unsafe_insert() RETURNS void LANGUAGE sql AS 'INSERT INTO t VALUES (2, 5)';
            CREATE FUNCTION unsafe_row_type() RETURNS text LANGUAGE plpgsql AS 'DECLARE r t%ROWTYPE; BEGIN SELECT * INTO r FROM t; RETURN r.note; END';
            CREATE FUNCTION valid_variable() RETURNS text LANGUAGE plpgsql AS 'DECLARE r record; n public.t.note%TYPE; BEGIN SELECT * INTO r FROM t; RETURN r.note; END';
            CREATE FUNCTION valid_insert() RETURNS void LANGUAGE sql AS 'INSERT INTO t (id) SELECT 2 WHERE EXISTS (SELECT * FROM t)';
            CREATE FUNCTION valid_pinned() RETURNS SETOF t LANGUAGE sql SET search_path = public AS 'TABLE t'
            """);
    assertThat(describePlanBlockers(GRAMS_PLAN))
        .contains(
            "unsafe_result",
            "unsafe_variable",
            "unsafe_source",
            "unsafe_list",
            "unsafe_insert",
            "unsafe_row_type")
        .doesNotContain("valid_");
    assertThat(describePlanBlockers(HEADER + "  - rename_column: {from: weight, to: mass}"))
        .isEmpty();
  }

  @Test
  void functionsThatAssignARowToAnotherRowTypeAreNamed() {
    shard.createTables(
        WEIGHT_TABLE
            + """
            ; CREATE TABLE history (LIKE t);
            CREATE FUNCTION unsafe_trigger() RETURNS trigger LANGUAGE plpgsql AS 'DECLARE r t%ROWTYPE; BEGIN r := NEW; RETURN NULL; END';
            CREATE FUNCTION unsafe_table() RETURNS TABLE (a int, b bigint, c text) LANGUAGE sql AS 'SELECT * FROM t';
            CREATE FUNCTION unsafe_returning() RETURNS SETOF history LANGUAGE sql AS 'DELETE FROM t RETURNING *';
            CREATE FUNCTION unsafe_variable() RETURNS void LANGUAGE plpgsql AS 'DECLARE r history%ROWTYPE; BEGIN SELECT * INTO r FROM t; END';
            CREATE FUNCTION unsafe_suffix() RETURNS void LANGUAGE plpgsql AS 'DECLARE r history; BEGIN SELECT * FROM t LIMIT 1 INTO STRICT r; END';
            CREATE FUNCTION unsafe_loop(OUT a int, OUT b bigint) LANGUAGE plpgsql AS 'BEGIN FOR a, b IN SELECT * FROM t LOOP END LOOP; END';
            CREATE FUNCTION valid_trigger() RETURNS trigger LANGUAGE plpgsql AS
              'DECLARE r record; BEGIN SELECT * INTO STRICT r FROM t WHERE id = NEW.id; PERFORM to_jsonb(OLD), ''new''; /* the new row */ RETURN NEW; END';
            CREATE FUNCTION valid_table() RETURNS TABLE (a int, b text) LANGUAGE sql AS 'SELECT id, note FROM (SELECT * FROM t) AS s';
            CREATE FUNCTION valid_record(OUT a int, OUT b text) LANGUAGE plpgsql AS
              'DECLARE r record; BEGIN FOR r IN SELECT * FROM t LOOP INSERT INTO history (id) VALUES (r.id); END LOOP; SELECT * FROM t INTO STRICT r; END';
            CREATE FUNCTION unsafe_alias() RETURNS SETOF history LANGUAGE sql AS 'SELECT a.* FROM t AS a';
            CREATE FUNCTION valid_join() RETURNS SETOF history LANGUAGE sql AS 'SELECT h.* FROM t a JOIN history h USING (id)';
            CREATE FUNCTION valid_returning() RETURNS void LANGUAGE plpgsql AS 'DECLARE r history; BEGIN INSERT INTO history (id) SELECT id FROM t RETURNING * INTO r; END';
            CREATE TRIGGER a AFTER UPDATE ON t FOR EACH ROW EXECUTE FUNCTION unsafe_trigger();
            CREATE TRIGGER b AFTER UPDATE ON t FOR EACH ROW EXECUTE FUNCTION valid_trigger()
            """);
    assertThat(describePlanBlockers(GRAMS_PLAN))
        .contains("unsafe_trigger", "unsafe_table", "unsafe_returning")
        .contains("unsafe_variable", "unsafe_suffix", "unsafe_alias", "unsafe_loop")
        .doesNotContain("valid_");
  }

  @Test
  void functionsThatOnlyMentionTheTableOrReadFieldsAreAccepted() {
    shard.createTables(
        WEIGHT_TABLE
            + """
            ; CREATE FUNCTION valid_argument(r t) RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM t WHERE note = r.note OR id = ($1).id';
            CREATE FUNCTION valid_column() RETURNS int LANGUAGE plpgsql AS 'DECLARE n int := (SELECT count(*) FROM t); BEGIN RETURN (SELECT s.t + n FROM s); END';
            CREATE FUNCTION valid_distinct() RETURNS SETOF t LANGUAGE sql AS 'SELECT DISTINCT * FROM public.t -- all of t';
            CREATE FUNCTION valid_cursor() RETURNS void LANGUAGE plpgsql AS $$DECLARE c CURSOR FOR SELECT id FROM public.t; BEGIN RAISE NOTICE 'no t'; END$$;
            CREATE FUNCTION unsafe_argument(r t) RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM t WHERE t = r';
            CREATE FUNCTION unsafe_dynamic() RETURNS SETOF t LANGUAGE plpgsql AS $$BEGIN PERFORM '--'; RETURN QUERY EXECUTE 'TABLE t'; END$$
            """);
    assertThat(describePlanBlockers(GRAMS_PLAN))
        .contains("unsafe_argument", "unsafe_dynamic")
        .doesNotContain("valid_");
  }

  @Test
  void functionsThatExpandOrContractWouldBreakAreNamed() {
    shard.createTables(
        WEIGHT_TABLE
            + """
            ; CREATE FUNCTION list_rows() RETURNS SETOF t LANGUAGE sql AS 'SELECT id, weight, note FROM public.t';
            ALTER TABLE t ADD number serial;
            CREATE FUNCTION generate_number() RETURNS bigint LANGUAGE sql SET search_path = public AS $$SELECT nextval('t_number_seq')$$;
            CREATE FUNCTION valid_number() RETURNS bigint LANGUAGE sql AS $$SELECT nextval('t_number_seq')$$;
            CREATE FUNCTION record_history() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN EXECUTE format('DELETE FROM %I.history', TG_TABLE_SCHEMA); END$$;
            CREATE TRIGGER record_history AFTER DELETE ON t EXECUTE FUNCTION record_history();
            CREATE TABLE history (LIKE t);
            CREATE PROCEDURE archive() LANGUAGE sql SET search_path = public AS 'INSERT INTO history SELECT * FROM t';
            CREATE PROCEDURE insert_item() LANGUAGE sql AS 'INSERT INTO public.t (id) VALUES (2)';
            CREATE FUNCTION valid_count() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM public.t';
            CREATE FUNCTION add_item() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE t SET weight = weight + 1; RETURN NEW; END'
            """);
    assertThat(describePlanBlockers(GRAMS_PLAN)).contains("public.list_rows()");
    owner.execute("DROP FUNCTION list_rows");
    shard.startMigration(GRAMS_PLAN);
    shard.advanceTo(Phase.SITE_CUTOVER);
    for (String name : List.of("add_item", "insert_item", "archive")) {
      shard.waitUntil(() -> shard.describeBlockers().contains("public." + name + "()"));
      owner.execute("DROP ROUTINE " + name);
    }
    shard.advanceTo(Phase.CONTRACT);
    assertThat(newApp.queryLong("SELECT generate_number() + valid_count()")).isEqualTo(3);
  }

  @Test
  void functionThatUsesAReusedNameInTheOldShapeHoldsBackContract() {
    migrateTo(
        Phase.SITE_CUTOVER,
        WEIGHT_TABLE
            + "; CREATE FUNCTION get_total() RETURNS numeric LANGUAGE sql SET search_path = public AS 'SELECT sum(weight) FROM t'",
        SAME_NAME_PLAN);
    shard.waitUntil(() -> shard.describeBlockers().contains("get_total() seems to use column"));
    owner.execute("ALTER FUNCTION get_total SET search_path = t_v2, public");
    shard.advanceTo(Phase.CONTRACT);
    shard.cleanUp();
    assertThat(oldApp.queryLong("SELECT get_total()")).isEqualTo(5000);
  }

  @Test
  void contractNamesATriggerThatCopiesAColumnWhoseNameIsReused() {
    migrateTo(
        Phase.SITE_CUTOVER,
        WEIGHT_TABLE
            + """
            ; CREATE TABLE history (data jsonb);
            CREATE FUNCTION record_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO history VALUES (to_jsonb(OLD)); RETURN NULL; END';
            CREATE TRIGGER audit AFTER DELETE ON t FOR EACH ROW EXECUTE FUNCTION record_row();
            CREATE FUNCTION record_rows() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO history SELECT to_jsonb(r) FROM added r; RETURN NULL; END';
            CREATE TRIGGER bulk_audit AFTER INSERT ON t REFERENCING NEW TABLE AS added EXECUTE FUNCTION record_rows()
            """,
        SAME_NAME_PLAN);
    assertThat(listBoundFunctions())
        .hasSize(2)
        .asString()
        .contains("trigger audit", "trigger bulk_audit", "changes the meaning of its field weight");
  }

  /** An upgrade replaces the driver's functions while a plan may be checked. */
  @Test
  void driversOwnObjectsAreNoBlockersIfTheyAreReplacedDuringTheCheck() {
    migrateTo(Phase.EXPAND, WEIGHT_TABLE, SAME_NAME_PLAN);
    SqlSession session = shard.connect(Site.A, "twoshape", "pg_catalog");
    PlanDryRun dryRun = createDryRun(session);
    session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM pg_namespace");
    shard.amendPlan(SAME_NAME_PLAN);
    assertThat(dryRun.listDependents()).isEmpty();
    assertThat(dryRun.listBoundFunctions()).isEmpty();
  }

  private PlanDryRun createDryRun(SqlSession session) {
    List<ShapeLayout> layouts = ShapeLayout.readAll(session, shard.getEpoch().tables());
    return new PlanDryRun(session, layouts.getFirst(), layouts);
  }

  private List<String> listBoundFunctions() {
    SqlSession session = shard.connect(Site.A, "twoshape", "pg_catalog");
    return createDryRun(session).listBoundFunctions();
  }

  private String describeBlockersWithTrigger(String statement) {
    owner.execute(
        "CREATE OR REPLACE FUNCTION on_write() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN %s; RETURN NEW; END$$; CREATE OR REPLACE TRIGGER on_write BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION on_write()"
            .formatted(statement));
    return describePlanBlockers(SAME_NAME_PLAN);
  }

  @Test
  void viewOfWholeRowsIsNamedIfAColumnNameIsReused() {
    shard.createTables(
        WEIGHT_TABLE
            + "; CREATE VIEW documents AS SELECT id, to_jsonb(t) FROM t; CREATE VIEW notes AS SELECT note FROM t");
    assertThat(describePlanBlockers(GRAMS_PLAN)).isEmpty();
    assertThat(describePlanBlockers(SAME_NAME_PLAN))
        .contains("view public.documents")
        .doesNotContain("notes");
  }

  @Test
  void sqlBodyFunctionOfWholeRowsIsNamedIfAColumnNameIsReused() {
    shard.createTables(
        WEIGHT_TABLE
            + "; CREATE FUNCTION export_rows() RETURNS jsonb RETURN (SELECT jsonb_agg(t) FROM t)");
    assertThat(describePlanBlockers(SAME_NAME_PLAN))
        .as("the plan's blockers")
        .contains("export_rows");
  }
}
