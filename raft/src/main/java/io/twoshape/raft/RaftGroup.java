package io.twoshape.raft;

import io.twoshape.raft.log.LogPosition;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;

/** The local replica of one group. Use it on the event loop only. */
public interface RaftGroup {
  /** Returns the leader's node id, or 0 if it is unknown. */
  int getLeaderId();

  /** Returns the nodes whose later state keeps this replica from resuming from its disk. */
  List<Integer> listVetoingNodes();

  /**
   * Returns whether a new leader is expected within moments. {@link StateMachine#onLeaderHeard} or
   * {@link StateMachine#onLeadershipGained} then follows, unless the election fails.
   */
  boolean isElecting();

  long getTerm();

  /**
   * Appends a non-empty command of at most 8 MiB. The state machine may call this at any time
   * between gaining and losing leadership. Either the command is applied, or {@link
   * StateMachine#onLeadershipLost} comes first; and no later proposal commits without it.
   */
  void propose(byte[] command);

  /**
   * Calls back with true once the state machine holds every command committed before this call and
   * a quorum has confirmed the leadership; with false if leadership is lost. Calls share ReadIndex
   * rounds, and complete in order.
   */
  void confirmRead(Consumer<Boolean> onConfirmed);

  /**
   * Sets the goal that this replica works toward while it leads: add learners, promote them once
   * caught up, remove other members, and transfer leadership to {@code preferredLeaderId} (0 for
   * any voter) once that is healthy.
   */
  default void setTargetMembership(Membership target, int preferredLeaderId) {
    setTargetMembership(0, target, preferredLeaderId);
  }

  /**
   * Sets a goal that may be out of date. It is ignored once the log holds a change toward a later
   * {@code version}.
   */
  void setTargetMembership(long version, Membership target, int preferredLeaderId);

  /**
   * Starts to hand leadership to {@code successorId}. It does nothing unless this replica leads and
   * that node is a healthy voter.
   */
  void transferLeadership(int successorId);

  /**
   * Declares whether this group's load could put any node behind on its requests. A leader that is
   * behind then keeps this group, and transfers its others.
   */
  void setHot(boolean hot);

  /** Drops the goal. A swap that has begun ends with the leader's own set of voters. */
  void clearTargetMembership();

  /** Returns whether all voters are being replaced, so that the group may depend on both sets. */
  boolean isSwappingVoters();

  /** Returns the learners that have never caught up, and so cannot be promoted. */
  List<Integer> getJoiningLearnerIds();

  /**
   * Declares that the command in {@link StateMachine#apply}, or else the next one, cannot be
   * applied locally. The replica applies nothing more until it has installed a snapshot that
   * includes the command, and may checkpoint the state before it. It still votes, and stores
   * entries up to {@link RaftSettings#backlogBytesMax}. If it leads, it hands leadership on.
   */
  void requireSnapshot();

  /**
   * Asks for a checkpoint that starts soon after this call, even if no command has been applied
   * since the last one. It may be called from {@link StateMachine#apply}.
   */
  void requestCheckpoint();

  /**
   * Returns whether a majority of the voters has an empty log, a recreated group has too few
   * founders, or every voter needs a snapshot, so that this replica cannot recover.
   */
  boolean isGroupLost();

  /**
   * Returns whether this replica cannot recover, because the group has long had no leader and a
   * voter that the target membership has replaced is silent.
   */
  boolean awaitsReplacedVoter();

  /**
   * Makes this replica obsolete if it belongs to an earlier incarnation. See {@link Incarnations}.
   */
  void observeIncarnation(long incarnation);

  /**
   * Returns whether a later incarnation exists. The replica then does nothing, and its owner must
   * delete it and open it again.
   */
  boolean isObsolete();

  /**
   * Returns whether this replica has committed entries that the group discarded when it was
   * restored from a backup. It then follows no leader, until its owner deletes it and opens it
   * again.
   */
  boolean isAbandoned();

  /** Returns whether this replica's log names it as a voter, or as one that is changing. */
  boolean isVoter();

  void setRecoveryGuard(RecoveryGuard guard);

  /**
   * Calls back with the first value that {@code parser} finds, going from the end of the log back
   * to the last applied command. The commands may be uncommitted.
   */
  <T> void searchUnappliedCommands(
      Function<byte[], Optional<T>> parser, Consumer<Optional<T>> onResult);

  /**
   * Stores the first entry of {@code incarnation}, if the replica is empty and belongs to it.
   * Returns whether it did. The caller must know that the incarnation began after this process
   * started.
   */
  boolean bootstrap(long incarnation, Membership members);

  /**
   * Begins a new incarnation that keeps this replica's log, with this node as its only voter and
   * the other members as learners. Entries that this log lacks are lost, so the caller must know
   * that the current voters can never form a quorum again. The same entry holds {@code command}.
   *
   * @param incarnationMin the new incarnation is at least this one
   */
  void forceSoleVoter(byte[] command, long incarnationMin);

  LogPosition getLastPosition();

  default long getIncarnation() {
    return Incarnations.computeIncarnation(getTerm());
  }

  GroupStatus getStatus();

  CommittedLog getCommittedLog();
}
