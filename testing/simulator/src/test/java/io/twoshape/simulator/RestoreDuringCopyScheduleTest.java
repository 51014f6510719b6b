package io.twoshape.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.ShardStatus.Replication;
import io.twoshape.core.epoch.Phase;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.simruntime.SimWorld;
import io.twoshape.simulator.cluster.Group;
import io.twoshape.simulator.cluster.SimCluster;
import io.twoshape.simulator.cluster.SimNode;
import io.twoshape.simulator.workload.Shipments;
import io.twoshape.store.state.ShardState;
import io.twoshape.store.storage.CopyImport;
import io.twoshape.store.storage.CopyKind;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Gatherers;
import org.junit.jupiter.api.Test;

/** The primary is restored to a moment after a site copy's start, and before some of its rows. */
class RestoreDuringCopyScheduleTest {
  private static final List<String> KEYS = LargeShardCluster.KEYS;

  private final SimWorld world = new SimWorld(1);
  private final Harness harness = new Harness(world, ScriptedCluster.createSettings(1));
  private final SimCluster cluster = harness.cluster;
  private final List<SimNode> primaryNodes = cluster.getNodes(NodeInfo.Role.STORE, Site.A);
  private final List<SimNode> standbyNodes = cluster.getNodes(NodeInfo.Role.STORE, Site.B);

  @Test
  void interruptedCopyStartsAgain() {
    restorePrimaryWhen(() -> hasCopied(KEYS.get(450)), () -> {});

    assertCopyHasEveryRow();
  }

  @Test
  void followersDropRowsThatTheirLeaderHasMissed() {
    SimNode leader = standbyNodes.getFirst();
    restorePrimaryWhen(() -> hasCopied(KEYS.get(450)), leader::losePower);
    primaryNodes.forEach(SimNode::losePower);
    cluster.restartNode(leader);
    world.runFor(Duration.ofSeconds(8));
    // Only an election moves the leadership during a copy.
    cluster.restoreDisks(cluster.copyDisks(standbyNodes));
    waitUntil(() -> leader.equals(cluster.findLeader(new Group(Site.B, 0))));
    primaryNodes.forEach(cluster::restartNode);

    assertCopyHasEveryRow();
  }

  private void assertCopyHasEveryRow() {

    // A backfill would start the copy again in any case.
    waitUntil(() -> getStandbyState().getPosition() > 0);
    harness.runCommand(new Command.Advance(Phase.SITE_CUTOVER, true));

    assertThat(harness.scanTable("v1")).hasSameSizeAs(KEYS);
  }

  @Test
  void standbyWithAnActivatedCopyHasDiverged() {
    restorePrimaryWhen(() -> getStandbyState().getPosition() > 0, () -> {});

    world.runFor(Duration.ofSeconds(10));

    assertThat(cluster.findLeader(new Group(Site.A, 0)).findStore().getLeaderStatuses())
        .extracting(status -> status.replication().state())
        .containsExactly(Replication.State.DIVERGED);
  }

  private void restorePrimaryWhen(BooleanSupplier condition, Runnable beforeResumption) {
    KEYS.stream()
        .map(key -> LargeShardCluster.createRandomPut(world, key))
        .gather(Gatherers.windowFixed(20))
        .forEach(harness::loadRows);
    primaryNodes.forEach(
        node -> node.getRaftHost().getFileTransfer().limitRate(LargeShardCluster.SHARD_BYTES / 8));
    harness.runCommand(Shipments.createStart(0));
    waitUntil(() -> hasCopied(KEYS.get(50)));
    var backup = cluster.copyDisks(primaryNodes);
    List<Runnable> restoreHistories =
        List.of(
            harness.raft.saveHistories(List.of(new Group(Site.A, 0))),
            harness.changes.saveHistories());
    // The resumed transfer reads the remaining rows anew.
    world.getNetwork().setSiteLinkCut(true);
    harness.loadRows(List.of(ScriptedCluster.createDelete(KEYS.get(400))));
    world.runFor(Duration.ofSeconds(8));
    beforeResumption.run();
    world.getNetwork().heal();
    waitUntil(condition);
    restoreHistories.forEach(Runnable::run);
    cluster.restoreDisks(backup);
  }

  private boolean hasCopied(String key) {
    CopyImport copy = getStandbyState().getStorage().getCopies().findImport(CopyKind.SITE_COPY);
    return copy != null
        && new String(copy.getCursor().lastKey(), StandardCharsets.UTF_8).compareTo(key) >= 0;
  }

  private ShardState getStandbyState() {
    return standbyNodes.stream()
        .filter(node -> node.getProcess().isAlive())
        .findFirst()
        .orElseThrow()
        .findReplica(0)
        .state();
  }

  private void waitUntil(BooleanSupplier condition) {
    harness.waitUntil(condition, () -> "the copy does not advance");
  }
}
