package io.twoshape.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.expectedfailure.ExpectedFailure;
import io.twoshape.orchestrator.api.DecisionSite;
import io.twoshape.protocol.Result;
import io.twoshape.simulator.cluster.Group;
import io.twoshape.simulator.cluster.SimNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Faults that still stop writes or commands. The fixture checks that none of them loses data. */
class AvailabilityLimitsScheduleTest extends ScriptedCluster {
  @BeforeEach
  void reachReadFlip() {
    advanceTo(Phase.READ_FLIP);
  }

  @Test
  void shardServesWithOneDeadAndOneRestartedReplica() {
    restartProcessBesideDeadNode(getStoreNodes(Site.A));

    assertWriteIsAcknowledged();
  }

  @Test
  void controlLogRunsWithOneDeadAndOneRestartedVoter() {
    restartProcessBesideDeadNode(cluster.getNodes(NodeInfo.Role.CONTROL, Site.A));

    assertThat(cluster.findLeader(Group.CONTROL)).as("the control leader").isNotNull();
  }

  @Test
  void siteResumesWithoutOneNodeOfEachRoleAfterAllItsProcessesWereKilled() {
    cluster.getNodes(Site.A).forEach(node -> node.getProcess().crash());
    restartProcessBesideDeadNode(cluster.getNodes(NodeInfo.Role.CONTROL, Site.A));
    restartProcessBesideDeadNode(getStoreNodes(Site.A));

    assertWriteIsAcknowledged();
  }

  /** The first node stays dead, the second one is killed, and all but the first run afterwards. */
  private void restartProcessBesideDeadNode(List<SimNode> nodes) {
    nodes.getFirst().losePower();
    nodes.get(1).getProcess().crash();
    nodes.subList(1, nodes.size()).forEach(node -> cluster.restartNode(node, false));
    runMillis(2000);
  }

  @Test
  @ExpectedFailure("a write is acknowledged within 2 s")
  void shardServesWithOneDeadAndOneRebootedReplica() {
    List<SimNode> nodes = getStoreNodes(Site.A).subList(0, 2);
    nodes.forEach(SimNode::losePower);
    cluster.restartNode(nodes.getFirst());
    runMillis(5000);

    assertWriteIsAcknowledged();
  }

  @Test
  @ExpectedFailure("the control leader")
  void controlLogRunsWithOneDeadAndOneRebootedVoter() {
    List<SimNode> nodes = cluster.getNodes(NodeInfo.Role.CONTROL, Site.A).subList(0, 2);

    nodes.forEach(SimNode::losePower);
    cluster.restartNode(nodes.getFirst());
    runMillis(5000);

    assertThat(cluster.findLeader(Group.CONTROL)).as("the control leader").isNotNull();
  }

  @Test
  void linkCutAtTheDecisionOnlyDelaysAWrite() {
    decideAt = DecisionSite.SOURCE;
    submitAdvance(Phase.SITE_CUTOVER);
    waitUntil(() -> getEpoch().primarySite() == Site.B);
    network.setSiteLinkCut(true);

    assertWriteWaitsForTheRepair();
  }

  @Test
  void lossOfTheControlMajorityDuringASealOnlyDelaysAWrite() {
    decideAt = DecisionSite.SOURCE;
    sealSource();
    cluster.getNodes(NodeInfo.Role.CONTROL, Site.A).subList(0, 2).forEach(SimNode::losePower);

    assertWriteWaitsForTheRepair();
  }

  @Test
  void linkCutDuringADelegatedDrainOnlyDelaysAWrite() {
    decideAt = DecisionSite.TARGET;
    sealSource();
    runMillis(2);
    network.setSiteLinkCut(true);

    assertWriteWaitsForTheRepair();
  }

  @Test
  void lossOfTheDecidersMajorityDuringASealOnlyDelaysAWrite() {
    decideAt = DecisionSite.TARGET;
    sealSource();
    listControlNodes(Site.B).subList(0, 2).forEach(SimNode::losePower);

    assertWriteWaitsForTheRepair();
  }

  @Test
  void stallOfTheTargetAtTheDecisionOnlyDelaysAWrite() {
    submitAdvance(Phase.SITE_CUTOVER);
    waitUntil(() -> getEpoch().primarySite() == Site.B);
    getStoreNodes(Site.B).forEach(node -> node.getProcess().pause());

    assertWriteWaitsForTheRepair();
  }

  private void sealSource() {
    submitAdvance(Phase.SITE_CUTOVER);
    waitUntil(() -> getShardEpoch(Site.A, 0).sealed());
  }

  private void assertWriteIsAcknowledged() {
    assertThat(writeForTwoSeconds().getNow(null))
        .as("a write is acknowledged within 2 s")
        .isInstanceOf(Result.Written.class);
  }

  private void assertWriteWaitsForTheRepair() {
    CompletableFuture<Result> write = writeForTwoSeconds();
    assertThat(write).isNotDone();

    repairFaults();

    awaitResult(write, Result.Written.class);
  }

  private CompletableFuture<Result> writeForTwoSeconds() {
    CompletableFuture<Result> write =
        startWrite(
            harness.startClient(getEpoch().primarySite()), createPut(findKey(0), "status", "new"));
    runMillis(2000);
    return write;
  }
}
