package io.twoshape.simulator.cluster;

import io.twoshape.core.cluster.Site;
import io.twoshape.orchestrator.ControlNode;
import org.jspecify.annotations.Nullable;

/** A Raft group: a shard at one site, or the control log, which spans both sites. */
public record Group(@Nullable Site site, int id) {
  public static final Group CONTROL = new Group(null, ControlNode.GROUP_ID);

  @Override
  public String toString() {
    return site == null ? "control log" : "shard " + id + " at site " + site;
  }
}
