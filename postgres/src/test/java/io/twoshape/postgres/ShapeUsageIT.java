package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.ShapeUsage;
import io.twoshape.core.epoch.Phase;
import io.twoshape.expectedfailure.ExpectedFailure;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.usage.UsageSample;
import io.twoshape.postgres.usage.UsageSampler;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** What the gate shape-quiet sees of writes, and of reads without pg_stat_statements. */
final class ShapeUsageIT extends ShapeFixture {
  private static final String NEW_PATH = "t_v2, public";
  private static final String RENAME_PLAN =
      HEADER + "  - rename_column: {from: weight, to: mass}\n";
  static final String WRITTEN_SHAPES =
      """
      SELECT concat_ws(' ', CASE WHEN pg_stat_get_xact_numscans('twoshape.source_writes'::regclass) > 0 THEN 'v1' END,
                            CASE WHEN pg_stat_get_xact_numscans('twoshape.target_writes'::regclass) > 0 THEN 'v2' END)
      """;

  private final UsageSampler sampler = new UsageSampler();
  private final SoftAssertions softly = new SoftAssertions();
  @AutoClose private final SqlSession driver = shard.connect(Site.A, "twoshape", "public");

  ShapeUsageIT() throws Exception {}

  @Test
  void writeCountsForTheColumnsThatItAssignsWhateverItsText() {
    migrateTo(
        Phase.DUAL_SHAPE,
        WEIGHT_TABLE
            + """
            ; CREATE TABLE parents (id int PRIMARY KEY); INSERT INTO parents VALUES (1);
            ALTER TABLE t ADD parent_id int DEFAULT 1 REFERENCES parents ON DELETE CASCADE;
            CREATE VIEW notes AS SELECT note FROM t; CREATE TABLE events (id int)
            """,
        GRAMS_PLAN);
    owner.execute(
        """
        CREATE FUNCTION clear_old() RETURNS void LANGUAGE sql AS 'UPDATE public.t SET weight = NULL';
        CREATE FUNCTION clear_new() RETURNS void LANGUAGE sql AS 'UPDATE t_v2.t SET grams = NULL';
        CREATE FUNCTION clear_named() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          EXECUTE 'UPDATE ' || TG_ARGV[0] || ' SET weight = NULL'; RETURN NULL;
        END $$;
        CREATE TRIGGER clear_named AFTER INSERT ON events EXECUTE FUNCTION clear_named('public.t')
        """);
    String[] oldWrites = {
      "UPDATE public.t SET weight = weight",
      "UPDATE public.t SET weight = 1, " + findStoredGrams() + " = 7",
      "PREPARE add_row AS INSERT INTO PUBLIC.T (id) VALUES (2); /* shop */ EXECUTE add_row",
      "INSERT INTO public.t (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET weight = 1",
      "MERGE INTO public.t USING parents ON true WHEN MATCHED THEN UPDATE SET weight = 1",
      "DO $$ BEGIN EXECUTE 'UPDATE public.t SET weight = 1'; END $$",
      "DO $$ BEGIN WITH padding AS (SELECT '%s') UPDATE public.t SET weight = 1; END $$"
          .formatted("x".repeat(10_000)),
      "SELECT clear_old()",
      "INSERT INTO events VALUES (1)"
    };
    expectShapes("v1", "public", oldWrites);
    expectShapes("v1", "public, t_v2", oldWrites);
    expectShapes("v1 v2", NEW_PATH, oldWrites);
    for (String searchPath : List.of("public", "public, t_v2", NEW_PATH)) {
      expectShapes(
          "v2",
          searchPath,
          "INSERT INTO t_v2.t (id) VALUES (2) RETURNING t.id",
          "UPDATE \"t_v2\".\"t\" SET grams = 1000, note = 'weight from public.t'",
          "DO $$ BEGIN UPDATE t_v2.t SET grams = 1000; END $$",
          "SELECT clear_new()");
      expectShapes(
          "v1 v2", searchPath, "UPDATE public.t SET weight = 1; UPDATE t_v2.t SET grams = 2000");
    }
    expectShapes("v2", NEW_PATH, "UPDATE t SET note = NULL", "DELETE FROM t");
    // Contract fails none of these.
    expectShapes(
        "",
        "public",
        "UPDATE t SET note = 'weight'",
        "UPDATE notes SET note = NULL",
        "DELETE FROM t",
        "DELETE FROM parents");
    softly.assertAll();
    assertThat(shard.queryAsAdmin(Site.A, "COPY t (id) FROM PROGRAM 'echo 2'; " + WRITTEN_SHAPES))
        .containsExactly("v1");
  }

  @Test
  void actionOfAnOldForeignKeyIsNoUseOfTheOldShape() {
    migrateTo(
        Phase.DUAL_SHAPE,
        WEIGHT_TABLE
            + """
            ; CREATE TABLE parents (id int PRIMARY KEY); INSERT INTO parents VALUES (5);
            ALTER TABLE t ADD FOREIGN KEY (weight) REFERENCES parents ON UPDATE CASCADE ON DELETE SET NULL
            """,
        GRAMS_PLAN);
    expectShapes("", "public", "DELETE FROM parents", "UPDATE parents SET id = 6");
    expectShapes("v1", "public", "UPDATE t SET weight = NULL");
    softly.assertAll();
  }

  @Test
  void writeOfAPartitionUsesTheOldShapeButAMoveBetweenPartitionsDoesNot() {
    migrateTo(Phase.DUAL_SHAPE, PARTITIONED_TABLE, SAME_NAME_PLAN);
    expectShapes(
        "v1",
        NEW_PATH,
        "INSERT INTO t_low (id, weight) VALUES (2, 5)",
        "UPDATE t_low SET weight = 1");
    expectShapes("v2", NEW_PATH, "UPDATE t SET id = 101");
    softly.assertAll();
  }

  @Test
  void writeOfARenamedColumnCountsUnlessItUsesTheView() {
    migrateTo(Phase.DUAL_SHAPE, WEIGHT_TABLE, RENAME_PLAN);
    expectShapes("v1", "public", "UPDATE t SET weight = 1", "INSERT INTO t VALUES (2, 1)");
    expectShapes("v2", NEW_PATH, "UPDATE t SET mass = 1", "INSERT INTO t VALUES (2, 1)");
    expectShapes("", "public", "UPDATE t_v2.t SET mass = 1");
    owner.execute("REVOKE USAGE ON SCHEMA t_v2 FROM PUBLIC");
    expectShapes("v1", "public", "UPDATE t SET weight = 1");
    softly.assertAll();
  }

  @Test
  void writesAreReportedOnlyForTheMigratingTable() {
    migrateTo(
        Phase.EXPAND,
        "CREATE TABLE u (id int PRIMARY KEY, weight bigint)",
        GRAMS_PLAN.replace("table: t", "table: u"));
    shard.rollBackTo(Phase.BASELINE);
    migrateTo(Phase.DUAL_SHAPE, WEIGHT_TABLE, GRAMS_PLAN);
    var _ = takeSample();

    newApp.execute(
        "INSERT INTO u VALUES (1, 1); UPDATE u SET weight = 2; UPDATE t SET grams = 1000; SELECT pg_stat_force_next_flush()");
    newApp.execute("SELECT");

    assertThat(takeSample().usages())
        .containsExactly(new ShapeUsage("all writers", "t", "v2", 0, 0, 1, 0));
  }

  @Test
  void lastStatementOfASessionCountsOnceIfItNamesTheTableAndAnOldColumn() {
    migrateTo(
        Phase.EXPAND,
        PARTITIONED_TABLE + "; CREATE TABLE parcels (id int REFERENCES t, weight int)",
        GRAMS_PLAN);
    var _ = takeSample();
    for (String sql :
        List.of(
            "SELECT weight FROM t",
            "SELECT FROM ONLY \"public\".\"t\" x WHERE x.\"weight\" > 0",
            "SELECT WEIGHT FROM T_LOW",
            "SELECT E'\\'' -- it's\nFROM /* it's */ t ORDER BY weight",
            "SELECT FROM t JOIN t_v2.t AS other ON t.weight = other.grams")) {
      softly.assertThat(listShapes(oldApp, sql)).as(sql).containsExactly("v1");
      softly.assertThat(takeSample().usages()).as("after " + sql).isEmpty();
    }
    for (String sql :
        List.of(
            "SELECT id FROM t",
            "SELECT weight FROM parcels",
            "SELECT id AS weight FROM t WHERE address = 'weight' /* weight */",
            "INSERT INTO parcels VALUES (1)")) {
      softly.assertThat(listShapes(oldApp, sql)).as(sql).isEmpty();
    }
    softly.assertThat(listShapes(newApp, "SELECT grams FROM t")).containsExactly("v2");
    softly.assertThat(listShapes(oldApp, "SELECT id FROM t_v2.t")).containsExactly("v2");
    softly.assertAll();
  }

  @Test
  void readerIsShownWithItsRoleAndWithoutLiterals() {
    migrateTo(Phase.EXPAND, WEIGHT_TABLE, GRAMS_PLAN);
    var _ = takeSample();
    oldApp.execute("SELECT weight FROM t WHERE note = 'secret' AND id = 77 -- secret");

    UsageSample sample = takeSample();

    assertThat(sample.hasStatistics()).isFalse();
    assertThat(sample.usages())
        .extracting(ShapeUsage::clientName)
        .singleElement()
        .asString()
        .startsWith("app@127.0.0.1")
        .endsWith(": SELECT weight FROM t WHERE note = ? AND id = ?");
  }

  @Test
  void reusedNameIsJudgedByLocks() {
    migrateTo(
        Phase.DUAL_SHAPE,
        PARTITIONED_TABLE
            + "; CREATE TABLE events (id int REFERENCES t); CREATE VIEW addresses AS SELECT address FROM t",
        SAME_NAME_PLAN);
    var _ = takeSample();
    assertThat(listShapes(newApp, "BEGIN; SELECT weight FROM t")).containsOnly("v2");
    owner.execute("BEGIN; INSERT INTO events VALUES (1)");
    assertThat(listShapes(oldApp, "BEGIN; TABLE addresses")).containsOnly("v2");
    assertThat(listShapes(oldApp, "ROLLBACK; BEGIN; SELECT FROM t_low")).contains("v1");
  }

  @Test
  void parallelQueryOfTheNewShapeIsNoUseOfTheOld() {
    migrateTo(
        Phase.DUAL_SHAPE,
        WEIGHT_TABLE
            + """
            ; CREATE TABLE barrier ();
            CREATE FUNCTION pass_barrier(bigint) RETURNS bigint LANGUAGE plpgsql PARALLEL SAFE
            AS 'BEGIN RETURN (SELECT count(*) FROM public.barrier); END'
            """,
        SAME_NAME_PLAN);
    newApp.execute(
        "SELECT set_config(name, 'on', false) FROM pg_settings WHERE name IN ('debug_parallel_query', 'force_parallel_mode')");
    owner.execute("BEGIN; LOCK barrier");
    CompletableFuture<Void> query =
        CompletableFuture.runAsync(() -> newApp.execute("SELECT pass_barrier(weight) FROM t"));
    awaitCondition(
        "EXISTS (SELECT FROM pg_stat_activity WHERE datname = current_database() AND leader_pid IS NOT NULL AND wait_event_type = 'Lock')");

    List<ShapeUsage> usages = takeSample().usages();

    owner.execute("ROLLBACK");
    query.join();
    assertThat(usages).extracting(ShapeUsage::shape).containsOnly("v2");
  }

  @Test
  void sessionThatTheDriverCannotSeeHoldsContract() {
    migrateTo(Phase.EXPAND, WEIGHT_TABLE, GRAMS_PLAN);
    oldApp.execute("SELECT");

    assertThat(new UsageSampler().takeSample(owner, shard.getEpoch()).usages())
        .filteredOn(usage -> usage.shape().equals("v1"))
        .anyMatch(usage -> usage.clientName().contains("pg_read_all_stats"));
  }

  @Test
  void onlyAReusedNameAddsAFunctionToThePlanner() {
    migrateTo(Phase.DUAL_SHAPE, WEIGHT_TABLE, GRAMS_PLAN);
    assertThat(owner.queryLong("SELECT count(*) FROM pg_statistic_ext")).isZero();
  }

  @Test
  @ExpectedFailure("the shapes after a read between two samples")
  void readBetweenTwoSamplesIsSeen() {
    migrateTo(Phase.EXPAND, WEIGHT_TABLE, GRAMS_PLAN);
    var _ = takeSample();
    oldApp.execute("SELECT weight FROM t");
    assertThat(listShapes(oldApp, "SELECT"))
        .as("the shapes after a read between two samples")
        .contains("v1");
  }

  @Test
  void statementCountsForTheNameThatItGivesARenamedTable() {
    migrateTo(Phase.DUAL_SHAPE, WEIGHT_TABLE, HEADER + "  - rename_table: {to: u}");
    var _ = takeSample();
    assertThat(listShapes(oldApp, "SELECT note FROM u")).containsOnly("v2");
    assertThat(listShapes(oldApp, "SELECT note FROM t")).contains("v1");
  }

  @Test
  void readerOfAnOldColumnCountsUntilCleanup() {
    migrateTo(
        Phase.CONTRACT, WEIGHT_TABLE, GRAMS_PLAN + "  - rename_column: {from: note, to: remark}");
    var _ = takeSample();
    assertThat(listShapes(oldApp, "SELECT weight FROM t")).containsExactly("v1");
    assertThat(listShapes(oldApp, "SELECT note FROM t")).containsExactly("v1");
    assertThat(listShapes(oldApp, "BEGIN; TABLE t")).containsExactly("v1");
    oldApp.execute("COMMIT");
    assertThat(listShapes(newApp, "SELECT grams, remark FROM t")).isEmpty();

    shard.waitUntil(() -> shard.getIdleTime("t", "v1").toSeconds() >= 1);
    oldApp.execute("BEGIN; SELECT weight FROM t");
    shard.waitUntil(() -> shard.getIdleTime("t", "v1").toSeconds() < 1);
  }

  private String findStoredGrams() {
    return owner
        .queryTexts("SELECT attname FROM pg_attribute WHERE attname ~ '^twoshape_.*_grams$'")
        .getFirst();
  }

  /** A new session has no pending statistics. */
  private void expectShapes(String expected, String searchPath, String... statements) {
    for (String sql : statements) {
      try (SqlSession session = shard.connect(Site.A, "app", searchPath)) {
        session.execute("BEGIN; " + sql);
        softly
            .assertThat(session.queryTexts(WRITTEN_SHAPES))
            .as("%.200s with %s", sql, searchPath)
            .containsExactly(expected);
        session.execute("ROLLBACK");
      }
    }
  }

  private List<String> listShapes(SqlSession session, String sql) {
    session.execute(sql);
    return takeSample().usages().stream().map(ShapeUsage::shape).toList();
  }

  private UsageSample takeSample() {
    return sampler.takeSample(driver, shard.getEpoch());
  }
}
