package io.twoshape.simulator.cluster;

/**
 * Sees the calls from Raft to each state machine, which are the only way that committed state
 * changes.
 */
public interface ReplicaObserver {
  default void onApplied(SimNode node, Group group, long index, byte[] command) {}

  default void onLeadershipGained(SimNode node, Group group, long term) {}

  /** The replica continues from a checkpoint or, with {@code fromSnapshot}, from a peer's state. */
  default void onRestored(SimNode node, Group group, boolean fromSnapshot) {}
}
