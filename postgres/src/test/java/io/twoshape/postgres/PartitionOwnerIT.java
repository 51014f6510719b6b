package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.epoch.Phase;
import org.junit.jupiter.api.Test;

final class PartitionOwnerIT extends ShapeFixture {
  PartitionOwnerIT() throws Exception {}

  @Test
  void partitionOfASuperuserIsReportedWithARemedyThatWorks() {
    migrateTo(Phase.DUAL_SHAPE, PARTITIONED_TABLE, GRAMS_PLAN);
    executeAsAdmin("CREATE TABLE t_new PARTITION OF t FOR VALUES FROM (200) TO (300)");
    newApp.execute("INSERT INTO t (id, grams) VALUES (200, 7000)");
    String remedy = "ALTER TABLE public.t_new OWNER TO owner";
    awaitProblem(remedy);
    executeAsAdmin(remedy);
    shard.rollBackTo(Phase.BASELINE);
    discardShape();
    assertThat(oldApp.queryLong("SELECT weight FROM t WHERE id = 200")).isEqualTo(7);
  }

  @Test
  void partitionOfASuperuserDoesNotBlockARollback() {
    migrateTo(Phase.DUAL_SHAPE, PARTITIONED_TABLE, GRAMS_PLAN);
    executeAsAdmin("CREATE TABLE t_new PARTITION OF t FOR VALUES FROM (200) TO (300)");
    newApp.execute("INSERT INTO t (id, grams) VALUES (200, 7000)");
    shard.rollBackTo(Phase.EXPAND);
    assertRefused(newApp, "UPDATE t SET grams = 9000", "permission denied");
    oldApp.execute("UPDATE t SET weight = weight + 1 WHERE id = 200");
    assertThat(newApp.queryLong("SELECT grams FROM t WHERE id = 200")).isEqualTo(8000);

    shard.rollBackTo(Phase.BASELINE);
    // The plan cannot translate this weight.
    oldApp.execute("INSERT INTO t (id, weight) VALUES (201, 9000000000)");
    executeAsAdmin("ALTER TABLE t_new OWNER TO owner");
    discardShape();
    assertThat(oldApp.queryTexts("SELECT weight FROM t ORDER BY id"))
        .containsExactly("5", "8", "9000000000");
  }

  @Test
  void planCheckDoesNotAdviseGrantingThePartitionOwnersRole() {
    shard.createTables(PARTITIONED_TABLE);
    executeAsAdmin("CREATE TABLE t_new PARTITION OF t FOR VALUES FROM (200) TO (300)");
    String remedy = "ALTER TABLE public.t_new OWNER TO owner";
    assertThat(describePlanBlockers(GRAMS_PLAN)).contains(remedy).doesNotContain("GRANT");
    executeAsAdmin(remedy);
    assertThat(describePlanBlockers(GRAMS_PLAN)).isEmpty();
  }
}
