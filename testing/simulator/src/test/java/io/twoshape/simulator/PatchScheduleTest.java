package io.twoshape.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.simruntime.MessageFilter;
import io.twoshape.simulator.cluster.SimNode;
import io.twoshape.store.maintenance.PatchExchange;
import org.junit.jupiter.api.Test;

/** Lets one replica reach its rows only after the others have translated them. */
class PatchScheduleTest extends ScriptedCluster {
  @Test
  void lateReplicaTranslatesOnlyTheStepsThatItHadBegun() {
    assertThat(countLateTranslations()).isLessThanOrEqualTo(SETTINGS.shardCount());
  }

  @Test
  void replicaWithoutPatchesTranslatesEveryRow() {
    network.drop(
        message ->
            message.to() == getLateNode().getId()
                && message.protocol().equals(PatchExchange.PROTOCOL));

    assertThat(countLateTranslations()).isEqualTo(ROW_COUNT);
  }

  private SimNode getLateNode() {
    return getStoreNodes(Site.A).getLast();
  }

  private int countLateTranslations() {
    SimNode late = getLateNode();
    advanceTo(Phase.DUAL_SHAPE);
    late.getProcess().getLoop().holdPool(EventLoop.Pool.BACKGROUND);
    MessageFilter patches =
        network.drop(
            message ->
                message.from() == late.getId()
                    && message.to() == getStoreNodes(Site.A).getFirst().getId()
                    && message.protocol().equals(PatchExchange.PROTOCOL));
    advanceTo(Phase.BACKFILL);
    runMillis(5000);
    late.getProcess().getLoop().releasePool(EventLoop.Pool.BACKGROUND);
    advanceTo(Phase.READ_FLIP);
    return patches.getMatchCount();
  }
}
