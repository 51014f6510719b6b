package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transition;
import io.twoshape.postgres.sql.SqlSession;
import org.junit.jupiter.api.Test;

/** The writes whose rows do not show which version has made them. */
final class StatementCounterIT extends ShapeFixture {
  StatementCounterIT() throws Exception {}

  @Test
  void writeCountsForTheNameThatItUses() {
    migrateTo(
        Phase.DUAL_SHAPE,
        """
        CREATE TABLE parents (id int PRIMARY KEY); INSERT INTO parents VALUES (1);
        CREATE TABLE t (id int PRIMARY KEY, parent int REFERENCES parents ON DELETE CASCADE) PARTITION BY RANGE (id);
        CREATE TABLE t_all PARTITION OF t DEFAULT; INSERT INTO t VALUES (1, 1)
        """,
        HEADER + "  - rename_table: {to: purchases}");
    for (String write :
        new String[] {"INSERT INTO %s VALUES (2)", "UPDATE %s SET id = 3", "DELETE FROM %s"}) {
      assertCounted(write.formatted("t"), "v1");
      assertCounted(write.formatted("purchases"), "v2");
      assertCounted(write.formatted("t_all"), "");
    }
    assertCounted("DELETE FROM parents", "");
  }

  @Test
  void insertCountsForAnOldColumnThatHasADefault() {
    migrateTo(
        Phase.DUAL_SHAPE,
        """
        CREATE TABLE t (id int PRIMARY KEY, created timestamptz NOT NULL DEFAULT now(), status text NOT NULL DEFAULT 'new',
          status_note text) PARTITION BY RANGE (id);
        CREATE TABLE t_all PARTITION OF t DEFAULT; CREATE TABLE other (status text)
        """,
        HEADER
            + "  - rename_column: {from: created, to: created_at}\n"
            + "  - rename_column: {from: status, to: state}\n"
            + TABLE_ACCESS);
    assertCounted("INSERT INTO t (id, created) VALUES (1, '2020-01-01')", "v1");
    assertCounted("insert into \"public\".\"t\" (\"status\",\n\"id\") values ('new', 1)", "v1");
    assertCounted("INSERT INTO t_all AS a (id, status) VALUES (1, DEFAULT)", "v1");
    assertCounted("INSERT INTO t VALUES (1, '2020-01-01')", "v1");
    assertCounted(
        "MERGE INTO t USING (SELECT) AS s ON false WHEN NOT MATCHED THEN INSERT (id, created) VALUES (1, now())",
        "v1");
    assertCounted("INSERT INTO t (id, status_note) VALUES (1, 'status')", "");
    assertCounted(
        "WITH s AS (INSERT INTO other (status) VALUES ('a')) INSERT INTO t (id) VALUES (1)", "");
    assertCounted("INSERT INTO t (id, created) VALUES (1, now()) -- " + "x".repeat(10_000), "v1");
    assertCounted("INSERT INTO t (id, state) VALUES (1, 'new')", "v2");
  }

  @Test
  void replacedFunctionCountsForNeitherShape() {
    migrateTo(
        Phase.DUAL_SHAPE,
        """
        CREATE TABLE t (id int PRIMARY KEY, total int NOT NULL); INSERT INTO t VALUES (1, 0); CREATE TABLE items (id int);
        CREATE FUNCTION count_item() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN UPDATE t SET total = total + 1; RETURN NEW; END$$;
        CREATE TRIGGER count_item AFTER INSERT ON items FOR EACH ROW EXECUTE FUNCTION count_item();
        CREATE FUNCTION clear() RETURNS void LANGUAGE sql AS $$UPDATE t SET total = 0$$;
        CREATE FUNCTION not_clear() RETURNS void LANGUAGE sql AS $$UPDATE t SET total = 0$$
        """,
        HEADER
            + "  - rename_column: {from: total, to: item_count}\n"
            + "  - replace_dependents: {functions: [count_item, public.clear], sql: 'DROP FUNCTION count_item, clear CASCADE'}\n"
            + TABLE_ACCESS);
    assertCounted("INSERT INTO items VALUES (1)", "");
    assertCounted("DO $$BEGIN PERFORM clear(); END$$", "");
    assertCounted("DO $$BEGIN PERFORM not_clear(); END$$", "v1");
    assertCounted("INSERT INTO items VALUES (1); UPDATE t SET total = 5", "v1");

    owner.execute("DROP FUNCTION not_clear");
    shard.advanceTo(Phase.SITE_CUTOVER);
    Transition advance = new Transition.Advance(false);
    shard.awaitGates(advance);
    owner.execute("BEGIN; TABLE t");
    shard.commitTransition(advance);
    awaitCondition("loss_fence_id = -1 FROM twoshape.control");
    newApp.execute("INSERT INTO items VALUES (1)");
    owner.execute("COMMIT");
    shard.awaitEpoch(Site.A);
    assertThat(newApp.queryLong("SELECT item_count FROM t")).isEqualTo(1);
  }

  /** A session keeps its counts for about a second, so each write has its own. */
  private void assertCounted(String sql, String expectedShapes) {
    try (SqlSession session = shard.connect(Site.A, "app", "public")) {
      session.execute("BEGIN; " + sql);
      assertThat(session.queryTexts(ShapeUsageIT.WRITTEN_SHAPES))
          .as(sql)
          .containsExactly(expectedShapes);
      session.execute("ROLLBACK");
    }
  }
}
