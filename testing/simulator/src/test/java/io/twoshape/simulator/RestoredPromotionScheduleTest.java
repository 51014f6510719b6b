package io.twoshape.simulator;

import static io.twoshape.simulator.ScriptedCluster.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.ShardCopy;
import io.twoshape.core.epoch.Phase;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.protocol.Result;
import io.twoshape.simruntime.SimDisk;
import io.twoshape.simruntime.SimWorld;
import io.twoshape.simulator.cluster.Group;
import io.twoshape.simulator.cluster.SimCluster;
import io.twoshape.simulator.cluster.SimNode;
import io.twoshape.simulator.workload.Shipments;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A restore precedes or follows a promotion. */
class RestoredPromotionScheduleTest {
  private static final String KEY = ScriptedCluster.findKey(0);

  private final SimWorld world = new SimWorld(1);
  private final Harness harness = new Harness(world, ScriptedCluster.SETTINGS);
  private final SimCluster cluster = harness.cluster;
  private final SimPromotion promotion = new SimPromotion(harness, Site.A);

  @Test
  void controlLogFromBeforeTheMoveConfirmsNoShardThatHasAStandby() {
    runSeconds(2);
    Map<SimNode, SimDisk> backup =
        cluster.copyDisks(cluster.getNodes(NodeInfo.Role.CONTROL, Site.A));
    Runnable restoreHistory = harness.raft.saveHistories(List.of(Group.CONTROL));
    startMove();
    cluster.getNodes().forEach(SimNode::losePower);
    runSeconds(1);

    restoreHistory.run();
    cluster.restoreDisks(backup);
    cluster.getNodes(NodeInfo.Role.STORE, Site.A).forEach(cluster::restartNode);
    runSeconds(10);

    assertThat(cluster.findLeader(Group.CONTROL)).isNotNull();
    assertThat(readCopy(Site.A).serving()).isFalse();
  }

  @Test
  void exportFindsTheWriteOfARestoredPrimaryAtAReusedPosition() {
    startMove();
    long sharedVersion = writeStatus();
    long lostVersion = writeAfterRestore();
    ShardCopy lost = readCopy(Site.A);
    cluster.getNodes(Site.A).forEach(SimNode::losePower);
    var _ = promotion.runPromotion();

    ShardCopy survivor = readCopy(Site.B);
    assertThat(survivor.endPositions().getFirst()).isGreaterThan(lostVersion);
    assertThat(survivor.hasInherited(lost, sharedVersion)).isTrue();
    assertThat(survivor.hasInherited(lost, lostVersion)).isFalse();
  }

  @Test
  void previewAnnouncesTheLossOfARestoredPrimarysWrite() {
    startMove();
    long sharedVersion = writeStatus();
    long lostVersion = writeAfterRestore();
    cluster.getNodes().forEach(SimNode::losePower);
    runSeconds(1);
    cluster.getNodes(Site.B).forEach(cluster::restartNode);
    runSeconds(10);

    assertThat(promotion.previewPromotion().shards().getFirst().copy().sharedPosition())
        .as("the last commit that the preview names")
        .isBetween(sharedVersion, lostVersion - 1);
  }

  @Test
  void siteThatIsRestoredFromBeforeItsPromotionCanBePromotedAgain() {
    startMove();
    Map<SimNode, SimDisk> backup = cluster.copyDisks(cluster.getNodes(Site.B));
    List<Runnable> restoreHistories = saveHistories(Site.B);
    cluster.getNodes(Site.A).forEach(SimNode::losePower);
    var _ = promotion.runPromotion();
    cluster.getNodes(Site.A).forEach(cluster::restartNode);
    promotion.awaitFence();
    runSeconds(3);

    cluster.getNodes(Site.B).forEach(SimNode::losePower);
    restoreHistories.forEach(Runnable::run);
    cluster.restoreDisks(backup);
    runSeconds(10);
    cluster.getNodes(Site.A).forEach(SimNode::losePower);

    var _ = promotion.runPromotion();
    assertThat(readCopy(Site.B).serving()).isTrue();
  }

  /** Returns the version of a write whose position a discarded write has had before. */
  private long writeAfterRestore() {
    List<SimNode> stores = cluster.getNodes(NodeInfo.Role.STORE, Site.A);
    runSeconds(1);
    Map<SimNode, SimDisk> backup = cluster.copyDisks(stores);
    List<Runnable> restoreHistories = saveHistories(Site.A);
    for (int count = 0; count < 10; count++) {
      var _ = writeStatus();
    }
    runSeconds(1);
    stores.forEach(SimNode::losePower);
    runSeconds(1);

    restoreHistories.forEach(Runnable::run);
    harness.changes.setUncheckedSite(Site.B);
    cluster.restoreDisks(backup);
    runSeconds(5);
    return writeStatus();
  }

  private List<Runnable> saveHistories(Site site) {
    return List.of(
        harness.raft.saveHistories(List.of(new Group(site, 0), new Group(site, 1))),
        harness.changes.saveHistories());
  }

  private long writeStatus() {
    UnrecordedClient writer = new UnrecordedClient(harness, Site.A);
    Result result =
        harness.awaitCallback(
            onResult ->
                writer.write(
                    Shipments.TABLE, "v1", List.of(createPut(KEY, "status", "new")), onResult));
    return ((Result.Written) result).version();
  }

  private ShardCopy readCopy(Site site) {
    return new SimPromotion(harness, site.getOther()).readCopy().shards().getFirst();
  }

  private void startMove() {
    harness.runCommand(Shipments.createStart(0));
    harness.runCommand(new Command.Advance(Phase.READ_FLIP, true));
    runSeconds(2);
  }

  private void runSeconds(int seconds) {
    world.runFor(Duration.ofSeconds(seconds));
  }
}
