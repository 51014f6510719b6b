package io.twoshape.rpc.transport;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.runtime.Protocol;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Applies {@link LinkConditions} at one node. Between nodes the sender adds the delay; for a
 * client, the node adds it in both directions. Handshakes and heartbeats bypass the emulation.
 */
final class LinkEmulator {
  private static final int DELAYED_MESSAGE_COUNT_MAX = 1 << 17;

  private final LocalIdentity self;
  private final DelayQueue linkDelay;
  private final DelayQueue replicationDelay;
  private final BandwidthLimiter replicationLimiter;
  private final BandwidthLimiter bulkLimiter;
  private final Set<Integer> blockedTargetIds = new HashSet<>();
  private final Set<Integer> blockedSourceIds = new HashSet<>();
  private boolean enabled;

  LinkEmulator(EventLoop loop, LocalIdentity self) {
    this.self = self;
    linkDelay = new DelayQueue(loop);
    replicationDelay = new DelayQueue(loop);
    replicationLimiter = new BandwidthLimiter(loop);
    bulkLimiter = new BandwidthLimiter(loop);
  }

  void setConditions(LinkConditions conditions) {
    // It stays enabled, so that no message overtakes those queued under earlier conditions.
    enabled |= !conditions.equals(LinkConditions.NONE);
    long oneWayNanos = TimeUnit.MICROSECONDS.toNanos(conditions.roundTripMicros()) / 2;
    linkDelay.setDelayNanos(oneWayNanos);
    replicationDelay.setDelayNanos(
        oneWayNanos + TimeUnit.MICROSECONDS.toNanos(conditions.replicationDelayMicros()));
    // Bulk first: the stream data that a new rate releases is charged to it at that rate.
    bulkLimiter.setBitsPerSecond(conditions.replicationBitsPerSecond());
    replicationLimiter.setBitsPerSecond(conditions.replicationBitsPerSecond());
    blockedTargetIds.clear();
    blockedSourceIds.clear();
    for (LinkConditions.Cut cut : conditions.cuts()) {
      if (cut.fromNodeIds().contains(self.nodeId())) {
        blockedTargetIds.addAll(cut.toNodeIds());
      }
      if (cut.toNodeIds().contains(self.nodeId())) {
        blockedSourceIds.addAll(cut.fromNodeIds());
      }
    }
  }

  boolean isCutTo(Remote remote) {
    return containsRemote(blockedTargetIds, remote);
  }

  private static boolean containsRemote(Set<Integer> ids, Remote remote) {
    Site site = remote.site();
    return !ids.isEmpty()
        && site != null
        && ids.contains(remote.isNode() ? remote.peer().id() : LinkConditions.getClientsId(site));
  }

  boolean isAcrossLink(Remote remote) {
    return enabled && remote.site() != null && remote.site() != self.site();
  }

  /** Runs {@code write} when {@code byteCount} bytes would have crossed the link. */
  void delayOutbound(Protocol.TrafficClass trafficClass, int byteCount, Runnable write) {
    switch (trafficClass) {
      case INTERACTIVE, RELAY, PROBE -> linkDelay.add(write);
      case BULK -> bulkLimiter.add(byteCount, () -> linkDelay.add(write));
      case REPLICATION ->
          replicationLimiter.add(
              byteCount,
              () -> {
                // The stream has priority: bulk traffic gets the capacity that remains.
                bulkLimiter.consumeCapacity(byteCount);
                replicationDelay.add(write);
              });
    }
  }

  /** Returns whether input from {@code remote} is neither delayed nor dropped. */
  boolean isInboundImmediate(Remote remote) {
    return !containsRemote(blockedSourceIds, remote) && (remote.isNode() || !isAcrossLink(remote));
  }

  /** Runs {@code delivery} later or never. */
  void delayInbound(Remote remote, Runnable delivery) {
    if (!containsRemote(blockedSourceIds, remote) && linkDelay.size() < DELAYED_MESSAGE_COUNT_MAX) {
      linkDelay.add(delivery);
    }
  }
}
