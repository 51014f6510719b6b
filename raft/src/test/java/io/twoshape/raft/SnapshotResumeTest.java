package io.twoshape.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Rebuilds node 3 under load. Each snapshot lasts far longer than the log's segments do. */
class SnapshotResumeTest {
  private static final RaftSettings SETTINGS = RaftSettings.DEFAULTS.withLogSize(4096, 4);
  private static final int SNAPSHOT_BYTES = 400;
  private static final int BYTES_PER_SECOND = 40;

  private TestCluster cluster;

  @Test
  void eachGroupNeedsOneSnapshotDespitePausesAndLeaderChanges() {
    wipeNode(SETTINGS, 16);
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
    wipeNode(SETTINGS.withLogSize(256, 2).withArchiveBytesMax(0), 1);
    runLoad(3 * SNAPSHOT_BYTES / BYTES_PER_SECOND);
    assertThat(cluster.getReplica(3).begunSnapshotCount).isGreaterThan(1);
    assertThat(cluster.getReplica(3).installedSnapshotCount).isZero();

    cluster.awaitConvergence();
  }

  private void wipeNode(RaftSettings settings, int groupCount) {
    cluster = new TestCluster(1, settings, 3, groupCount).bootstrap(3);
    for (int groupId = 0; groupId < groupCount; groupId++) {
      cluster.getHistory(groupId).snapshotContent = new byte[SNAPSHOT_BYTES];
      cluster.world.getRandom().nextBytes(cluster.getHistory(groupId).snapshotContent);
    }
    cluster.nodes.forEach(node -> node.host.getFileTransfer().limitRate(BYTES_PER_SECOND));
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
