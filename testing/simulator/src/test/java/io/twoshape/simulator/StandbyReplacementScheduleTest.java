package io.twoshape.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.simruntime.MessageFilter;
import io.twoshape.simulator.cluster.Group;
import io.twoshape.simulator.cluster.SimNode;
import io.twoshape.simulator.workload.Submission;
import io.twoshape.store.replication.StreamChannel;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The machines of a group that has no quorum can be replaced at the standby, and only there. */
class StandbyReplacementScheduleTest extends ScriptedCluster {
  private static final String KEY = findKey(0);

  /** With one lost machine, the restart of the others stops the group. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void rollbackReachesAStandbyWhoseMachinesWereReplaced(int lostCount) {
    advanceTo(Phase.SITE_CUTOVER);
    List<SimNode> lostNodes = getStoreNodes(Site.A).subList(0, lostCount);
    lostNodes.forEach(cluster::retireNode);
    getStoreNodes(Site.A).forEach(SimNode::losePower);
    getStoreNodes(Site.A).forEach(cluster::restartNode);
    writeRow(createPut(KEY, "status", "after the loss"));

    lostNodes.forEach(_ -> addStoreNode(Site.A));
    lostNodes.forEach(node -> harness.runCommand(new Command.RemoveNode(node.getId())));

    rollBackTo(Phase.READ_FLIP);
    assertThat(readRow("v1", KEY).columns().get("status")).isEqualTo("after the loss");
  }

  /** With {@code reportLost}, the first new incarnation has only one founder. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void standbyIsRecreatedWhileOneOfItsNodesIsDown(boolean reportLost) {
    advanceTo(Phase.READ_FLIP);
    List<SimNode> nodes = getStoreNodes(Site.B);
    MessageFilter reports =
        network.drop(
            envelope ->
                reportLost
                    && envelope.from() == nodes.getLast().getId()
                    && envelope.decodeMessage() instanceof StreamChannel.Frame);
    nodes.forEach(SimNode::reprovision);
    nodes.subList(1, 3).forEach(cluster::restartNode);
    runMillis(4000);
    reports.remove();

    advanceTo(Phase.SITE_CUTOVER);

    assertThat(waitForLeader(Site.B, 0).findReplica(0).group().getIncarnation())
        .isEqualTo(reportLost ? 2 : 1);
    cluster.restartNode(nodes.getFirst());
  }

  @Test
  void primaryWithoutAQuorumWaitsForItsMachines() {
    advanceTo(Phase.READ_FLIP);
    List<SimNode> stoppedNodes = getStoreNodes(Site.A).subList(0, 2);
    stoppedNodes.forEach(SimNode::losePower);
    runMillis(2000);
    stoppedNodes.forEach(_ -> addStoreNode(Site.A));

    Submission removal =
        harness.submitCommand(new Command.RemoveNode(stoppedNodes.getFirst().getId()));
    runMillis(20_000);

    assertThat(removal.isFinished()).isFalse();
    assertThat(cluster.findLeader(new Group(Site.A, 0))).isNull();
    stoppedNodes.forEach(cluster::restartNode);
    harness.awaitSuccess(removal);
    cluster.retireNode(stoppedNodes.getFirst());
  }

  private void addStoreNode(Site site) {
    harness.runCommand(
        new Command.AddNode(cluster.startNewNode(NodeInfo.Role.STORE, site).getInfo()));
  }
}
