package io.twoshape.raft;

import static io.twoshape.raft.RaftTestCluster.SETTLE_TIME;
import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.runtime.EventLoop;
import io.twoshape.simruntime.SimBootMemory;
import io.twoshape.simruntime.SimDisk;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 1 leads and then dies. Node 2 restarts, and may resume with node 3 only if that is safe. */
class BootRecordTest {
  private RaftTestCluster cluster = RaftTestCluster.startGroup(3);

  @Test
  void restartedProcessResumesBesideADeadReplica() {
    commitWithoutNode3(1);
    cluster.getNode(1).process.crash();

    for (int restartIndex = 0; restartIndex < 3; restartIndex++) {
      restartNode2(cluster.getNode(2).disk);
      assertThat(cluster.runUntil(() -> cluster.findLeader(0).isPresent()))
          .isLessThan(cluster.settings.electionTimeout().multipliedBy(3));
      cluster.commitCommands(1);
    }
    assertThat(cluster.awaitLeader().getCommandCount()).isEqualTo(4);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void majorityResumesAfterAllProcessesWereKilled(int voterCount) {
    cluster = RaftTestCluster.startGroup(voterCount);
    cluster.commitCommands(3);
    cluster.nodes.forEach(node -> node.process.crash());

    cluster
        .nodes
        .subList(voterCount / 2, voterCount)
        .forEach(node -> node.restartProcessOn(node.disk));

    cluster.commitCommands(1);
    assertThat(cluster.awaitLeader().getCommandCount()).isEqualTo(4);
  }

  @Test
  void processThatIsKilledBeforeItsAdmissionPassesTheRecordOn() {
    cluster.getNode(1).process.crash();
    cluster.network.isolate(2);
    restartNode2(cluster.getNode(2).disk);
    cluster.world.runFor(SETTLE_TIME);

    cluster.network.heal();
    restartNode2(cluster.getNode(2).disk);

    cluster.commitCommands(1);
    assertThat(cluster.getStatus(2).recovering()).isFalse();
  }

  @Test
  void rebootedMachineWaits() {
    cluster.getNode(1).process.crash();
    cluster.getNode(2).restartOn(cluster.getNode(2).disk);

    assertNode2AwaitsNode1();
  }

  @Test
  void oldDiskWaitsAlsoAfterASecondRestart() {
    SimDisk oldDisk = cluster.getNode(2).disk.copy();
    commitWithoutNode3(1);
    cluster.getNode(1).process.crash();

    restartNode2(oldDisk);
    cluster.world.runFor(SETTLE_TIME);
    restartNode2(oldDisk);

    assertNode2AwaitsNode1();
  }

  @Test
  void diskThatLacksOnlyASyncedHardStateWaits() {
    cluster.world.runFor(SETTLE_TIME);
    SimDisk oldDisk = cluster.getNode(2).disk.copy();
    cluster.getNode(2).host.probeDisk();
    cluster.world.runFor(SETTLE_TIME);
    cluster.getNode(1).process.crashSilently();

    restartNode2(oldDisk);

    assertNode2AwaitsNode1();
  }

  @Test
  void diskThatLacksAnAcknowledgedTermAdoptsItFromTheRecord() {
    cluster.getNode(2).process.getLoop().holdPool(EventLoop.Pool.LOG);
    long term = cluster.getStatus(2).term();
    cluster.setTarget(RaftTestCluster.createVoters(1, 2, 3), 3);
    cluster.runUntil(() -> cluster.getStatus(2).term() > term);
    long acknowledgedTerm = cluster.getStatus(2).term();
    cluster.getNode(1).process.crashSilently();

    restartNode2(cluster.getNode(2).disk);

    assertThat(cluster.getStatus(2).term()).isEqualTo(acknowledgedTerm);
    cluster.commitCommands(1);
  }

  /** Two followers exchange no Raft message after their recovery. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void peerThatRebootedDuringAnEarlierRestartConfirmsTheRecord(boolean linkBreaks) {
    TestNode node = cluster.getNode(2);
    node.process.crashSilently();
    cluster.getNode(3).restartOn(cluster.getNode(3).disk);
    cluster.world.runFor(SETTLE_TIME);
    // Node 3 recovers first, so it hears only the unconfirmed lineage of node 2.
    cluster.network.partition(List.of(1), List.of(2));
    restartNode2(node.disk);
    cluster.runUntil(cluster.getNode(3)::isRecovered);
    cluster.world.runFor(SETTLE_TIME);
    assertThat(node.isRecovered()).isFalse();
    cluster.network.heal();
    if (linkBreaks) {
      cluster.network.partition(List.of(2), List.of(3));
    }
    cluster.world.runFor(SETTLE_TIME);
    cluster.network.heal();
    cluster.world.runFor(SETTLE_TIME);
    cluster.getNode(1).process.crashSilently();

    restartNode2(node.disk);

    cluster.commitCommands(1);
  }

  @Test
  void stateFilesOlderThanTheLogWait() {
    cluster = new RaftTestCluster(1, RaftSettings.DEFAULTS.withLogSize(256, 2), 3, 1).bootstrap(3);
    cluster.commitCommands(50);
    TestNode node = cluster.getNode(2);
    SimDisk mixedDisk = node.disk.copy();
    node.listSegmentFiles().forEach(mixedDisk::delete);
    cluster.commitCommands(50);
    cluster.world.runFor(SETTLE_TIME);
    cluster.getNode(1).process.crashSilently();
    node.listSegmentFiles().forEach(name -> mixedDisk.restoreFile(name, node.disk));

    restartNode2(mixedDisk);

    assertNode2AwaitsNode1();
  }

  /** No peer hears from the other process, so only the log reveals it. */
  @Test
  void diskThatAnotherProcessHasWrittenWaits() {
    TestNode node = cluster.getNode(2);
    SimBootMemory originalMemory = node.bootMemory;
    cluster.getNode(1).process.crashSilently();
    cluster.network.isolate(2);
    node.restartOn(node.disk);
    cluster.world.runFor(Duration.ofMillis(100));
    node.process.crashSilently();
    cluster.world.runFor(SETTLE_TIME);

    cluster.network.heal();
    node.bootMemory = originalMemory;
    restartNode2(node.disk);

    assertNode2AwaitsNode1();
  }

  /** The first machine's disk and record agree, so only node 3 can know that they are outdated. */
  @ParameterizedTest
  @ValueSource(strings = {"running", "restarted", "rebooted"})
  void nodeThatHasRunOnAnotherMachineWaits(String node3State) {
    TestNode node = cluster.getNode(2);
    TestNode witness = cluster.getNode(3);
    SimBootMemory originalMemory = node.bootMemory;
    SimDisk originalDisk = node.disk;
    node.restartOn(originalDisk.copy());
    cluster.awaitConvergence();
    commitWithoutNode3(1);
    cluster.getNode(1).process.crashSilently();
    node.process.crashSilently();
    if (node3State.equals("restarted")) {
      witness.restartProcessOn(witness.disk);
    } else if (node3State.equals("rebooted")) {
      witness.restartOn(witness.disk);
    }

    node.bootMemory = originalMemory;
    restartNode2(originalDisk);

    assertNode2AwaitsNode1();
  }

  /** Otherwise it could commit with node 1, and node 3 would still confirm its earlier record. */
  @Test
  void rebootedReplicaIsNotAdmittedUntilNode3HasHeardFromIt() {
    cluster.network.partition(List.of(2), List.of(3));
    cluster.getNode(2).restartOn(cluster.getNode(2).disk);
    cluster.world.runFor(SETTLE_TIME);
    assertThat(cluster.getStatus(2).recovering()).isTrue();

    cluster.network.heal();
    cluster.runUntil(() -> !cluster.getStatus(2).recovering());
  }

  private void commitWithoutNode3(int commandCount) {
    cluster.network.partition(List.of(1, 2), List.of(3));
    cluster.commitCommands(commandCount);
    cluster.getNode(1).process.pause();
    cluster.network.heal();
  }

  private void restartNode2(SimDisk disk) {
    cluster.getNode(2).restartProcessOn(disk);
  }

  private void assertNode2AwaitsNode1() {
    cluster.world.runFor(SETTLE_TIME);
    assertThat(cluster.getStatus(2).awaitedMembers()).containsExactly(1);
    assertThat(cluster.findLeader(0)).isEmpty();

    cluster.getNode(1).start();
    cluster.awaitConvergence();
  }
}
