package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twoshape.core.epoch.Phase;
import io.twoshape.core.row.RowProblem;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** After a rollback, an old-shape update of one column must keep the new version's other value. */
final class ConflictingWriteIT extends ShapeFixture {
  private static final String TABLE =
      """
      CREATE TABLE t (id int PRIMARY KEY, net bigint, tare bigint, note text) PARTITION BY RANGE (id);
      CREATE TABLE t_low PARTITION OF t FOR VALUES FROM (0) TO (100); CREATE TABLE t_high PARTITION OF t DEFAULT
      """;
  private static final String PLAN =
      HEADER
          + """
            - transform:
                columns: [net, tare]
                into: [{name: net_g, type: integer}, {name: gross_g, type: integer}]
                up: {net_g: net * 1000, gross_g: (net + tare) * 1000}
                down: {net: net_g / 1000, tare: (gross_g - net_g) / 1000}
          """;
  private static final String OVERFLOWING_UPDATE = "UPDATE t SET tare = 9000000000000000000";

  ConflictingWriteIT() throws Exception {}

  @Test
  void bothValuesAreKeptAndTheRowIsListedAsFailed() {
    writeNewShapeAndRollBack(PLAN);

    oldApp.execute("UPDATE t SET tare = 2");

    assertShapes("1 2", "1750 3000");
    assertThat(listProblemKeys(RowProblem.FAILED)).containsExactly("{\"id\": 1}");
    shard.advanceTo(Phase.BACKFILL);
    assertThat(shard.verifyRows().mismatch()).contains("disagree");
    shard.rollBackTo(Phase.BASELINE);
    discardShape();
    assertThat(oldApp.queryTexts("SELECT net || ' ' || tare FROM t")).containsExactly("1 2");
  }

  @ParameterizedTest
  @CsvSource({
    "t_v2.t, gross_g = 4750, 1 3, 1750 4750",
    "t_v2.t, net_g = 1000,   1 3, 1000 4000",
    "t,      net = 2,        2 3, 2000 5000"
  })
  void conflictOutlastsOtherWritesAndAttemptsUntilItIsCorrected(
      String relation, String correction, String expectedSources, String expectedTargets) {
    writeNewShapeAndRollBack(PLAN);
    oldApp.execute("UPDATE t SET tare = 2");
    shard.amendPlan(PLAN);
    shard.rollBackTo(Phase.BASELINE);
    oldApp.execute("UPDATE t SET id = 101");
    shard.startMigration(PLAN);
    shard.advanceTo(Phase.DUAL_SHAPE);
    assertShapes("1 2", "1750 3000");

    newApp.execute("UPDATE t SET net_g = 1750, gross_g = 3000, note = 'a'");
    assertShapes("1 2", "1750 3000");
    oldApp.execute("UPDATE t SET tare = 3");
    assertShapes("1 3", "1750 4000");
    assertThat(listProblemKeys(RowProblem.FAILED)).hasSize(1);

    oldApp.execute("UPDATE %s SET %s".formatted(relation, correction));
    assertShapes(expectedSources, expectedTargets);
    assertThat(listProblemKeys(RowProblem.FAILED)).isEmpty();
  }

  @Test
  void untranslatableUpdateKeepsTheIndependentValueUntilItIsCorrected() {
    writeNewShapeAndRollBack(PLAN);

    oldApp.execute(OVERFLOWING_UPDATE);
    oldApp.execute("UPDATE t SET id = 101");
    shard.amendPlan(PLAN);

    shard.waitUntil(() -> shard.describeBlockers().contains("the plan cannot translate"));
    assertThat(listProblemKeys(RowProblem.FAILED)).containsExactly("{\"id\": 101}");
    assertThatThrownBy(() -> newApp.queryLong("SELECT net_g FROM t"))
        .hasMessageContaining("out of range");
    oldApp.execute("UPDATE t SET tare = 2");
    assertShapes("1 2", "1750 3000");
  }

  @Test
  void sourcesThatAnotherTransformDerivedAreDerivedAgain() {
    writeNewShapeAndRollBack(
        PLAN.replace("net_g: net * 1000", "net_g: (net + 0 * tare) * 100")
            .replace("net: net_g / 1000", "net: (net_g + 0 * gross_g) / 100"));
    assertShapes("17 1", "1750 2750");

    shard.amendPlan(PLAN);
    shard.advanceTo(Phase.DUAL_SHAPE);

    assertShapes("1 1", "1750 2750");
  }

  @Test
  void updateWithDisabledTriggersIsRepairedIfTheTargetsWereDerived() {
    migrateTo(Phase.DUAL_SHAPE, TABLE, PLAN);
    oldApp.execute("INSERT INTO t VALUES (1, 1, 1)");

    owner.execute(
        """
        ALTER TABLE t_low DISABLE TRIGGER USER; UPDATE t SET tare = 2; ALTER TABLE t_low ENABLE TRIGGER USER;
        ALTER TABLE t_low ENABLE ALWAYS TRIGGER "~twoshape_translate";
        UPDATE t SET tare = 2, net = 1, id = 2
        """);

    assertShapes("1 2", "1000 3000");
  }

  private void writeNewShapeAndRollBack(String plan) {
    migrateTo(Phase.DUAL_SHAPE, TABLE, plan);
    newApp.execute("INSERT INTO t (id, net_g, gross_g) VALUES (1, 1750, 2750)");
    shard.rollBackTo(Phase.EXPAND);
  }

  private void assertShapes(String expectedSources, String expectedTargets) {
    assertThat(oldApp.queryTexts("SELECT net || ' ' || tare FROM t"))
        .containsExactly(expectedSources);
    assertThat(newApp.queryTexts("SELECT net_g || ' ' || gross_g FROM t"))
        .containsExactly(expectedTargets);
  }
}
