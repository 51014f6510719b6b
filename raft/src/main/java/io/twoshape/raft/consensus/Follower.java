package io.twoshape.raft.consensus;

import io.twoshape.raft.consensus.RaftMessage.Append;
import io.twoshape.raft.consensus.RaftMessage.Mismatch;
import io.twoshape.raft.consensus.RaftMessage.VoteRequest;
import io.twoshape.raft.log.Entry;
import io.twoshape.raft.log.GroupLog;
import io.twoshape.raft.log.LogPosition;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Stores one leader's entries, and campaigns when that leader is silent. Learners use it too. */
final class Follower implements Role {
  private final Replica replica;
  private final GroupLog log;
  private final Applier applier;
  private final Set<Integer> skippedCandidateIds = new HashSet<>();
  private int leaderId;

  /** Starts below zero by the grace period of a leader that has been stalling. */
  private int silentTicks;

  /** Kept here and not by the leader, whose record may describe a disk that is gone. */
  private long verifiedIndex;

  private long round;
  private @Nullable Runnable deferredPreVote;

  Follower(Replica replica, int leaderId) {
    this.replica = replica;
    this.leaderId = leaderId;
    log = replica.log;
    applier = replica.applier;
  }

  @Override
  public int getLeaderId() {
    return silentTicks < replica.node.timing.electionTicks() ? leaderId : 0;
  }

  @Override
  public void onTick(boolean heartbeatDue) {
    silentTicks++;
    campaignIfDue();
    applier.evictEntries(Long.MAX_VALUE);
  }

  @Override
  public void onDurable() {
    if (verifiedIndex > 0) {
      sendReply(null);
    }
    applier.evictEntries(Long.MAX_VALUE);
  }

  @Override
  public boolean allowsPreVote(int candidateId, VoteRequest request) {
    if (leaderId == 0
        || leaderId == candidateId
        || silentTicks >= replica.node.timing.getLeaderLivenessTicks()) {
      return true;
    }
    // The candidate may have seen the leader's connection close just before this node does.
    deferredPreVote = () -> replica.onMessage(candidateId, request);
    return false;
  }

  void onDisconnect(int nodeId) {
    if (nodeId == getLeaderId()) {
      expireLeader();
      if (deferredPreVote != null) {
        deferredPreVote.run();
      }
    }
  }

  /** Skips the wait for a leader, leaving only the delay of this replica's rank. */
  void expireLeader() {
    silentTicks = replica.node.timing.electionTicks();
    campaignIfDue();
  }

  /** Moves up one rank, past a candidate whose log is behind this replica's. */
  void skipCandidate(int candidateId) {
    if (skippedCandidateIds.add(candidateId)) {
      expireLeader();
    }
  }

  void onAppend(int senderId, Append append) {
    leaderId = senderId;
    silentTicks = -replica.node.stalls.getGraceTicks(senderId);
    deferredPreVote = null;
    skippedCandidateIds.clear();
    round = Math.max(round, append.round());
    log.getRetained().setReleasedIndex(append.releasedIndex());
    if (mustAwaitSnapshot(append)) {
      sendReply(null);
      return;
    }
    LogPosition previous = append.previous();
    long sharedTermMax = replica.timelines.findSharedTermMax(append);
    if (previous.index() >= log.getBaseIndex()
        && !hasEntry(previous.index(), previous.term(), sharedTermMax)) {
      var candidate = new LogPosition(Math.min(previous.term(), sharedTermMax), previous.index());
      long hintIndex = Math.max(log.getBaseIndex(), log.findPossibleMatch(candidate));
      sendReply(new Mismatch(previous.index(), log.getPosition(hintIndex)));
      return;
    }
    // Dropped entries are sent again once the next heartbeat is rejected.
    boolean dropped = replica.node.getLog().isBacklogged();
    boolean awaitsSync =
        storeEntries(previous.index(), dropped ? List.of() : append.entries(), sharedTermMax);
    applier.commitThrough(Math.min(append.commitIndex(), verifiedIndex));
    if (verifiedIndex > 0 && log.contains(applier.getCommitIndex(), append.term())) {
      replica.timelines.onTermCommitted();
    }
    if (!awaitsSync) {
      sendReply(null);
    }
  }

  /**
   * Bounds the entries that wait for a snapshot, so that the shared log can relocate them. A leader
   * that has not committed the snapshot's index may need this replica's acknowledgement to do so.
   */
  private boolean mustAwaitSnapshot(Append append) {
    long snapshotIndex = applier.getRequiredSnapshotIndex();
    return snapshotIndex != 0
        && append.commitIndex() >= snapshotIndex
        && log.countBytes(snapshotIndex, log.getLastIndex()) > replica.node.backlogBytesMax;
  }

  private void campaignIfDue() {
    Elections elections = replica.elections;
    int overdueTicks = silentTicks - elections.getTimeoutTicks();
    if (overdueTicks >= 0
        && overdueTicks >= elections.getCampaignDelayTicks(leaderId, skippedCandidateIds)
        && elections.canCampaign()) {
      replica.transitionToPreCandidate();
    }
  }

  /** Stores the entries that the log lacks, and returns whether there were any. */
  private boolean storeEntries(long previousIndex, List<Entry> entries, long sharedTermMax) {
    boolean stored = false;
    long index = previousIndex;
    for (Entry entry : entries) {
      index++;
      if (index < log.getBaseIndex() || hasEntry(index, entry.term(), sharedTermMax)) {
        continue;
      }
      if (index <= applier.getCommitIndex()) {
        failIfAdmitted(index);
        return false;
      }
      log.storeEntry(index, entry);
      stored = true;
    }
    verifiedIndex = Math.max(verifiedIndex, index);
    return stored;
  }

  private boolean hasEntry(long index, long term, long sharedTermMax) {
    return term <= sharedTermMax && log.contains(index, term);
  }

  /** Before admission the term may be too low to reject a deposed leader. */
  private void failIfAdmitted(long conflictIndex) {
    if (replica.recovery.isAdmitted()) {
      throw new IllegalStateException(
          "leader %d overwrites committed entry %d; if an old disk was trusted, start this node on an empty disk: %s"
              .formatted(leaderId, conflictIndex, replica.getStatus()));
    }
  }

  private void sendReply(@Nullable Mismatch mismatch) {
    replica.node.send(
        leaderId,
        new RaftMessage.AppendReply(
            replica.groupId,
            replica.getTerm(),
            replica.recovery.getNonce(),
            replica.recovery.isAdmitted(),
            round,
            verifiedIndex,
            Math.min(verifiedIndex, log.getDurableIndex()),
            applier.getAppliedIndex(),
            applier.getRequiredSnapshotIndex(),
            log.getRetained().needsFetch(),
            mismatch));
  }
}
