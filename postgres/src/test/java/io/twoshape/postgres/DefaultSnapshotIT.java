package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.epoch.Phase;
import org.junit.jupiter.api.Test;

/** An insert whose snapshot is older than a change of a default must not store another value. */
final class DefaultSnapshotIT extends ShapeFixture {
  private static final String BEGIN = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1";
  private static final String INSERT = "INSERT INTO t (id) VALUES (2) RETURNING ";
  private static final String PLAN =
      GRAMS_PLAN + "  - add_column: {column: tag, type: integer, default: 7, old_shape_value: 1}\n";

  DefaultSnapshotIT() throws Exception {
    migrateTo(
        Phase.SITE_CUTOVER,
        "CREATE TABLE t (id int PRIMARY KEY, weight bigint DEFAULT 5, status text DEFAULT 'open')",
        PLAN);
  }

  @Test
  void insertWithASnapshotFromBeforeContractIsRetried() {
    newApp.execute(BEGIN);
    shard.advanceTo(Phase.CONTRACT);

    assertRefused(newApp, INSERT + "id", "retry");

    newApp.execute("ROLLBACK; " + BEGIN);
    assertThat(newApp.queryTexts(INSERT + "(grams, tag)")).containsExactly("(5000,7)");
  }

  @Test
  void planFromAnOldSnapshotDoesNotKeepAReplacedDefault() {
    shard.advanceTo(Phase.CONTRACT);
    stopDriver();
    newApp.execute("PREPARE add_row AS " + INSERT + "status");
    newApp.execute(BEGIN);
    owner.execute("ALTER TABLE t ALTER status SET DEFAULT 'held'");

    assertRefused(newApp, "EXECUTE add_row", "retry");

    newApp.execute("ROLLBACK");
    assertThat(newApp.queryTexts("EXECUTE add_row")).containsExactly("held");
  }

  @Test
  void unchangedDefaultAppliesUnderASnapshotFromBeforeContract() {
    newApp.execute(BEGIN);
    shard.advanceTo(Phase.CONTRACT);

    assertThat(
            newApp.queryTexts("INSERT INTO t (id, grams, tag) VALUES (2, 1, 1) RETURNING status"))
        .containsExactly("open");
  }

  @Test
  void planFromAnOldSnapshotDoesNotMissAFirstDefault() {
    owner.execute("ALTER TABLE t ALTER status DROP DEFAULT");
    shard.advanceTo(Phase.CONTRACT);
    newApp.execute("PREPARE add_row AS " + INSERT + "status");
    newApp.execute(BEGIN);
    owner.execute("ALTER TABLE t ALTER status SET DEFAULT 'held'");

    assertRefused(newApp, "EXECUTE add_row", "retry");

    newApp.execute("ROLLBACK");
    assertThat(newApp.queryTexts("EXECUTE add_row")).containsExactly("held");
  }

  @Test
  void changeThatWasRolledBackFailsNoInsert() {
    owner.execute("BEGIN; ALTER TABLE t ALTER status SET DEFAULT 'held'");
    owner.execute("ALTER TABLE t ALTER twoshape_4_grams SET DEFAULT 0; ROLLBACK");

    newApp.execute(BEGIN);
    oldApp.execute(BEGIN);

    assertThat(newApp.queryTexts(INSERT + "status")).containsExactly("open");
    oldApp.execute("INSERT INTO t (id, weight, twoshape_4_grams) VALUES (3, 3, 3000)");
  }
}
