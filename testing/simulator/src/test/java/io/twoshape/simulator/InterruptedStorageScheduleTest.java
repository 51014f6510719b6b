package io.twoshape.simulator;

import static io.twoshape.simulator.ScriptedCluster.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.expectedfailure.ExpectedFailure;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.simruntime.SimWorld;
import io.twoshape.simulator.cluster.Group;
import io.twoshape.simulator.cluster.SimCluster;
import io.twoshape.simulator.cluster.SimNode;
import io.twoshape.simulator.workload.Shipments;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A hang or a power loss interrupts a backfill, a bootstrap or a purge. */
class InterruptedStorageScheduleTest {
  private static final String KEY = ScriptedCluster.findKey(0);
  private static final String ADDRESS = "2 Elm St, Portland, OR 97201";

  private final SimWorld world = new SimWorld(1);
  private final Harness harness = new Harness(world, ScriptedCluster.SETTINGS);
  private final SimCluster cluster = harness.cluster;
  private final List<SimNode> storesAtA = cluster.getNodes(NodeInfo.Role.STORE, Site.A);

  @Test
  @ExpectedFailure("PROGRESS.*backfilled")
  void migrationFinishesWhileTheRowDeviceOfOneNodeHangs() {
    advanceTo(Phase.DUAL_SHAPE);

    EnumSet.complementOf(EnumSet.of(EventLoop.Pool.LOG))
        .forEach(storesAtA.getLast().getProcess().getLoop()::holdPool);

    harness.finishMigrations(1);
  }

  @Test
  @ExpectedFailure("leader of the new shard")
  void newClusterStartsAfterAPowerLossBeforeItsFirstFsync() {
    List<SimNode> majority = storesAtA.subList(0, 2);
    majority.forEach(node -> node.getProcess().getLoop().holdPool(EventLoop.Pool.LOG));
    world.runUntil(() -> cluster.findLeader(Group.CONTROL) != null, Duration.ofSeconds(10));

    majority.forEach(SimNode::losePower);
    majority.forEach(cluster::restartNode);
    runSeconds(30);

    assertThat(cluster.findLeader(new Group(Site.A, 0))).as("leader of the new shard").isNotNull();
  }

  @Test
  @ExpectedFailure("files with the purged column")
  void siteThatWasDetachedDuringThePurgeErasesTheColumnWhenItReturns() {
    advanceTo(Phase.SITE_CUTOVER);
    runSeconds(10);
    storesAtA.forEach(node -> node.getProcess().getLoop().holdPool(EventLoop.Pool.BACKGROUND));
    harness.runCommand(new Command.Advance(Phase.CONTRACT, true));
    storesAtA.forEach(SimNode::losePower);
    harness.runCommand(new Command.Detach());

    storesAtA.forEach(cluster::restartNode);
    runSeconds(30);

    assertThat(storesAtA.getFirst().getDisk().listFilesContaining(ADDRESS))
        .as("files with the purged column")
        .isEmpty();
  }

  private void advanceTo(Phase phase) {
    harness.loadRows(List.of(createPut(KEY, "address", ADDRESS)));
    harness.runCommand(Shipments.createStart(0));
    harness.runCommand(new Command.Advance(phase, true));
    runSeconds(2);
  }

  private void runSeconds(int seconds) {
    world.runFor(Duration.ofSeconds(seconds));
  }
}
