package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transition;
import org.junit.jupiter.api.Test;

/** A write that passed no trigger at one site is repaired at the other one. */
final class MoveBypassIT extends ShapeFixture {
  private static final String BYPASS =
      """
      ALTER TABLE t DISABLE TRIGGER "~twoshape_translate"; UPDATE t_v2.t SET grams = 9000;
      ALTER TABLE t ENABLE ALWAYS TRIGGER "~twoshape_translate"
      """;
  private static final Transition ROLLBACK = new Transition.Rollback(true, false);

  MoveBypassIT() throws Exception {
    migrateTo(Phase.SITE_CUTOVER, WEIGHT_TABLE, GRAMS_PLAN + "target_site: b\n");
    shard.setPaused(true);
  }

  @Test
  void recordedBypassFollowsTheCutover() {
    shard.connect(Site.B, "owner", "public").execute(BYPASS);
    shard.waitUntil(() -> !shard.queryAsAdmin(Site.B, "TABLE twoshape.bypassed_tables").isEmpty());

    assertDiscardKeepsTheWrite();
  }

  @Test
  void bypassThatNoControllerHasSeenPassesNoSeal() {
    shard.awaitGates(ROLLBACK);
    new MoveFixture(shard).endTerm();
    shard.connect(Site.B, "owner", "public").execute(BYPASS);
    shard.commitTransition(ROLLBACK);
    shard.startNextTerm();
    awaitProblem("since they were compared");
    shard.applyTransition(new Transition.Abort());

    assertDiscardKeepsTheWrite();
  }

  private void assertDiscardKeepsTheWrite() {
    shard.rollBackTo(Phase.BASELINE);
    shard.setPaused(false);
    shard.awaitGates(new Transition.Discard(null));
    discardShape();
    assertThat(shard.queryAsAdmin(Site.A, "SELECT weight FROM t")).containsExactly("9");
  }
}
