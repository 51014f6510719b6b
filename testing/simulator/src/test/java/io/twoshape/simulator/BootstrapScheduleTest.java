package io.twoshape.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.simruntime.MessageFilter;
import io.twoshape.simruntime.SimWorld;
import io.twoshape.simulator.cluster.SimNode;
import io.twoshape.store.state.ShardChange;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The standby's store nodes receive their bootstrap permits after the primary's. */
class BootstrapScheduleTest {
  @Test
  void shortPermitDelayRecreatesNoStandby() {
    assertNoRecreation(Duration.ofMillis(100));
  }

  @Test
  void longPermitDelayRecreatesNoStandby() {
    assertNoRecreation(Duration.ofSeconds(3));
  }

  /** The delays cover one interval between a replica's reports of a lost group. */
  @ParameterizedTest
  @ValueSource(ints = {2000, 2020, 2040, 2060, 2080, 2100, 2120, 2140, 2160, 2180})
  void lateBootstrapNodeCausesNoRecreation(int delayMillis) {
    SimWorld world = new SimWorld(1);
    Harness harness = new Harness(world, ScriptedCluster.SETTINGS);
    SimNode lateNode = harness.cluster.getNodes().getLast();
    lateNode.getProcess().pause();
    world.runFor(Duration.ofMillis(delayMillis));
    lateNode.getProcess().resume();
    world.runFor(Duration.ofSeconds(5));
    assertThat(harness.changes.getChanges(0))
        .isNotEmpty()
        .doesNotHaveAnyElementsOfTypes(ShardChange.RecreateStandby.class);
  }

  private static void assertNoRecreation(Duration permitDelay) {
    SimWorld world = new SimWorld(1);
    Harness harness = new Harness(world, ScriptedCluster.SETTINGS);
    List<Integer> standbyIds =
        harness.cluster.getNodes(NodeInfo.Role.STORE, Site.B).stream().map(SimNode::getId).toList();
    // The message type is private to the raft package.
    MessageFilter permits =
        world
            .getNetwork()
            .hold(
                message ->
                    standbyIds.contains(message.to())
                        && message.decodeMessage().getClass().getSimpleName().equals("Permit"));
    world.runUntil(() -> permits.getMatchCount() > 0, Duration.ofSeconds(30));
    world.runFor(permitDelay);
    permits.release();
    world.runFor(Duration.ofSeconds(5));

    assertThat(harness.changes.getChanges(0))
        .isNotEmpty()
        .doesNotHaveAnyElementsOfTypes(ShardChange.RecreateStandby.class);
  }
}
