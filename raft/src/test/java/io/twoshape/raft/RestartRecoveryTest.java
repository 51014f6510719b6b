package io.twoshape.raft;

import static io.twoshape.raft.RaftTestCluster.SETTLE_TIME;
import static io.twoshape.raft.RaftTestCluster.createVoters;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twoshape.raft.consensus.RaftMessage;
import io.twoshape.simruntime.Envelope;
import io.twoshape.simruntime.MessageFilter;
import io.twoshape.simruntime.SimDisk;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestartRecoveryTest {
  /** Long enough for heartbeats and polls, and too short for any timeout. */
  private static final Duration EXCHANGE_TIME = Duration.ofMillis(70);

  @Test
  void emptyLogsOfPeersThatNoLongerAnswerDoNotProveALostGroup() {
    RaftTestCluster cluster = RaftTestCluster.startGroup(3);
    cluster.nodes.forEach(node -> node.restartOn(cluster.world.createDisk()));
    cluster.runUntil(() -> cluster.getStatus(3).lost());

    cluster.network.isolate(3);
    cluster.world.runFor(cluster.settings.electionTimeout().multipliedBy(3));

    assertThat(cluster.getStatus(3).lost()).isFalse();
  }

  @Test
  void forgottenVoteDoesNotLetADeposedLeaderCommit() {
    acknowledgeDeposedLeader(false, _ -> true);
    assertThatThrownBy(() -> acknowledgeDeposedLeader(true, _ -> true))
        .hasMessageContaining("StateMachineSafety");
  }

  @Test
  void admittedReplicaAdoptsThePolledTerm() {
    acknowledgeDeposedLeader(
        false, RaftTestCluster.matchMessage(RaftMessage.TermMessage.class::isInstance));
  }

  /** Node 2 succeeds node 1, and then loses the messages that match {@code isLost}. */
  private static void acknowledgeDeposedLeader(boolean trustDisk, Predicate<Envelope> isLost) {
    RaftTestCluster cluster = RaftTestCluster.startGroup(3);
    SimDisk oldDisk = cluster.getNode(3).disk.copy();
    cluster.pauseAndIsolate(1);
    cluster.commitCommands(1);

    cluster.network.heal();
    MessageFilter losses =
        cluster.network.drop(isLost.and(envelope -> envelope.from() == 2 || envelope.to() == 2));
    cluster.getNode(3).restartOn(oldDisk, trustDisk);
    cluster.network.cutOneWay(2, 1);
    cluster.getNode(1).process.resume();
    cluster.getReplica(1).propose(10);
    cluster.world.runFor(SETTLE_TIME);

    assertThat(cluster.getReplica(1).getCommandCount()).isZero();
    losses.remove();
    cluster.network.heal();
    cluster.awaitConvergence();
  }

  @Test
  void forgottenAcknowledgementDoesNotElectALeaderWithoutTheEntry() {
    commitWithForgottenAcknowledgement(false);
    assertThatThrownBy(() -> commitWithForgottenAcknowledgement(true))
        .hasMessageContaining("leader without the entry");
  }

  private static void commitWithForgottenAcknowledgement(boolean trustDisk) {
    RaftTestCluster cluster = RaftTestCluster.startGroup(5);
    SimDisk oldDisk = cluster.getNode(2).disk.copy();
    cluster.network.partition(List.of(1), List.of(3, 4, 5));
    cluster.getReplica(1).propose(10);
    cluster.world.runFor(Duration.ofMillis(5));

    cluster.network.isolate(1);
    cluster.getNode(2).restartOn(oldDisk, trustDisk);
    cluster.world.runFor(EXCHANGE_TIME);
    cluster.network.heal();
    cluster.network.partition(List.of(1, 3), List.of(2, 4, 5));
    cluster.runUntil(() -> cluster.getReplica(1).getCommandCount() == 1);
    cluster.world.runFor(SETTLE_TIME);

    assertThat(cluster.findLeader(0)).as("leader without the entry").isEmpty();
    cluster.network.heal();
    cluster.awaitConvergence();
  }

  @Test
  void oldDiskDoesNotRecoverFromFormerMembers() {
    RaftTestCluster cluster = new RaftTestCluster(1, RaftSettings.DEFAULTS, 5, 1).bootstrap(3);
    cluster.deletesRemovedReplicas = false;
    returnWithOldMembership(cluster, () -> {});
  }

  @Test
  void oldDiskDoesNotRecoverFromFormerMembersThatBootstrapAgain() {
    RaftTestCluster cluster = new RaftTestCluster(1, RaftSettings.DEFAULTS, 5, 1).bootstrap(3);
    returnWithOldMembership(
        cluster,
        () -> {
          for (TestNode node : cluster.nodes.subList(0, 2)) {
            assertThat(node.host.getStoredGroupIds()).isEmpty();
            node.process.crash();
            node.start(cluster.settings, createVoters(1, 2, 3));
          }
        });
  }

  private static void returnWithOldMembership(RaftTestCluster cluster, Runnable afterChange) {
    SimDisk oldDisk = cluster.getNode(3).disk.copy();
    cluster.setTarget(createVoters(3, 4, 5), 0);
    cluster.awaitConvergence();
    cluster.commitCommands(1);
    cluster.world.runFor(SETTLE_TIME);

    cluster.network.partition(List.of(1, 2, 3), List.of(4, 5));
    afterChange.run();
    cluster.getNode(3).restartOn(oldDisk);
    cluster.world.runFor(SETTLE_TIME);

    assertThat(cluster.getStatus(3).recovering()).isTrue();
    assertThat(cluster.getStatus(3).awaitedMembers()).containsExactly(4, 5);
    cluster.network.heal();
    cluster.awaitConvergence();
  }

  @Test
  void voterWhoseRemovalIsUncommittedMustStillAnswer() {
    RaftTestCluster cluster = RaftTestCluster.startGroup(3);
    SimDisk oldDisk = cluster.getNode(2).disk.copy();
    MessageFilter removal =
        cluster.network.drop(RaftTestCluster.matchEntry(entry -> entry.configuration() != null));
    cluster.setTarget(createVoters(1, 2), 0);
    cluster.runUntil(() -> removal.getMatchCount() > 0);
    cluster.pauseAndIsolate(1);
    cluster.setTarget(createVoters(1, 2, 3), 0);
    cluster.commitCommands(1);

    cluster.network.heal();
    cluster.network.isolate(3);
    cluster.getNode(1).process.resume();
    cluster.getNode(2).restartOn(oldDisk);
    cluster.world.runFor(SETTLE_TIME);

    assertThat(cluster.getStatus(2).awaitedMembers()).containsExactly(3);
    cluster.network.heal();
    cluster.awaitConvergence();
  }

  @Test
  void voterThatWasAddedToTwoOthersMustAnswer() {
    RaftTestCluster cluster = new RaftTestCluster(1, RaftSettings.DEFAULTS, 3, 1).bootstrap(2);
    SimDisk oldDisk = cluster.getNode(1).disk.copy();
    MessageFilter promotion =
        cluster.network.drop(
            RaftTestCluster.matchEntry(
                    entry ->
                        entry.configuration() != null
                            && entry.configuration().getVoters().contains(3))
                .and(envelope -> envelope.to() == 2));
    cluster.setTarget(createVoters(1, 2, 3), 0);
    cluster.runUntil(() -> promotion.getMatchCount() > 0);
    cluster.commitCommands(1);

    cluster.network.isolate(3);
    cluster.getNode(1).restartOn(oldDisk);
    cluster.world.runFor(SETTLE_TIME);

    assertThat(cluster.getStatus(1).awaitedMembers()).containsExactly(3);
    promotion.remove();
    cluster.network.heal();
    cluster.awaitConvergence();
  }

  @Test
  void allMembersRestartWhileOneOfTwoHoldersHasLostItsDisk() {
    RaftTestCluster cluster = RaftTestCluster.startGroup(3);
    cluster.network.isolate(2);
    cluster.commitCommands(5);
    cluster.nodes.forEach(TestNode::losePower);
    cluster.network.heal();
    cluster.getNode(1).disk = cluster.world.createDisk();
    cluster.nodes.forEach(TestNode::start);

    assertThat(cluster.awaitLeader().getNodeId()).isEqualTo(3);
    cluster.awaitConvergence();
    assertThat(cluster.getReplica(1).getCommandCount()).isEqualTo(5);
  }

  @Test
  void leaderAdmitsARestartedReplicaWhileAnotherIsDead() {
    RaftTestCluster cluster = RaftTestCluster.startGroup(5);
    cluster.commitCommands(3);
    cluster.getNode(5).process.crash();
    cluster.getNode(4).restartOn(cluster.world.createDisk());
    cluster.runUntil(() -> !cluster.getStatus(4).recovering());

    cluster.getNode(1).process.crash();
    cluster.commitCommands(1);

    assertThat(cluster.awaitLeader().getCommandCount()).isEqualTo(4);
  }

  @Test
  void deadMemberBlocksARestartedOneUntilItsDiskIsTrusted() {
    RaftTestCluster cluster = RaftTestCluster.startGroup(3);
    cluster.commitCommands(2);
    TestNode restarted = cluster.getNode(2);
    cluster.getNode(3).process.crash();
    restarted.restartOn(restarted.disk);
    cluster.world.runFor(SETTLE_TIME);
    assertThat(cluster.findLeader(0)).isEmpty();
    assertThat(cluster.getStatus(2).awaitedMembers()).containsExactly(3);

    restarted.restartOn(restarted.disk, true);

    assertThat(cluster.awaitLeader().getCommandCount()).isEqualTo(2);
  }

  @Test
  void majorityOfEmptyDisksWaitsForTheOperator() {
    RaftTestCluster cluster = RaftTestCluster.startGroup(3);
    cluster.commitCommands(2);
    cluster.awaitConvergence();
    cluster.getNode(1).restartOn(cluster.world.createDisk());
    cluster.getNode(2).restartOn(cluster.world.createDisk());
    cluster.world.runFor(SETTLE_TIME);
    assertThat(cluster.findLeader(0)).isEmpty();

    cluster.getNode(2).restartOn(cluster.getNode(2).disk, true);

    cluster.awaitConvergence();
    assertThat(cluster.getReplica(1).getCommandCount()).isEqualTo(2);
  }

  @Test
  void oneOfTwoVotersRecoversFromAnEmptyDisk() {
    RaftTestCluster cluster = RaftTestCluster.startGroup(2);
    cluster.commitCommands(2);

    cluster.getNode(1).restartOn(cluster.world.createDisk());
    cluster.awaitConvergence();

    assertThat(cluster.getReplica(1).getCommandCount()).isEqualTo(2);
  }

  @Test
  void wipedVoterThatNeverReopensTheGroupBlocksNoRecovery() {
    RaftTestCluster cluster = new RaftTestCluster(1, RaftSettings.DEFAULTS, 4, 1).bootstrap(3);
    cluster.commitCommands(2);
    cluster.setTarget(createVoters(1, 2, 4), 0);
    cluster.getNode(3).hasStaleMap = false;

    cluster.getNode(3).restartOn(cluster.world.createDisk());
    cluster.getNode(2).restartOn(cluster.getNode(2).disk);
    cluster.awaitConvergence();

    assertThat(cluster.getReplica(4).getCommandCount()).isEqualTo(2);
    assertThat(cluster.getNode(3).host.getStoredGroupIds()).isEmpty();
  }

  @Test
  void foundersThatStartSecondsApartElectTheFirstVoter() {
    RaftTestCluster cluster = new RaftTestCluster(1, RaftSettings.DEFAULTS, 3, 1);
    for (TestNode node : cluster.nodes) {
      cluster.world.runFor(SETTLE_TIME);
      node.start(cluster.settings, createVoters(2, 3, 1));
    }

    assertThat(cluster.awaitLeader().getNodeId()).isEqualTo(2);
  }

  @Test
  void holdersThatLoseAnEntryInTurnDoNotLowerTheFloor() {
    RaftTestCluster cluster = RaftTestCluster.startGroup(5);
    List<SimDisk> oldDisks = cluster.nodes.stream().map(node -> node.disk.copy()).toList();
    Set<Integer> laggingIds = new HashSet<>(List.of(4, 5));
    cluster.network.drop(
        RaftTestCluster.matchEntry(_ -> true).and(envelope -> laggingIds.contains(envelope.to())));
    cluster.commitCommands(1);

    // Node 3 polls node 2 while that lacks the entry, and node 1 only once it has lost it too.
    laggingIds.addAll(List.of(2, 3));
    cluster.network.cutOneWay(1, 3);
    cluster.getNode(2).restartOn(oldDisks.get(1));
    cluster.getNode(3).restartOn(oldDisks.get(2));
    cluster.world.runFor(EXCHANGE_TIME);
    MessageFilter laterReplies =
        cluster.network.drop(
            RaftTestCluster.matchMessage(RaftMessage.RecoveryReply.class::isInstance)
                .and(envelope -> envelope.from() == 2));
    laggingIds.remove(2);
    cluster.runUntil(cluster.getNode(2)::isRecovered);
    cluster.getNode(1).restartOn(oldDisks.get(0));
    cluster.world.runFor(EXCHANGE_TIME);
    cluster.network.heal();
    cluster.network.isolate(2);
    laggingIds.clear();
    cluster.world.runFor(SETTLE_TIME);

    assertThat(cluster.findLeader(0)).as("leader without the entry").isEmpty();
    laterReplies.remove();
    cluster.network.heal();
    cluster.awaitConvergence();
  }

  @Test
  void preVoteFromBeforeARestartDoesNotCountAsAVote() {
    RaftTestCluster cluster = RaftTestCluster.startGroup(3);
    SimDisk oldDisk = cluster.getNode(3).disk.copy();
    long nextTerm = cluster.getStatus(3).term() + 1;
    MessageFilter requests =
        cluster.network.drop(
            envelope ->
                RaftTestCluster.matchMessage(
                        message ->
                            message instanceof RaftMessage.VoteRequest request
                                && (envelope.from() != 3 || !request.preVote()))
                    .test(envelope));
    MessageFilter preVotes =
        cluster.network.hold(
            RaftTestCluster.matchMessage(
                message ->
                    message instanceof RaftMessage.VoteGranted vote && vote.term() == nextTerm));
    cluster.getNode(1).process.pause();
    cluster.runUntil(() -> preVotes.getMatchCount() > 0);

    cluster.getNode(3).restartOn(oldDisk);
    cluster.getNode(1).process.resume();
    cluster.awaitConvergence();
    assertThat(cluster.getStatus(3).term()).isLessThan(nextTerm);
    cluster.getNode(1).process.pause();
    cluster.runUntil(() -> cluster.getStatus(3).term() == nextTerm);
    preVotes.release();
    cluster.world.runFor(EXCHANGE_TIME);

    assertThat(cluster.getStatus(3).leaderId()).as("leader without a vote").isZero();
    requests.remove();
    cluster.commitCommands(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacedVoterOnAnOldDiskDoesNotReviveItsMembership(boolean emptyDisk) {
    RaftTestCluster cluster = new RaftTestCluster(1, RaftSettings.DEFAULTS, 4, 1).bootstrap(3);
    SimDisk leaderDisk = emptyDisk ? cluster.world.createDisk() : cluster.getNode(1).disk.copy();
    SimDisk replacedDisk = cluster.getNode(2).disk.copy();
    cluster.network.isolate(3);
    cluster.setTarget(createVoters(1, 3, 4), 0);
    BooleanSupplier isReplaced = () -> !cluster.getStatus(1).membership().contains(2);
    assertThat(cluster.world.tryRunUntil(isReplaced, SETTLE_TIME))
        .as("replaced while node 3 misses the change")
        .isFalse();
    cluster.commitCommands(1);
    cluster.network.heal();
    cluster.runUntil(isReplaced);

    cluster.pauseAndIsolate(4);
    cluster.getNode(1).restartOn(leaderDisk);
    cluster.getNode(2).restartOn(replacedDisk);
    cluster.world.runFor(SETTLE_TIME);

    assertThat(cluster.findLeader(0)).isEmpty();
    cluster.network.heal();
    cluster.getNode(4).process.resume();
    cluster.awaitConvergence();
  }
}
