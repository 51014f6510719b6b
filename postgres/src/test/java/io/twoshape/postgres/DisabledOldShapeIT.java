package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transition;
import io.twoshape.postgres.sql.SqlSession;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The reversible trial of contract. */
final class DisabledOldShapeIT extends ShapeFixture {
  private static final Transition DISABLE = new Transition.DisableOldShape();
  private static final Transition ENABLE = new Transition.EnableOldShape();
  private static final String CLOSED = "the old shape of this table is closed";

  DisabledOldShapeIT() throws Exception {}

  @Test
  void stragglerFailsAsAfterContractAndLaterSeesEveryWrite() {
    migrateTo(Phase.SITE_CUTOVER, PARTITIONED_TABLE, SAME_NAME_PLAN);
    shard.takeStep(DISABLE);
    SqlSession admin = shard.connect(Site.A, "admin", "public");
    admin.execute("SET session_replication_role = replica");
    for (SqlSession straggler : List.of(oldApp, admin)) {
      assertThat(straggler.queryTexts("SELECT weight FROM t_low")).containsExactly("5");
      assertRefused(straggler, "INSERT INTO t VALUES (2, 7)", CLOSED);
      assertRefused(straggler, "INSERT INTO t_low (id) VALUES (2)", CLOSED);
      assertRefused(straggler, "UPDATE t SET weight = 7", CLOSED);
    }
    newApp.execute("INSERT INTO t (id, weight) VALUES (2, 2000)");
    newApp.execute("UPDATE t SET id = 101, weight = 6000 WHERE id = 1");
    assertThat(shard.verifyRows().mismatch()).isEmpty();
    shard.takeStep(ENABLE);
    oldApp.execute("INSERT INTO t VALUES (3, 7)");
    assertThat(oldApp.queryTexts("SELECT weight FROM t ORDER BY id"))
        .containsExactly("2", "7", "6");
    assertThat(newApp.queryLong("SELECT weight FROM t WHERE id = 3")).isEqualTo(7000);
  }

  @Test
  void droppedAndRenamedColumnsComeBack() {
    migrateTo(
        Phase.SITE_CUTOVER,
        WEIGHT_TABLE,
        HEADER
            + "  - drop_column: {column: weight, default: 9}\n  - rename_column: {from: id, to: key}");
    shard.takeStep(DISABLE);
    assertRefused(oldApp, "UPDATE t SET id = 3", CLOSED);
    assertRefused(oldApp, "INSERT INTO t VALUES (2, 7)", CLOSED);
    newApp.execute("INSERT INTO t (key) VALUES (2)");
    shard.takeStep(ENABLE);
    shard.rollBackTo(Phase.BASELINE);
    discardShape();
    assertThat(oldApp.queryTexts("SELECT t FROM t ORDER BY id"))
        .containsExactly("(1,5,)", "(2,9,)");
  }

  @Test
  void refinementContinues() {
    migrateTo(Phase.SITE_CUTOVER, ADDRESS_TABLE, readAddressPlan());
    stopDriver();
    oldApp.execute("INSERT INTO t VALUES (2, '3 Oak Ave, Denver, CO 80202')");
    shard.commitTransition(DISABLE);
    shard.startNextTerm();
    shard.awaitEpoch(Site.A);
    awaitRefinement();
    assertThat(newApp.queryTexts("SELECT city FROM t ORDER BY id"))
        .containsExactly("Boston", "Denver");
  }

  @Test
  void viewFollowsTheOwnersDdlMeanwhile() {
    migrateTo(Phase.SITE_CUTOVER, WEIGHT_TABLE, GRAMS_PLAN);
    shard.takeStep(DISABLE);
    owner.execute("ALTER TABLE t ADD rank int DEFAULT 3");
    awaitCondition("EXISTS (SELECT FROM t_v2.t WHERE to_jsonb(t) ->> 'rank' = '3')");
    assertRefused(oldApp, "INSERT INTO t VALUES (2, 7)", CLOSED);
    shard.advanceTo(Phase.CONTRACT);
    assertThat(newApp.queryLong("SELECT grams + rank FROM t")).isEqualTo(5003);
  }

  @Test
  void enableSupersedesADisableThatGetsNoLock() {
    migrateTo(Phase.SITE_CUTOVER, WEIGHT_TABLE, GRAMS_PLAN);
    owner.execute("BEGIN; TABLE t");
    shard.commitTransition(DISABLE);
    awaitProblem("lock timeout");
    shard.applyTransition(ENABLE);
    assertThat(oldApp.queryLong("SELECT weight FROM t")).isEqualTo(5);
  }
}
