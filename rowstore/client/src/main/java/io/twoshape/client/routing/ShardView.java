package io.twoshape.client.routing;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.EpochSummary;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.protocol.ClientMessage.Reply;
import org.jspecify.annotations.Nullable;

/** The epoch of one shard and its leader at each site, as replies have reported them. */
final class ShardView {
  /**
   * How often an unchanged announcement reopens the connection to the standby, should it have
   * closed.
   */
  private static final long WARM_UP_INTERVAL_NANOS = 1_000_000_000;

  private static final long FOLLOWER_WARM_UP_INTERVAL_NANOS = 30_000_000_000L;

  /** How long a fallback lasts without a responsive leader. */
  private static final long FALLBACK_TIMEOUT_NANOS = 1_000_000_000;

  private final EventLoop loop;
  private final ClusterView cluster;
  private final ConnectionWarmer warmer;
  private final int shard;
  private final Runnable onProbeChangedLeader;
  private final LeaderLocator locatorA;
  private final LeaderLocator locatorB;
  private int announcedLeaderId;
  private long nextWarmUpNanos;
  private long nextFollowerWarmUpNanos;

  /** The shard's own epoch, while it is known to be unable to reach the cluster's newest. */
  private @Nullable EpochSummary fallbackEpoch;

  private long fallbackStartNanos;

  ShardView(
      EventLoop loop,
      ClusterView cluster,
      RpcClient rpcClient,
      FailureDetector detector,
      ConnectionWarmer warmer,
      CallTable calls,
      int shard,
      Runnable onProbeChangedLeader) {
    this.loop = loop;
    this.cluster = cluster;
    this.warmer = warmer;
    this.shard = shard;
    this.onProbeChangedLeader = onProbeChangedLeader;
    nextFollowerWarmUpNanos = loop.nanoTime();
    locatorA =
        new LeaderLocator(cluster, rpcClient, detector, calls, shard, Site.A, this::onProbeReply);
    locatorB =
        new LeaderLocator(cluster, rpcClient, detector, calls, shard, Site.B, this::onProbeReply);
  }

  EpochSummary getEpoch() {
    return fallbackEpoch == null ? cluster.getEpoch() : fallbackEpoch;
  }

  LeaderLocator getLocator(Site site) {
    return site == Site.A ? locatorA : locatorB;
  }

  /** Probes for each missing leader that {@code call} may need: in a seal, at both sites. */
  void searchLeaders(Call call, long nowNanos) {
    expireFallback(nowNanos);
    EpochSummary epoch = getEpoch();
    for (Site site : Site.values()) {
      if ((epoch.sealed() || site == epoch.primarySite())
          && !getLocator(site).hasResponsiveLeader()) {
        getLocator(site).searchLeader(call, nowNanos);
      }
    }
  }

  /** Only a reply would end the fallback otherwise, and its primary site may be switched off. */
  void expireFallback(long nowNanos) {
    if (nowNanos - fallbackStartNanos >= FALLBACK_TIMEOUT_NANOS) {
      fallbackEpoch = null;
    }
  }

  /** Learns routes from a reply, and returns whether a leader changed. */
  boolean observeLeaders(NodeChannel sender, Reply reply) {
    boolean leaderChanged = getLocator(sender.site).observeResult(sender, reply.result());
    long nowNanos = loop.nanoTime();
    leaderChanged |= observeStandbyLeader(reply.otherSiteLeaderId(), nowNanos);
    if (nowNanos - nextFollowerWarmUpNanos >= 0) {
      nextFollowerWarmUpNanos = nowNanos + FOLLOWER_WARM_UP_INTERVAL_NANOS;
      connectToFollowers(sender.site);
      if (reply.otherSiteLeaderId() != NodeInfo.NO_NODE) {
        connectToFollowers(sender.site.getOther());
      }
    }
    return leaderChanged;
  }

  /** Learns the epoch, the version of the shard map and whether to mirror from a reply. */
  void observeVersions(NodeChannel sender, Reply reply) {
    sender.setMirrorLatencyMaxMillis(reply.mirrorLatencyMaxMillis());
    cluster.observeEpoch(reply.epoch());
    cluster.observeMapVersion(sender.getNextHop().id, reply.mapVersion());
    if (fallbackEpoch != null && reply.epoch().number() > fallbackEpoch.number()) {
      fallbackEpoch = null;
    }
  }

  /** Falls back to {@code shardEpoch} if the primary's leader could not reach a newer one. */
  void observeRefusal(NodeChannel sender, ErrorCode code, EpochSummary shardEpoch) {
    if (code == ErrorCode.EPOCH_AHEAD
        && sender.site == getEpoch().primarySite()
        && shardEpoch.number() > 0
        && shardEpoch.number() < cluster.getEpoch().number()) {
      fallbackEpoch = shardEpoch;
      fallbackStartNanos = loop.nanoTime();
    }
  }

  private void onProbeReply(NodeChannel sender, Reply reply) {
    boolean leaderChanged = observeLeaders(sender, reply);
    observeVersions(sender, reply);
    if (leaderChanged) {
      onProbeChangedLeader.run();
    }
  }

  /** Prepares the route that a cutover would use, and returns whether its leader changed. */
  private boolean observeStandbyLeader(int nodeId, long nowNanos) {
    if (nodeId == NodeInfo.NO_NODE
        || (nodeId == announcedLeaderId && nowNanos - nextWarmUpNanos < 0)) {
      return false;
    }
    NodeChannel node = cluster.findNode(nodeId);
    // The primary site's own replicas know their leader better than the standby does.
    if (node == null || node.site == getEpoch().primarySite()) {
      return false;
    }
    if (announcedLeaderId == NodeInfo.NO_NODE) {
      nextFollowerWarmUpNanos = nowNanos;
    }
    announcedLeaderId = nodeId;
    nextWarmUpNanos = nowNanos + WARM_UP_INTERVAL_NANOS;
    warmer.connectToStandbyLeader(node);
    return getLocator(node.site).updateLeader(node);
  }

  private void connectToFollowers(Site site) {
    for (int nodeId : cluster.getMap().getReplicas(site, shard)) {
      NodeChannel node = cluster.findNode(nodeId);
      if (node != null && !getLocator(site).isLeader(node)) {
        warmer.connectToFollower(node);
      }
    }
  }
}
