package io.twoshape.orchestrator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.orchestrator.api.CommandRequest;
import org.junit.jupiter.api.Test;

/** An added control node joins although its site's running nodes are no majority without it. */
class ControlNodeReplacementTest {
  private final ControlCluster cluster = new ControlCluster(5);

  @Test
  void soleVoterIsJoinedAndReplaced() {
    keepOneVoter();
    cluster.addMember(addNode(7), false);
    cluster.awaitVoters(1, 7);
    cluster.runCommand(new Command.RemoveNode(1));
    cluster.awaitVoters(7);
    cluster.members.getFirst().process.crash();
    cluster.restartMember(cluster.members.getLast());
    cluster.migrateTo(Phase.SITE_CUTOVER);
  }

  @Test
  void removalOfTheSoleVoterWaitsForItsReplacementToStart() {
    keepOneVoter();
    NodeInfo replacement = addNode(7);
    CommandRequest removal = cluster.startCommand(new Command.RemoveNode(1));
    cluster.runForSeconds(3);
    cluster.restartMember(cluster.members.getFirst());
    cluster.awaitVoters(1);
    cluster.addMember(replacement, false);
    cluster.assertDone(removal);
    cluster.awaitVoters(7);
  }

  @Test
  void nodesThatNeverStartGetNoVoteAndCanBeRemoved() {
    keepOneVoter();
    addNode(7);
    addNode(8);
    cluster.runForSeconds(3);
    cluster.runCommand(new Command.RemoveNode(7));
    cluster.awaitVoters(1);
    assertThat(cluster.getLeader().node.getGroupStatus().membership().learners())
        .containsExactlyInAnyOrder(4, 5, 6, 8);
  }

  @Test
  void replacementJoinsBeforeTheFailedVoterIsRemoved() {
    cluster.members.get(2).process.crash();
    cluster.runForSeconds(3);
    cluster.addMember(addNode(7), false);
    cluster.awaitVoters(1, 2, 3, 7);
    cluster.runCommand(new Command.RemoveNode(3));
    cluster.awaitVoters(1, 2, 7);
  }

  private void keepOneVoter() {
    cluster.runCommand(new Command.RemoveNode(3));
    cluster.runCommand(new Command.RemoveNode(2));
    cluster.awaitVoters(1);
  }

  private NodeInfo addNode(int id) {
    NodeInfo node = ControlCluster.createNode(id, NodeInfo.Role.CONTROL, Site.A);
    cluster.runCommand(new Command.AddNode(node));
    return node;
  }
}
