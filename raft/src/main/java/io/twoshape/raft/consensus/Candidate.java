package io.twoshape.raft.consensus;

import io.twoshape.raft.consensus.RaftMessage.VoteRequest;
import io.twoshape.raft.log.Configuration;
import java.util.HashSet;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Collects the pre-votes or the votes of one ballot. */
final class Candidate implements Role {
  private final Replica replica;
  private final VoteRequest request;
  private final Configuration configuration;
  private final Set<Integer> grantedIds = new HashSet<>();
  private final int timeoutTicks;

  /** This term's timed-out ballot. Voters on slow disks can complete it during the pre-vote. */
  private final @Nullable Candidate expiredBallot;

  private int elapsedTicks;

  Candidate(Replica replica, boolean preVote, Role previous) {
    this.replica = replica;
    expiredBallot =
        preVote && previous instanceof Candidate ballot ? ballot.findTermBallot() : null;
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
    if (!replica.hasRole(this)) {
      return;
    }
    Candidate termBallot = findTermBallot();
    if (termBallot != null && termBallot.countVote(voterId, ballotId)) {
      replica.transitionToLeader();
    } else if (request.preVote() && countVote(voterId, ballotId)) {
      replica.transitionToCandidate();
    }
  }

  /** Returns the ballot for which this replica has voted in its current term, if it is open. */
  private @Nullable Candidate findTermBallot() {
    return request.preVote() ? expiredBallot : this;
  }

  /** Returns whether the vote is for this ballot, and it now has a quorum. */
  private boolean countVote(int voterId, long ballotId) {
    if (ballotId != request.ballotId()) {
      return false;
    }
    grantedIds.add(voterId);
    return grantedIds.contains(replica.node.nodeId)
        && Quorum.hasQuorum(configuration, grantedIds::contains);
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
