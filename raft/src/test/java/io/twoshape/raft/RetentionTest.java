package io.twoshape.raft;

import static io.twoshape.raft.RaftTestCluster.SETTLE_TIME;
import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.driver.DiskStatus;
import io.twoshape.raft.consensus.FetchMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** The segments hold about 35 commands, so the rest of each outage is in archive files. */
class RetentionTest {
  private static final int SEGMENT_COUNT = 4;
  private static final int BUDGET_BYTES = 100_000;
  private static final RaftSettings SETTINGS =
      RaftSettings.DEFAULTS.withLogSize(1024, SEGMENT_COUNT).withArchiveBytesMax(BUDGET_BYTES);

  private RaftTestCluster cluster = new RaftTestCluster(1, SETTINGS, 3, 1);

  @Test
  void healthyGroupArchivesNothing() {
    cluster.bootstrap(3);

    for (int i = 0; i < 200; i++) {
      commitCommands(1);
      assertThat(cluster.nodes).allMatch(node -> node.listArchiveFiles().isEmpty());
    }
  }

  @Test
  void followerCatchesUpFromArchivesThatAreThenDeleted() {
    runOutage(500);
    assertThat(cluster.getNode(1).listSegmentFiles()).hasSizeLessThanOrEqualTo(SEGMENT_COUNT + 1);

    assertThat(countSnapshotsOfCatchUp(3)).isZero();

    cluster.runUntil(
        () -> cluster.nodes.stream().allMatch(node -> node.listArchiveFiles().isEmpty()));
  }

  @Test
  void catchUpKeepsToTheSharedRate() {
    startPacedCatchUp(1e6);

    assertThat(cluster.runUntil(() -> cluster.getReplica(3).getCommandCount() == 100))
        .isBetween(Duration.ofSeconds(9), Duration.ofSeconds(12));
  }

  @Test
  void catchUpWithNoSharedRateOvertakesTheWrites() {
    startPacedCatchUp(0);

    int commandCount = 0;
    while (commandCount < 1000 && cluster.getReplica(3).getCommandCount() < 97 + commandCount) {
      proposeLargeCommand();
      commandCount++;
    }

    // Each command shrinks the backlog of 100 by a quarter of a command.
    assertThat(commandCount).isBetween(300, 450);
  }

  @Test
  void catchUpThatACommitWaitsForIsNotPaced() {
    cluster = new RaftTestCluster(1, RaftSettings.DEFAULTS, 3, 1).bootstrap(3);
    cluster.getNode(3).process.pause();
    writePacedBacklog(0);
    cluster.getNode(3).process.resume();
    cluster.world.runFor(SETTLE_TIME);
    assertThat(cluster.getReplica(3).getCommandCount()).isLessThan(50);

    cluster.getNode(2).process.crash();
    cluster.commitCommands(1);

    assertThat(cluster.getHistory(0).getCommandCount()).isEqualTo(101);
  }

  @Property(tries = 20, seed = "1")
  void retentionSurvivesPowerLossesOfEveryOtherMember(@ForAll long seed) {
    cluster = new RaftTestCluster(seed, SETTINGS, 5, 1).bootstrap(5);
    cluster.getNode(5).process.crash();

    for (TestNode node : cluster.nodes.subList(0, 4)) {
      commitCommands(100);
      node.disk.failAfterOperations(cluster.world.getRandom().nextInt(100));
      while (node.isRunning()) {
        cluster.awaitLeader().propose(100);
        cluster.world.runFor(Duration.ofMillis(10));
      }
      node.losePower();
      node.start();
      cluster.runUntil(node::isRecovered);
    }

    assertThat(countSnapshotsOfCatchUp(5)).isZero();
  }

  @Test
  void followerPastTheBudgetFreesEveryArchiveAndGetsOneSnapshot() {
    runOutage(1200);

    assertThat(cluster.nodes).allMatch(node -> node.listArchiveFiles().isEmpty());
    assertThat(countSnapshotsOfCatchUp(3)).isEqualTo(1);
  }

  @Test
  void archivesLeaveAFifthOfTheDiskFree() {
    cluster.nodes.forEach(node -> node.disk.setCapacityBytes(60_000));
    runOutage(0);
    long freeBytesMin = Long.MAX_VALUE;

    for (int i = 0; i < 600; i++) {
      commitCommands(1);
      freeBytesMin = Math.min(freeBytesMin, cluster.getNode(1).disk.measureSpace().freeBytes());
    }

    // Segments come and go between two measurements.
    assertThat(freeBytesMin).isBetween(10_000L, 18_000L);
    assertThat(countSnapshotsOfCatchUp(3)).isEqualTo(1);
  }

  @Test
  void busyGroupDoesNotEvictTheEntriesOfAQuietOne() {
    cluster = new RaftTestCluster(1, SETTINGS, 3, 2);
    runOutage(0);
    cluster.findLeader(1).orElseThrow().propose(100);
    commitCommands(1200);

    assertThat(countSnapshotsOfCatchUp(3)).isEqualTo(1);
    assertThat(cluster.getNode(3).replicas.get(1).installedSnapshotCount).isZero();
  }

  @Test
  void activeReaderOutlastsAnAbsentOneWithASmallerArchive() {
    cluster = new RaftTestCluster(1, SETTINGS, 1, 2);
    cluster.retainedAfterIndex = 1;
    cluster.bootstrap(1);
    CommittedLog activeLog = cluster.awaitLeader().group.getCommittedLog();
    activeLog.setReaderActive(true);
    HashStateMachine absent = cluster.findLeader(1).orElseThrow();
    absent.propose(BUDGET_BYTES / 3);

    commitCommands(700);

    assertThat(absent.group.getCommittedLog().isLost(2)).isTrue();
    assertThat(activeLog.isLost(2)).isFalse();
  }

  @Test
  void startUpReadsNoArchiveAndDamageCostsOnlyASnapshot() {
    runOutage(500);
    for (TestNode node : cluster.nodes.subList(0, 2)) {
      List<String> names = node.listArchiveFiles();
      names.forEach(name -> node.disk.makeUnreadable(name, node.disk.open(name).size() - 1));
      node.restartOn(node.disk);
      cluster.world.runFor(SETTLE_TIME);
      assertThat(node.listArchiveFiles()).isNotEmpty().containsAll(names);
    }

    assertThat(countSnapshotsOfCatchUp(3)).isEqualTo(1);
  }

  @Property(tries = 20, seed = "1")
  void corruptArchiveIsNeverSent(@ForAll long seed) {
    cluster = new RaftTestCluster(seed, SETTINGS, 3, 1);
    runOutage(200);
    TestNode leader = cluster.getNode(cluster.awaitLeader().getNodeId());
    for (String name : leader.listArchiveFiles()) {
      leader.disk.corrupt(name, cluster.world.getRandom().nextLong(leader.disk.open(name).size()));
    }

    assertThat(countSnapshotsOfCatchUp(3)).isEqualTo(1);
  }

  @Test
  void replicasRebuiltInTurnKeepWhatTheStateMachineRetains() {
    List<byte[]> expectedCommands = retainCommands();

    for (TestNode node : cluster.nodes) {
      rebuildNode(node);
      commitCommands(50);
      cluster.world.runFor(SETTLE_TIME);
    }

    for (TestNode node : cluster.nodes) {
      assertThat(readCommands(node.id)).containsExactlyElementsOf(expectedCommands);
    }
  }

  @Test
  void fetchAvoidsASilentPeerAndEndsIfAllAreSilent() {
    List<byte[]> expectedCommands = retainCommands();
    for (int silentId : List.of(1, 2)) {
      cluster.network.drop(
          envelope ->
              envelope.to() == silentId && envelope.protocol().equals(FetchMessage.PROTOCOL));
      rebuildNode(cluster.getNode(3));
      cluster.world.runFor(Duration.ofSeconds(10));
      if (silentId == 1) {
        assertThat(readCommands(3)).containsExactlyElementsOf(expectedCommands);
      }
    }

    assertThat(cluster.getReplica(3).group.getCommittedLog().isLost(101)).isTrue();
  }

  @Test
  void preferredLeaderTakesOverOnlyAfterItsFetch() {
    retainCommands();
    cluster.network.drop(envelope -> envelope.protocol().equals(FetchMessage.PROTOCOL));
    rebuildNode(cluster.getNode(3));

    cluster.setTarget(RaftTestCluster.createVoters(1, 2, 3), 3);
    cluster.world.runFor(SETTLE_TIME);

    assertThat(cluster.awaitLeader().getNodeId()).isNotEqualTo(3);
    cluster.awaitConvergence();
  }

  @Test
  void erasureWaitsForAFollowerAndReportsThatAfterARestart() {
    runOutage(10);
    TestNode node = cluster.getNode(1);
    node.host.eraseLogHistory();
    commitCommands(300);
    node.restartOn(node.disk);
    assertThat(node.host.getDiskStatus().erasureWaiting()).isTrue();

    assertThat(countSnapshotsOfCatchUp(3)).isZero();

    cluster.runUntil(() -> node.listArchiveFiles().isEmpty());
    assertThat(node.host.getDiskStatus().erasureWaiting()).isFalse();
  }

  @Test
  void coveredOutageTimePredictsTheEviction() {
    runOutage(0);
    cluster.world.runFor(Duration.ofMinutes(1));
    Runnable runOneSecond =
        () -> {
          cluster.commitCommands(1);
          cluster.world.runFor(Duration.ofSeconds(1));
        };
    for (int i = 0; i < 300; i++) {
      runOneSecond.run();
    }
    DiskStatus status = cluster.getNode(1).host.getDiskStatus();

    long elapsedSeconds = 0;
    for (; !cluster.getNode(1).listArchiveFiles().isEmpty(); elapsedSeconds++) {
      runOneSecond.run();
    }

    assertThat(status.computeCoveredOutageSeconds().orElseThrow())
        .isBetween(elapsedSeconds * 3 / 4, elapsedSeconds);
  }

  /** Commits commands slowly enough for heartbeats to release them before their segments go. */
  private void commitCommands(int commandCount) {
    for (int i = 0; i < commandCount; i++) {
      cluster.commitCommands(1);
      cluster.world.runFor(Duration.ofMillis(10));
    }
  }

  private void startPacedCatchUp(double sharedBytesPerSecond) {
    cluster = new RaftTestCluster(1, RaftSettings.DEFAULTS, 3, 1);
    runOutage(0);
    writePacedBacklog(sharedBytesPerSecond);
    cluster.getNode(3).start();
  }

  /** Writes 100 commands, or 10 MB. */
  private void writePacedBacklog(double sharedBytesPerSecond) {
    cluster.getNode(1).host.getCatchUpLimiter().setSharedRate(() -> sharedBytesPerSecond);
    for (int i = 0; i < 100; i++) {
      proposeLargeCommand();
    }
  }

  private void proposeLargeCommand() {
    cluster.awaitLeader().propose(100_000);
    cluster.world.runFor(Duration.ofMillis(20));
  }

  private void runOutage(int commandCount) {
    cluster.bootstrap(3).getNode(3).process.crash();
    commitCommands(commandCount);
    cluster.world.runFor(SETTLE_TIME);
  }

  private int countSnapshotsOfCatchUp(int nodeId) {
    cluster.getNode(nodeId).start();
    cluster.awaitConvergence();
    return cluster.getReplica(nodeId).installedSnapshotCount;
  }

  private void rebuildNode(TestNode node) {
    node.restartOn(cluster.world.createDisk());
    cluster.awaitConvergence();
    assertThat(cluster.getReplica(node.id).installedSnapshotCount).isEqualTo(1);
  }

  private List<byte[]> retainCommands() {
    cluster.retainedAfterIndex = 100;
    cluster.bootstrap(3);
    commitCommands(400);
    return readCommands(1);
  }

  /** Reads the entries 101 to 400. */
  private List<byte[]> readCommands(int nodeId) {
    List<byte[]> commands = new ArrayList<>();
    CommittedLog log = cluster.getReplica(nodeId).group.getCommittedLog();
    while (commands.size() < 300) {
      CompletableFuture<List<byte[]>> batch = new CompletableFuture<>();
      log.readCommands(101L + commands.size(), batch::complete);
      cluster.runUntil(batch::isDone);
      assertThat(batch.join()).as("commands from %d", 101 + commands.size()).isNotEmpty();
      commands.addAll(batch.join());
    }
    return commands.subList(0, 300);
  }
}
