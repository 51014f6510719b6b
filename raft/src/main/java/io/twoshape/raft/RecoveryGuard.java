package io.twoshape.raft;

/** What a group's owner knows about the age of its disks. It is polled while no leader helps. */
public interface RecoveryGuard {
  RecoveryGuard NONE = new RecoveryGuard() {};

  /** Returns false while the target membership may be as old as the disk. */
  default boolean isTargetConfirmed() {
    return true;
  }

  /**
   * Returns whether a node that would know of a later target has confirmed this one. Voters without
   * a boot record need that, because all of them may have forgotten that they were replaced.
   */
  default boolean isTargetCurrent() {
    return true;
  }

  /**
   * Reports an admission that rests on the other voters' disks, and on no leader or boot record.
   */
  default void onAdmittedByPoll() {}

  /** Returns false while this replica, as a leader, must leave its followers to their own polls. */
  default boolean allowsBarrier() {
    return true;
  }

  /** Returns false while {@link RaftSettings#trustDisk} could discard a committed entry. */
  default boolean allowsTrust() {
    return true;
  }
}
