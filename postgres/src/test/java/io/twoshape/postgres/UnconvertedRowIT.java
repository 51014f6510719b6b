package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transition;
import io.twoshape.expectedfailure.ExpectedFailure;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.SqlSession;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A statement on an unconverted row gives the converted row's result, or fails. */
final class UnconvertedRowIT extends ShapeFixture {
  private static final String COLUMNS =
      "(id int PRIMARY KEY, weight bigint, address text, note text)";
  private static final String VALUES = " VALUES (200, 5, '88 Pine St, Apt 4B, Seattle, WA 98101')";
  private static final String NOT_READY = "55000";

  private static final List<String> NEW_ASSIGNMENTS =
      List.of(
          "unit = 'Apt 5'",
          "unit = NULL",
          "grams = t.grams + 1000",
          "grams = coalesce(t.grams, 0) + 1000");

  private static final List<String> UPDATES =
      List.of(
          "UPDATE t SET %s WHERE id = 200",
          "INSERT INTO t (id) VALUES (200) ON CONFLICT (id) DO UPDATE SET %s",
          "MERGE INTO t USING (SELECT) AS other ON id = 200 WHEN MATCHED THEN UPDATE SET %s");

  private static final List<String> OLD_ASSIGNMENTS =
      List.of("note = 'a'", "weight = 6", "(%1$s) = (%1$s)");

  UnconvertedRowIT() throws Exception {}

  @ParameterizedTest
  @CsvSource({"view, attached", "view, loaded", "table, loaded", "table, expanded"})
  void statementGivesTheConvertedRowsResultOrFails(String access, String rowState) {
    createUnconvertedRow(
        readAddressPlan() + GRAMS_PLAN.substring(HEADER.length()) + "access: " + access, rowState);
    List<String> newStatements =
        Stream.concat(
                UPDATES.stream().flatMap(update -> NEW_ASSIGNMENTS.stream().map(update::formatted)),
                Stream.of(
                    access.equals("view")
                        ? "SELECT grams FROM t WHERE id = 200"
                        : "UPDATE t SET weight = weight, grams = 1000, twoshape_stamp = twoshape_stamp"))
            .toList();
    for (String statement : newStatements) {
      assertThat(tryStatement(newApp, statement)).as(statement).isEqualTo(NOT_READY);
    }
    List<String> oldStatements =
        OLD_ASSIGNMENTS.stream()
            .map(each -> UPDATES.getFirst().formatted(each.formatted(listColumnNames())))
            .toList();
    List<String> oldResults =
        oldStatements.stream().map(each -> tryStatement(oldApp, each)).toList();

    shard.setPaused(false);
    shard.startNextTerm();
    shard.advanceTo(Phase.DUAL_SHAPE);
    awaitCondition("twoshape_stamp <> '' FROM t");
    awaitRefinement();
    assertThat(oldStatements.stream().map(each -> tryStatement(oldApp, each)))
        .containsExactlyElementsOf(oldResults)
        .allMatch(row -> row.contains("Seattle"));
    for (String statement : newStatements) {
      assertThat(tryStatement(newApp, statement)).as(statement).contains("88 Pine St");
    }
  }

  /** Only the gate waits for old snapshots, and this one is taken after it. */
  @Test
  void snapshotFromAPendingDualShapeCannotReadAFailedRow() {
    migrateTo(Phase.EXPAND, WEIGHT_TABLE, GRAMS_PLAN);
    Transition advance = new Transition.Advance(false);
    shard.awaitGates(advance);
    oldApp.execute("UPDATE t SET weight = ?", Long.MAX_VALUE);
    shard.commitTransition(advance);
    newApp.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
    oldApp.execute("UPDATE t SET weight = 6");
    shard.awaitEpoch(Site.A);
    assertRefused(newApp, "SELECT grams FROM t", "not converted yet");
  }

  @Test
  void reinstallationRepairsAWriteWithoutTriggers() {
    migrateTo(Phase.SITE_CUTOVER, WEIGHT_TABLE, GRAMS_PLAN);
    owner.execute(
        "ALTER TABLE t DISABLE TRIGGER USER; ALTER TABLE t ADD label text; UPDATE t SET weight = 7");
    awaitCondition("twoshape_4_grams = 7000 FROM t");
    assertThat(shard.awaitBlockers(blockers -> blockers.contains("migrate verify"))).isNotEmpty();
  }

  @Test
  @ExpectedFailure("the old shape right after an amendment")
  void amendmentCorrectsTheOldShapeAtOnce() {
    migrateTo(Phase.DUAL_SHAPE, WEIGHT_TABLE, GRAMS_PLAN.replace("1000", "100"));
    newApp.execute("UPDATE t SET grams = 7000");
    shard.rollBackTo(Phase.EXPAND);
    shard.setPaused(true);
    shard.amendPlan(GRAMS_PLAN);
    assertThat(oldApp.queryLong("SELECT weight FROM t"))
        .as("the old shape right after an amendment")
        .isEqualTo(7);
  }

  @Test
  @ExpectedFailure("the new column of an unconverted row in expand")
  void readOfTheTableInExpandGivesTheConvertedValue() {
    createUnconvertedRow(GRAMS_PLAN + TABLE_ACCESS, "expanded");
    assertThat(newApp.queryTexts("SELECT grams FROM t"))
        .as("the new column of an unconverted row in expand")
        .containsExactly("5000");
  }

  @Test
  void keyThatIsComputedAfterTheTranslationIsRefused() {
    shard.createTables(
        """
        CREATE TABLE t (id text GENERATED ALWAYS AS (upper(code)) STORED PRIMARY KEY, code text, weight bigint);
        CREATE FUNCTION set_key() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.id := upper(NEW.code); RETURN NEW; END'
        """);
    assertThat(describePlanBlockers(GRAMS_PLAN)).contains("[late-key]", "a generation expression");
    owner.execute(
        "ALTER TABLE t ALTER id DROP EXPRESSION; CREATE TRIGGER ключ BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION set_key()");
    assertThat(describePlanBlockers(GRAMS_PLAN)).contains("[late-key]", "ключ");
    owner.execute("ALTER TRIGGER ключ ON t RENAME TO set_key");
    assertThat(describePlanBlockers(GRAMS_PLAN)).isEmpty();
  }

  private void createUnconvertedRow(String plan, String rowState) {
    switch (rowState) {
      case "attached" -> {
        migrateTo(Phase.DUAL_SHAPE, "CREATE TABLE t " + COLUMNS + " PARTITION BY RANGE (id)", plan);
        stopDriver();
        owner.execute(
            "CREATE TABLE t_new (LIKE t INCLUDING ALL); INSERT INTO t_new"
                + VALUES
                + "; ALTER TABLE t ATTACH PARTITION t_new DEFAULT");
      }
      case "loaded" -> {
        migrateTo(Phase.DUAL_SHAPE, "CREATE TABLE t " + COLUMNS, plan);
        stopDriver();
        owner.execute(
            "ALTER TABLE t DISABLE TRIGGER USER; INSERT INTO t"
                + VALUES
                + "; ALTER TABLE t ENABLE TRIGGER USER");
      }
      default -> {
        shard.setPaused(true);
        migrateTo(Phase.EXPAND, "CREATE TABLE t " + COLUMNS + "; INSERT INTO t" + VALUES, plan);
      }
    }
  }

  private String listColumnNames() {
    return String.join(
        ", ",
        oldApp.queryTexts(
            "SELECT attname FROM pg_attribute WHERE attrelid = 't'::regclass AND attnum > 0"));
  }

  /** Returns the old shape's row or the SQLSTATE, and rolls the statement back. */
  private static String tryStatement(SqlSession session, String statement) {
    try {
      return session
          .queryTexts("BEGIN; " + statement + "; SELECT (weight, address, note) FROM public.t")
          .getFirst();
    } catch (DatabaseException e) {
      return e.getSqlState();
    } finally {
      session.execute("ROLLBACK");
    }
  }
}
