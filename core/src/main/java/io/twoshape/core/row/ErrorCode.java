package io.twoshape.core.row;

/**
 * Why an attempt was refused. It changed nothing, except that a write may still apply after {@link
 * #NOT_LEADER} or {@link #OUTCOME_UNKNOWN}.
 */
public enum ErrorCode {
  /** The node does not lead the shard. */
  NOT_LEADER,
  /** The shard at this site is the standby. */
  NOT_PRIMARY,
  /**
   * The write's epoch is older than the shard's. No attempt with that epoch has applied or will.
   */
  STALE_EPOCH,
  /** The request's epoch did not reach the shard while the request was held. */
  EPOCH_AHEAD,
  /** A cutover is running. The retry carries the next epoch and goes to both sites. */
  SEALED,
  /** A queue is full. */
  OVERLOADED,
  /** No node served the request before its deadline, and no attempt can have applied. */
  UNAVAILABLE,
  /** The shape was removed by contract, or is not writable in this phase. */
  SHAPE_RETIRED,
  VERSION_MISMATCH,
  NOT_FOUND,
  UNKNOWN_TABLE,
  BAD_REQUEST,
  TOO_LARGE,
  /** The plan's translator failed on this row. */
  TRANSLATION_FAILED,
  UNAUTHENTICATED,
  FORBIDDEN,
  /** The write may have applied: an attempt is unanswered, or its session has expired. */
  OUTCOME_UNKNOWN,
  /** The client cancelled the request. No attempt has applied or will. */
  CANCELLED
}
