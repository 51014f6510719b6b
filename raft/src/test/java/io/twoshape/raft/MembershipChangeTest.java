package io.twoshape.raft;

import static io.twoshape.raft.RaftTestCluster.SETTLE_TIME;
import static io.twoshape.raft.RaftTestCluster.createVoters;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class MembershipChangeTest {
  private final RaftTestCluster cluster =
      new RaftTestCluster(1, RaftSettings.DEFAULTS, 6, 1).bootstrap(3);

  @Test
  void swapsVotersAndLearnersAcrossASlowLink() {
    cluster.network.setRoundTrips(Duration.ofMillis(30), Duration.ofMillis(30));
    cluster.setTarget(new Membership(List.of(1, 2, 3), List.of(4, 5, 6)), 0);
    cluster.commitCommands(3);
    cluster.awaitConvergence();

    Membership swapped = new Membership(List.of(4, 5, 6), List.of(1, 2, 3));
    cluster.setTarget(swapped, 0);
    cluster.awaitConvergence();
    assertThat(cluster.awaitLeader().group.getStatus().membership()).isEqualTo(swapped);

    cluster.nodes.subList(0, 4).forEach(node -> node.process.crash());
    cluster.commitCommands(1);
    assertThat(cluster.awaitLeader().getCommandCount()).isEqualTo(4);
  }

  @Test
  void replacesADeadVoterWhichLaterDeletesItsReplica() {
    cluster.commitCommands(3);
    cluster.getNode(3).process.crash();
    cluster.setTarget(createVoters(1, 2, 4), 0);
    cluster.awaitConvergence();
    assertThat(cluster.getReplica(4).getCommandCount()).isEqualTo(3);

    cluster.getNode(3).start();
    cluster.world.runFor(SETTLE_TIME);

    assertThat(cluster.getNode(3).host.getStoredGroupIds()).isEmpty();
  }

  @Test
  void keepsTheVotersWhileTheReplacementIsDead() {
    cluster.getNode(4).process.crash();
    cluster.setTarget(createVoters(1, 2, 4), 4);
    cluster.world.runFor(SETTLE_TIME);

    assertThat(cluster.getStatus(1).membership())
        .isEqualTo(new Membership(List.of(1, 2, 3), List.of(4)));
    assertThat(cluster.getStatus(1).changingMembership()).isTrue();
    assertThat(cluster.getNode(3).host.getStoredGroupIds()).containsExactly(0);
  }

  @Test
  void transfersLeadershipUnderLoadWithinMilliseconds() {
    HashStateMachine leader = cluster.getReplica(1);
    cluster
        .getNode(1)
        .process
        .getLoop()
        .scheduleRepeating(
            Duration.ofNanos(200_000),
            () -> {
              if (leader.leading) {
                leader.propose(10);
              }
            });

    cluster.setTarget(createVoters(1, 2, 3), 3);
    cluster.runUntil(() -> !leader.leading);

    assertThat(leader.group.getLeaderId()).isEqualTo(3);
    assertThat(cluster.runUntil(() -> cluster.getReplica(3).leading))
        .isLessThan(Duration.ofMillis(10));
  }

  @Test
  void swapWithTwoFailedLearnersStillToleratesTwoEmptyDisks() {
    RaftTestCluster sites = new RaftTestCluster(1, RaftSettings.DEFAULTS, 10, 1).bootstrap(5);
    List<Integer> sourceIds = sites.listNodeIds().subList(0, 5);
    List<Integer> targetIds = sites.listNodeIds().subList(5, 10);
    sites.setTarget(new Membership(sourceIds, targetIds), 0);
    sites.awaitConvergence();
    List.of(9, 10).forEach(sites.network::isolate);
    sites.commitCommands(1);
    sites.world.runFor(SETTLE_TIME);

    sites.setTarget(new Membership(targetIds, sourceIds), 0);
    sites.runUntil(() -> sites.getStatus(8).membership().voters().equals(targetIds));
    List.of(6, 7).forEach(id -> sites.getNode(id).restartOn(sites.world.createDisk()));
    sites.network.heal();

    sites.awaitConvergence();
    assertThat(sites.getReplica(6).getCommandCount()).isEqualTo(1);
  }

  @Test
  void swapWaitsForALearnerThatHasNeverCaughtUp() {
    cluster.network.isolate(6);
    cluster.setTarget(new Membership(List.of(4, 5, 6), List.of(1, 2, 3)), 0);
    cluster.world.runFor(SETTLE_TIME);
    cluster.commitCommands(1);

    cluster.getNode(4).restartOn(cluster.world.createDisk());
    cluster.network.heal();

    cluster.awaitConvergence();
    assertThat(cluster.getReplica(6).getCommandCount()).isEqualTo(1);
  }
}
