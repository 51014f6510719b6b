package io.twoshape.raft;

import static io.twoshape.raft.RaftTestCluster.SETTLE_TIME;
import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.runtime.Protocol;
import io.twoshape.simruntime.MessageFilter;
import io.twoshape.simruntime.SimDisk;
import io.twoshape.simruntime.SimProcess;
import io.twoshape.simruntime.SimWorld;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicationTest {
  private static final int RETAINED_SEGMENT_COUNT = 4;
  private static final RaftSettings SMALL_LOG =
      RaftSettings.DEFAULTS.withLogSize(1024, RETAINED_SEGMENT_COUNT).withArchiveBytesMax(0);

  @Test
  void commandCommitsOnlyAfterFsyncOnAMajority() {
    RaftTestCluster cluster = RaftTestCluster.startGroup(3);
    cluster
        .nodes
        .subList(0, 2)
        .forEach(node -> node.process.getLoop().holdPool(EventLoop.Pool.LOG));
    cluster.getReplica(1).propose(10);
    cluster.world.runFor(SETTLE_TIME);
    assertThat(cluster.getHistory(0).getCommandCount()).isZero();

    cluster.getNode(2).process.getLoop().releasePool(EventLoop.Pool.LOG);

    cluster.runUntil(() -> cluster.getHistory(0).getCommandCount() == 1);
  }

  /** Figure 8 of the Raft paper. */
  @Test
  void entryOfAnEarlierTermIsNotCommittedByCountingReplicas() {
    RaftTestCluster cluster = RaftTestCluster.startGroup(3);
    MessageFilter noOps =
        cluster.network.drop(RaftTestCluster.matchEntry(entry -> entry.command().length == 0));
    cluster.network.isolate(1);
    cluster.getReplica(1).propose(1 << 20); // It fills a frame, so it travels without a no-op.
    cluster.runUntil(() -> cluster.getStatus(2).leaderId() == 2);
    cluster.network.heal();
    cluster.network.isolate(2);
    cluster.world.runFor(SETTLE_TIME);
    assertThat(cluster.getStatus(3).leaderId()).isEqualTo(1);

    cluster.getNode(1).process.crash();
    cluster.network.heal();
    noOps.remove();
    cluster.commitCommands(1);

    assertThat(cluster.getReplica(1).getCommandCount()).isZero();
    assertThat(cluster.getReplica(2).getCommandCount()).isEqualTo(1);
  }

  @Test
  void nodeWithNoGroupWritesNothing() {
    SimWorld world = new SimWorld(1);
    SimProcess process = world.startNode(1, Site.A);
    SimDisk disk = world.createDisk();
    MultiRaft.open(1, SMALL_LOG, process.getLoop(), process.getNetwork(), disk);

    world.runFor(SETTLE_TIME);

    assertThat(disk.listFiles()).isEmpty();
  }

  @Test
  void failedFsyncStopsTheNode() {
    RaftTestCluster cluster = RaftTestCluster.startGroup(3);
    cluster.getNode(2).disk.failNextSync();

    cluster.commitCommands(3);

    assertThat(cluster.getNode(2).process.isAlive()).isFalse();
  }

  @Test
  void uncommittedBacklogIsReportedAsOverloadUntilItDrains() {
    RaftTestCluster cluster = RaftTestCluster.startGroup(3);
    List<TestNode> followers = cluster.nodes.subList(1, 3);
    followers.forEach(node -> node.process.getLoop().holdPool(EventLoop.Pool.LOG));
    for (int i = 0; i < 5; i++) {
      cluster.getReplica(1).propose(8 << 20);
    }
    cluster.world.runFor(SETTLE_TIME);
    assertThat(cluster.getNode(1).host.isOverloaded()).isTrue();

    followers.forEach(node -> node.process.getLoop().releasePool(EventLoop.Pool.LOG));
    cluster.world.runFor(SETTLE_TIME);

    assertThat(cluster.getNode(1).host.isOverloaded()).isFalse();
    assertThat(cluster.getReplica(3).getCommandCount()).isEqualTo(5);
  }

  @Test
  void followerCatchesUpFromTheRetainedLog() {
    assertThat(catchUpAfterOutage(15).installedSnapshotCount).isZero();
  }

  @Test
  void followerBehindTheRetainedLogGetsOneSnapshot() {
    assertThat(catchUpAfterOutage(1000).installedSnapshotCount).isEqualTo(1);
  }

  private static HashStateMachine catchUpAfterOutage(int missedCommandCount) {
    RaftTestCluster cluster = new RaftTestCluster(1, SMALL_LOG, 3, 1).bootstrap(3);
    cluster.getNode(3).process.crash();
    commitAndExpectBoundedLog(cluster, missedCommandCount);

    cluster.getNode(3).start();
    cluster.awaitConvergence();
    return cluster.getReplica(3);
  }

  @Test
  void groupWithoutQuorumDoesNotPinTheSharedLog() {
    RaftTestCluster cluster = new RaftTestCluster(1, SMALL_LOG, 5, 2).bootstrap(3);
    cluster.targets.put(1, new RaftTestCluster.Target(RaftTestCluster.createVoters(1, 4, 5), 1));
    cluster.awaitConvergence();
    cluster.nodes.subList(3, 5).forEach(node -> node.process.crash());
    cluster.getNode(1).replicas.get(1).propose(10);
    commitAndExpectBoundedLog(cluster, 1000);

    cluster.nodes.forEach(node -> node.restartOn(node.disk));
    cluster.awaitConvergence();

    assertThat(cluster.getHistory(1).getCommandCount()).as("relocated commands").isEqualTo(1);
  }

  @Test
  void followerThatAwaitsASnapshotDoesNotPinTheSharedLog() {
    RaftSettings settings =
        new RaftSettings(
            SMALL_LOG.heartbeatInterval(),
            SMALL_LOG.electionTimeout(),
            1024,
            RETAINED_SEGMENT_COUNT,
            0,
            1024,
            false);
    RaftTestCluster cluster = new RaftTestCluster(1, settings, 3, 2).bootstrap(3);
    MessageFilter snapshots =
        cluster.network.drop(
            envelope -> envelope.protocol().trafficClass() == Protocol.TrafficClass.BULK);
    cluster.commitCommands(20);
    cluster.awaitConvergence();
    cluster.getReplica(3).refuseNextCommand = true;

    for (int i = 0; i < 1000; i++) {
      cluster.findLeader(1).orElseThrow().propose(100);
      cluster.commitCommands(1);
      cluster.world.runFor(Duration.ofMillis(10));
      assertThat(cluster.getNode(3).listSegmentFiles()).hasSizeLessThan(4 * RETAINED_SEGMENT_COUNT);
    }

    snapshots.remove();
    cluster.awaitConvergence();
  }

  private static void commitAndExpectBoundedLog(RaftTestCluster cluster, int commandCount) {
    cluster.commitCommands(commandCount);
    cluster.world.runFor(SETTLE_TIME);
    assertThat(cluster.getNode(1).listSegmentFiles())
        .hasSizeLessThanOrEqualTo(RETAINED_SEGMENT_COUNT + 1);
  }

  @Test
  void leaderThatRequiresASnapshotHandsOverAndInstallsOne() {
    RaftTestCluster cluster = RaftTestCluster.startGroup(3);
    HashStateMachine replica = cluster.getReplica(1);
    replica.refuseNextCommand = true;

    replica.propose(10);
    cluster.awaitConvergence();

    assertThat(replica.installedSnapshotCount).isEqualTo(1);
    assertThat(replica.getCommandCount()).isEqualTo(1);
  }

  @Test
  void leaderThatRequiresASnapshotHandsOverEvenIfItCannotCommit() {
    RaftTestCluster cluster = new RaftTestCluster(1, SMALL_LOG, 5, 1).bootstrap(5);
    MessageFilter entries =
        cluster.network.drop(
            RaftTestCluster.matchEntry(_ -> true)
                .or(envelope -> envelope.protocol().trafficClass() == Protocol.TrafficClass.BULK)
                .and(envelope -> envelope.to() > 3));
    commitAndExpectBoundedLog(cluster, 200);
    HashStateMachine replica = cluster.getReplica(1);
    replica.refuseNextCommand = true;
    replica.propose(10);
    cluster.runUntil(() -> replica.awaitingSnapshot);

    cluster.getNode(3).process.crash();
    replica.propose(10);
    cluster.runUntil(() -> !replica.leading);
    entries.remove();
    cluster.world.runFor(SETTLE_TIME);

    assertThat(replica.getCommandCount()).isEqualTo(202);
  }

  @Test
  void checkpointRequestedDuringACheckpointRunsAfterIt() {
    RaftTestCluster cluster = RaftTestCluster.startGroup(1);
    HashStateMachine replica = cluster.getReplica(1);
    replica.group.requestCheckpoint();
    cluster.runUntil(() -> replica.checkpointCount == 1);

    replica.group.requestCheckpoint();
    cluster.world.runFor(SETTLE_TIME);

    assertThat(replica.checkpointCount).isEqualTo(2);
  }

  @Test
  void restartUnderALightLoadAppliesNoOldCommandAgain() {
    RaftTestCluster cluster = RaftTestCluster.startGroup(3);
    cluster.commitCommands(3);
    cluster.world.runFor(Duration.ofMinutes(1));
    assertThat(cluster.getReplica(2).checkpointCount).isEqualTo(1);

    cluster.getNode(2).restartOn(cluster.getNode(2).disk);

    assertThat(cluster.getReplica(2).getCommandCount()).isEqualTo(3);
  }

  @Test
  void emptyNodeReceivesFourSnapshotsAtATime() {
    RaftTestCluster cluster = new RaftTestCluster(1, SMALL_LOG, 3, 10).bootstrap(3);
    cluster.targets.replaceAll(
        (groupId, target) -> new RaftTestCluster.Target(target.membership(), 1 + groupId % 2));
    cluster.awaitConvergence();
    for (int round = 0; round < 20; round++) {
      cluster.targets.keySet().forEach(id -> cluster.findLeader(id).orElseThrow().propose(100));
      cluster.world.runFor(Duration.ofMillis(100));
    }

    TestNode node = cluster.getNode(3);
    node.restartOn(cluster.world.createDisk());
    node.process.getLoop().holdPool(EventLoop.Pool.STORAGE);
    cluster.world.runFor(SETTLE_TIME);
    assertThat(node.replicas.values()).filteredOn(replica -> replica.installing).hasSize(4);

    node.process.getLoop().releasePool(EventLoop.Pool.STORAGE);
    cluster.awaitConvergence();
    assertThat(node.replicas.values()).allMatch(replica -> replica.installedSnapshotCount > 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void groupIsLostOnlyIfNoVoterCanApplyACommand(int refusingCount) {
    RaftTestCluster cluster = RaftTestCluster.startGroup(3);
    for (int nodeId = 1; nodeId <= refusingCount; nodeId++) {
      cluster.getReplica(nodeId).refuseNextCommand = true;
    }
    cluster.getReplica(1).propose(10);

    boolean lost = cluster.world.tryRunUntil(() -> cluster.getStatus(1).lost(), SETTLE_TIME);
    assertThat(lost).isEqualTo(refusingCount == 3);
  }
}
