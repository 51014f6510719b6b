package io.twoshape.raft.consensus;

import io.twoshape.raft.Membership;
import io.twoshape.raft.log.Configuration;
import io.twoshape.raft.log.Entry;
import io.twoshape.raft.log.GroupLog;
import io.twoshape.raft.log.LogPosition;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Replicates and commits entries, and confirms reads, during one term. */
final class Leader implements Role {
  private final Replica replica;
  private final NodeContext node;
  private final GroupLog log;
  private final Applier applier;
  private final long termStartIndex;
  private final Map<Integer, FollowerProgress> followers = new LinkedHashMap<>();
  private final ReadQueue reads = new ReadQueue();
  private final Reconfigurer reconfigurer;
  private Configuration configuration = Configuration.EMPTY;
  private int syncStallTicks;
  private boolean announced;
  private boolean flushRequested;

  Leader(Replica replica) {
    this.replica = replica;
    node = replica.node;
    log = replica.log;
    applier = replica.applier;
    termStartIndex = log.getLastIndex() + 1;
    reconfigurer = new Reconfigurer(replica, this);
  }

  void start() {
    updateFollowers();
    append(replica.timelines.createFirstEntry());
  }

  void stop() {
    followers.values().forEach(FollowerProgress::close);
    log.getRetained().setActiveFollowerIndex(Long.MAX_VALUE);
    if (announced) {
      replica.stateMachine.onLeadershipLost();
    }
    reads.failReads();
  }

  @Override
  public int getLeaderId() {
    return node.nodeId;
  }

  @Override
  public void onTick(boolean heartbeatDue) {
    followers.values().forEach(follower -> follower.onTick(heartbeatDue));
    if (!Quorum.hasQuorum(
        configuration, id -> id == node.nodeId || getFollower(id).health.countsForCheckQuorum())) {
      replica.transitionToFollower(replica.getTerm(), 0);
      return;
    }
    if (node.isSyncStalled() && log.getDurableIndex() == log.getLastIndex()) {
      // Requests may be waiting for the same disk. A commit without this node shows that a follower
      // should lead.
      appendNoOp();
    }
    syncStallTicks = log.getDurableIndex() < applier.getCommitIndex() ? syncStallTicks + 1 : 0;
    evictEntries();
    releaseEntries();
    reconfigurer.onTick();
  }

  @Override
  public void onDurable() {
    syncStallTicks = 0;
    advanceCommit();
  }

  @Override
  public boolean allowsPreVote(int candidateId, RaftMessage.VoteRequest request) {
    return false;
  }

  void propose(byte[] command) {
    if (!reconfigurer.tryHoldCommand(command)) {
      append(new Entry(replica.getTerm(), command, null));
    }
  }

  void transferLeadership(int successorId) {
    reconfigurer.transferLeadership(successorId);
  }

  void confirmRead(Consumer<Boolean> onConfirmed) {
    reads.addRead(onConfirmed);
    requestFlush();
  }

  void onReply(int followerId, RaftMessage.AppendReply reply) {
    FollowerProgress follower = followers.get(followerId);
    if (follower == null) {
      return;
    }
    follower.onReply(reply);
    if (!reply.admitted()) {
      follower.advanceRecovery(this::appendNoOp);
    }
    if (reply.requiredSnapshotIndex() == log.getLastIndex() + 1) {
      appendNoOp(); // A snapshot must be later than the follower's state, also in an idle group.
    }
    if (follower.getMatchIndex() > applier.getCommitIndex()) {
      advanceCommit();
    }
    completeReads();
    reconfigurer.completeTransfer();
  }

  void onApplied() {
    if (!announced && applier.getAppliedIndex() >= termStartIndex) {
      announced = true;
      replica.timelines.onTermCommitted();
      replica.stateMachine.onLeadershipGained(replica.getTerm());
    }
    completeReads();
  }

  boolean isAnnounced() {
    return announced;
  }

  List<Integer> listHealthyMembers() {
    return Stream.concat(Stream.of(node.nodeId), followers.keySet().stream())
        .filter(this::isHealthy)
        .sorted()
        .toList();
  }

  /** Returns whether an entry of this term and the last configuration are committed. */
  boolean isSettled() {
    return applier.getCommitIndex() >= termStartIndex
        && !log.hasConfigurationAfter(applier.getCommitIndex());
  }

  void appendConfiguration(Configuration next) {
    append(Entry.createChange(replica.getTerm(), next));
    updateFollowers();
  }

  /** Returns the last index that member {@code nodeId} has synced. */
  long getMatchIndex(int nodeId) {
    return nodeId == node.nodeId ? log.getDurableIndex() : getFollower(nodeId).getMatchIndex();
  }

  boolean isHealthy(int nodeId) {
    if (nodeId == node.nodeId) {
      return applier.isReadyToServe() && syncStallTicks < node.timing.getSyncStallTicks();
    }
    FollowerProgress follower = followers.get(nodeId);
    return follower != null && follower.health.isHealthy();
  }

  FollowerProgress getFollower(int nodeId) {
    return Objects.requireNonNull(followers.get(nodeId));
  }

  private LogPosition appendNoOp() {
    append(Entry.createNoOp(replica.getTerm()));
    return log.getLastPosition();
  }

  private void append(Entry entry) {
    log.storeEntry(log.getLastIndex() + 1, entry);
    requestFlush();
  }

  private void requestFlush() {
    if (!flushRequested) {
      flushRequested = true;
      node.runBeforeFlush(this::flush);
    }
  }

  private void flush() {
    flushRequested = false;
    if (!replica.hasRole(this)) {
      return;
    }
    followers.values().forEach(FollowerProgress::sendEntries);
    // Until an entry of this term commits, the commit index may be behind an earlier leader's.
    if (reads.startRound(Math.max(applier.getCommitIndex(), termStartIndex))) {
      for (int voterId : configuration.getVoters()) {
        if (voterId != node.nodeId) {
          getFollower(voterId).sendReadRound();
        }
      }
      completeReads();
    }
  }

  private void advanceCommit() {
    long index = Quorum.findQuorumValue(configuration, this::getMatchIndex);
    // Entries of earlier terms commit only through an entry of this term.
    if (index >= termStartIndex) {
      applier.commitThrough(index);
    }
  }

  private void completeReads() {
    if (reads.hasSentRounds()) {
      long round =
          Quorum.findQuorumValue(
              configuration,
              id -> id == node.nodeId ? reads.getLastRound() : getFollower(id).getConfirmedRound());
      reads.completeRounds(round, applier.getAppliedIndex());
    }
  }

  private void evictEntries() {
    long sentIndex = Long.MAX_VALUE;
    for (FollowerProgress follower : followers.values()) {
      sentIndex = Math.min(sentIndex, follower.getSentIndex());
    }
    applier.evictEntries(sentIndex);
  }

  private void releaseEntries() {
    long index = Math.min(applier.getAppliedIndex(), log.getRetained().getStateMachineIndex());
    long activeIndex = Long.MAX_VALUE;
    for (FollowerProgress follower : followers.values()) {
      index = Math.min(index, follower.getNeededIndex());
      activeIndex = Math.min(activeIndex, follower.getActiveIndex());
    }
    log.getRetained().setReleasedIndex(index);
    log.getRetained().setActiveFollowerIndex(activeIndex);
  }

  private boolean hasHealthyQuorumWithout(int followerId) {
    return Quorum.hasQuorum(configuration, id -> id != followerId && isHealthy(id));
  }

  private void updateFollowers() {
    configuration = log.getLastConfiguration();
    Membership membership = configuration.membership();
    for (int followerId : List.copyOf(followers.keySet())) {
      if (!membership.contains(followerId)) {
        getFollower(followerId).close();
        followers.remove(followerId);
      }
    }
    Stream.concat(membership.voters().stream(), membership.learners().stream())
        .filter(id -> id != node.nodeId)
        .forEach(
            id ->
                followers.computeIfAbsent(
                    id,
                    _ ->
                        new FollowerProgress(
                            replica, reads, id, () -> hasHealthyQuorumWithout(id))));
  }
}
