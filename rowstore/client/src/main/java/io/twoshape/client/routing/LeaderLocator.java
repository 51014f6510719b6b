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
  private static final long SITE_SILENCE_NANOS = 150_000_000;

  /** A search of this length means that the transport has closed the silent connections. */
  private static final long PARTITION_NANOS = 2_000_000_000;

  private static final int OUTSTANDING_PROBE_COUNT_MAX = 32;

  private final ClusterView cluster;
  private final RpcClient rpcClient;
  private final int shard;
  private final Site site;
  private final BiConsumer<NodeState, Reply> onProbeReply;
  private final Queue<Long> probeCallIds = new ArrayDeque<>(0);
  private @Nullable NodeState leader;

  /** The first replica in version {@code mapVersion} of the shard map. */
  private @Nullable NodeState preferredLeader;

  private long mapVersion;
  private boolean searching;
  private long searchStartNanos;
  private long nextProbeNanos;
  private int replicaIndex;

  LeaderLocator(
      ClusterView cluster,
      RpcClient rpcClient,
      int shard,
      Site site,
      BiConsumer<NodeState, Reply> onProbeReply) {
    this.cluster = cluster;
    this.rpcClient = rpcClient;
    this.shard = shard;
    this.site = site;
    this.onProbeReply = onProbeReply;
    leader = findPreferredLeader();
  }

  /** Returns the presumed leader, which may be suspected. */
  @Nullable NodeState getLeader() {
    return leader;
  }

  boolean isLeader(NodeState node) {
    return node.equals(leader);
  }

  boolean hasResponsiveLeader() {
    return leader != null && !leader.isSuspected();
  }

  /** Replaces the presumed leader, and returns whether it changed. */
  boolean updateLeader(@Nullable NodeState node) {
    boolean changed = !Objects.equals(leader, node);
    if (changed) {
      if (leader != null) {
        leader.onReplaced();
      }
      leader = node;
    }
    searching &= !hasResponsiveLeader();
    return changed;
  }

  /** Learns from the answer of a replica at this site, and returns whether the leader changed. */
  boolean observeResult(NodeState sender, Result result) {
    if (hasResponsiveLeader() && !isLeader(sender)) {
      return false; // A late reply must not displace a working leader.
    }
    if (!(result instanceof Result.Retry retry)) {
      return updateLeader(sender);
    }
    NodeState hint = cluster.findNode(retry.leaderId());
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
    if (leader != null && elapsedNanos >= PARTITION_NANOS) {
      leader.postponeRelay(nowNanos);
    }
    // A silent leader may only be overloaded, and probes would keep it so.
    if (leader != null && leader.directProbes.tryAcquire(nowNanos, PROBE_INTERVAL_NANOS_MAX)) {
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
        || (elapsedNanos >= SITE_SILENCE_NANOS && isSiteSilent())) {
      probeThroughOtherSite(call, nowNanos, Math.max(intervalNanos, RELAY_PROBE_INTERVAL_NANOS));
    }
  }

  /**
   * Finds a relay to a silent standby leader now, so that a cutover does not wait for the search.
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
        && leader.directProbes.tryAcquire(nowNanos, PROBE_INTERVAL_NANOS_MAX)) {
      sendProbe(leader, leader, call, nowNanos);
    }
  }

  /**
   * Reconnects to a failed replica that will take leadership back. Otherwise every client's
   * handshake and first request would reach the restarted process at the handover.
   */
  void probePreferredLeader(Call call, long nowNanos) {
    NodeState preferred = findPreferredLeader();
    if (preferred != null
        && preferred.isSuspected()
        && preferred.directProbes.tryAcquire(nowNanos, PROBE_INTERVAL_NANOS_MAX)) {
      sendProbe(preferred, preferred, call, nowNanos);
    }
  }

  private @Nullable NodeState findPreferredLeader() {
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
      NodeState replica = cluster.findNode(replicas.get(replicaIndex));
      if (replica != null && !isLeader(replica)) {
        sendProbe(replica, replica, call, nowNanos);
        if (!replica.isSuspected()) {
          return;
        }
      }
    }
  }

  private boolean isSiteSilent() {
    return listReplicas(site).stream()
        .noneMatch(replica -> replica.hasAnsweredRequestSince(searchStartNanos));
  }

  private void probeThroughOtherSite(Call call, long nowNanos, long intervalNanos) {
    List<NodeState> relays = listReplicas(site.getOther());
    for (NodeState replica : listReplicas(site)) {
      if (!relays.isEmpty() && replica.otherSiteRelayProbes.tryAcquire(nowNanos, intervalNanos)) {
        replica.otherSiteRelayIndex = (replica.otherSiteRelayIndex + 1) % relays.size();
        NodeState relay = relays.get(replica.otherSiteRelayIndex);
        sendProbe(relay, replica, call, nowNanos);
        // The link may have failed just after a cutover that this client has not seen.
        cluster.refreshFrom(relay.id);
      }
    }
  }

  private List<NodeState> listReplicas(Site replicaSite) {
    return cluster.getMap().getReplicas(replicaSite, shard).stream()
        .map(cluster::findNode)
        .filter(Objects::nonNull)
        .toList();
  }

  void sendProbe(NodeState nextHop, NodeState node, Call call, long nowNanos) {
    if (probeCallIds.size() == OUTSTANDING_PROBE_COUNT_MAX) {
      rpcClient.removeRequest(probeCallIds.remove());
    }
    probeCallIds.add(
        rpcClient.sendRequest(
            nextHop.id,
            node.id,
            callId -> call.createProbe(callId, shard),
            reply -> {
              if (nextHop.equals(node)) {
                node.onDirectProbeAnswered();
              }
              if (nextHop.equals(node.getNextHop())) {
                node.onRequestAnswered(nowNanos);
              }
              onProbeReply.accept(node, reply);
              probeNamedLeader(nextHop, reply.result(), call, nowNanos);
            }));
  }

  /** Probes the suspected leader on the route of a replica that still follows it. */
  private void probeNamedLeader(NodeState relay, Result answer, Call call, long nowNanos) {
    if (leader != null
        && leader.isSuspected()
        && answer instanceof Result.Retry retry
        && retry.code() == ErrorCode.NOT_LEADER
        && retry.leaderId() == leader.id
        && leader.followerRelayProbes.tryAcquire(nowNanos, RELAY_PROBE_INTERVAL_NANOS)) {
      sendProbe(relay, leader, call, nowNanos);
    }
  }
}
