package io.twoshape.simulator;

import static io.twoshape.simulator.ScriptedCluster.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.simruntime.Envelope;
import io.twoshape.simruntime.MessageFilter;
import io.twoshape.simruntime.SimWorld;
import io.twoshape.simulator.cluster.Group;
import io.twoshape.simulator.cluster.SimCluster;
import io.twoshape.simulator.cluster.SimNode;
import io.twoshape.simulator.workload.Shipments;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A hang or a power loss interrupts a backfill, a bootstrap or a purge. */
class InterruptedStorageScheduleTest {
  private static final String KEY = ScriptedCluster.findKey(0);
  private static final String ADDRESS = "2 Elm St, Portland, OR 97201";

  private final SimWorld world = new SimWorld(1);
  private final Harness harness = new Harness(world, ScriptedCluster.SETTINGS);
  private final SimCluster cluster = harness.cluster;
  private final List<SimNode> storesAtA = cluster.getNodes(NodeInfo.Role.STORE, Site.A);

  @Test
  void migrationFinishesWhileTheRowDeviceOfOneNodeHangs() {
    advanceTo(Phase.DUAL_SHAPE);

    EnumSet.complementOf(EnumSet.of(EventLoop.Pool.LOG))
        .forEach(storesAtA.getLast().getProcess().getLoop()::holdPool);

    harness.finishMigrations(1);
  }

  @Test
  void newClusterStartsAfterAPowerLossBeforeItsFirstFsync() {
    List<SimNode> majority = storesAtA.subList(0, 2);
    majority.forEach(node -> node.getProcess().getLoop().holdPool(EventLoop.Pool.LOG));
    world.tryRunUntil(() -> cluster.findLeader(Group.CONTROL) != null, Duration.ofSeconds(10));

    majority.forEach(SimNode::losePower);
    majority.forEach(cluster::restartNode);
    runSeconds(30);

    assertThat(cluster.findLeader(new Group(Site.A, 0))).as("leader of the new shard").isNotNull();
  }

  /** The delays reach from the first permit to the first elections. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2, 5, 10, 16, 20, 32, 36, 40, 50, 80})
  void newClusterStartsAfterEveryNodeLosesPower(int delayMillis) {
    MessageFilter permits = world.getNetwork().hold(message -> hasType(message, "Permit"));
    world.runUntil(() -> permits.getMatchCount() > 0, Duration.ofSeconds(10));
    permits.release();
    world.runFor(Duration.ofMillis(delayMillis));

    cluster.getNodes().forEach(SimNode::losePower);
    cluster.getNodes().forEach(cluster::restartNode);

    harness.loadRows(List.of(createPut(KEY, "address", ADDRESS)));
  }

  @Test
  void newClusterStartsAfterItsFirstFounderHasStartedOnlyOneNode() {
    SimNode informed = cluster.getNodes().getLast();
    SimNode first = cluster.getNodes().getFirst();
    MessageFilter starts =
        world
            .getNetwork()
            .drop(
                message ->
                    message.from() == first.getId()
                        && message.to() != informed.getId()
                        && hasType(message, "StartElections"));
    world.runUntil(() -> starts.getMatchCount() > 0, Duration.ofSeconds(10));
    world.runFor(Duration.ofMillis(50));

    first.losePower();
    cluster.restartNode(first);

    harness.loadRows(List.of(createPut(KEY, "address", ADDRESS)));
  }

  @Test
  void nodeLeadsNoShardWhileItsRowDeviceHangs() {
    advanceTo(Phase.DUAL_SHAPE);
    Group group = new Group(Site.A, 0);
    SimNode leader = cluster.findLeader(group);

    leader.getProcess().getLoop().holdPool(EventLoop.Pool.DISK_PROBE);
    runSeconds(6);
    assertThat(cluster.findLeader(group)).isNotNull().isNotEqualTo(leader);

    leader.resumeDisk();
    runSeconds(1);
    assertThat(leader.getRaftHost().isDiskHung()).isFalse();
  }

  @Test
  void siteThatWasDetachedBeforeContractKeepsItsRowsUntilThePurge() {
    advanceTo(Phase.SITE_CUTOVER);
    harness.runCommand(new Command.Detach(true));
    runSeconds(3);
    assertThat(storesAtA.getFirst().findReplica(0).state().getRowCount()).isOne();

    harness.finishMigrations(1);
    runSeconds(10);

    assertThat(storesAtA)
        .allSatisfy(node -> assertThat(node.getDisk().listFilesContaining(ADDRESS)).isEmpty());
    harness.finishMigrations(2);
    harness.checkFinalState();
  }

  @Test
  void siteThatWasDetachedAfterThePurgeKeepsItsRows() {
    advanceTo(Phase.SITE_CUTOVER);
    harness.runCommand(new Command.Advance(Phase.CONTRACT, true));

    harness.runCommand(new Command.Detach());
    runSeconds(5);

    assertThat(storesAtA)
        .allSatisfy(node -> assertThat(node.findReplica(0).state().getRowCount()).isOne());
  }

  @Test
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

  /** The bootstrap's message types are private to the raft package. */
  private static boolean hasType(Envelope message, String typeName) {
    return message.decodeMessage().getClass().getSimpleName().equals(typeName);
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
