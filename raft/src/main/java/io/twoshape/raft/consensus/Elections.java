package io.twoshape.raft.consensus;

import io.twoshape.raft.Incarnations;
import io.twoshape.raft.consensus.RaftMessage.VoteGranted;
import io.twoshape.raft.consensus.RaftMessage.VoteRequest;
import io.twoshape.raft.log.GroupLog;
import java.util.List;
import java.util.Set;

/** Decides when a replica campaigns and whom it votes for. */
final class Elections {
  private static final int BACKOFF_FACTOR_MAX = 8;

  private final Replica replica;
  private final NodeContext node;
  private final GroupLog log;
  private int termsWithoutLeader;
  private boolean leaderKnownSinceStart;

  /** Counts from another leader's last message, through all roles and terms. */
  private long leaderSilentTicks = Integer.MAX_VALUE;

  /**
   * Counts down after a vote whose fsync outlasted the election timeout. Every other timeout has
   * expired by then, so the next term would start before the candidate has the vote.
   */
  private int voteGraceTicks;

  private int unsyncedVoteCount;

  /** The last term that began with a transfer from a node that was behind on its requests. */
  private long backlogTransferTerm;

  Elections(Replica replica, NodeContext node, GroupLog log) {
    this.replica = replica;
    this.node = node;
    this.log = log;
  }

  void onNewTerm() {
    termsWithoutLeader++;
  }

  void onTick() {
    leaderSilentTicks++;
    voteGraceTicks = Math.max(0, voteGraceTicks - 1);
  }

  void onElected() {
    leaderKnownSinceStart = true;
    termsWithoutLeader = 0;
    leaderSilentTicks = Integer.MAX_VALUE;
  }

  void onLeaderHeard(int leaderId) {
    leaderKnownSinceStart = true;
    termsWithoutLeader = 0;
    leaderSilentTicks = -node.stalls.getGraceTicks(leaderId);
  }

  void onTimeoutNow(RaftMessage.TimeoutNow transfer) {
    if (canCampaign()) {
      replica.transitionToCandidate();
      backlogTransferTerm = transfer.behind() ? replica.getTerm() : 0;
    }
  }

  /** Returns whether the previous leader of the group was behind on its requests. */
  boolean followsBacklog() {
    return backlogTransferTerm == replica.getTerm();
  }

  /**
   * Returns whether the leader's timeout is about to end or has just ended. A longer silence
   * suggests that this replica is the one that is cut off.
   */
  boolean isLeaderExpiring() {
    return leaderSilentTicks >= node.timing.getLeaderLivenessTicks()
        && leaderSilentTicks < node.timing.getFollowerLivenessTicks();
  }

  /**
   * Returns the term to campaign in. If all voters run on a backup, nodes outside the group may
   * have seen later terms, and would ignore the leader. The clock skips those terms. Any higher
   * term is safe, whatever the clock says.
   */
  long selectNextTerm() {
    long term = replica.getTerm();
    return leaderKnownSinceStart
            || term == 0
            || log.getLastConfiguration().membership().learners().isEmpty()
        ? term + 1
        : Math.max(term + 1, Incarnations.computeClockTerm(node.loop.currentTimeMillis()));
  }

  boolean isLeaderSilentFor(int tickCount) {
    return leaderSilentTicks >= tickCount;
  }

  /** Grows while elections fail, so that one can complete on slow disks or overloaded machines. */
  int getTimeoutTicks() {
    return node.timing.electionTicks() * Math.clamp(termsWithoutLeader - 1L, 1, BACKOFF_FACTOR_MAX);
  }

  /**
   * A changing voter may campaign, because its log may be the only one that reaches a floor. One
   * that cannot sync its vote would only start terms that nobody wins.
   */
  boolean canCampaign() {
    return !node.isSyncStalled()
        && !isVotePending()
        && node.allowsElections()
        && replica.recovery.supportsCandidate(log.getLastPosition())
        && replica.isVoter();
  }

  /** Returns how long after the timeout of {@code leaderId} this replica campaigns. */
  int getCampaignDelayTicks(int leaderId, Set<Integer> skippedIds) {
    // Followers exchange no messages, so one that does not know of this one's state has its rank.
    return getRank(leaderId, skippedIds) * Timing.RANK_TICKS + (isDegraded(node.nodeId) ? 1 : 0);
  }

  /**
   * Returns how many voters should campaign before this one when {@code leaderId} fails. A replica
   * that is still applying its log ranks after all others.
   */
  private int getRank(int leaderId, Set<Integer> skippedIds) {
    List<Integer> voters = log.getLastConfiguration().getVoters();
    if (!replica.applier.isReadyToServe()) {
      return voters.size();
    }
    return (int)
        voters.stream()
            .filter(
                voterId ->
                    voterId != leaderId && !skippedIds.contains(voterId) && outranksSelf(voterId))
            .count();
  }

  /**
   * Voters rank in the order of the membership, so the first founding voter leads first. Degraded
   * ones follow the others.
   */
  boolean outranksSelf(int nodeId) {
    if (isDegraded(nodeId) != isDegraded(node.nodeId)) {
      return isDegraded(node.nodeId);
    }
    List<Integer> voters = log.getLastConfiguration().getPossibleVoters();
    return voters.indexOf(nodeId) < voters.indexOf(node.nodeId);
  }

  boolean isDegraded(int nodeId) {
    Responsiveness responsiveness =
        nodeId == node.nodeId
            ? node.responsiveness.getOwnResponsiveness()
            : node.responsiveness.getPeerResponsiveness(nodeId);
    return responsiveness == Responsiveness.DEGRADED;
  }

  void onPreVoteRequest(int candidateId, VoteRequest request, Role role) {
    if (node.isSyncStalled() || isVotePending() || !role.allowsPreVote(candidateId, request)) {
      return;
    }
    if (isSupported(request)) {
      node.send(candidateId, createGrant(request));
    } else if (role instanceof Follower follower && canCampaign()) {
      follower.skipCandidate(candidateId);
    }
  }

  void onVoteRequest(int candidateId, VoteRequest request) {
    if (!isSupported(request)) {
      return;
    }
    if (replica.hardState.getVotedFor() == 0) {
      // A transfer or a closed connection starts an election without any silence.
      leaderSilentTicks = node.timing.getLeaderLivenessTicks();
      replica.hardState.storeVote(request.term(), candidateId);
    }
    if (replica.hardState.getVotedFor() == candidateId) {
      long requestNanos = node.loop.nanoTime();
      unsyncedVoteCount++;
      log.runWhenDurable(() -> sendVote(candidateId, request, requestNanos));
    }
  }

  /** Returns whether a new term could overtake this replica's last vote. */
  private boolean isVotePending() {
    return unsyncedVoteCount > 0 || voteGraceTicks > 0;
  }

  private void sendVote(int candidateId, VoteRequest request, long requestNanos) {
    unsyncedVoteCount--;
    int electionTicks = node.timing.electionTicks();
    if (node.loop.hasElapsed(
        node.timing.tickInterval().multipliedBy(electionTicks), requestNanos)) {
      voteGraceTicks = electionTicks + node.roundTrips.getTicks(candidateId);
    }
    node.send(candidateId, createGrant(request));
  }

  private boolean isSupported(VoteRequest request) {
    return replica.recovery.supportsCandidate(request.last())
        && !request.last().isBehind(log.getLastPosition())
        && !replica.timelines.lacksCommittedTimeline(request.timelines());
  }

  private static VoteGranted createGrant(VoteRequest request) {
    return new VoteGranted(request.groupId(), request.term(), request.ballotId());
  }
}
