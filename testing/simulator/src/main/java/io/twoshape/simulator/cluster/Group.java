package io.twoshape.simulator.cluster;

import io.twoshape.core.cluster.Site;
import io.twoshape.orchestrator.ControlNode;
import org.jspecify.annotations.Nullable;

/** A Raft group: a shard or the decider at one site, or the control log, which spans both sites. */
public record Group(@Nullable Site site, int id) {
  public static final Group CONTROL = new Group(null, ControlNode.GROUP_ID);

  /** Returns the group at {@code site} that decides a delegated seal. */
  public static Group createDecider(Site site) {
    return new Group(site, ControlNode.DECIDER_GROUP_ID);
  }

  public boolean isShard() {
    return id < ControlNode.GROUP_ID;
  }

  @Override
  public String toString() {
    return site == null
        ? "control log"
        : (isShard() ? "shard " + id : "decider") + " at site " + site;
  }
}
