package io.twoshape.client.routing;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.protocol.ClientMessage.Reply;
import io.twoshape.protocol.Result;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Tracks the leader of one shard at one site. While the leader is unknown or suspected, calls wait
 * and the replicas are probed in turn, so an election costs the same traffic for any number of
 * calls. Probes through other replicas find a leader that only this client cannot reach.
 */
final class LeaderLocator {
  /** Just under the router's tick, so the first ticks of a search each send a probe. */
  private static final long PROBE_INTERVAL_NANOS_MIN = 20_000_000;

  private static final long PROBE_INTERVAL_NANOS_MAX = 250_000_000;

  /** Probing slows with the age of the search, and adds at most this fraction to an outage. */
  private static final int PROBE_INTERVAL_DIVISOR = 8;

  /** A search that outlasts an election suggests an outdated map or primary site. */
  private static final long REFRESH_AFTER_NANOS = 500_000_000;

  private static final long RELAY_PROBE_INTERVAL_NANOS = 40_000_000;

  /** Several round trips between the sites. */
  private static final long SITE_TIMEOUT_NANOS = 150_000_000;

  /** A search of this length means that the transport has closed the unresponsive connections. */
  private static final long PARTITION_NANOS = 2_000_000_000;

  /** A busy client relays as many calls after a fault that is too short to count as a partition. */
  private static final int RELAYED_BACKLOG_COUNT_MAX = 512;

  private static final int OUTSTANDING_PROBE_COUNT_MAX = 32;

  private final ClusterView cluster;
  private final RpcClient rpcClient;
  private final FailureDetector detector;
  private final CallTable calls;
  private final int shard;
  private final Site site;
  private final BiConsumer<NodeChannel, Reply> onProbeReply;
  private final Queue<Long> probeCallIds = new ArrayDeque<>(0);
  private @Nullable NodeChannel leader;

  /** The first replica in version {@code mapVersion} of the shard map. */
  private @Nullable NodeChannel preferredLeader;

  private long mapVersion;
  private boolean leaderReplaced;
  private boolean searching;
  private boolean siteUnreachable;
  private long searchStartNanos;
  private long nextProbeNanos;
  private int replicaIndex;

  LeaderLocator(
      ClusterView cluster,
      RpcClient rpcClient,
      FailureDetector detector,
      CallTable calls,
      int shard,
      Site site,
      BiConsumer<NodeChannel, Reply> onProbeReply) {
    this.cluster = cluster;
    this.rpcClient = rpcClient;
    this.detector = detector;
    this.calls = calls;
    this.shard = shard;
    this.site = site;
    this.onProbeReply = onProbeReply;
    leader = findPreferredLeader();
  }

  /** Returns the presumed leader, which may be suspected. */
  @Nullable NodeChannel getLeader() {
    return leader;
  }

  boolean isLeader(NodeChannel node) {
    return node.equals(leader);
  }

  boolean hasResponsiveLeader() {
    return leader != null && !leader.isSuspected();
  }

  /** Returns whether the leader has changed since this site last served a call. */
  boolean isLeaderReplaced() {
    return leaderReplaced;
  }

  void onCallServed() {
    leaderReplaced = false;
  }

  /** Replaces the presumed leader, and returns whether it changed. */
  boolean updateLeader(@Nullable NodeChannel node) {
    boolean changed = !Objects.equals(leader, node);
    if (changed) {
      if (leader != null) {
        leader.onLeadershipLost();
      }
      leader = node;
      leaderReplaced = true;
    }
    searching &= !hasResponsiveLeader();
    return changed;
  }

  /** Learns from the answer of a replica at this site, and returns whether the leader changed. */
  boolean observeResult(NodeChannel sender, Result result) {
    if (hasResponsiveLeader() && !isLeader(sender)) {
      return false; // A late reply must not displace a working leader.
    }
    if (!(result instanceof Result.Retry retry)) {
      return updateLeader(sender);
    }
    NodeChannel hint = cluster.findNode(retry.leaderId());
    boolean steppedDown = isLeader(sender) && retry.code() == ErrorCode.NOT_LEADER;
    return (hint != null || steppedDown) && updateLeader(hint);
  }

  /** Sends the probes that are due, on behalf of the waiting {@code call}. */
  void searchLeader(Call call, long nowNanos) {
    if (!searching || nowNanos - nextProbeNanos > PROBE_INTERVAL_NANOS_MAX) {
      searching = true;
      searchStartNanos = nowNanos;
    } else if (nowNanos - nextProbeNanos < 0) {
      return;
    }
    long elapsedNanos = nowNanos - searchStartNanos;
    long intervalNanos =
        Math.min(
            PROBE_INTERVAL_NANOS_MAX,
            Math.max(PROBE_INTERVAL_NANOS_MIN, elapsedNanos / PROBE_INTERVAL_DIVISOR));
    nextProbeNanos = nowNanos + intervalNanos;
    if (elapsedNanos < PARTITION_NANOS) {
      siteUnreachable = elapsedNanos >= REFRESH_AFTER_NANOS && isSiteUnresponsive();
    } else if (leader != null && !canRelayAtOnce()) {
      leader.postponeRelay(nowNanos);
    }
    // An unresponsive leader may only be overloaded, and probes would keep it so.
    if (leader != null && leader.tryAcquireDirectProbe(nowNanos, PROBE_INTERVAL_NANOS_MAX)) {
      sendProbe(leader, leader, call, nowNanos);
    }
    // A replica answers the first probe when its election ends, so no shard waits for another's.
    if (leader == null
        || leader.tryAcquireSuccessorProbe(nowNanos, intervalNanos)
        || elapsedNanos == 0) {
      probeNextReplica(call, nowNanos);
    }
    if (elapsedNanos >= REFRESH_AFTER_NANOS) {
      cluster.refreshFromAnyNode();
    }
    if (elapsedNanos >= REFRESH_AFTER_NANOS
        || (elapsedNanos >= SITE_TIMEOUT_NANOS && isSiteUnresponsive())) {
      probeThroughOtherSite(call, nowNanos, Math.max(intervalNanos, RELAY_PROBE_INTERVAL_NANOS));
    }
  }

  /**
   * Finds a relay to an unresponsive standby leader now, so that a cutover does not wait for the
   * search.
   */
  void prepareRoute(Call call, long nowNanos) {
    if (hasResponsiveLeader()) {
      probeDirectRoute(call, nowNanos);
    } else {
      searchLeader(call, nowNanos);
    }
  }

  /** Tests whether a relayed leader can be reached directly again. */
  void probeDirectRoute(Call call, long nowNanos) {
    if (leader != null
        && leader.isRelayed()
        && leader.tryAcquireBackgroundProbe(nowNanos, PROBE_INTERVAL_NANOS_MAX)) {
      sendProbe(leader, leader, call, nowNanos);
    }
  }

  /**
   * Reconnects to a failed replica that will take leadership back. Otherwise every client's
   * handshake and first request would reach the restarted process at the handover.
   */
  void probePreferredLeader(Call call, long nowNanos) {
    NodeChannel preferred = findPreferredLeader();
    if (preferred != null
        && preferred.isSuspected()
        && preferred.tryAcquireBackgroundProbe(nowNanos, PROBE_INTERVAL_NANOS_MAX)) {
      sendProbe(preferred, preferred, call, nowNanos);
    }
  }

  /**
   * Returns whether a small backlog waits for the link between the sites. A client that has reached
   * no node must reconnect to a relay too, which takes as long as reconnecting to the leader.
   */
  private boolean canRelayAtOnce() {
    return siteUnreachable
        && cluster.hasDescriptionSince(searchStartNanos)
        && calls.getCallCount() <= RELAYED_BACKLOG_COUNT_MAX;
  }

  private @Nullable NodeChannel findPreferredLeader() {
    if (mapVersion != cluster.getMapVersion()) {
      mapVersion = cluster.getMapVersion();
      List<Integer> replicas = cluster.getMap().getReplicas(site, shard);
      preferredLeader = replicas.isEmpty() ? null : cluster.findNode(replicas.get(0));
    }
    return preferredLeader;
  }

  private void probeNextReplica(Call call, long nowNanos) {
    List<Integer> replicas = cluster.getMap().getReplicas(site, shard);
    for (int i = 0; i < replicas.size(); i++) {
      replicaIndex = (replicaIndex + 1) % replicas.size();
      NodeChannel replica = cluster.findNode(replicas.get(replicaIndex));
      if (replica != null && !isLeader(replica)) {
        sendProbe(replica, replica, call, nowNanos);
        if (!replica.isSuspected()) {
          return;
        }
      }
    }
  }

  private boolean isSiteUnresponsive() {
    return listReplicas(site).stream()
        .noneMatch(replica -> replica.hasRepliedToRequestSince(searchStartNanos));
  }

  private void probeThroughOtherSite(Call call, long nowNanos, long intervalNanos) {
    List<NodeChannel> relays = listReplicas(site.getOther());
    for (NodeChannel replica : listReplicas(site)) {
      NodeChannel relay = replica.tryAcquireOtherSiteRelay(relays, nowNanos, intervalNanos);
      if (relay != null) {
        sendProbe(relay, replica, call, nowNanos);
        // The link may have failed just after a cutover that this client has not seen.
        cluster.refreshFrom(relay.id);
      }
    }
  }

  private List<NodeChannel> listReplicas(Site replicaSite) {
    return cluster.getMap().getReplicas(replicaSite, shard).stream()
        .map(cluster::findNode)
        .filter(Objects::nonNull)
        .toList();
  }

  void sendProbe(NodeChannel nextHop, NodeChannel node, Call call, long nowNanos) {
    if (probeCallIds.size() == OUTSTANDING_PROBE_COUNT_MAX) {
      rpcClient.removeRequest(probeCallIds.remove());
    }
    probeCallIds.add(
        rpcClient.sendRequest(
            nextHop.id,
            node.id,
            callId -> call.createProbe(callId, shard),
            reply -> {
              detector.onProbeReply(nextHop, node, nowNanos);
              onProbeReply.accept(node, reply);
              probeNamedLeader(nextHop, reply.result(), call, nowNanos);
              if (nextHop.site != site) {
                // A relay is adopted at its second reply. This search has used the node's probe for
                // all shards, so their calls would wait for the next one.
                probeThroughRelay(nextHop, node, call, nowNanos);
              }
            }));
  }

  /** Probes the suspected leader on the route of a replica that still follows it. */
  private void probeNamedLeader(NodeChannel relay, Result result, Call call, long nowNanos) {
    if (leader != null
        && result instanceof Result.Retry retry
        && retry.code() == ErrorCode.NOT_LEADER
        && retry.leaderId() == leader.id) {
      probeThroughRelay(relay, leader, call, nowNanos);
    }
  }

  private void probeThroughRelay(NodeChannel relay, NodeChannel node, Call call, long nowNanos) {
    if (node.isSuspected()
        && node.tryAcquireFollowerRelayProbe(nowNanos, RELAY_PROBE_INTERVAL_NANOS)) {
      sendProbe(relay, node, call, nowNanos);
    }
  }
}
