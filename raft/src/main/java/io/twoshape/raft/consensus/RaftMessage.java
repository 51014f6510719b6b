package io.twoshape.raft.consensus;

import io.twoshape.core.codec.Codecs;
import io.twoshape.core.codec.Since;
import io.twoshape.core.codec.Tag;
import io.twoshape.core.runtime.Peer;
import io.twoshape.core.runtime.Protocol;
import io.twoshape.raft.log.Entry;
import io.twoshape.raft.log.LogPosition;
import io.twoshape.raft.log.LogSummary;
import io.twoshape.raft.log.LogTimelines;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A message between two replicas of one group. */
public sealed interface RaftMessage {
  int groupId();

  /**
   * What one node sends to another in one flush, for all groups.
   *
   * @param sentNanos the sender's clock
   * @param echoNanos the {@code sentNanos} of the receiver's latest frame plus the time since its
   *     arrival, or 0 if that was echoed before
   * @param lineageId see {@link io.twoshape.raft.log.BootRecord}
   */
  record Frame(
      List<RaftMessage> messages,
      long sentNanos,
      long echoNanos,
      Responsiveness responsiveness,
      long lineageId,
      boolean lineageConfirmed) {
    public static final Protocol<Frame> PROTOCOL =
        new Protocol<>(
            2, Codecs.derive(Frame.class), Peer.Role.NODE, Protocol.TrafficClass.INTERACTIVE);
  }

  /** A message that carries its sender's current term. */
  sealed interface TermMessage extends RaftMessage {
    long term();
  }

  /**
   * Entries that follow {@code previous}. With none it is a heartbeat, which is answered without
   * waiting for fsync.
   *
   * @param round the leader's latest ReadIndex round in this term
   * @param releasedIndex no member and no state machine needs the entries up to it. Followers keep
   *     the later ones, since they may lead next.
   * @param timelineId the last timeline of the leader's log
   */
  @Tag(1)
  record Append(
      int groupId,
      long term,
      LogPosition previous,
      List<Entry> entries,
      long commitIndex,
      long round,
      long releasedIndex,
      long timelineId)
      implements TermMessage {}

  /**
   * A follower's state, sent for each heartbeat, rejection and fsync.
   *
   * @param nonce identifies the follower's current start
   * @param admitted whether the follower may count toward a quorum
   * @param verifiedIndex the last index at which its log is known to match the leader's
   * @param durableIndex the last such index that is synced
   * @param requiredSnapshotIndex the entry that it cannot apply, or 0
   * @param fetching whether it lacks entries from before its snapshot that it would need as leader
   */
  @Tag(2)
  record AppendReply(
      int groupId,
      long term,
      long nonce,
      boolean admitted,
      long round,
      long verifiedIndex,
      long durableIndex,
      long appliedIndex,
      long requiredSnapshotIndex,
      boolean fetching,
      @Nullable Mismatch mismatch)
      implements TermMessage {}

  /**
   * The follower lacks the entry at {@code rejectedIndex}, and matches at most up to {@code hint}.
   */
  record Mismatch(long rejectedIndex, LogPosition hint) {}

  /**
   * Asks for a vote in {@code term}, or with {@code preVote} whether the next term could be won.
   *
   * @param ballotId a random number, because a candidate that restarts on an old disk can campaign
   *     for a term in which it has collected pre-votes, and must not count those as votes
   */
  @Tag(3)
  record VoteRequest(
      int groupId,
      long term,
      boolean preVote,
      long ballotId,
      LogPosition last,
      LogTimelines timelines)
      implements TermMessage {}

  @Tag(4)
  record VoteGranted(int groupId, long term, long ballotId) implements TermMessage {}

  /** Answers a request of an earlier term. */
  @Tag(5)
  record StaleTerm(int groupId, long term) implements TermMessage {}

  /**
   * The leader has stepped down, and the receiver should campaign at once.
   *
   * @param behind whether the leader's node was behind on its client requests
   */
  @Tag(6)
  record TimeoutNow(int groupId, long term, @Since(5) boolean behind) implements TermMessage {}

  /** The leader appended {@code barrier} after it saw {@code nonce}, and has committed it. */
  @Tag(7)
  record BarrierCommitted(int groupId, long nonce, LogPosition barrier) implements RaftMessage {}

  @Tag(8)
  record RecoveryQuery(int groupId, long pollId) implements RaftMessage {}

  /**
   * A replica's state, for a peer that has restarted.
   *
   * @param peerLineageId the lineage in which the sender has known the querying node to run
   */
  @Tag(9)
  record RecoveryReply(
      int groupId,
      long pollId,
      long nonce,
      long term,
      LogSummary log,
      LogPosition committed,
      long peerLineageId)
      implements RaftMessage {
    /** The nonce of a node that has no replica of the group. */
    static final long NO_REPLICA = 0;
  }

  @Tag(10)
  record RemovalQuery(int groupId, long queryId) implements RaftMessage {}

  @Tag(11)
  record RemovalConfirmed(int groupId, long queryId, LogSummary committed) implements RaftMessage {}
}
