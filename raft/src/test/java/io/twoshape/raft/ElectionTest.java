package io.twoshape.raft;

import static io.twoshape.raft.RaftTestCluster.SETTLE_TIME;
import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.runtime.EventLoop;
import io.twoshape.simruntime.SimProcess;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Durations here are simulated time, which does not depend on the machine. */
class ElectionTest {
  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void replacesAPausedLeaderWithinTheCutoverBudget(int voterCount) {
    assertThat(measureWorstFailover(voterCount, SimProcess::pause))
        .isLessThan(Duration.ofMillis(400));
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void replacesAKilledLeaderWithoutATimeout(int voterCount) {
    assertThat(measureWorstFailover(voterCount, SimProcess::crash))
        .isLessThan(Duration.ofMillis(20));
  }

  private static Duration measureWorstFailover(int voterCount, Consumer<SimProcess> fault) {
    return IntStream.range(0, 100)
        .mapToObj(
            seed -> {
              RaftTestCluster cluster =
                  new RaftTestCluster(seed, RaftSettings.DEFAULTS, voterCount, 1)
                      .bootstrap(voterCount);
              // The first-ranked follower misses a command in every second run.
              cluster.network.cutOneWay(1, 2 + seed % 2);
              cluster.commitCommands(1);
              cluster.network.heal();
              fault.accept(cluster.getNode(1).process);
              return cluster.runUntil(() -> cluster.findLeader(0).isPresent());
            })
        .max(Comparator.naturalOrder())
        .orElseThrow();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replicaThatIsStillApplyingItsLogDoesNotDelayAFailover(boolean hasLongestLog) {
    RaftTestCluster cluster = RaftTestCluster.startGroup(3);
    cluster.getReplica(1).propose(2 << 20);
    cluster.world.runFor(SETTLE_TIME);
    TestNode restarted = cluster.getNode(2);
    restarted.restartOn(restarted.disk);
    restarted.process.getLoop().holdPool(EventLoop.Pool.STORAGE);
    cluster.world.runFor(SETTLE_TIME);
    if (hasLongestLog) {
      cluster.network.cutOneWay(1, 3);
      cluster.commitCommands(1);
    }

    cluster.getNode(1).process.crash();

    assertThat(cluster.runUntil(() -> cluster.getReplica(3).leading))
        .isLessThan(Duration.ofMillis(hasLongestLog ? 600 : 100));
  }

  @Test
  void returningFollowerDoesNotDeposeTheLeader() {
    RaftTestCluster cluster = RaftTestCluster.startGroup(3);
    long term = cluster.getStatus(1).term();

    cluster.network.cutOneWay(1, 2);
    cluster.world.runFor(SETTLE_TIME);
    cluster.network.heal();
    cluster.awaitConvergence();

    assertThat(cluster.getStatus(2).term()).isEqualTo(term);
  }

  @Test
  void stallOfTheWholeMachineCausesNoElection() {
    RaftTestCluster cluster = RaftTestCluster.startGroup(3);
    long term = cluster.getStatus(1).term();

    cluster.nodes.forEach(node -> node.process.pause());
    cluster.world.runFor(SETTLE_TIME);
    cluster.nodes.reversed().forEach(node -> node.process.resume());
    cluster.world.runFor(SETTLE_TIME);

    assertThat(cluster.awaitLeader().group.getTerm()).isEqualTo(term);
  }

  @Test
  void leaderWithLongLoopIterationsKeepsItsTerm() {
    RaftTestCluster cluster = RaftTestCluster.startGroup(3);
    long term = cluster.getStatus(1).term();

    stallNodes(cluster, List.of(1), 200, 200, 200, 200);

    assertThat(cluster.getStatus(2).term()).isEqualTo(term);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void growingStallsCauseNoElection(boolean leaderStalls) {
    RaftTestCluster cluster = RaftTestCluster.startGroup(3);
    long term = cluster.getStatus(1).term();

    stallNodes(cluster, leaderStalls ? List.of(1) : List.of(2, 3), 180, 180, 300, 460);

    assertThat(cluster.awaitLeader().group.getTerm()).isEqualTo(term);
  }

  @ParameterizedTest
  @CsvSource({"0, 600", "6000, 400"})
  void failoverIsSlowerOnlyShortlyAfterStalls(int healthyMillis, int failoverMillisMax) {
    RaftTestCluster cluster = RaftTestCluster.startGroup(3);
    stallNodes(cluster, List.of(1), 180, 180, 300, 460);
    cluster.world.runFor(Duration.ofMillis(healthyMillis));

    cluster.getNode(1).process.pause();

    assertThat(cluster.runUntil(() -> cluster.findLeader(0).isPresent()))
        .isLessThan(Duration.ofMillis(failoverMillisMax));
  }

  /** Runs one loop iteration of the nodes after each stall. */
  private static void stallNodes(
      RaftTestCluster cluster, List<Integer> nodeIds, int... stallMillis) {
    for (int millis : stallMillis) {
      nodeIds.forEach(id -> cluster.getNode(id).process.pause());
      cluster.world.runFor(Duration.ofMillis(millis));
      nodeIds.forEach(id -> cluster.getNode(id).process.resume());
      cluster.world.runFor(Duration.ofMillis(10));
    }
  }

  @Test
  void leaderThatReceivesNothingIsReplaced() {
    RaftTestCluster cluster = RaftTestCluster.startGroup(3);

    cluster.network.drop(envelope -> envelope.to() == 1);
    cluster.world.runFor(Duration.ofSeconds(1));

    assertThat(cluster.findLeader(0).map(HashStateMachine::getNodeId)).contains(2);
  }

  @Test
  void leaderWithAStalledDiskCommitsAndThenHandsOver() {
    RaftTestCluster cluster = RaftTestCluster.startGroup(3);
    cluster.setTarget(RaftTestCluster.createVoters(1, 2, 3), 1);
    cluster.getNode(1).process.getLoop().holdPool(EventLoop.Pool.LOG);

    cluster.commitCommands(2);
    cluster.world.runFor(SETTLE_TIME);

    assertThat(cluster.awaitLeader().getNodeId()).isEqualTo(2);
  }

  @Test
  void electionCompletesWhenFsyncIsSlowerThanTheTimeout() {
    RaftTestCluster cluster = RaftTestCluster.startGroup(3);
    cluster.nodes.forEach(
        node ->
            node.process.getLoop().setOffloadLatency(EventLoop.Pool.LOG, Duration.ofSeconds(1)));

    cluster.getNode(1).process.crash();

    assertThat(cluster.awaitLeader().getNodeId()).isNotEqualTo(1);
  }
}
