package io.twoshape.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Rebuilds node 3 under load. Each snapshot lasts far longer than the log's segments do. */
class SnapshotResumeTest {
  private static final RaftSettings SETTINGS = RaftSettings.DEFAULTS.withLogSize(4096, 4);
  private static final int SNAPSHOT_BYTES = 400;
  private static final int BYTES_PER_SECOND = 40;

  private RaftTestCluster cluster;

  @Test
  void eachGroupNeedsOneSnapshotDespitePausesAndLeaderChanges() {
    startCluster(SETTINGS, 16);
    wipeNode();
    runLoad(20);
    cluster.getNode(3).process.pause();
    runLoad(8);
    cluster.getNode(3).process.resume();
    for (TestNode sender : cluster.nodes.subList(0, 2)) {
      runLoad(20);
      sender.losePower();
      sender.start();
      sender.host.getFileTransfer().limitRate(BYTES_PER_SECOND);
    }
    assertThat(countHealthyReplicas()).isLessThan(16);

    runLoad(16 * SNAPSHOT_BYTES / BYTES_PER_SECOND - 40);

    assertThat(countHealthyReplicas()).isEqualTo(16);
    assertThat(cluster.getNode(3).replicas.values())
        .allMatch(replica -> replica.begunSnapshotCount == 1);
  }

  @Test
  void snapshotThatOutlastsTheRetainedLogIsNotInstalled() {
    startCluster(SETTINGS.withLogSize(256, 2).withArchiveBytesMax(0), 1);
    wipeNode();
    runLoad(3 * SNAPSHOT_BYTES / BYTES_PER_SECOND);
    assertThat(cluster.getReplica(3).begunSnapshotCount).isGreaterThan(1);
    assertThat(cluster.getReplica(3).installedSnapshotCount).isZero();

    cluster.awaitConvergence();
  }

  @Test
  void concurrentSnapshotsConvergeIfTheBudgetCoversOne() {
    // A snapshot takes 40 s at a quarter of the rate, in which its group logs about 25 KB.
    startCluster(SETTINGS.withLogSize(512, 2).withArchiveBytesMax(30_000), 4);
    wipeNode();

    runLoad(4 * 40);

    assertThat(countHealthyReplicas()).isEqualTo(4);
  }

  @Test
  void refusedOffersOfLargeHeadersUseLittleBandwidth() {
    int groupCount = 6;
    int seconds = 20;
    startCluster(SETTINGS, groupCount);
    // One leader never offers more snapshots than a follower accepts.
    cluster.targets.replaceAll(
        (groupId, target) -> new RaftTestCluster.Target(target.membership(), 1 + groupId % 2));
    wipeNode();
    List<GroupHistory> histories =
        IntStream.range(0, groupCount).mapToObj(cluster::getHistory).toList();
    histories.forEach(history -> history.snapshotHeaderPaddingBytes = 2 << 20);
    runLoad(seconds);

    assertThat(cluster.getNode(3).replicas.values())
        .as("a group whose offers were all refused")
        .anyMatch(replica -> replica.begunSnapshotCount == 0);
    assertThat(histories)
        .allSatisfy(
            history -> assertThat(history.offeredHeaderBytes / seconds).isLessThan(3 << 19));
  }

  private void startCluster(RaftSettings settings, int groupCount) {
    cluster = new RaftTestCluster(1, settings, 3, groupCount).bootstrap(3);
    for (int groupId = 0; groupId < groupCount; groupId++) {
      cluster.getHistory(groupId).snapshotContent = new byte[SNAPSHOT_BYTES];
      cluster.world.getRandom().nextBytes(cluster.getHistory(groupId).snapshotContent);
    }
    cluster.nodes.forEach(node -> node.host.getFileTransfer().limitRate(BYTES_PER_SECOND));
  }

  private void wipeNode() {
    runLoad(10);
    cluster.getNode(3).restartOn(cluster.world.createDisk());
  }

  private void runLoad(int seconds) {
    for (int step = 0; step < seconds * 5; step++) {
      for (int groupId = 0; groupId < cluster.groupCount; groupId++) {
        cluster.findLeader(groupId).ifPresent(leader -> leader.propose(100));
      }
      cluster.world.runFor(Duration.ofMillis(200));
    }
  }

  private long countHealthyReplicas() {
    return cluster.targets.keySet().stream()
        .flatMap(groupId -> cluster.findLeader(groupId).stream())
        .filter(leader -> leader.group.getStatus().healthyMembers().contains(3))
        .count();
  }
}
