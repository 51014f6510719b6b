package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transition;
import org.junit.jupiter.api.Test;

/** A rollback must not lose a write that passed no trigger. */
final class RollbackRepairIT extends ShapeFixture {
  private static final String DISABLE = "ALTER TABLE t DISABLE TRIGGER USER; ";
  private static final String ENABLE = "; ALTER TABLE t ENABLE TRIGGER USER";
  private static final String NEW_SHAPE_UPDATE = "UPDATE t_v2.t SET grams = 9000";

  RollbackRepairIT() throws Exception {
    migrateTo(Phase.DUAL_SHAPE, WEIGHT_TABLE, GRAMS_PLAN);
    newApp.execute("UPDATE t SET grams = 1750");
  }

  @Test
  void discardWaitsForTheRepairOfANewShapeUpdate() {
    shard.setPaused(true);
    owner.execute(DISABLE + NEW_SHAPE_UPDATE);
    shard.rollBackTo(Phase.BASELINE);
    Transition discard = new Transition.Discard(null);
    shard.waitUntil(() -> shard.requestGates(discard).contains("bypassed the trigger"));

    shard.setPaused(false);
    shard.awaitGates(discard);
    discardShape();

    assertThat(oldApp.queryLong("SELECT weight FROM t")).isEqualTo(9);
  }

  @Test
  void discardWaitsForTheSourceThatAnAmendmentCorrects() {
    shard.rollBackTo(Phase.EXPAND);
    shard.setPaused(true);
    shard.amendPlan(GRAMS_PLAN.replace("1000", "10"));
    shard.rollBackTo(Phase.BASELINE);
    Transition discard = new Transition.Discard(null);
    shard.waitUntil(() -> shard.requestGates(discard).contains("preceded an amendment"));

    shard.setPaused(false);
    shard.awaitGates(discard);
    discardShape();

    assertThat(oldApp.queryLong("SELECT weight FROM t")).isEqualTo(175);
  }

  @Test
  void epochThatReplacesTheTriggersRestartsTheScan() {
    stopDriver();
    owner.execute(DISABLE + NEW_SHAPE_UPDATE + ENABLE);
    shard.commitTransition(new Transition.Rollback(false, false));

    shard.startNextTerm();

    awaitCondition("weight = 9 FROM t");
  }

  @Test
  void nextAttemptWithAnotherOperationKeepsAnOldShapeUpdate() {
    shard.rollBackTo(Phase.BASELINE);
    shard.setPaused(true);
    owner.execute(DISABLE + "UPDATE t SET weight = 9" + ENABLE);

    shard.startMigration(
        GRAMS_PLAN + "  - split_column: {column: note, into: [first, last], separator: ' '}\n");
    shard.setPaused(false);
    shard.advanceTo(Phase.DUAL_SHAPE);

    assertThat(oldApp.queryLong("SELECT weight FROM t")).isEqualTo(9);
    assertThat(newApp.queryLong("SELECT grams FROM t")).isEqualTo(9000);
  }
}
