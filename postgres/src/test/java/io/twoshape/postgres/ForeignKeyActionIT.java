package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transition;
import org.junit.jupiter.api.Test;

/** A replaced column's foreign key exists in both shapes, and acts as the old one alone would. */
final class ForeignKeyActionIT extends ShapeFixture {
  private static final String TABLES =
      """
      CREATE TABLE u (id int PRIMARY KEY, code text UNIQUE); INSERT INTO u VALUES (1, '1'), (2, '2');
      CREATE TABLE t (id int PRIMARY KEY, code text REFERENCES u (code) ON UPDATE CASCADE ON DELETE CASCADE);
      INSERT INTO t TABLE u
      """;
  private static final String PLAN =
      """
      name: numbers
      from: v1
      to: v2
      access: table
      tables:
        - {table: u, operations: [{change_type: {column: code, to: number, sql_type: int}}]}
        - {table: t, operations: [{change_type: {column: code, to: number, sql_type: int%s}}]}
      """;

  ForeignKeyActionIT() throws Exception {}

  @Test
  void failedRowIsNotDeletedWithItsFormerParent() {
    migrateTo(Phase.DUAL_SHAPE, TABLES, PLAN.formatted(""));
    shard.rollBackTo(Phase.EXPAND);
    assertThat(
            owner.queryLong(
                "SELECT count(*) FROM pg_constraint WHERE contype = 'f' AND conrelid = 't'::regclass"))
        .isEqualTo(2);
    oldApp.execute(
        """
        INSERT INTO u (id, code) VALUES (3, 'walk-in'); UPDATE t SET code = 'walk-in' WHERE id = 1;
        DELETE FROM u WHERE id = 1; UPDATE u SET code = 'unknown' WHERE id = 2
        """);
    assertThat(oldApp.queryTexts("SELECT code FROM t ORDER BY id"))
        .containsExactly("walk-in", "unknown");
    oldApp.execute("UPDATE u SET code = id + 10");
    assertThat(newApp.queryTexts("SELECT number FROM t ORDER BY id")).containsExactly("13", "12");
  }

  @Test
  void nullIsNotDeletedWithTheParentOfItsNullValue() {
    migrateTo(Phase.DUAL_SHAPE, TABLES, PLAN.formatted(", null_value: 1"));
    oldApp.execute("UPDATE t SET code = NULL; DELETE FROM u WHERE id = 1");
    assertThat(oldApp.queryLong("SELECT count(*) FROM t")).isEqualTo(2);
  }

  @Test
  void actionPassesThePendingContractsFence() {
    migrateTo(
        Phase.SITE_CUTOVER,
        TABLES.replace("DELETE CASCADE", "DELETE SET NULL"),
        HEADER + "  - rename_column: {from: code, to: label}\n" + TABLE_ACCESS);
    Transition advance = new Transition.Advance(false);
    shard.awaitGates(advance);
    owner.execute("BEGIN; TABLE t");
    shard.commitTransition(advance);
    awaitCondition("loss_fence_id = -1 FROM twoshape.control");
    assertRefused(oldApp, "UPDATE t SET code = NULL", "does not exist any more");
    newApp.execute("DELETE FROM u WHERE id = 1");
    owner.execute("COMMIT");
    shard.awaitEpoch(Site.A);
    assertThat(newApp.queryTexts("SELECT label FROM t ORDER BY id")).containsExactly(null, "2");
  }
}
