package io.twoshape.store.shard;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.WorkOrder;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.runtime.Network;
import io.twoshape.lsm.SortedStores;
import io.twoshape.protocol.ShardMap;
import io.twoshape.raft.RaftHost;
import io.twoshape.store.pacing.LatencyGovernor;
import io.twoshape.store.state.Catalog;
import java.time.Duration;

/** The services of one store node, and the latest that it has heard from the control log. */
public record StoreContext(
    NodeInfo self,
    StoreSettings settings,
    EventLoop loop,
    Network network,
    RaftHost raft,
    SortedStores stores,
    Catalog.Cache catalogs,
    MedianClock clock,
    LatencyGovernor governor,
    Control control) {
  /** The node's link to the control log. */
  public interface Control {
    Epoch getEpoch();

    WorkOrder getWorkOrder();

    ShardMap getShardMap();

    /** Asks for a newer epoch. */
    void fetchEpoch();

    /** Reports the shards' statuses without waiting for the next heartbeat. */
    void reportNow();
  }

  public Site getSite() {
    return self.site();
  }

  public long computeElapsedNanos(long sinceNanos) {
    return loop.nanoTime() - sinceNanos;
  }

  public boolean hasElapsed(Duration duration, long sinceNanos) {
    return computeElapsedNanos(sinceNanos) >= duration.toNanos();
  }
}
