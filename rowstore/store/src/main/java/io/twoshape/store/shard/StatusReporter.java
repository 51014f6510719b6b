package io.twoshape.store.shard;

/** Sends the statuses of a node's shards to the control leader. */
@FunctionalInterface
public interface StatusReporter {

  /** Reports without waiting for the next heartbeat. */
  void reportNow();
}
