package io.twoshape.raft;

import static io.twoshape.raft.RaftTestCluster.createVoters;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * With one replica dead, a second process is killed after each simulator event of an operation in
 * turn, and restarts in the same boot. The group must resume with every committed command.
 */
class RestartBesideDeadReplicaTest {
  private static final Duration DOWNTIME = Duration.ofMillis(600);
  private static final Duration RESUME_TIMEOUT = Duration.ofSeconds(10);

  enum Operation {
    ELECTION,
    REPLACEMENT,
    REPLACEMENT_BY_SNAPSHOT,
    SWAP
  }

  @ParameterizedTest
  @CsvSource({
    "ELECTION, 1, 2",
    "ELECTION, 1, 3",
    "REPLACEMENT, 3, 1",
    "REPLACEMENT, 3, 2",
    "REPLACEMENT, 3, 4",
    "REPLACEMENT_BY_SNAPSHOT, 3, 2",
    "REPLACEMENT_BY_SNAPSHOT, 3, 4",
    "SWAP, 3, 1",
    "SWAP, 3, 2",
    "SWAP, 3, 4",
    "SWAP, 6, 2",
    "SWAP, 6, 4",
    "SWAP, 6, 5"
  })
  void groupResumes(Operation operation, int deadId, int restartedId) {
    List<Long> stoppingEventIndexes = new ArrayList<>();
    long eventCount = countEvents(operation, deadId);
    for (long eventIndex = 0; eventIndex <= eventCount; eventIndex++) {
      if (!resumesAfterKill(startOperation(operation, deadId), restartedId, eventIndex)) {
        stoppingEventIndexes.add(eventIndex);
      }
    }

    assertThat(eventCount).isGreaterThan(10);
    assertThat(stoppingEventIndexes).as("of %d events", eventCount).isEmpty();
  }

  private static long countEvents(Operation operation, int deadId) {
    RaftTestCluster cluster = startOperation(operation, deadId);
    long startCount = cluster.world.getEventCount();
    cluster.runUntil(() -> hasReachedTarget(cluster));
    return cluster.world.getEventCount() - startCount;
  }

  private static boolean resumesAfterKill(RaftTestCluster cluster, int nodeId, long eventIndex) {
    long killCount = cluster.world.getEventCount() + eventIndex;
    cluster.runUntil(() -> cluster.world.getEventCount() >= killCount);
    TestNode node = cluster.getNode(nodeId);
    node.process.crashSilently();
    cluster.world.runFor(DOWNTIME);
    node.restartProcessOn(node.disk);

    BooleanSupplier resumed = () -> node.isRecovered() && hasReachedTarget(cluster);
    if (!cluster.world.tryRunUntil(resumed, RESUME_TIMEOUT)) {
      return false;
    }
    assertThat(cluster.awaitLeader().getCommandCount())
        .isEqualTo(cluster.getHistory(0).getCommandCount());
    return true;
  }

  private static RaftTestCluster startOperation(Operation operation, int deadId) {
    boolean needsSnapshot = operation == Operation.REPLACEMENT_BY_SNAPSHOT;
    RaftSettings settings =
        needsSnapshot ? RaftSettings.DEFAULTS.withLogSize(256, 2) : RaftSettings.DEFAULTS;
    int nodeCount = operation == Operation.SWAP ? 6 : 4;
    RaftTestCluster cluster = new RaftTestCluster(1, settings, nodeCount, 1).bootstrap(3);
    if (operation == Operation.SWAP) {
      cluster.setTarget(new Membership(List.of(1, 2, 3), List.of(4, 5, 6)), 1);
      cluster.awaitConvergence();
    }
    cluster.commitCommands(needsSnapshot ? 50 : 2);
    cluster.world.runFor(Duration.ofMillis(200));
    cluster.getNode(deadId).process.crashSilently();
    switch (operation) {
      case ELECTION -> {}
      case REPLACEMENT, REPLACEMENT_BY_SNAPSHOT -> cluster.setTarget(createVoters(1, 2, 4), 0);
      case SWAP -> cluster.setTarget(new Membership(List.of(4, 5, 6), List.of(1, 2, 3)), 0);
    }
    return cluster;
  }

  private static boolean hasReachedTarget(RaftTestCluster cluster) {
    List<Integer> voterIds = cluster.targets.get(0).membership().voters();
    return cluster
        .findLeader(0)
        .map(leader -> leader.group.getStatus())
        .filter(
            status ->
                !status.changingMembership() && voterIds.containsAll(status.membership().voters()))
        .isPresent();
  }
}
