package io.twoshape.simulator.cluster;

import java.util.List;

/** Passes a node's events to {@code observers}, unless the node follows an abandoned history. */
record NodeObservers(List<ReplicaObserver> observers) implements ReplicaObserver {
  @Override
  public void onApplied(SimNode node, Group group, long index, byte[] command) {
    if (node.isObserved()) {
      observers.forEach(observer -> observer.onApplied(node, group, index, command));
    } else {
      // The next observed entry then needs no observed predecessor.
      onRestored(node, group, false);
    }
  }

  @Override
  public void onLeadershipGained(SimNode node, Group group, long term) {
    if (node.isObserved()) {
      observers.forEach(observer -> observer.onLeadershipGained(node, group, term));
    }
  }

  @Override
  public void onRestored(SimNode node, Group group, boolean fromSnapshot) {
    observers.forEach(observer -> observer.onRestored(node, group, fromSnapshot));
  }
}
