package io.twoshape.rpc.emulation;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.rpc.transport.Remote;
import io.twoshape.rpc.transport.TrafficShaper;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Applies {@link LinkConditions} on one loop. Between nodes the sender adds the delay; for a
 * client, the node adds it in both directions.
 */
final class LinkShaper implements TrafficShaper {
  private static final int DELAYED_MESSAGE_COUNT_MAX = 1 << 17;

  private final EventLoop loop;
  private final int nodeId;
  private final @Nullable Site localSite;
  private final DelayQueue linkDelay;
  private final DelayQueue replicationDelay;
  private final BandwidthLimiter replicationLimiter;
  private final BandwidthLimiter bulkLimiter;
  private final Set<Integer> blockedTargetIds = new HashSet<>();
  private final Set<Integer> blockedSourceIds = new HashSet<>();
  private boolean enabled;

  LinkShaper(EventLoop loop, int nodeId, @Nullable Site localSite) {
    this.loop = loop;
    this.nodeId = nodeId;
    this.localSite = localSite;
    linkDelay = new DelayQueue(loop);
    replicationDelay = new DelayQueue(loop);
    replicationLimiter = new BandwidthLimiter(loop);
    bulkLimiter = new BandwidthLimiter(loop);
  }

  /** Applies {@code conditions} on the loop. Any thread may call it. */
  void submitConditions(LinkConditions conditions) {
    loop.execute(() -> applyConditions(conditions));
  }

  private void applyConditions(LinkConditions conditions) {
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
      if (cut.fromNodeIds().contains(nodeId)) {
        blockedTargetIds.addAll(cut.toNodeIds());
      }
      if (cut.toNodeIds().contains(nodeId)) {
        blockedSourceIds.addAll(cut.fromNodeIds());
      }
    }
  }

  @Override
  public Action classifyOutput(Remote remote) {
    if (containsRemote(blockedTargetIds, remote)) {
      return Action.DROP;
    }
    return isAcrossLink(remote) ? Action.DELAY : Action.PASS;
  }

  private static boolean containsRemote(Set<Integer> ids, Remote remote) {
    Site site = remote.site();
    return !ids.isEmpty()
        && site != null
        && ids.contains(remote.isNode() ? remote.peer().id() : LinkConditions.getClientsId(site));
  }

  private boolean isAcrossLink(Remote remote) {
    return enabled && remote.site() != null && remote.site() != localSite;
  }

  /** Runs {@code write} when {@code byteCount} bytes would have crossed the link. */
  @Override
  public void delayOutput(Remote remote, int byteCount, Runnable write) {
    if (!isAcrossLink(remote)) {
      // The batch was accepted just before a cut within the site.
      write.run();
      return;
    }
    switch (remote.trafficClass()) {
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

  @Override
  public Action classifyInput(Remote remote) {
    if (containsRemote(blockedSourceIds, remote)) {
      return Action.DROP;
    }
    return !remote.isNode() && isAcrossLink(remote) ? Action.DELAY : Action.PASS;
  }

  @Override
  public void delayInput(Runnable delivery) {
    if (linkDelay.size() < DELAYED_MESSAGE_COUNT_MAX) {
      linkDelay.add(delivery);
    }
  }
}
