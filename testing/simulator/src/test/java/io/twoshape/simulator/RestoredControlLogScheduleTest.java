package io.twoshape.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.simruntime.SimDisk;
import io.twoshape.simruntime.SimWorld;
import io.twoshape.simulator.cluster.Group;
import io.twoshape.simulator.cluster.SimCluster;
import io.twoshape.simulator.cluster.SimNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** All control voters return on a backup, while the learners hold later entries. */
class RestoredControlLogScheduleTest {

  /** Enough to make each control node write a checkpoint and compact its log. */
  private static final int CHECKPOINT_COMMAND_COUNT = 1000;

  private final SimWorld world = new SimWorld(1);
  private final Harness harness = new Harness(world, ScriptedCluster.SETTINGS);
  private final SimCluster cluster = harness.cluster;
  private final List<SimNode> learners = cluster.getNodes(NodeInfo.Role.CONTROL, Site.B);
  private Duration clockOffset = Duration.ZERO;

  @ParameterizedTest
  @CsvSource({"2, 8", "8, 2"})
  void learnerReplacesDiscardedEntries(int discardedCount, int laterCount) {
    restoreVoters(discardedCount, laterCount);

    assertLearnersFollowLeader();
  }

  @Test
  void emptiedLearnerFollowsTheRestoredLog() {
    restoreVoters(CHECKPOINT_COMMAND_COUNT, 2);
    learners.forEach(SimNode::reprovision);

    assertLearnersFollowLeader();
  }

  @Test
  void learnerReplacesADiscardedCheckpoint() {
    restoreVoters(CHECKPOINT_COMMAND_COUNT, 2);

    assertLearnersFollowLeader();
  }

  @ParameterizedTest
  @CsvSource({"2, 8", "8, 2"})
  void learnerReplacesDiscardedEntriesOfTheSameTerm(int discardedCount, int laterCount) {
    clockOffset = Duration.ofDays(-10_000);
    restoreVoters(discardedCount, laterCount);

    assertLearnersFollowLeader();
  }

  @Test
  void restoredControlLogAdoptsALaterMembership() {
    restoreControlNodesAfterReplacements(1);

    assertRunningStoreNodesServe();
    replaceFirstStoreNode();
  }

  @Test
  void restoredControlLogAdoptsAMembershipOfOnlyLaterNodes() {
    restoreControlNodesAfterReplacements(cluster.getNodes(NodeInfo.Role.STORE, Site.A).size());

    assertRunningStoreNodesServe();
  }

  @Test
  void restoredControlLogAdoptsLaterNodesAfterTheirRestart() {
    restoreControlNodesAfterReplacements(cluster.getNodes(NodeInfo.Role.STORE, Site.A).size());

    cluster.getNodes(NodeInfo.Role.STORE, Site.A).forEach(SimNode::losePower);
    cluster.getNodes(NodeInfo.Role.STORE, Site.A).forEach(cluster::restartNode);
    world.runFor(Duration.ofSeconds(10));

    assertRunningStoreNodesServe();
  }

  @Test
  void standbyWithAHigherMapVersionTakesTheMembershipOfARestoredPrimary() {
    Runnable restore = backUpPrimarySite();
    for (int index = 0; index < 5; index++) {
      SimNode added = cluster.startNewNode(NodeInfo.Role.STORE, Site.A);
      harness.runCommand(new Command.AddNode(added.getInfo()));
      harness.runCommand(new Command.RemoveNode(added.getId()));
      cluster.retireNode(added);
    }
    restore.run();
    replaceFirstStoreNode();

    cluster.getNodes(Site.B).forEach(cluster::restartNode);
    world.runFor(Duration.ofSeconds(10));

    assertRunningStoreNodesServe();
    assertThat(
            cluster.getNodes(NodeInfo.Role.STORE).stream()
                .map(node -> node.findStore().getShardMap())
                .distinct())
        .hasSize(1);
  }

  @Test
  void restoredPrimaryKeepsItsNodesIfTheirSuccessorsAreLost() {
    Runnable restore = backUpPrimarySite();
    List<SimNode> successors = new ArrayList<>();
    for (SimNode replaced : cluster.getNodes(NodeInfo.Role.STORE, Site.A).subList(0, 2)) {
      successors.add(cluster.startNewNode(NodeInfo.Role.STORE, Site.A));
      harness.runCommand(new Command.AddNode(successors.getLast().getInfo()));
      harness.runCommand(new Command.DrainNode(replaced.getId()));
    }
    successors.forEach(cluster::retireNode);

    restore.run();
    cluster.getNodes(Site.B).forEach(cluster::restartNode);
    world.runFor(Duration.ofSeconds(10));

    assertRunningStoreNodesServe();
  }

  private void restoreControlNodesAfterReplacements(int replacedCount) {
    runCommands(1, 1);
    List<SimNode> controlNodes = cluster.getNodes(NodeInfo.Role.CONTROL);
    Map<SimNode, SimDisk> backup = cluster.copyDisks(controlNodes);
    Runnable restoreHistories = harness.raft.saveHistories(List.of(Group.CONTROL));
    for (int index = 0; index < replacedCount; index++) {
      replaceFirstStoreNode();
    }
    controlNodes.forEach(SimNode::losePower);
    world.runFor(Duration.ofSeconds(1));

    restoreHistories.run();
    cluster.restoreDisks(backup);
    world.runFor(Duration.ofSeconds(10));
  }

  /** Returns an action that stops every node, and starts site A on the backup. */
  private Runnable backUpPrimarySite() {
    runCommands(1, 1);
    Map<SimNode, SimDisk> backup = cluster.copyDisks(cluster.getNodes(Site.A));
    List<Runnable> restoreHistories =
        List.of(
            harness.raft.saveHistories(
                List.of(Group.CONTROL, new Group(Site.A, 0), new Group(Site.A, 1))),
            harness.changes.saveHistories());
    return () -> {
      world.runFor(Duration.ofSeconds(1));
      cluster.getNodes().forEach(SimNode::losePower);
      world.runFor(Duration.ofSeconds(1));
      restoreHistories.forEach(Runnable::run);
      cluster.restoreDisks(backup);
    };
  }

  private void assertRunningStoreNodesServe() {
    assertThat(
            cluster
                .findLeader(Group.CONTROL)
                .findControl()
                .getMembership()
                .getServingNodeIds(NodeInfo.Role.STORE, Site.A))
        .as("serving store nodes of site A")
        .containsExactlyInAnyOrderElementsOf(
            cluster.getNodes(NodeInfo.Role.STORE, Site.A).stream().map(SimNode::getId).toList());
  }

  private void replaceFirstStoreNode() {
    SimNode replaced = cluster.getNodes(NodeInfo.Role.STORE, Site.A).getFirst();
    harness.runCommand(
        new Command.AddNode(cluster.startNewNode(NodeInfo.Role.STORE, Site.A).getInfo()));
    harness.runCommand(new Command.RemoveNode(replaced.getId()));
    cluster.retireNode(replaced);
    world.runFor(Duration.ofSeconds(1));
  }

  private void restoreVoters(int discardedCount, int laterCount) {
    runCommands(1, 1);
    List<SimNode> voters = cluster.getNodes(NodeInfo.Role.CONTROL, Site.A);
    voters.forEach(SimNode::losePower);
    Map<SimNode, SimDisk> backup = cluster.copyDisks(voters);
    Runnable restoreHistories = harness.raft.saveHistories(List.of(Group.CONTROL));
    voters.forEach(cluster::restartNode);
    voters.forEach(node -> node.getProcess().getLoop().jumpWallClock(clockOffset));
    runCommands(discardedCount, 7);
    cluster.getNodes(NodeInfo.Role.CONTROL).forEach(SimNode::losePower);
    world.runFor(Duration.ofSeconds(1));

    restoreHistories.run();
    cluster.restoreDisks(backup);
    voters.forEach(node -> node.getProcess().getLoop().jumpWallClock(clockOffset));
    runCommands(laterCount, 9000);
  }

  private void runCommands(int commandCount, long rowsPerSecond) {
    for (int index = 0; index < commandCount; index++) {
      harness.runCommand(new Command.Throttle(rowsPerSecond));
    }
    world.runFor(Duration.ofSeconds(1));
  }

  private void startLearners() {
    learners.forEach(cluster::restartNode);
    world.runFor(Duration.ofSeconds(10));
  }

  private void assertLearnersFollowLeader() {
    assertThatCode(this::startLearners).doesNotThrowAnyException();
    for (SimNode learner : learners) {
      assertThat(learner.findControl().getHistory())
          .isEqualTo(cluster.findLeader(Group.CONTROL).findControl().getHistory());
    }
  }
}
