package io.twoshape.store;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.driver.WorkOrder;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.runtime.Network;
import io.twoshape.lsm.SortedStores;
import io.twoshape.protocol.ShardMap;
import io.twoshape.raft.RaftHost;
import io.twoshape.store.control.PlanPreloader;
import io.twoshape.store.mirror.MirrorLease;
import io.twoshape.store.pacing.LatencyGovernor;
import io.twoshape.store.shard.EpochSource;
import io.twoshape.store.shard.MedianClock;
import io.twoshape.store.shard.SessionPressure;
import io.twoshape.store.shard.StatusReporter;
import io.twoshape.store.shard.StoreSettings;
import io.twoshape.store.state.Catalog;
import java.util.function.Supplier;

/**
 * The services of one store node. Only the classes that construct a replica's parts see all of
 * them.
 */
record StoreContext(
    NodeInfo self,
    StoreSettings settings,
    EventLoop loop,
    Network network,
    RaftHost raft,
    SortedStores stores,
    Catalog.Cache catalogs,
    PlanPreloader plans,
    MedianClock clock,
    SessionPressure sessionPressure,
    LatencyGovernor governor,
    MirrorLease mirrorLease,
    EpochSource epochs,
    Supplier<WorkOrder> workOrders,
    Supplier<ShardMap> shardMaps,
    StatusReporter reporter) {

  ShardMap getShardMap() {
    return shardMaps.get();
  }

  boolean isOverloaded() {
    return raft.isOverloaded() || stores.isOverloaded();
  }
}
