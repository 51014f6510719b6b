package io.twoshape.raft.consensus;

import io.twoshape.raft.CommittedLog;
import io.twoshape.raft.FileTransfer;
import io.twoshape.raft.GroupStatus;
import io.twoshape.raft.Incarnations;
import io.twoshape.raft.Membership;
import io.twoshape.raft.RaftGroup;
import io.twoshape.raft.RecoveryGuard;
import io.twoshape.raft.StateMachine;
import io.twoshape.raft.log.Configuration;
import io.twoshape.raft.log.Entry;
import io.twoshape.raft.log.GroupLog;
import io.twoshape.raft.log.HardStateStore;
import io.twoshape.raft.log.LogPosition;
import io.twoshape.raft.log.LogSummary;
import io.twoshape.raft.log.LogTimelines;
import io.twoshape.raft.log.NodeLog;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The local member of one group. It owns these role transitions:
 *
 * <ul>
 *   <li>follower or candidate to pre-candidate, on a timeout;
 *   <li>pre-candidate to candidate on a majority of pre-votes, or follower to candidate on a
 *       transfer;
 *   <li>candidate to leader, on a majority of votes;
 *   <li>any role to follower, on a later term, a leader's message, a lost quorum or a transfer.
 * </ul>
 */
public final class Replica implements RaftGroup, NodeLog.Reader {
  private static final Logger LOG = LoggerFactory.getLogger(Replica.class);
  private static final int COMMAND_BYTES_MAX = 8 << 20;

  final int groupId;
  final NodeContext node;
  final GroupLog log;
  final HardStateStore hardState;
  final StateMachine stateMachine;
  final Applier applier;
  final Recovery recovery;
  final Elections elections;
  final TimelineGuard timelines;
  private final SnapshotReceiver snapshots;
  private final MessageDispatcher dispatcher = new MessageDispatcher(this);
  private final CheckpointTimer checkpointTimer;
  private Role role;
  private boolean hot;
  private boolean obsolete;
  private boolean forcingVoter;
  private boolean closed;
  private @Nullable MembershipGoal goal;

  public Replica(int groupId, NodeContext node, StateMachine stateMachine, boolean trustDisk) {
    this.groupId = groupId;
    this.node = node;
    this.stateMachine = stateMachine;
    log = node.getLog().getGroupLog(groupId);
    hardState = log.getHardState();
    openLog();
    applier = new Applier(log, stateMachine, this::onApplied);
    recovery = new Recovery(this, node, log, trustDisk);
    elections = new Elections(this, node, log);
    timelines = new TimelineGuard(this, log);
    snapshots = new SnapshotReceiver(stateMachine, applier);
    checkpointTimer = new CheckpointTimer(groupId, node.timing, log, applier);
    role = new Follower(this, 0);
  }

  private void openLog() {
    log.open(this::onDurable);
    byte[] metadata = stateMachine.loadRaftMetadata();
    log.setCheckpoint(metadata == null ? LogSummary.EMPTY : LogSummary.decodeMetadata(metadata));
    long termMin = Math.max(log.getLastPosition().term(), node.bootRecord.getRecordedTerm(groupId));
    if (hardState.getTerm() < termMin) {
      hardState.storeVote(termMin, node.nodeId);
    }
    obsolete = log.getLastIndex() > 0 && isOfEarlierIncarnation(log.getLastPosition());
    node.bootRecord.onGroupOpened(groupId, log);
  }

  @Override
  public boolean bootstrap(long incarnation, Membership members) {
    if (closed || obsolete || incarnation != getIncarnation() || log.getLastIndex() > 0) {
      return false;
    }
    log.storeEntry(
        1,
        Entry.createChange(
            Incarnations.computeFirstTerm(incarnation),
            new Configuration(members, 0, 0, List.of(), List.of(), LogTimelines.NONE)));
    if (incarnation > 0) {
      recovery.admitBootstrapMember();
    }
    return true;
  }

  @Override
  public void forceSoleVoter(byte[] command, long incarnationMin) {
    if (isSuspended()) {
      return;
    }

    Configuration previous = log.getLastConfiguration();
    List<Integer> learnerIds =
        Stream.concat(previous.getVoters().stream(), previous.membership().learners().stream())
            .filter(id -> id != node.nodeId)
            .toList();
    Membership members = new Membership(List.of(node.nodeId), learnerIds);
    long term = Incarnations.computeFirstTerm(Math.max(getIncarnation() + 1, incarnationMin));
    transitionToFollower(getTerm(), 0);
    log.storeEntry(
        log.getLastIndex() + 1,
        new Entry(
            term,
            command,
            new Configuration(
                members,
                0,
                previous.targetVersion(),
                learnerIds,
                List.of(),
                previous.timelines())));

    // A peer that hears of the term deletes its log, so the entry must be durable first.
    forcingVoter = true;
    log.runWhenDurable(
        () -> {
          forcingVoter = false;
          transitionToFollower(term, 0);
        });
  }

  @Override
  public LogPosition getLastPosition() {
    return log.getLastPosition();
  }

  @Override
  public boolean isGroupLost() {
    return recovery.isGroupLost();
  }

  @Override
  public List<Integer> listVetoingNodes() {
    return recovery.listVetoingNodes();
  }

  @Override
  public boolean awaitsReplacedVoter() {
    return recovery.awaitsReplacedVoter();
  }

  @Override
  public void observeIncarnation(long incarnation) {
    if (incarnation > getIncarnation()) {
      obsolete = true;
      applier.close();
      transitionToFollower(Incarnations.computeFirstTerm(incarnation), 0);
    }
  }

  @Override
  public boolean isObsolete() {
    return obsolete;
  }

  @Override
  public boolean isAbandoned() {
    return timelines.isAbandoned() && !(role instanceof Leader);
  }

  @Override
  public boolean isVoter() {
    return log.getLastConfiguration().getPossibleVoters().contains(node.nodeId);
  }

  @Override
  public void setRecoveryGuard(RecoveryGuard guard) {
    recovery.setGuard(guard);
  }

  @Override
  public <T> void searchUnappliedCommands(
      Function<byte[], Optional<T>> parser, Consumer<Optional<T>> onResult) {
    applier.searchCommands(log.getLastIndex(), parser, onResult);
  }

  @Override
  public int getLeaderId() {
    return role.getLeaderId();
  }

  @Override
  public boolean isElecting() {
    return switch (role) {
      case Follower _ -> elections.isLeaderExpiring();
      case Candidate candidate -> !candidate.isPreVote() || elections.isLeaderExpiring();
      case Leader leader -> !leader.isAnnounced();
    };
  }

  @Override
  public long getTerm() {
    return hardState.getTerm();
  }

  @Override
  public void propose(byte[] command) {
    if (command.length == 0 || command.length > COMMAND_BYTES_MAX) {
      throw new IllegalArgumentException(
          "command length %d is not between 1 and %d".formatted(command.length, COMMAND_BYTES_MAX));
    }
    if (!(role instanceof Leader leader)) {
      throw new IllegalStateException("propose needs leadership: " + getStatus());
    }
    leader.propose(command);
  }

  @Override
  public void confirmRead(Consumer<Boolean> onConfirmed) {
    if (role instanceof Leader leader) {
      leader.confirmRead(onConfirmed);
    } else {
      node.loop.execute(() -> onConfirmed.accept(false));
    }
  }

  @Override
  public void transferLeadership(int successorId) {
    if (role instanceof Leader leader) {
      leader.transferLeadership(successorId);
    }
  }

  @Override
  public void setHot(boolean hot) {
    this.hot = hot;
  }

  boolean isHot() {
    return hot;
  }

  @Override
  public void setTargetMembership(long version, Membership target, int preferredLeaderId) {
    goal = new MembershipGoal(version, target, preferredLeaderId);
  }

  @Override
  public void clearTargetMembership() {
    goal = null;
  }

  @Override
  public boolean isSwappingVoters() {
    return log.getLastConfiguration().isSwapping()
        || log.getConfiguration(applier.getCommitIndex()).isSwapping();
  }

  @Override
  public List<Integer> getJoiningLearnerIds() {
    return log.getLastConfiguration().joiningLearnerIds();
  }

  @Override
  public void requireSnapshot() {
    applier.requireSnapshot();
  }

  @Override
  public void requestCheckpoint() {
    applier.requestCheckpoint();
    node.loop.execute(applier::startRequestedCheckpoint);
  }

  @Override
  public GroupStatus getStatus() {
    long commitIndex = applier.getCommitIndex();
    Configuration committed = log.getConfiguration(commitIndex);
    boolean changing =
        log.hasConfigurationAfter(commitIndex)
            || committed.changingVoterId() != 0
            || committed.isSwapping()
            || (goal != null && !goal.isReachedBy(committed.membership()));
    return new GroupStatus(
        groupId,
        getTerm(),
        getLeaderId(),
        commitIndex,
        applier.getAppliedIndex(),
        committed.getRequiredMembers(),
        changing,
        role instanceof Leader leader ? leader.listHealthyMembers() : List.of(),
        obsolete || isAbandoned() || !recovery.isCaughtUp(),
        recovery.getAwaitedMembers(),
        isGroupLost());
  }

  @Override
  public boolean isCheckpointing() {
    return applier.isCheckpointing();
  }

  @Override
  public boolean startCheckpoint() {
    return applier.startCheckpoint();
  }

  @Override
  public CommittedLog getCommittedLog() {
    return log.getRetained();
  }

  /** Returns the bytes that this replica has proposed as leader and that are not committed. */
  public long getUncommittedBytes() {
    return role instanceof Leader
        ? log.countBytes(applier.getCommitIndex(), log.getLastIndex())
        : 0;
  }

  public void onTick(boolean heartbeatDue) {
    if (isSuspended()) {
      return;
    }
    elections.onTick();
    role.onTick(heartbeatDue);
    recovery.pollPeers();
    node.lineage.announceToMembers(log.getLastConfiguration());
    applier.resumeApplying();
    applier.startRequestedCheckpoint();
    checkpointTimer.onTick();
  }

  public void onDisconnect(int nodeId) {
    if (role instanceof Follower follower) {
      follower.onDisconnect(nodeId);
    }
  }

  public void onMessage(int senderId, RaftMessage message) {
    long senderTerm =
        switch (message) {
          case RaftMessage.TermMessage termMessage -> termMessage.term();
          case RaftMessage.RecoveryReply reply -> reply.term();
          default -> 0;
        };
    observeIncarnation(Incarnations.computeIncarnation(senderTerm));
    if (!isSuspended()) {
      dispatcher.dispatchMessage(senderId, message);
    }
  }

  /** Returns null to refuse the offered snapshot. */
  public FileTransfer.@Nullable Acceptance acceptSnapshot(int senderId, SnapshotHeader header) {
    observeIncarnation(Incarnations.computeIncarnation(header.term()));
    if (isSuspended()) {
      return null;
    }
    if (header.term() > getTerm()) {
      transitionToFollower(header.term(), senderId);
    }
    return header.term() < getTerm() ? null : snapshots.acceptSnapshot(header);
  }

  /** Stops the replica, and calls back once the state machine has no running checkpoint. */
  public void close(Runnable onClosed) {
    closed = true;
    applier.close();
    transitionToFollower(getTerm(), 0);
    snapshots.discardSnapshot();
    applier.runAfterCheckpoint(onClosed);
  }

  boolean isOfEarlierIncarnation(LogPosition position) {
    return Incarnations.computeIncarnation(position.term()) < getIncarnation();
  }

  Role getRole() {
    return role;
  }

  boolean hasRole(Role expected) {
    return role.equals(expected);
  }

  Optional<MembershipGoal> getGoal() {
    return Optional.ofNullable(goal);
  }

  /** Adopts {@code term} and gives up its vote, which a forgotten start may have cast. */
  void onAdmitted(long term) {
    if (term > getTerm()) {
      transitionToFollower(term, 0);
    }
    if (hardState.getVotedFor() == 0) {
      hardState.storeVote(getTerm(), node.nodeId);
    }
    if (role instanceof Follower follower && follower.getLeaderId() == 0) {
      follower.expireLeader();
    }
  }

  void transitionToFollower(long term, int leaderId) {
    if (term > getTerm()) {
      startTerm(term, 0);
    }
    Role previous = role;
    role = new Follower(this, leaderId);
    if (previous instanceof Leader leader) {
      LOG.debug("node {} stops leading group {} in term {}", node.nodeId, groupId, term);
      leader.stop();
    }
  }

  void transitionToPreCandidate() {
    startBallot(new Candidate(this, true, role));
  }

  void transitionToCandidate() {
    startTerm(elections.selectNextTerm(), node.nodeId);
    startBallot(new Candidate(this, false, role));
  }

  void transitionToLeader() {
    LOG.debug("node {} leads group {} in term {}", node.nodeId, groupId, getTerm());
    elections.onElected();
    Leader leader = new Leader(this);
    role = leader;
    leader.start();
  }

  private boolean isSuspended() {
    return obsolete || forcingVoter;
  }

  private void startTerm(long term, int votedFor) {
    hardState.storeVote(term, votedFor);
    elections.onNewTerm();
  }

  private void startBallot(Candidate candidate) {
    role = candidate;
    candidate.start();
  }

  private void onDurable() {
    role.onDurable();
  }

  private void onApplied() {
    if (role instanceof Leader leader) {
      leader.onApplied();
    }
  }
}
