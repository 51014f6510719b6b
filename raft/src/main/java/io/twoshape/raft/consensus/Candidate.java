package io.twoshape.raft.consensus;

import io.twoshape.raft.consensus.RaftMessage.VoteRequest;
import io.twoshape.raft.log.Configuration;
import java.util.HashSet;
import java.util.Set;
import java.util.random.RandomGenerator;

/** Collects the pre-votes or the votes of one ballot. */
final class Candidate implements Role {
  private final Replica replica;
  private final VoteRequest request;
  private final Configuration configuration;
  private final Set<Integer> grantedIds = new HashSet<>();
  private final int timeoutTicks;
  private int elapsedTicks;

  Candidate(Replica replica, boolean preVote) {
    this.replica = replica;
    RandomGenerator random = replica.node.loop.getRandom();
    request =
        new VoteRequest(
            replica.groupId,
            replica.getTerm(),
            preVote,
            random.nextLong(),
            replica.log.getLastPosition(),
            replica.log.getLastConfiguration().timelines());
    configuration = replica.log.getLastConfiguration();
    int timeoutTicksMax = replica.elections.getTimeoutTicks();
    timeoutTicks = random.nextInt(timeoutTicksMax / 2, timeoutTicksMax) + 1;
  }

  /** Requests votes while the candidate's own vote is being synced. */
  void start() {
    requestVotes();
    Runnable voteForSelf = () -> onVoteGranted(replica.node.nodeId, request.ballotId());
    if (request.preVote()) {
      voteForSelf.run();
    } else {
      replica.log.runWhenDurable(voteForSelf);
    }
  }

  @Override
  public int getLeaderId() {
    return 0;
  }

  @Override
  public void onTick(boolean heartbeatDue) {
    boolean timedOut = ++elapsedTicks >= timeoutTicks + getLinkTicks();
    if ((timedOut || request.preVote()) && replica.node.isSyncStalled()) {
      replica.transitionToFollower(replica.getTerm(), 0);
    } else if (timedOut) {
      replica.transitionToPreCandidate();
    } else if (heartbeatDue) {
      requestVotes();
    }
  }

  @Override
  public void onDurable() {}

  /**
   * Breaks the tie between two replicas that campaign at once. It does so only early in the ballot,
   * so that a candidate that cannot win blocks no other.
   */
  @Override
  public boolean allowsPreVote(int candidateId, VoteRequest other) {
    return elapsedTicks >= Timing.RANK_TICKS
        || request.last().isBehind(other.last())
        || replica.elections.outranksSelf(candidateId);
  }

  boolean isPreVote() {
    return request.preVote();
  }

  void onVoteGranted(int voterId, long ballotId) {
    if (ballotId != request.ballotId() || !replica.hasRole(this)) {
      return;
    }
    grantedIds.add(voterId);
    if (grantedIds.contains(replica.node.nodeId)
        && Quorum.hasQuorum(configuration, grantedIds::contains)) {
      if (request.preVote()) {
        replica.transitionToCandidate();
      } else {
        replica.transitionToLeader();
      }
    }
  }

  /** During a swap, votes may cross a link whose round trip exceeds the election timeout. */
  private int getLinkTicks() {
    return configuration.isSwapping()
        ? configuration.getVoters().stream()
            .mapToInt(replica.node.roundTrips::getTicks)
            .max()
            .orElse(0)
        : 0;
  }

  private void requestVotes() {
    for (int voterId : configuration.getVoters()) {
      if (voterId != replica.node.nodeId && !grantedIds.contains(voterId)) {
        replica.node.send(voterId, request);
      }
    }
  }
}
