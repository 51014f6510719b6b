package io.twoshape.raft;

import io.twoshape.core.driver.DiskStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** All replicas of one node, on one shared write-ahead log. Use it on the event loop only. */
public interface RaftHost {
  int getNodeId();

  /** Returns the groups that the log holds. The owner opens each at start-up. */
  List<Integer> getStoredGroupIds();

  /**
   * Starts the local replica. Only {@link StateMachine#loadRaftMetadata} is called before this
   * returns.
   *
   * @param bootstrap the founding members, in the same order on each of them, or null. It is
   *     ignored unless the replica is empty. A founder recovers like any replica, so a new group
   *     elects its first leader once all founding voters run.
   */
  RaftGroup openGroup(int groupId, StateMachine stateMachine, @Nullable Membership bootstrap);

  /** Follows {@link MultiRaft#guardBootstrap}, once every founding group is open. */
  void startBootstrap();

  /**
   * Asks the leader among {@code nodeIds} whether a committed membership excludes this node, and
   * calls back only if so.
   */
  void confirmRemoval(int groupId, List<Integer> nodeIds, Runnable onRemoved);

  /** Stops the local replica and durably forgets its log. */
  void deleteGroup(int groupId, Runnable onDeleted);

  /** Returns whether the log is backlogged, so that the owner should refuse new proposals. */
  boolean isOverloaded();

  /**
   * Returns whether an fsync has taken seconds. The owner then stops answering those who would wait
   * for its disk.
   */
  boolean isDiskHung();

  /**
   * Reports a hang of the state machines' disk, during which healthy peers take over leadership.
   */
  void setStateDiskHung(boolean hung);

  /**
   * Reports for how long client requests have been waiting. Other nodes take over leadership from
   * one that stays behind.
   */
  void setRequestBacklogNanos(long backlogNanos);

  NodeCondition getCondition();

  /** Returns {@link RaftSettings#trustDisk}. */
  boolean isDiskTrusted();

  /**
   * Returns whether {@link #ruleOutRestore} was called in this process, or in an earlier one whose
   * boot record matches the log.
   */
  boolean isRestoreRuledOut();

  /** Records the owner's evidence that its site does not run on an outdated backup. */
  void ruleOutRestore();

  /**
   * Writes to the log shortly, so that {@link #isDiskHung} also covers disk work that logs nothing.
   */
  void probeDisk();

  /**
   * Erases the log files written so far, as soon as every group has checkpointed past them and no
   * reader needs them. The request is durable before any later checkpoint or snapshot, and a
   * restart continues it.
   */
  void eraseLogHistory();

  /**
   * As {@link #eraseLogHistory}, for an owner that calls it after every start in case a request was
   * lost. This request is not durable, and the status does not report it as waiting.
   */
  void repeatLogErasure();

  DiskStatus getDiskStatus();

  FileTransfer getFileTransfer();

  CatchUpLimiter getCatchUpLimiter();
}
