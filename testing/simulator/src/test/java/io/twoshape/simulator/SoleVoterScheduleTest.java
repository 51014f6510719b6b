package io.twoshape.simulator;

import static io.twoshape.simulator.ScriptedCluster.SETTINGS;
import static io.twoshape.simulator.ScriptedCluster.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.expectedfailure.ExpectedFailure;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.simruntime.SimWorld;
import io.twoshape.simulator.cluster.ClusterSettings;
import io.twoshape.simulator.cluster.Group;
import io.twoshape.simulator.cluster.SimCluster;
import io.twoshape.simulator.cluster.SimNode;
import io.twoshape.simulator.workload.Shipments;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each site has one control node, so only the learner can tell that the voter's disk is old. */
class SoleVoterScheduleTest {
  private final SimWorld world = new SimWorld(1);
  private final Harness harness =
      new Harness(
          world,
          new ClusterSettings(
              2,
              3,
              3,
              1,
              SETTINGS.siteRoundTrip(),
              SETTINGS.offloadLatencyMax(),
              SETTINGS.raft(),
              SETTINGS.store(),
              SETTINGS.control(),
              false));
  private final SimCluster cluster = harness.cluster;
  private final List<SimNode> controlNodes = cluster.getNodes(NodeInfo.Role.CONTROL);

  @BeforeEach
  void reachReadFlip() {
    writeStatus("old");
    harness.runCommand(Shipments.createStart(0));
    harness.runCommand(new Command.Advance(Phase.READ_FLIP, true));
    runSeconds(2);
  }

  @Test
  void emptyingTheStandbyAcceptsTheLossOfARestoredSite() {
    var backup = cluster.copyDisks(cluster.getNodes(Site.A));
    List<Runnable> restoreHistories =
        List.of(
            harness.raft.saveHistories(
                List.of(Group.CONTROL, new Group(Site.A, 0), new Group(Site.A, 1))),
            harness.changes.saveHistories());
    writeStatus("new");
    harness.runCommand(new Command.Throttle(7));
    runSeconds(1);
    restoreHistories.forEach(Runnable::run);
    cluster.restoreDisks(backup);
    runSeconds(10);
    assertThat(cluster.findLeader(Group.CONTROL)).isNull();

    cluster.getNodes(Site.B).forEach(node -> node.replaceDisk(world.createDisk()));
    cluster.getNodes().forEach(cluster::restartNode);

    harness.runCommand(new Command.Advance(Phase.SITE_CUTOVER, true));
    assertStatus("old");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void controlVoterOnAnOldDiskWaitsAndContinuesOnTheFilesOfItsLearner(boolean learnerRestarts) {
    SimNode voter = controlNodes.getFirst();
    var backup = cluster.copyDisks(List.of(voter));
    harness.runCommand(new Command.Rollback(Phase.DUAL_SHAPE, true));
    runSeconds(1);
    if (learnerRestarts) {
      controlNodes.getLast().losePower();
      cluster.restartNode(controlNodes.getLast());
    }

    cluster.restoreDisks(backup);
    runSeconds(10);

    assertThat(cluster.findLeader(Group.CONTROL)).isNull();
    assertThat(voter.findControl().findRecoveryReason().orElseThrow())
        .contains("nodes [%d] have a later state".formatted(controlNodes.getLast().getId()));
    voter.replaceDisk(controlNodes.getLast().getDisk().copy());
    finishMigration();
  }

  /** No running node knows that the restored control log lacks an epoch. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void controlVoterOnAnOldDiskCommitsNoEpochWhileTheShardsAreSilent(boolean rollsBack) {
    SimNode voter = controlNodes.getFirst();
    var backup = cluster.copyDisks(List.of(voter));
    long restoredEpoch = harness.epochs.getLatest().number();
    Runnable restoreHistory = harness.raft.saveHistories(List.of(Group.CONTROL));
    harness.runCommand(new Command.Rollback(Phase.DUAL_SHAPE, true));
    cluster.getNodes().forEach(SimNode::losePower);
    runSeconds(1);
    restoreHistory.run();
    cluster.restoreDisks(backup);
    runSeconds(5);

    harness.submitCommand(
        rollsBack
            ? new Command.Rollback(Phase.BASELINE, true)
            : new Command.Advance(Phase.SITE_CUTOVER, true));
    runSeconds(20);

    assertThat(voter.findControl().getEpoch().number()).isEqualTo(restoredEpoch);
  }

  @Test
  @ExpectedFailure("the restored control node forgets the command")
  void controlVoterOnAnOldDiskKeepsACommandWhileItsLearnerIsDown() {
    SimNode voter = controlNodes.getFirst();
    var backup = cluster.copyDisks(List.of(voter));
    Runnable restoreHistory = harness.raft.saveHistories(List.of(Group.CONTROL));
    harness.runCommand(new Command.Pause());
    var history = List.copyOf(voter.findControl().getHistory());
    controlNodes.forEach(SimNode::losePower);
    runSeconds(1);

    restoreHistory.run();
    cluster.restoreDisks(backup);
    runSeconds(10);

    assertThat(
            cluster.findLeader(Group.CONTROL) == null
                || voter.findControl().getHistory().containsAll(history))
        .as("the restored control node forgets the command")
        .isTrue();
  }

  @Test
  void intactDisksResumeAlsoWithoutTheOtherSite() {
    writeStatus("new");
    cluster.getNodes().forEach(SimNode::losePower);

    cluster.getNodes(Site.A).forEach(cluster::restartNode);
    harness.confirmPrimary(Site.A);

    assertStatus("new");
    finishMigration();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20, 40, 80, 400})
  void intactDisksResumeAfterAPowerLossInACutover(int delayMillis) {
    harness.submitCommand(new Command.Advance(Phase.SITE_CUTOVER, true));
    harness.waitUntil(() -> harness.epochs.getLatest().sealed(), () -> "no seal");
    world.runFor(Duration.ofMillis(delayMillis));

    cluster.getNodes().forEach(SimNode::losePower);

    finishMigration();
  }

  private void assertStatus(String expected) {
    assertThat(harness.scanTable("v1").getFirst().columns().get("status")).isEqualTo(expected);
  }

  private void finishMigration() {
    cluster.getNodes().forEach(cluster::restartNode);
    harness.finishMigrations(1);
    harness.checkFinalState();
  }

  private void writeStatus(String status) {
    harness.loadRows(
        List.of(
            createPut(ScriptedCluster.findKey(0), "status", status),
            createPut(ScriptedCluster.findKey(1), "status", status)));
    runSeconds(1);
  }

  private void runSeconds(int seconds) {
    world.runFor(Duration.ofSeconds(seconds));
  }
}
