package io.twoshape.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs random faults under load while {@link HashStateMachine} checks safety, then heals and
 * requires progress. {@code -Draft.firstSeed} and {@code -Draft.seedCount} select the seeds.
 */
class RaftSimulationTest {
  private static final int FAULT_COUNT = 60;
  private static final long[] ARCHIVE_BUDGETS = {0, 4 << 10, 1 << 30};

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("raft.firstSeed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("raft.seedCount", 80));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  // 358 ends with a slow preferred leader. 1365 elects one that needs a snapshot and cannot commit.
  @ValueSource(longs = {358, 1365})
  void staysSafeAndConvergesAfterRandomFaults(long seed) {
    runSimulation(seed);
  }

  /**
   * Random targets are rarely disjoint from the voters, so this requests a swap every few faults.
   */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void staysSafeAndConvergesWhileAllVotersAreSwapped(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    RaftTestCluster cluster =
        new RaftTestCluster(seed, RaftSettings.DEFAULTS.withLogSize(1024, 3), 6, 1);
    Duration roundTrip = Duration.ofNanos(200_000L << random.nextInt(8));
    cluster.network.setRoundTrips(roundTrip, roundTrip);
    cluster.bootstrap(3);
    RaftFaultInjector faults = new RaftFaultInjector(cluster, 3);
    for (int swapIndex = 0; swapIndex < 4; swapIndex++) {
      List<Integer> voters = cluster.targets.get(0).membership().voters();
      List<Integer> others =
          cluster.listNodeIds().stream().filter(id -> !voters.contains(id)).toList();
      cluster.setTarget(new Membership(others, voters), 0);
      cluster.runUntil(
          () ->
              cluster.findLeader(0).filter(leader -> leader.group.isSwappingVoters()).isPresent());
      for (int faultIndex = 0; faultIndex < 8; faultIndex++) {
        runLoad(cluster, random, random.nextInt(12));
        faults.injectFault();
      }
      faults.healAll();
      cluster.world.runFor(RaftTestCluster.SETTLE_TIME);
      cluster.awaitConvergence();
      cluster.commitCommands(1);
    }
  }

  @Test
  void replaysASeedExactly() {
    assertThat(runSimulation(7)).isEqualTo(runSimulation(7));
  }

  /** Returns the execution's fingerprint. */
  static long runSimulation(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int voterCount = random.nextBoolean() ? 3 : 5;
    RaftSettings settings =
        RaftSettings.DEFAULTS
            .withLogSize(256 << random.nextInt(6), random.nextInt(2, 8))
            .withArchiveBytesMax(ARCHIVE_BUDGETS[(int) (seed % ARCHIVE_BUDGETS.length)]);
    RaftTestCluster cluster =
        new RaftTestCluster(seed, settings, voterCount + random.nextInt(4), random.nextInt(1, 4));
    if (Boolean.getBoolean("raft.trace")) {
      cluster.world.setTracer(System.out::println);
    }
    Duration roundTrip = Duration.ofNanos(200_000L << random.nextInt(8));
    cluster.network.setRoundTrips(roundTrip, roundTrip);
    cluster.bootstrap(voterCount);

    RaftFaultInjector faults = new RaftFaultInjector(cluster, voterCount);
    int stepsBetweenFaultsMax = 4 << random.nextInt(6);
    for (int i = 0; i < FAULT_COUNT; i++) {
      faults.injectFault();
      runLoad(cluster, random, random.nextInt(stepsBetweenFaultsMax));
    }
    faults.healAll();
    cluster.world.runFor(RaftTestCluster.SETTLE_TIME);
    cluster.awaitConvergence();
    cluster.commitCommands(3);
    cluster.awaitConvergence();
    return cluster.world.getFingerprint();
  }

  /** Writes to and reads from every replica that believes that it leads. */
  private static void runLoad(RaftTestCluster cluster, RandomGenerator random, int stepCount) {
    for (int step = 0; step < stepCount; step++) {
      for (TestNode node : cluster.nodes) {
        for (HashStateMachine replica : node.replicas.values()) {
          if (node.isRunning() && replica.leading && random.nextBoolean()) {
            replica.propose(random.nextInt(1, 100));
            var _ = replica.startRead();
          }
        }
      }
      cluster.world.runFor(Duration.ofNanos(random.nextLong(1L << random.nextInt(19, 27))));
    }
  }
}
