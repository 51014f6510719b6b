package io.twoshape.simulator.invariant;

import java.util.function.Supplier;

/** What must hold in every simulation. */
public enum Invariant {
  /** A group has at most one leader in a term. */
  SINGLE_LEADER,
  /** The replicas of a group apply the same commands at the same indexes. */
  IDENTICAL_LOGS,
  /** An epoch number has one meaning, on every control node and shard. */
  UNIQUE_EPOCH,
  /** The shards that are open for writes are all at one site. */
  SINGLE_WRITABLE_SITE,
  /**
   * The control voters are all at one site when a seal commits, and at the primary site once idle.
   */
  SETTLED_VOTERS,
  /** A position holds the same change at both sites. */
  IDENTICAL_STREAMS,
  /** Only an open primary assigns a position, and a write carries the epoch of its position. */
  FENCED_CHANGE,
  /** A client request takes at most one position. */
  APPLIED_ONCE,
  /** A promoted shard continues above every position that the lost site has used. */
  UNIQUE_VERSION,
  /** No shard purges before every primary shard has the epoch that retires the shape. */
  PURGE_AFTER_ACTIVE,
  /** Verification finds no mismatch. */
  CLEAN_VERIFICATION,
  /** Without faults, every command and request completes. */
  PROGRESS,
  /** Once idle, the assigned replicas at both sites hold the same rows, and other nodes none. */
  CONVERGED_REPLICAS,
  /** After the purge, no row file holds a value of a retired column. */
  PURGED_COLUMNS,
  /** The history checker accepts what the clients sent and received. */
  VALID_HISTORY;

  /** Reports a broken invariant. The message starts with its name. */
  public static final class ViolationException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private ViolationException(String message) {
      super(message);
    }
  }

  public void require(boolean condition, Supplier<String> description) {
    if (!condition) {
      throw new ViolationException(name() + ": " + description.get());
    }
  }
}
