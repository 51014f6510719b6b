package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.epoch.Phase;
import io.twoshape.core.row.RowProblem;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The stamp shows what has happened to a row that no trigger saw. */
final class StampRepairIT extends ShapeFixture {
  private static final String ADDITION =
      "  - add_column: {column: tag, type: integer, default: 7}\n";

  StampRepairIT() throws Exception {}

  @Test
  void sideThatChangedWithoutTriggersIsTranslated() {
    migrateTo(Phase.DUAL_SHAPE, WEIGHT_TABLE + ", (2, 5), (3, 5), (4, 5), (5, 5)", GRAMS_PLAN);
    newApp.execute("UPDATE t SET grams = 5400 WHERE id > 2");
    stopDriver();
    executeWithoutTriggers(
        """
        UPDATE t SET weight = 6 WHERE id IN (1, 3); UPDATE t_v2.t SET grams = 7400 WHERE id IN (2, 4);
        UPDATE t_v2.t SET grams = 5600 WHERE id = 5
        """);
    oldApp.execute("UPDATE t SET note = 'keeps the evidence'");
    shard.startNextTerm();
    awaitCondition("sum(weight * 1000 + twoshape_4_grams) = 63400 FROM t");
    assertThat(oldApp.queryTexts("SELECT (weight, twoshape_4_grams) FROM t ORDER BY id"))
        .containsExactly("(6,6000)", "(7,7400)", "(6,6000)", "(7,7400)", "(5,5600)");
    shard.advanceTo(Phase.CONTRACT);
  }

  @Test
  void textAndFieldsThatChangedWithoutTriggersAreTranslated() {
    migrateTo(
        Phase.DUAL_SHAPE, ADDRESS_TABLE + ", (2, '2 Elm St, Boston, MA 02108')", readAddressPlan());
    newApp.execute("INSERT INTO t (id, street, city) VALUES (3, '3 Elm St', 'Salem')");
    stopDriver();
    executeWithoutTriggers(
        """
        UPDATE t SET address = '9 Oak Ave, Denver, CO 80202' WHERE id <> 2;
        UPDATE t_v2.t SET unit = 'rear dock' WHERE id = 2
        """);
    shard.startNextTerm();
    awaitCondition(
        "count(*) = 3 FROM t JOIN t_v2.t AS target USING (id) WHERE city = 'Denver' OR address ~ 'dock'");
    shard.advanceTo(Phase.CONTRACT);
    assertThat(newApp.queryTexts("SELECT concat_ws('|', street, unit, city) FROM t ORDER BY id"))
        .containsExactly("9 Oak Ave|Denver", "2 Elm St|rear dock|Boston", "9 Oak Ave|Denver");
  }

  @Test
  void insertThroughTheViewWithoutTriggersHasTheNewShape() {
    migrateTo(Phase.DUAL_SHAPE, WEIGHT_TABLE.replace("bigint", "bigint DEFAULT 5"), GRAMS_PLAN);
    stopDriver();
    executeWithoutTriggers("INSERT INTO t_v2.t (id, grams) VALUES (2, 1750), (3, 2750), (4, NULL)");
    oldApp.execute("UPDATE t SET note = 'before the scan' WHERE id = 3");
    shard.startNextTerm();
    awaitCondition("count(twoshape_origin_4) = 4 FROM t");
    assertThat(oldApp.queryTexts("SELECT (weight, twoshape_4_grams) FROM t ORDER BY id"))
        .containsExactly("(5,5000)", "(1,1750)", "(2,2750)", "(,)");
  }

  @Test
  void fieldsThatWereInsertedWithoutTriggersOutlastARollback() {
    migrateTo(Phase.DUAL_SHAPE, ADDRESS_TABLE, readAddressPlan());
    shard.setPaused(true);
    stopDriver();
    executeWithoutTriggers(
        "INSERT INTO t_v2.t (id, street, city) VALUES (2, '1 Oak Ave', 'Salem')");
    shard.startNextTerm();
    shard.rollBackTo(Phase.EXPAND);
    String read = "SELECT concat_ws('|', street, city) FROM t WHERE id = 2";
    assertThat(newApp.queryTexts(read)).containsExactly("1 Oak Ave|Salem");
    shard.setPaused(false);
    awaitCondition("address ~ 'Oak' FROM t WHERE id = 2");
    assertThat(newApp.queryTexts(read)).containsExactly("1 Oak Ave|Salem");
  }

  @Test
  void rowThatWasInsertedAndUpdatedInBothShapesWithoutTriggersIsListedAsFailed() {
    migrateTo(Phase.DUAL_SHAPE, WEIGHT_TABLE.replace("bigint", "bigint DEFAULT 5"), GRAMS_PLAN);
    executeWithoutTriggers(
        "INSERT INTO t_v2.t (id, grams) VALUES (2, 1750); UPDATE t SET weight = 9 WHERE id = 2");
    awaitCondition("EXISTS (TABLE twoshape.queue) OR count(twoshape_origin_4) = 2 FROM t");
    assertThat(oldApp.queryTexts("SELECT (weight, twoshape_4_grams) FROM t WHERE id = 2"))
        .containsExactly("(9,1750)");
    shard.waitUntil(() -> listProblemKeys(RowProblem.FAILED).equals(List.of("{\"id\": 2}")));
  }

  @Test
  void nextAttemptKeepsAnUpdateWithoutTriggersAfterARollback() {
    migrateTo(Phase.DUAL_SHAPE, WEIGHT_TABLE + ", (2, 5)", GRAMS_PLAN);
    newApp.execute("UPDATE t SET grams = 5400");
    shard.rollBackTo(Phase.BASELINE);
    executeWithoutTriggers("UPDATE t SET weight = 6 WHERE id = 1");
    shard.startMigration(GRAMS_PLAN);
    shard.advanceTo(Phase.DUAL_SHAPE);
    assertThat(oldApp.queryTexts("SELECT (weight, twoshape_4_grams) FROM t ORDER BY id"))
        .containsExactly("(6,6000)", "(5,5400)");
  }

  @Test
  void writeThatWouldOverwriteAnUntranslatedSideFails() {
    migrateTo(Phase.DUAL_SHAPE, WEIGHT_TABLE + ", (2, 5)", GRAMS_PLAN);
    stopDriver();
    executeWithoutTriggers(
        "UPDATE t SET weight = 9 WHERE id = 1; UPDATE t_v2.t SET grams = 9000 WHERE id = 2");
    assertRefused(newApp, "UPDATE t SET grams = grams + 1 WHERE id = 1", "disagree");
    assertRefused(oldApp, "UPDATE t SET weight = weight + 1 WHERE id = 2", "disagree");
    oldApp.execute("UPDATE t SET weight = weight + 1 WHERE id = 1");
    newApp.execute("UPDATE t SET grams = grams + 1 WHERE id = 2");
    assertThat(oldApp.queryTexts("SELECT (weight, twoshape_4_grams) FROM t ORDER BY id"))
        .containsExactly("(10,10000)", "(9,9001)");
  }

  @Test
  void stampIsTheSameUnderAnySessionSettings() {
    migrateTo(
        Phase.DUAL_SHAPE,
        "CREATE TABLE t (id int PRIMARY KEY, token bytea, due timestamptz)",
        HEADER
            + "  - transform: {columns: [token], into: [{name: code, sql_type: bytea}], sql_up: {code: token}, sql_down: {token: code}}\n"
            + "  - transform: {columns: [due], into: [{name: day, sql_type: timestamptz}], sql_up: {day: due}, sql_down: {due: day}}");
    String insert = "INSERT INTO t VALUES (?, 'a', '2026-01-01 00:00Z')";
    oldApp.execute(insert, 1);
    oldApp.execute("SET TimeZone = 'Asia/Tokyo'; SET bytea_output = escape; " + insert, 2);
    assertThat(oldApp.queryLong("SELECT count(DISTINCT twoshape_stamp) FROM t")).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {HEADER, GRAMS_PLAN})
  void attachedRowsGetTheDefaultOfAnAddedColumn(String plan) {
    migrateTo(Phase.DUAL_SHAPE, PARTITIONED_TABLE, plan + ADDITION);
    newApp.execute("UPDATE t SET tag = NULL");
    stopDriver();
    owner.execute(
        """
        CREATE TABLE t_new (LIKE t); INSERT INTO t_new TABLE t; UPDATE t_new SET id = 200;
        INSERT INTO t_new VALUES (201, 1), (202, 1); ALTER TABLE t ATTACH PARTITION t_new DEFAULT
        """);
    assertRefused(newApp, "SELECT tag FROM t WHERE id = 201", "not converted yet");
    assertRefused(
        newApp,
        "INSERT INTO t VALUES (201) ON CONFLICT (id) DO UPDATE SET tag = NULL",
        "not converted yet");
    oldApp.execute("UPDATE t SET id = 2 WHERE id = 202");
    shard.startNextTerm();
    awaitCondition("count(twoshape_stamp) = 4 FROM t");
    shard.advanceTo(Phase.CONTRACT);
    assertThat(newApp.queryTexts("SELECT (id, tag) FROM t ORDER BY id"))
        .containsExactly("(1,)", "(2,7)", "(200,)", "(201,7)");
  }

  private void executeWithoutTriggers(String sql) {
    owner.execute(
        "ALTER TABLE t DISABLE TRIGGER USER; " + sql + "; ALTER TABLE t ENABLE TRIGGER USER");
  }
}
