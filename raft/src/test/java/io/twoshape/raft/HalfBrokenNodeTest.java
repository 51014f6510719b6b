package io.twoshape.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.runtime.EventLoop;
import io.twoshape.simruntime.MessageFilter;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that is slow, loses packets or cannot sync must cost no more than a dead one. */
final class HalfBrokenNodeTest {
  /** As long as TCP's shortest retransmission timeout, and shorter than the election timeout. */
  private static final Duration STALL = Duration.ofMillis(200);

  enum Defect {
    PROCESSOR,
    OUTBOUND_PACKETS,
    INBOUND_PACKETS
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void nodeWithAHungFsyncDelaysNoElection(int hungId) {
    Duration worst = Duration.ZERO;
    for (int seed = 0; seed < 50; seed++) {
      RaftTestCluster cluster = new RaftTestCluster(seed, RaftSettings.DEFAULTS, 3, 1).bootstrap(3);
      cluster.getNode(hungId).process.getLoop().holdPool(EventLoop.Pool.LOG);
      cluster.commitCommands(1);
      cluster.world.runFor(RaftTestCluster.SETTLE_TIME);
      cluster.listNodeIds().forEach(cluster.network::isolate);
      cluster.world.runFor(Duration.ofMillis(700));
      cluster.network.heal();

      Duration failover = cluster.runUntil(() -> cluster.findLeader(0).isPresent());
      worst = failover.compareTo(worst) > 0 ? failover : worst;
    }
    assertThat(worst).isLessThan(Duration.ofMillis(400));
  }

  @ParameterizedTest
  @EnumSource
  void leadershipLeavesASlowNodeUntilItHasRecovered(Defect defect) {
    RaftTestCluster cluster = startBalancedCluster();

    stallRepeatedly(cluster, defect, List.of(1), 5);
    assertThat(listLeaderIds(cluster)).doesNotContain(1).endsWith(2, 3);

    cluster.world.runFor(Duration.ofSeconds(20));
    assertThat(listLeaderIds(cluster)).doesNotContain(1);

    cluster.world.runFor(Duration.ofSeconds(20));
    assertThat(listLeaderIds(cluster)).containsExactly(1, 2, 3);
  }

  @Test
  void leadershipLeavesANodeThatIsShortOfCpuTime() {
    RaftTestCluster cluster = startBalancedCluster();

    starveNodes(cluster, List.of(1), Duration.ofSeconds(6));
    assertThat(listLeaderIds(cluster)).doesNotContain(1).endsWith(2, 3);

    cluster.world.runFor(Duration.ofSeconds(20));
    assertThat(listLeaderIds(cluster)).doesNotContain(1);

    cluster.world.runFor(Duration.ofSeconds(20));
    assertThat(listLeaderIds(cluster)).containsExactly(1, 2, 3);
  }

  @Test
  void briefCpuShortageAfterEachCutoverMovesNoLeader() {
    RaftTestCluster cluster = startBalancedCluster();
    long term = cluster.getStatus(1).term();

    for (int i = 0; i < 10; i++) {
      starveNodes(cluster, List.of(1), Duration.ofSeconds(1));
      cluster.world.runFor(Duration.ofSeconds(2));
    }

    assertThat(cluster.getStatus(1).term()).isEqualTo(term);
  }

  @Test
  void cpuShortageOfAllNodesMovesNoLeader() {
    RaftTestCluster cluster = startBalancedCluster();
    long term = cluster.getStatus(1).term();

    starveNodes(cluster, cluster.listNodeIds(), Duration.ofSeconds(20));
    cluster.world.runFor(Duration.ofSeconds(40));

    assertThat(cluster.getStatus(1).term()).isEqualTo(term);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void degradedReplicaLosesTheElection(int degradedId) {
    for (int seed = 0; seed < 20; seed++) {
      RaftTestCluster cluster = new RaftTestCluster(seed, RaftSettings.DEFAULTS, 3, 1).bootstrap(3);
      MultiRaft degraded = cluster.getNode(degradedId).host;
      degraded.setRequestBacklogNanos(Duration.ofSeconds(1).toNanos());
      cluster.world.runFor(RaftTestCluster.SETTLE_TIME);
      degraded.setRequestBacklogNanos(0);
      assertThat(listLeaderIds(cluster)).containsExactly(1);

      cluster.getNode(1).process.crash();
      cluster.world.runFor(Duration.ofMillis(300));

      assertThat(listLeaderIds(cluster)).doesNotContain(1, degradedId);
    }
  }

  @Test
  void oneStallMovesNoLeader() {
    RaftTestCluster cluster = startBalancedCluster();
    long term = cluster.getStatus(1).term();

    stallRepeatedly(cluster, Defect.PROCESSOR, List.of(1), 1);

    assertThat(cluster.getStatus(1).term()).isEqualTo(term);
  }

  @Test
  void overloadOfAllNodesMovesNoLeader() {
    RaftTestCluster cluster = startBalancedCluster();
    long term = cluster.getStatus(1).term();

    stallRepeatedly(cluster, Defect.PROCESSOR, cluster.listNodeIds(), 40);
    cluster.world.runFor(Duration.ofSeconds(60));

    assertThat(cluster.getStatus(1).term()).isEqualTo(term);
  }

  private static RaftTestCluster startBalancedCluster() {
    RaftTestCluster cluster = new RaftTestCluster(1, RaftSettings.DEFAULTS, 3, 3).bootstrap(3);
    cluster.targets.replaceAll(
        (groupId, target) -> new RaftTestCluster.Target(target.membership(), groupId + 1));
    cluster.world.runFor(RaftTestCluster.SETTLE_TIME);
    assertThat(listLeaderIds(cluster)).containsExactly(1, 2, 3);
    return cluster;
  }

  /** No stall is long enough to make a message late. */
  private static void starveNodes(
      RaftTestCluster cluster, List<Integer> nodeIds, Duration duration) {
    for (long millis = 0; millis < duration.toMillis(); millis += 35) {
      nodeIds.forEach(id -> cluster.getNode(id).process.pause());
      cluster.world.runFor(Duration.ofMillis(30));
      nodeIds.forEach(id -> cluster.getNode(id).process.resume());
      cluster.world.runFor(Duration.ofMillis(5));
    }
  }

  /** Takes a third of the nodes' time. */
  private static void stallRepeatedly(
      RaftTestCluster cluster, Defect defect, List<Integer> nodeIds, int stallCount) {
    for (int i = 0; i < stallCount; i++) {
      MessageFilter delayed =
          cluster.network.hold(
              envelope ->
                  switch (defect) {
                    case PROCESSOR -> false;
                    case OUTBOUND_PACKETS -> nodeIds.contains(envelope.from());
                    case INBOUND_PACKETS -> nodeIds.contains(envelope.to());
                  });
      if (defect == Defect.PROCESSOR) {
        nodeIds.forEach(id -> cluster.getNode(id).process.pause());
      }
      cluster.world.runFor(STALL);
      nodeIds.forEach(id -> cluster.getNode(id).process.resume());
      delayed.release();
      cluster.world.runFor(STALL.multipliedBy(2));
    }
  }

  private static List<Integer> listLeaderIds(RaftTestCluster cluster) {
    return IntStream.range(0, cluster.groupCount)
        .mapToObj(groupId -> cluster.findLeader(groupId).orElseThrow().getNodeId())
        .toList();
  }
}
