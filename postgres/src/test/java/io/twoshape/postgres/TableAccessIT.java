package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transition;
import io.twoshape.plan.Plan;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.server.driver.PlanCheck;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** With 'access: table', both versions use the table, and neither has a search_path of its own. */
final class TableAccessIT extends ShapeFixture {
  private static final String PLAN = GRAMS_PLAN + TABLE_ACCESS;
  private static final String REQUIRED_PLAN = PLAN.replace("integer}", "integer, nullable: false}");
  private static final String DEFAULT_TABLE =
      WEIGHT_TABLE.replace("bigint", "bigint NOT NULL DEFAULT 2");
  private static final String READ_ONLY = "new shape of this table is read-only";
  private static final String CLOSED = "the old shape of this table is closed";

  /** Saves back the row of table loaded, as a client does that has edited it. */
  private static final String SAVE =
      "UPDATE t SET (%1$s) = (SELECT %1$s FROM loaded WHERE loaded.id = t.id) WHERE id = 1";

  private static final String WHOLE_ROW = "weight, grams, twoshape_origin_4, twoshape_stamp";

  private final SqlSession app = shard.connect(Site.A, "app", "public");

  TableAccessIT() throws Exception {}

  @Test
  void newVersionHasEveryFeatureOfATable() {
    migrateTo(Phase.DUAL_SHAPE, WEIGHT_TABLE, PLAN);
    assertThat(app.queryTexts("SELECT to_regnamespace('t_v2')")).containsOnlyNulls();
    app.execute(
        """
        SELECT xmin, grams FROM t TABLESAMPLE SYSTEM (100); SELECT id, grams FROM t GROUP BY id;
        INSERT INTO t (id, grams) VALUES (1, 1750) ON CONFLICT ON CONSTRAINT t_pkey DO UPDATE SET grams = excluded.grams;
        MERGE INTO t USING (SELECT 2 AS id) AS other ON t.id = other.id
          WHEN NOT MATCHED THEN INSERT (id, grams) VALUES (2, 2750)
        """);
    executeAsAdmin("COPY t (id, grams) FROM PROGRAM 'echo 3,3750' (FORMAT csv); SELECT 1");
    assertThat(readRows()).containsExactly("(1,1750)", "(2,2750)", "(3,3750)");
  }

  @Test
  void writeOfBothShapesMustAgree() {
    migrateTo(Phase.DUAL_SHAPE, WEIGHT_TABLE, PLAN);
    assertRefused(app, "INSERT INTO t (id, weight, grams) VALUES (2, 1, 2000)", "disagree");
    assertRefused(app, "UPDATE t SET weight = 5, grams = 7000", "disagree");
    assertRefused(app, "UPDATE t SET weight = 7, grams = 5000", "disagree");
    app.execute("UPDATE t SET weight = 7, grams = 7400; INSERT INTO t VALUES (2, 1, NULL, 1400)");
    app.execute("UPDATE t SET twoshape_origin_4 = 0; UPDATE t SET twoshape_stamp = 'other'");
    assertThat(readRows()).containsExactly("(7,7400)", "(1,1400)");
    assertThat(shard.verifyRows().mismatch()).isEmpty();
  }

  /** A model of every column has not loaded the object that it has inserted. */
  @ParameterizedTest
  @ValueSource(strings = {"''", "NULL"})
  void saveOfAnObjectThatWasNeverLoadedHasTheShapeOfItsInsert(String stamp) {
    migrateTo(Phase.DUAL_SHAPE, WEIGHT_TABLE, PLAN);
    String save = "UPDATE t SET (" + WHOLE_ROW + ") = (%s, NULL, " + stamp + ") WHERE id = 2";
    app.execute(
        "INSERT INTO t (id, %s) VALUES (2, NULL, 1750, NULL, %s)".formatted(WHOLE_ROW, stamp));
    app.execute(save.formatted("NULL, 1750"));
    assertThat(readRows()).endsWith("(1,1750)");
    app.execute(save.formatted("NULL, 2750"));
    assertThat(readRows()).endsWith("(2,2750)");
    assertRefused(app, save.formatted("7, 3750"), "disagree");
    app.execute(save.formatted("4, NULL"));
    assertThat(readRows()).endsWith("(4,4000)");
    app.execute("UPDATE t SET weight = NULL, twoshape_stamp = " + stamp + " WHERE id = 2");
    assertThat(readRows()).endsWith("(,)");
  }

  @Test
  void insertOfACopyTakesTheEditedShape() {
    migrateTo(Phase.DUAL_SHAPE, WEIGHT_TABLE, PLAN);
    app.execute(
        """
        UPDATE t SET grams = 5400;
        INSERT INTO t (id, %s) SELECT 2, %1$s FROM t WHERE id = 1
        UNION ALL SELECT 3, 6, grams, twoshape_origin_4, twoshape_stamp FROM t WHERE id = 1
        UNION ALL SELECT 4, weight, 7400, twoshape_origin_4, twoshape_stamp FROM t WHERE id = 1
        """
            .formatted(WHOLE_ROW));
    assertThat(readRows()).containsExactly("(5,5400)", "(5,5400)", "(6,6000)", "(7,7400)");
  }

  @Test
  void copyWithoutItsOriginKeepsBothShapes() {
    migrateTo(Phase.DUAL_SHAPE, WEIGHT_TABLE + ", (2, 6)", PLAN);
    String names = "weight, grams, twoshape_stamp";
    app.execute(
        """
        UPDATE t SET grams = 5400 WHERE id = 1; CREATE TEMP TABLE loaded AS TABLE t;
        INSERT INTO t (id, %s) SELECT id + 2, %1$s FROM loaded; UPDATE t SET weight = 9 WHERE id = 1
        """
            .formatted(names));
    app.execute(SAVE.formatted(names));
    assertThat(readRows()).containsExactly("(5,5400)", "(6,6000)", "(5,5400)", "(6,6000)");
    assertThat(app.queryTexts("SELECT id FROM t WHERE twoshape_origin_4 < 0 ORDER BY id"))
        .containsExactly("1", "3");
  }

  @Test
  void copyWithoutItsOriginKeepsWrittenFields() {
    migrateTo(Phase.DUAL_SHAPE, ADDRESS_TABLE, readAddressPlan() + TABLE_ACCESS);
    String names =
        "address, street, unit, city, region, postal_code, country, address_unparsed, twoshape_stamp";
    app.execute(
        """
        UPDATE t SET unit = 'Rear gate', city = 'Gate'; CREATE TEMP TABLE loaded AS TABLE t;
        INSERT INTO t (id, %s) SELECT 2, %1$s FROM loaded;
        UPDATE t SET address = '2 Oak Ave, Denver, CO 80202' WHERE id = 1
        """
            .formatted(names));
    awaitCondition("city = 'Denver' FROM t WHERE id = 1");
    app.execute(SAVE.formatted(names));
    assertThat(app.queryTexts("SELECT unit FROM t")).containsExactly("Rear gate", "Rear gate");
    assertThat(shard.verifyRows().mismatch()).isEmpty();
  }

  /** The row equals a copy whose old column the client has set to null. */
  @Test
  void copyWithTheStampAndOnlyOneShapeIsRefused() {
    migrateTo(Phase.DUAL_SHAPE, WEIGHT_TABLE, PLAN);
    String copy = "INSERT INTO t (id, %1$s) SELECT 2, %1$s FROM t";
    assertRefused(app, copy.formatted("grams, twoshape_stamp"), "only one shape");
    assertRefused(app, copy.formatted("weight, twoshape_stamp"), "only one shape");
    app.execute(copy.formatted("grams"));
    assertThat(readRows()).containsExactly("(5,5000)", "(5,5000)");
  }

  @Test
  void sourceDefaultServesBothVersionsAndPassesToTheTarget() {
    migrateTo(Phase.DUAL_SHAPE, DEFAULT_TABLE, REQUIRED_PLAN);
    app.execute("INSERT INTO t (id) VALUES (2); INSERT INTO t (id, grams) VALUES (3, 3400)");
    assertRefused(app, "INSERT INTO t (id, weight, grams) VALUES (4, 9, 3400)", "disagree");
    assertRefused(app, "UPDATE t SET grams = NULL", "must not be null");
    stopDriver();
    owner.execute("ALTER TABLE t ALTER weight SET DEFAULT 8");
    app.execute("INSERT INTO t (id, grams) VALUES (4, 4400)");
    assertThat(readRows()).containsExactly("(5,5000)", "(2,2000)", "(3,3400)", "(4,4400)");
    shard.startNextTerm();
    shard.advanceTo(Phase.CONTRACT);
    assertThat(app.queryLong("INSERT INTO t (id) VALUES (5) RETURNING grams")).isEqualTo(8000);
  }

  @Test
  void defaultOnANewColumnNeverPassesForAValue() {
    migrateTo(Phase.DUAL_SHAPE, WEIGHT_TABLE, PLAN);
    stopDriver();
    app.execute("INSERT INTO t (id, grams) VALUES (2, 2400)");
    owner.execute("ALTER TABLE t ALTER grams SET DEFAULT 9000");
    app.execute("INSERT INTO t (id, weight) VALUES (3, 3)");
    assertRefused(app, "INSERT INTO t (id, weight) VALUES (4, NULL)", "has a default");
    owner.execute("ALTER TABLE t ALTER grams DROP DEFAULT; ALTER TABLE t RENAME TO u");
    app.execute("INSERT INTO u (id, grams) VALUES (4, 4400)");
    owner.execute("ALTER TABLE u RENAME TO t");
    assertThat(readRows()).containsExactly("(5,5000)", "(2,2400)", "(3,3000)", "(4,4400)");
  }

  @Test
  void rollbackClosesTheNewShapeWithoutTheLockAndKeepsItsValues() {
    migrateTo(Phase.EXPAND, WEIGHT_TABLE, PLAN);
    assertRefused(app, "INSERT INTO t (id, grams) VALUES (2, 1)", READ_ONLY);
    shard.advanceTo(Phase.DUAL_SHAPE);
    oldApp.execute("CREATE TEMP TABLE loaded AS TABLE t");
    owner.execute("BEGIN; TABLE t");
    long processId = app.queryLong("BEGIN; UPDATE t SET grams = 1750 RETURNING pg_backend_pid()");

    shard.commitTransition(new Transition.Rollback(false, false));
    awaitProblem("may still write the new shape: process " + processId);
    app.execute("COMMIT");
    shard.awaitEpoch(Site.A);
    assertRefused(app, "UPDATE t SET grams = 1", READ_ONLY);
    assertThat(readRows()).containsExactly("(1,1750)");
    oldApp.execute("UPDATE loaded SET weight = 6; " + SAVE.formatted(WHOLE_ROW));
    oldApp.execute("INSERT INTO t VALUES (2, ?)", Long.MAX_VALUE);
    assertThat(readRows()).containsExactly("(6,6000)", "(" + Long.MAX_VALUE + ",)");
  }

  @Test
  void amendmentKeepsWrittenValuesAndDerivesTheOthersAgain() {
    migrateTo(Phase.DUAL_SHAPE, WEIGHT_TABLE + ", (2, 5)", PLAN.replace("1000", "100"));
    app.execute("UPDATE t SET grams = 1750 WHERE id = 2");
    shard.rollBackTo(Phase.EXPAND);
    assertThatThrownBy(() -> shard.inspectPlan(GRAMS_PLAN)).hasMessageContaining("'access'");
    shard.amendPlan(PLAN);
    shard.advanceTo(Phase.DUAL_SHAPE);
    assertThat(readRows()).containsExactly("(5,5000)", "(1,1750)");
  }

  @Test
  void discardRestoresTheSchema() throws Exception {
    String table = "CREATE TABLE t (id int PRIMARY KEY, weight bigint, note text NOT NULL, a int)";
    migrateTo(
        Phase.DUAL_SHAPE,
        table,
        GRAMS_PLAN
            + """
              - drop_column: {column: note, default: none}
              - rename_column: {from: a, to: b}
              - add_column: {column: tag, type: integer, nullable: false, old_shape_value: 3}
            """
            + TABLE_ACCESS);
    app.execute("INSERT INTO t (id, grams, b, tag) VALUES (1, 2400, 7, 4)");
    shard.rollBackTo(Phase.BASELINE);
    assertThatThrownBy(() -> shard.inspectPlan(PLAN)).hasMessageContaining("'migrate discard'");
    shard.awaitGates(new Transition.Discard(null));
    discardShape();
    assertThat(app.queryTexts("SELECT t FROM t")).containsExactly("(1,2,none,7)");
    assertThat(SchemaDumps.dumpSchema(shard, Site.A))
        .containsExactlyElementsOf(SchemaDumps.dumpOfflineSchema(table));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void closedOldShapeRefusesOnlyTheOldVersion(boolean isContracted) {
    migrateTo(Phase.SITE_CUTOVER, DEFAULT_TABLE, REQUIRED_PLAN);
    shard.takeStep(isContracted ? new Transition.Advance(false) : new Transition.DisableOldShape());
    assertThat(oldApp.queryTexts("SELECT weight FROM t")).containsExactly("5");
    assertRefused(oldApp, "INSERT INTO t VALUES (2, 7)", CLOSED);
    assertRefused(oldApp, "UPDATE t SET weight = 7", CLOSED);
    app.execute("INSERT INTO t (id) VALUES (2); INSERT INTO t (id, grams) VALUES (3, 3400)");
    app.execute("UPDATE t SET grams = grams + 1");
    if (isContracted) {
      shard.finishPurge();
      owner.execute("ALTER TABLE t RENAME TO u");
      shard.cleanUp();
      assertThat(app.queryTexts("SELECT u FROM u ORDER BY id"))
          .containsExactly("(1,,5001)", "(2,,2001)", "(3,,3401)");
    } else {
      shard.takeStep(new Transition.EnableOldShape());
      assertThat(readRows()).containsExactly("(5,5001)", "(2,2001)", "(3,3401)");
    }
  }

  @Test
  void savedRowThatAwaitedRefinementIsRefinedAgain() {
    migrateTo(Phase.DUAL_SHAPE, ADDRESS_TABLE, readAddressPlan() + TABLE_ACCESS);
    app.execute(
        "UPDATE t SET address = '2 Oak Ave, Denver, CO 80202'; CREATE TEMP TABLE loaded AS TABLE t");
    awaitCondition("city = 'Denver' FROM t");
    app.execute("UPDATE t SET unit = 'rear dock'");
    assertThat(app.queryTexts("SELECT address FROM t"))
        .containsExactly("2 Oak Ave, rear dock, Denver, CO 80202");
    app.execute(
        SAVE.formatted(
            "address, street, unit, city, region, postal_code, country, address_unparsed, twoshape_origin_3, twoshape_stamp"));
    awaitCondition("city = 'Denver' AND unit IS NULL AND address !~ 'dock' FROM t");
    assertThat(shard.verifyRows().mismatch()).isEmpty();
  }

  @Test
  void writeWithoutTriggersIsRepaired() {
    migrateTo(Phase.DUAL_SHAPE, WEIGHT_TABLE + ", (2, 5)", PLAN);
    owner.execute(
        """
        ALTER TABLE t DISABLE TRIGGER USER;
        UPDATE t SET weight = 6 WHERE id = 1; UPDATE t SET grams = 7400 WHERE id = 2;
        INSERT INTO t (id, weight) VALUES (3, 3); INSERT INTO t (id, grams) VALUES (4, 4400);
        ALTER TABLE t ENABLE TRIGGER USER
        """);
    awaitCondition("count(twoshape_origin_4) = 4 FROM t");
    assertThat(readRows()).containsExactly("(6,6000)", "(7,7400)", "(3,3000)", "(4,4400)");
  }

  @Test
  void partitionWithUnconvertedRowsCannotBeAttached() {
    migrateTo(Phase.DUAL_SHAPE, PARTITIONED_TABLE, PLAN);
    owner.execute("CREATE TABLE staged (LIKE t); INSERT INTO staged VALUES (200, 5)");
    assertRefused(owner, "ALTER TABLE t ATTACH PARTITION staged DEFAULT", "converted_by_twoshape");
    owner.execute(
        "CREATE TABLE t_new (LIKE t INCLUDING ALL); ALTER TABLE t ATTACH PARTITION t_new DEFAULT");
    app.execute("UPDATE t SET id = 201, grams = 5400");
    assertThat(readRows()).containsExactly("(5,5400)");
  }

  @Test
  void renamedNewColumnIsReportedAndNotCreatedAgain() {
    migrateTo(Phase.DUAL_SHAPE, WEIGHT_TABLE, PLAN);
    owner.execute("ALTER TABLE t RENAME grams TO other");
    awaitProblem("has no column grams");
    owner.execute("ALTER TABLE t RENAME other TO grams");
    assertThat(readRows()).containsExactly("(5,5000)");
  }

  @ParameterizedTest
  @ValueSource(strings = {ADDRESS_TABLE, PARTITIONED_TABLE})
  void moveCarriesBothShapesToCleanup(String table) {
    migrateTo(Phase.READ_FLIP, table, readAddressPlan() + TABLE_ACCESS + "target_site: b\n");
    app.execute("INSERT INTO t (id, street, city) VALUES (2, '2 Oak Ave', 'Salem')");
    shard.advanceTo(Phase.SITE_CUTOVER);
    SqlSession moved = shard.connect(Site.B, "app", "public");
    moved.execute("INSERT INTO t (id, address) VALUES (3, '3 Ash Rd, Denver, CO 80202')");
    shard.advanceTo(Phase.CONTRACT);
    moved.execute("UPDATE t SET unit = '1'");
    shard.cleanUp();
    for (Site site : Site.values()) {
      shard.awaitEpoch(site);
      assertThat(shard.queryAsAdmin(site, "SELECT concat(city, unit) FROM t ORDER BY id"))
          .containsExactly("Boston1", "Salem1", "Denver1");
      assertThat(shard.queryAsAdmin(site, "SELECT to_jsonb(t) FROM t"))
          .noneMatch(row -> row.contains("twoshape"));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "UPDATE t SET weight = weight | v1",
        "INSERT INTO t (id, weight, tag) VALUES (2, 1, 3) | v1",
        "INSERT INTO t (id) VALUES (2) | v1",
        "UPDATE t SET grams = 1 | v2",
        "UPDATE t SET tag = 1 | v2",
        "INSERT INTO t (id, grams, tag) VALUES (2, 1, 3) | v2",
        "UPDATE t SET note = NULL; DELETE FROM t | ''"
      })
  void writeCountsForTheShapeThatItNeeds(String sql, String expectedShapes) {
    migrateTo(
        Phase.DUAL_SHAPE,
        WEIGHT_TABLE,
        GRAMS_PLAN
            + "  - add_column: {column: tag, type: integer, nullable: false, old_shape_value: 3}\n"
            + TABLE_ACCESS);
    assertThat(app.queryTexts("BEGIN; " + sql + "; " + ShapeUsageIT.WRITTEN_SHAPES))
        .containsExactly(expectedShapes);
  }

  @Test
  void checkRefusesEachPlanWhoseStatementsCouldHaveEitherShape() {
    shard.createTables(DEFAULT_TABLE.replace("NOT NULL ", ""));
    assertThat(describePlanBlockers(PLAN)).contains("[access-source-default]", "'access: view'");
    assertThat(describePlanBlockers(SAME_NAME_PLAN + TABLE_ACCESS))
        .contains("[access-reused-name]");
    assertThat(describeOperation("rename_column: {from: id, to: key}"))
        .contains("[access-key-column]");
    for (String operation :
        List.of(
            "add_column: {column: tag, type: integer, old_shape_value: 3}",
            "add_column: {column: tag, type: integer, nullable: false, old_shape_value: 3, default: 4}",
            "drop_column: {column: note, default: none}",
            "drop_column: {column: weight, default: 3}")) {
      assertThat(describeOperation(operation)).as(operation).contains("[access-two-defaults]");
    }
    assertThat(describeOperation("drop_column: {column: weight}")).isEmpty();
    assertThat(
            new PostgresRowSource(List.of(shard.shard), shard.getEpoch())
                .checkPlan(
                    Plan.parseTables("plan.yaml", GRAMS_PLAN), new PlanCheck.Options(10, 1, 1))
                .getFirst()
                .estimates())
        .satisfiesExactly(
            line -> assertThat(line).startsWith("Access table: not possible. [access-source"),
            line -> assertThat(line).contains("view (this plan's): possible", "t_v2, public"));
  }

  private String describeOperation(String operation) {
    return describePlanBlockers(HEADER + "  - " + operation + "\n" + TABLE_ACCESS);
  }

  private List<String> readRows() {
    return app.queryTexts("SELECT (weight, grams) FROM t ORDER BY id");
  }
}
