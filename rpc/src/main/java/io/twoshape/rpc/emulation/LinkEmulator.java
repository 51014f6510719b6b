package io.twoshape.rpc.emulation;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.rpc.transport.TrafficShaper;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Applies one {@link LinkConditions} to every network that uses its shapers. It is thread-safe. */
public final class LinkEmulator implements TrafficShaper.Factory {
  private final List<LinkShaper> shapers = new ArrayList<>();
  private LinkConditions conditions;

  public LinkEmulator(LinkConditions conditions) {
    this.conditions = conditions;
  }

  @Override
  public synchronized TrafficShaper createShaper(EventLoop loop, int nodeId, @Nullable Site site) {
    LinkShaper shaper = new LinkShaper(loop, nodeId, site);
    shapers.add(shaper);
    shaper.submitConditions(conditions);
    return shaper;
  }

  public synchronized void setConditions(LinkConditions newConditions) {
    conditions = newConditions;
    shapers.forEach(shaper -> shaper.submitConditions(newConditions));
  }
}
