package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Comparators;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.ShapeUsage;
import io.twoshape.core.driver.WorkOrder;
import io.twoshape.core.epoch.Phase;
import io.twoshape.expectedfailure.ExpectedFailure;
import io.twoshape.postgres.controller.UsageMonitor;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.Orders;
import io.twoshape.postgres.term.ShardTerm;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What the gate shape-quiet sees. */
final class ShapeUsageIT extends ShapeFixture {
  private static final String IS_COUNTED =
      "SELECT pg_stat_get_xact_numscans('twoshape.source_reads'::regclass) > 0";
  private static final String WRITTEN_SHAPES =
      """
      SELECT concat_ws(' ', CASE WHEN pg_stat_get_xact_numscans('twoshape.source_writes'::regclass) > 0 THEN 'v1' END,
                            CASE WHEN pg_stat_get_xact_numscans('twoshape.target_writes'::regclass) > 0 THEN 'v2' END)
      """;

  private final List<List<ShapeUsage>> samples = new CopyOnWriteArrayList<>();
  private volatile Runnable afterSample = () -> {};
  private final UsageMonitor monitor =
      new UsageMonitor(
          new ShardTerm(
              shard.shard,
              shard.getTerm(),
              () -> new Orders(shard.getEpoch(), WorkOrder.NONE, 0),
              () -> {}),
          this::addSample);

  ShapeUsageIT() throws Exception {}

  @AfterEach
  void stopMonitor() {
    monitor.stop();
  }

  @Test
  void statementsOnAPartitionUseTheOldShape() {
    migrateTo(Phase.DUAL_SHAPE, PARTITIONED_TABLE, SAME_NAME_PLAN);
    owner.execute("BEGIN; SELECT FROM t_low");
    assertThat(sampleUsage(newApp, "INSERT INTO t_low (id, weight) VALUES (2, 5)"))
        .allMatch(usage -> usage.shape().equals("v1"))
        .anyMatch(usage -> usage.writeCount() == 1)
        .anyMatch(usage -> usage.readCount() == 1);
  }

  @Test
  void foreignKeyChecksAndOtherViewsUseNoShape() {
    migrateTo(
        Phase.DUAL_SHAPE,
        WEIGHT_TABLE
            + "; CREATE TABLE events (id int REFERENCES t); CREATE VIEW notes AS SELECT note FROM t",
        GRAMS_PLAN);
    owner.execute("BEGIN; INSERT INTO events VALUES (1)");
    oldApp.execute("BEGIN; TABLE notes");
    assertThat(sampleUsage(newApp, "UPDATE t SET grams = 1"))
        .extracting(ShapeUsage::shape)
        .containsOnly("v2");
  }

  @Test
  void readIsCountedOnlyIfTheQueryHasTheTableAsARelation() {
    migrateTo(
        Phase.DUAL_SHAPE,
        WEIGHT_TABLE
            + """
            ; CREATE TABLE events (id int REFERENCES t, topic text); CREATE VIEW report AS SELECT id, note AS t FROM t;
            CREATE TABLE parents (id int PRIMARY KEY); INSERT INTO parents VALUES (1); ALTER TABLE t ADD parent_id int REFERENCES parents ON DELETE CASCADE
            """,
        GRAMS_PLAN);
    assertThat(
            List.of(
                "INSERT INTO events VALUES (1, 't')",
                "DELETE FROM parents",
                "WITH r AS (SELECT * FROM report) SELECT id, t FROM r",
                "SELECT count(*) AS t FROM report",
                "SELECT id, t FROM report ORDER BY id, t",
                "SELECT extract(year FROM now()), t, 1 FROM report",
                "SELECT substring('a' FROM 1), t, 1 FROM report",
                "SELECT (SELECT 1 FROM events LIMIT 1), t, 1 FROM report",
                "SELECT FROM report WHERE concat(id, t) IS DISTINCT FROM t",
                "SELECT t FROM report GROUP BY t ORDER BY count(*), t",
                "SELECT FROM report JOIN report AS other USING (t)",
                "WITH t AS (TABLE report) SELECT id FROM t",
                "WITH a AS (SELECT), t (n) AS (SELECT id FROM report), b AS (TABLE t) TABLE b",
                "DO 'BEGIN PERFORM extract(year FROM now()), t, 1 FROM report; END'",
                "SELECT 'from t' FROM report /* from t */ -- from t"))
        .noneMatch(this::isCountedAsRead);
    assertThat(
            List.of(
                "TABLE t",
                "SELECT 1 FROM ONLY \"public\".\"t\" x",
                "SELECT FROM (SELECT FROM events ORDER BY id) AS e, t",
                "SELECT FROM events JOIN t USING (id)",
                "SELECT id FROM events GROUP BY id UNION SELECT id FROM t",
                "DELETE FROM events USING t",
                "WITH t AS (TABLE t) TABLE t",
                "WITH t AS (SELECT) SELECT FROM t AS a, public.t",
                "SELECT FROM (WITH t AS (SELECT) TABLE t) AS a, t",
                "WITH t AS (SELECT) TABLE t; TABLE t",
                "SELECT now()::timestamp with time zone, t FROM t",
                "SELECT FROM unnest(ARRAY[1, 2]) WITH ORDINALITY AS \"select\", t",
                "SELECT FROM events AS a JOIN events AS b USING (id), (t JOIN parents USING (id))",
                "SELECT extract(year FROM (SELECT now() FROM t))",
                "DO $$ BEGIN PERFORM trim(' (' || note) FROM t; END $$",
                "SELECT id / 1000. FROM t",
                "SELECT id AS distinct FROM t",
                "SELECT FROM events AS \"Ship where x\", t",
                "DO $$ BEGIN PERFORM FROM events a JOIN events b ON a.id::text = 'a; b', t; END $$",
                "SELECT id AS \"it's\" FROM t WHERE note = ''",
                "SELECT $$it's$$ FROM t WHERE note = ''",
                "SELECT E'\\'' -- it's\nFROM /* it's */ t WHERE note = ''",
                "DO 'BEGIN PERFORM FROM t; END'",
                "DO $$ DECLARE r record; BEGIN FOR r IN SELECT id FROM t LOOP END LOOP; END $$",
                "SET LOCAL application_name = pg_cron; TABLE t"))
        .allMatch(this::isCountedAsRead);
  }

  @Test
  void writeCountsForTheRelationThatItReaches() {
    migrateTo(
        Phase.DUAL_SHAPE,
        WEIGHT_TABLE
            + """
            ; CREATE TABLE parents (id int PRIMARY KEY); INSERT INTO parents VALUES (1); ALTER TABLE t ADD parent_id int REFERENCES parents ON DELETE CASCADE;
            CREATE VIEW notes AS SELECT note FROM t; GRANT TRUNCATE ON t TO app
            """,
        GRAMS_PLAN);
    owner.execute(
        """
        CREATE VIEW new_notes AS SELECT note FROM t_v2.t; GRANT ALL ON new_notes TO app;
        CREATE FUNCTION clear_old() RETURNS void LANGUAGE sql AS 'UPDATE public.t SET note = NULL';
        CREATE FUNCTION clear_new() RETURNS void LANGUAGE sql AS 'UPDATE t_v2.t SET note = NULL';
        CREATE FUNCTION clear_bound() RETURNS void BEGIN ATOMIC UPDATE t SET note = NULL; END
        """);
    String newPath = "t_v2, public";
    SoftAssertions softly = new SoftAssertions();
    for (String searchPath : List.of("public", "public, t_v2", newPath)) {
      BiConsumer<String, List<String>> expectShapes =
          (expected, statements) ->
              statements.forEach(
                  sql ->
                      softly
                          .assertThat(queryWrittenShapes(searchPath, sql))
                          .as("%s with %s", sql, searchPath)
                          .isEqualTo(expected));
      expectShapes.accept(
          "v1",
          List.of(
              "UPDATE public.t SET weight = 1",
              "DELETE FROM ONLY \"public\" . \"t\"",
              "PREPARE add_row AS INSERT INTO PUBLIC.T (id) VALUES (2); EXECUTE add_row",
              "DO $$ BEGIN UPDATE \"public\".\"t\" SET weight = 1; END $$",
              "DO $$ BEGIN EXECUTE 'UPDATE public.t SET weight = 1'; END $$",
              "SELECT clear_old()",
              "TRUNCATE public.t"));
      expectShapes.accept(
          "v2",
          List.of(
              "INSERT INTO t_v2.t (id, grams) VALUES (2, 1000) RETURNING t.id",
              "UPDATE \"t_v2\".\"t\" SET note = 'from t' WHERE \"t_v2\".\"t\".\"id\" = 1",
              "PREPARE remove_rows AS DELETE FROM t_v2.t; EXECUTE remove_rows",
              "DO $$ BEGIN UPDATE t_v2.t SET grams = 1000; END $$",
              "SELECT clear_new()",
              "UPDATE new_notes SET note = NULL"));
      expectShapes.accept(
          "v1 v2",
          List.of(
              "UPDATE public.t SET weight = 1; UPDATE t_v2.t SET grams = 1000",
              "UPDATE t_v2.t SET grams = 1000; UPDATE public.t SET weight = 1"));
      expectShapes.accept(
          searchPath.equals(newPath) ? "v2" : "v1",
          List.of(
              "UPDATE t SET note = 't_v2.t public.t' -- t_v2.t public.t",
              "DELETE FROM t USING public.parents",
              "UPDATE notes SET note = NULL",
              "SELECT clear_bound()"));
      expectShapes.accept(
          searchPath.equals(newPath) ? "v2" : "v1 v2",
          List.of("UPDATE t_v2.t SET grams = 1000; DELETE FROM t"));
      expectShapes.accept("", List.of("DELETE FROM parents"));
    }
    softly.assertAll();
    assertThat(
            shard.queryAsAdmin(
                Site.A,
                "SET search_path = t_v2, public; COPY public.t FROM '/dev/null'; "
                    + WRITTEN_SHAPES))
        .containsExactly("v1");

    owner.execute("REVOKE USAGE ON SCHEMA t_v2 FROM PUBLIC");
    assertThat(queryWrittenShapes("public", "UPDATE notes SET note = NULL")).isEqualTo("v1");
  }

  @Test
  void readCountsForTheRelationThatItReaches() {
    migrateTo(
        Phase.DUAL_SHAPE, WEIGHT_TABLE + "; CREATE TABLE events (id int REFERENCES t)", GRAMS_PLAN);
    String newPath = "SET LOCAL search_path = t_v2, public; ";
    assertThat(
            List.of(
                newPath + "SELECT weight FROM public.t",
                newPath + "DO 'BEGIN PERFORM FROM \"public\".\"t\"; END'",
                "SET LOCAL search_path = public, t_v2; TABLE t",
                "SELECT FROM t JOIN t_v2.t AS other USING (id)"))
        .allMatch(this::isCountedAsRead);
    assertThat(
            List.of(
                newPath + "SELECT 'from public.t' FROM t, public.events",
                newPath + "INSERT INTO public.events VALUES (1)",
                newPath + "UPDATE t SET grams = 1000; INSERT INTO t (id) VALUES (2); DELETE FROM t",
                "SELECT t.grams FROM \"t_v2\".\"t\" FOR UPDATE OF t",
                "DO 'BEGIN UPDATE t_v2.t SET grams = 1000; END'"))
        .noneMatch(this::isCountedAsRead);
  }

  @Test
  void longTextIsNotScannedForEachOfItsStatements() throws SQLException {
    migrateTo(
        Phase.DUAL_SHAPE,
        WEIGHT_TABLE
            + """
            ; CREATE FUNCTION import_rows(row_count int) RETURNS void LANGUAGE plpgsql SET plan_cache_mode = force_custom_plan AS $$ BEGIN
              FOR row_id IN 2..row_count + 1 LOOP
                UPDATE t SET note = NULL WHERE id = row_id;
                IF NOT EXISTS (SELECT FROM t WHERE id = row_id) THEN DELETE FROM t WHERE id = row_id; END IF;
              END LOOP;
            END $$
            """,
        GRAMS_PLAN);
    String longComment = "/* " + "execute the order ".repeat(50_000) + "*/ ";
    String update = "UPDATE t SET note = NULL WHERE id = 2;";
    List<IntFunction<String>> formatters =
        List.of(
            count -> "SELECT import_rows(" + count + ")",
            update::repeat,
            "UPDATE t_v2.t SET note = NULL WHERE id = 2; COMMIT;"::repeat);
    SoftAssertions softly = new SoftAssertions();
    for (String searchPath : List.of("public", "t_v2, public")) {
      for (IntFunction<String> formatter : formatters) {
        Duration separateTime =
            measureQuery(searchPath, formatter.apply(500))
                .plus(measureQuery(searchPath, longComment + formatter.apply(1)));
        Duration limit = separateTime.multipliedBy(10).plusSeconds(1);
        softly
            .assertThat(measureFastestQuery(searchPath, longComment + formatter.apply(500), limit))
            .as("%s with %s", formatter.apply(1), searchPath)
            .isLessThan(limit);
      }
    }
    softly.assertAll();
  }

  @Test
  void nestedStatementsTextIsNotCopiedForEachRow() throws SQLException {
    migrateTo(Phase.DUAL_SHAPE, WEIGHT_TABLE.replace("bigint", "bigint DEFAULT 1"), GRAMS_PLAN);
    String comment = " /* " + "x".repeat(1_000_000) + " */ ";
    String procedure =
        """
        CREATE PROCEDURE %s(last_id int) LANGUAGE plpgsql AS $$ BEGIN
          INSERT %2$s INTO t (id, grams) SELECT generate_series(2, last_id), 1000; UPDATE %2$s t SET grams = 2000; DELETE FROM t WHERE id > 1;
        END $$;
        """;
    owner.execute(
        procedure.formatted("write_short", "") + procedure.formatted("write_long", comment));
    Duration separateTime =
        measureQuery("t_v2, public", "CALL write_short(20000); CALL write_long(2)");
    Duration limit = separateTime.multipliedBy(4).plusSeconds(2);
    assertThat(measureFastestQuery("t_v2, public", "CALL write_long(20000)", limit))
        .isLessThan(limit);
  }

  /** Other processes only add time, so a run that exceeds {@code limit} is measured again. */
  private Duration measureFastestQuery(String searchPath, String sql, Duration limit)
      throws SQLException {
    Duration fastest = measureQuery(searchPath, sql);
    for (int run = 1; run < 3 && fastest.compareTo(limit) >= 0; run++) {
      fastest = Comparators.min(fastest, measureQuery(searchPath, sql));
    }
    return fastest;
  }

  /** The simple protocol sends all statements of {@code sql} as one text. */
  private Duration measureQuery(String searchPath, String sql) throws SQLException {
    String url = "jdbc:postgresql://" + shard.shard.getUrl(Site.A) + "?preferQueryMode=simple";
    try (Connection connection = DriverManager.getConnection(url, "app", TestServer.PASSWORD);
        Statement statement = connection.createStatement()) {
      statement.execute("SET synchronous_commit = off; SET search_path = " + searchPath);
      long startNanos = System.nanoTime();
      statement.execute(sql);
      return Duration.ofNanos(System.nanoTime() - startNanos);
    }
  }

  @Test
  void queryInAParallelWorkerIsJudgedWithoutTheCache() {
    migrateTo(
        Phase.DUAL_SHAPE,
        WEIGHT_TABLE
            + "; CREATE FUNCTION count_rows() RETURNS bigint LANGUAGE plpgsql STABLE PARALLEL SAFE AS 'BEGIN RETURN (SELECT count(*) FROM t); END'",
        GRAMS_PLAN);
    newApp.execute(
        "SELECT set_config(name, 'on', false) FROM pg_settings WHERE name IN ('debug_parallel_query', 'force_parallel_mode')");
    assertThat(newApp.queryLong("SELECT count_rows()")).isEqualTo(1);
  }

  @Test
  void triggerThatNamesItsTableDynamicallyHasTheShapeOfItsSession() {
    migrateTo(
        Phase.DUAL_SHAPE,
        WEIGHT_TABLE
            + """
            ; CREATE FUNCTION clear_notes() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
              EXECUTE 'UPDATE ' || TG_RELID::regclass || ' SET note = NULL'; RETURN NULL;
            END $$;
            CREATE TRIGGER clear_notes AFTER INSERT ON t FOR EACH ROW EXECUTE FUNCTION clear_notes()
            """,
        GRAMS_PLAN);
    String insert = "INSERT INTO t (id) VALUES (2)";
    assertThat(queryWrittenShapes("t_v2, public", insert)).isEqualTo("v2");
    assertThat(queryWrittenShapes("public", insert)).isEqualTo("v1");
    assertThat(isCountedAsRead("SET LOCAL search_path = t_v2, public; " + insert)).isFalse();
  }

  @Test
  void executeIsFoundAnywhereInTheText() {
    migrateTo(Phase.DUAL_SHAPE, WEIGHT_TABLE, GRAMS_PLAN);
    for (String sql : List.of("/* shop */ EXECUTE Clear_Notes", "EXECUTE \"p-1\"")) {
      try (SqlSession session = shard.connect(Site.A, "app", "t_v2, public")) {
        session.execute("PREPARE clear_notes AS UPDATE public.t SET note = NULL");
        session.execute("PREPARE \"p-1\" AS UPDATE public.t SET note = NULL");
        session.execute("BEGIN; " + sql);
        assertThat(session.queryTexts(WRITTEN_SHAPES)).as(sql).containsExactly("v1");
        session.execute("ROLLBACK");
      }
    }
  }

  private String queryWrittenShapes(String searchPath, String sql) {
    try (SqlSession session = shard.connect(Site.A, "app", searchPath)) {
      return session.callAndRollBack(
          () -> {
            session.execute(sql);
            return session.queryTexts(WRITTEN_SHAPES).getFirst();
          });
    }
  }

  @Test
  void executeOfAPreparedReadIsCounted() {
    migrateTo(Phase.EXPAND, WEIGHT_TABLE, GRAMS_PLAN);
    assertThat(isCountedAsRead("PREPARE read_rows AS TABLE t; EXECUTE read_rows")).isTrue();
  }

  /** A new session has no cached plans and no pending statistics. */
  private boolean isCountedAsRead(String sql) {
    try (SqlSession session = shard.connect(Site.A, "app", "public")) {
      session.execute("BEGIN; " + sql);
      return session.queryBoolean(IS_COUNTED);
    }
  }

  @Test
  void writesToARolledBackTableDoNotCountForTheMigratingOne() {
    migrateTo(
        Phase.EXPAND,
        "CREATE TABLE u (id int PRIMARY KEY, weight bigint)",
        GRAMS_PLAN.replace("table: t", "table: u"));
    shard.rollBackTo(Phase.BASELINE);
    migrateTo(Phase.DUAL_SHAPE, WEIGHT_TABLE, GRAMS_PLAN);
    assertThat(sampleUsage(newApp, "INSERT INTO u VALUES (1, 1); UPDATE t SET grams = 1"))
        .extracting(ShapeUsage::shape)
        .containsOnly("v2");
  }

  @Test
  void readBetweenTwoSamplesIsSeenAlsoWithACachedPlan() {
    migrateTo(Phase.EXPAND, WEIGHT_TABLE, GRAMS_PLAN);

    assertThat(sampleUsage(oldApp, "SELECT grams FROM t_v2.t"))
        .noneMatch(usage -> usage.shape().equals("v1"));
    String read = "SELECT weight, pg_stat_force_next_flush() FROM t";
    // pgJDBC prepares a statement on the server at its fifth execution.
    for (int index = 0; index < 10; index++) {
      oldApp.execute(read);
    }
    int sampleCount = samples.size();
    shard.waitUntil(() -> samples.size() >= sampleCount + 2);
    assertThat(hasCountedRead()).as("the usage after a read").isTrue();

    samples.clear();
    shard.waitUntil(() -> !oldApp.queryTexts(read).isEmpty() && hasCountedRead());
  }

  @Test
  void readInAnSqlFunctionIsCounted() {
    migrateTo(
        Phase.EXPAND,
        WEIGHT_TABLE
            + """
            ; CREATE VIEW notes AS SELECT note FROM t;
            CREATE FUNCTION get_weight() RETURNS bigint LANGUAGE sql AS 'SELECT weight FROM t';
            CREATE FUNCTION get_nested() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN get_weight(); END';
            CREATE FUNCTION list_inlined() RETURNS SETOF bigint LANGUAGE sql STABLE AS 'SELECT weight FROM t';
            CREATE FUNCTION get_note() RETURNS text LANGUAGE sql AS 'SELECT note FROM notes -- not from t';
            CREATE FUNCTION get_bound() RETURNS text RETURN (SELECT note FROM t)
            """,
        GRAMS_PLAN);
    assertThat(
            List.of("SELECT get_weight()", "SELECT get_nested()", "SELECT * FROM List_Inlined()"))
        .allMatch(this::isCountedAsRead);
    assertThat(List.of("SELECT get_note()", "SELECT get_bound()")).noneMatch(this::isCountedAsRead);
    afterSample = () -> oldApp.execute("SELECT get_weight(), pg_stat_force_next_flush()");
    assertThat(sampleUsage(newApp, "SELECT")).as("the usage after a read").isNotEmpty();
  }

  @Test
  @ExpectedFailure("whether a read of a partition is counted")
  void readOfAPartitionIsCounted() {
    migrateTo(Phase.EXPAND, PARTITIONED_TABLE, GRAMS_PLAN);
    assertThat(isCountedAsRead("TABLE t_low"))
        .as("whether a read of a partition is counted")
        .isTrue();
  }

  @Test
  @ExpectedFailure("the count after a COPY")
  void copyOfTheTableIsCounted() {
    migrateTo(Phase.EXPAND, WEIGHT_TABLE, GRAMS_PLAN);
    assertThat(shard.queryAsAdmin(Site.A, "COPY public.t TO '/dev/null'; " + IS_COUNTED))
        .as("the count after a COPY")
        .containsExactly("t");
  }

  @Test
  @ExpectedFailure("whether a column of the table's name is counted")
  void columnOfTheTablesNameIsNoReadInAFunctionWithALongerLiteral() {
    migrateTo(
        Phase.EXPAND, WEIGHT_TABLE + "; CREATE VIEW report AS SELECT note AS t FROM t", GRAMS_PLAN);
    assertThat(
            isCountedAsRead(
                "DO $$ BEGIN PERFORM extract(year FROM now()), t, 'a b' FROM report; END $$"))
        .as("whether a column of the table's name is counted")
        .isFalse();
  }

  @Test
  @ExpectedFailure("whether an inlined read is counted")
  void qualifiedReadInAnInlinedFunctionIsCountedWithTheNewSearchPath() {
    migrateTo(
        Phase.EXPAND,
        WEIGHT_TABLE
            + "; CREATE FUNCTION list_ids() RETURNS SETOF int STABLE LANGUAGE sql AS 'SELECT id FROM public.t'",
        GRAMS_PLAN);
    assertThat(isCountedAsRead("SET LOCAL search_path = t_v2, public; SELECT FROM list_ids()"))
        .as("whether an inlined read is counted")
        .isTrue();
  }

  @Test
  @ExpectedFailure("the shapes of a trigger's dynamic write")
  void dynamicWriteOfATriggerCountsForTheTableThatItQualifies() {
    migrateTo(
        Phase.DUAL_SHAPE,
        WEIGHT_TABLE
            + """
            ; CREATE FUNCTION clear_notes() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'UPDATE ' || TG_ARGV[0] || ' SET note = NULL'; RETURN NULL; END $$;
            CREATE TABLE events (id int)
            """,
        GRAMS_PLAN);
    owner.execute(
        "CREATE TRIGGER clear_notes AFTER INSERT ON events EXECUTE FUNCTION clear_notes('public.t')");
    assertThat(queryWrittenShapes("t_v2, public", "INSERT INTO events VALUES (1)"))
        .as("the shapes of a trigger's dynamic write")
        .isEqualTo("v1");
  }

  @Test
  @ExpectedFailure("the shapes of a function's long statement")
  void qualifiedNameCountsAtTheEndOfALongStatementOfAFunction() {
    migrateTo(Phase.DUAL_SHAPE, WEIGHT_TABLE, GRAMS_PLAN);
    String sql =
        "DO $$ BEGIN WITH padding AS (SELECT '%s') UPDATE public.t SET note = NULL; END $$"
            .formatted("x".repeat(10_000));
    assertThat(queryWrittenShapes("t_v2, public", sql))
        .as("the shapes of a function's long statement")
        .isEqualTo("v1");
  }

  private boolean hasCountedRead() {
    return samples.stream()
        .flatMap(List::stream)
        .anyMatch(usage -> usage.clientName().equals("all readers") && usage.shape().equals("v1"));
  }

  private void addSample(List<ShapeUsage> sample) {
    afterSample.run();
    samples.add(sample);
  }

  private List<ShapeUsage> sampleUsage(SqlSession session, String sql) {
    monitor.start();
    shard.waitUntil(() -> !samples.isEmpty());
    session.execute(sql + "; SELECT pg_stat_force_next_flush()");
    int sampleCount = samples.size();
    shard.waitUntil(() -> samples.size() >= sampleCount + 2);
    return samples.stream().flatMap(List::stream).toList();
  }
}
