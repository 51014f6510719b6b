package io.twoshape.raft.consensus;

import io.twoshape.raft.consensus.RaftMessage.Append;
import io.twoshape.raft.consensus.RaftMessage.TermMessage;
import io.twoshape.raft.consensus.RaftMessage.VoteRequest;

/** Compares each message's term with the replica's, and passes the message to its handler. */
final class MessageDispatcher {
  private final Replica replica;

  MessageDispatcher(Replica replica) {
    this.replica = replica;
  }

  void dispatchMessage(int senderId, RaftMessage message) {
    Recovery recovery = replica.recovery;
    recovery.addContact(senderId);
    switch (message) {
      case Append append when !replica.timelines.acceptsAppend(senderId, append) -> {}
      case TermMessage stale when stale.term() < replica.getTerm() ->
          rejectMessage(senderId, stale);
      case VoteRequest request when request.preVote() ->
          replica.elections.onPreVoteRequest(senderId, request, replica.getRole());
      case TermMessage termMessage -> dispatchTermMessage(senderId, termMessage);
      case RaftMessage.RecoveryQuery query -> recovery.onQuery(senderId, query);
      case RaftMessage.RecoveryReply reply -> {
        recovery.onReply(senderId, reply);
        replica.timelines.onReply(senderId, reply);
      }
      case RaftMessage.BarrierCommitted barrier -> recovery.onBarrierCommitted(barrier);
      case RaftMessage.RemovalQuery query -> RemovalChecks.answerQuery(replica, senderId, query);
      case RaftMessage.RemovalConfirmed _ -> {}
    }
  }

  private void rejectMessage(int senderId, TermMessage message) {
    if (message instanceof Append || message instanceof VoteRequest) {
      replica.node.send(senderId, new RaftMessage.StaleTerm(replica.groupId, replica.getTerm()));
    }
  }

  private void dispatchTermMessage(int senderId, TermMessage message) {
    if (message.term() > replica.getTerm()
        || (message instanceof Append && replica.getRole() instanceof Candidate)) {
      replica.transitionToFollower(message.term(), 0);
    }
    Role role = replica.getRole();
    switch (message) {
      case Append append when role instanceof Follower follower -> {
        boolean wasElecting = replica.isElecting();
        replica.elections.onLeaderHeard(senderId);
        follower.onAppend(senderId, append);
        if (wasElecting) {
          replica.stateMachine.onLeaderHeard();
        }
      }
      case Append _ ->
          throw new IllegalStateException(
              "node %d also leads: %s".formatted(senderId, replica.getStatus()));
      case RaftMessage.AppendReply reply when role instanceof Leader leader ->
          leader.onReply(senderId, reply);
      case VoteRequest request -> replica.elections.onVoteRequest(senderId, request);
      case RaftMessage.VoteGranted vote when role instanceof Candidate candidate ->
          candidate.onVoteGranted(senderId, vote.ballotId());
      case RaftMessage.TimeoutNow transfer -> replica.elections.onTimeoutNow(transfer);
      default -> {}
    }
  }
}
