package io.twoshape.client.routing;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The route from this client to one store node, and the only owner of its transitions.
 *
 * <pre>
 * Direct    to Suspected  a disconnect, or the timeout of a ping or a mirrored request
 * Suspected to Direct     a direct reply
 * Suspected to Relayed    replies through another node, and no direct one in time
 * Relayed   to Direct     the reply to a direct probe
 * Relayed   to Suspected  the timeout of a ping
 * </pre>
 */
final class NodeChannel {
  private sealed interface State {}

  private record Direct() implements State {}

  /** No route is known to work, so calls wait while probes look for one. */
  private record Suspected(@Nullable Long firstRelayedReplyNanos) implements State {}

  private record Relayed(NodeChannel relay) implements State {}

  private static final State DIRECT = new Direct();

  /** A node that resumes replies on both routes at once, and the direct one must win. */
  private static final long RELAY_DELAY_NANOS = 20_000_000;

  /** After a partition, connections return in any order, and all within about this time. */
  private static final long RECONNECT_NANOS = 1_000_000_000;

  final int id;
  final Site site;

  /** Numbers this client's channels from 0, without gaps. */
  final int index;

  // One probe serves all shards, since any reply ends the suspicion.
  private final ProbeLimiter directProbes;
  private final ProbeLimiter followerRelayProbes;
  private final ProbeLimiter otherSiteRelayProbes;
  private final ProbeLimiter successorProbes;
  private final ReconnectPacer pacer;
  private int otherSiteRelayIndex;

  private State state = DIRECT;
  private long reconnectDeadlineNanos;

  /** Whether the node has disconnected or lost a leadership since its last reply. */
  private boolean failureConfirmed;

  private long newestRepliedSentNanos;
  private long lastMirroredReplyNanos;
  private int mirrorLatencyMaxMillis;

  /**
   * The node's monotonic clock minus this client's, less the last reply's transit; 0 if unknown.
   */
  private long clockOffsetNanos;

  NodeChannel(NodeInfo node, int index, ReconnectPacer pacer, long nowNanos) {
    id = node.id();
    site = node.site();
    this.index = index;
    this.pacer = pacer;
    newestRepliedSentNanos = nowNanos;
    lastMirroredReplyNanos = nowNanos;
    reconnectDeadlineNanos = nowNanos;
    directProbes = new ProbeLimiter(nowNanos);
    followerRelayProbes = new ProbeLimiter(nowNanos);
    otherSiteRelayProbes = new ProbeLimiter(nowNanos);
    successorProbes = new ProbeLimiter(nowNanos);
  }

  boolean isSuspected() {
    return state instanceof Suspected;
  }

  boolean isRelayed() {
    return state instanceof Relayed;
  }

  /** Returns the node to which the requests for this one are sent. */
  NodeChannel getNextHop() {
    return state instanceof Relayed relayed ? relayed.relay() : this;
  }

  private void transitionTo(State next) {
    if (state instanceof Direct) {
      pacer.onDirectRouteLost();
    }
    state = next;
    if (next instanceof Direct) {
      pacer.onDirectRouteRestored(id);
    }
  }

  void transitionToSuspected() {
    if (!isSuspected()) {
      transitionTo(new Suspected(null));
    }
  }

  void onDisconnect() {
    // A reboot resets the monotonic clock.
    clockOffsetNanos = 0;
    if (!isRelayed()) {
      failureConfirmed = true;
      transitionToSuspected();
    }
  }

  void onLeadershipLost() {
    failureConfirmed = true;
  }

  void onMirroredReply(long nowNanos) {
    lastMirroredReplyNanos = nowNanos;
  }

  void onMirrorTimeout(long sentNanos) {
    if (state instanceof Direct && sentNanos - lastMirroredReplyNanos >= 0) {
      transitionToSuspected();
    }
  }

  void onDirectProbeReply() {
    if (isRelayed()) {
      transitionTo(DIRECT);
    }
  }

  /** Records a reply that has arrived from the {@linkplain #getNextHop next hop}. */
  void onReplyFromNextHop() {
    failureConfirmed = false;
    if (isSuspected()) {
      transitionTo(DIRECT);
    }
  }

  /** Adopts {@code relay}, which has relayed a reply, if no direct reply has come in time. */
  void offerRelay(NodeChannel relay, long nowNanos) {
    if (state instanceof Suspected suspected) {
      Long firstReplyNanos = suspected.firstRelayedReplyNanos();
      if (firstReplyNanos == null) {
        transitionTo(new Suspected(nowNanos));
      } else if (nowNanos - firstReplyNanos >= RELAY_DELAY_NANOS
          && nowNanos - reconnectDeadlineNanos >= 0) {
        transitionTo(new Relayed(relay));
      }
    }
  }

  /**
   * While no route works, reserves time for the direct one to reconnect. A backlog sent through a
   * relay would mostly be dropped (journal/partition-recovery.md).
   */
  void postponeRelay(long nowNanos) {
    if (state instanceof Suspected suspected && suspected.firstRelayedReplyNanos() == null) {
      reconnectDeadlineNanos = nowNanos + RECONNECT_NANOS;
    }
  }

  void observeClock(long clockNanos, long nowNanos) {
    clockOffsetNanos = clockNanos == 0 ? 0 : clockNanos - nowNanos;
  }

  /**
   * Returns a time on the node's clock that is not after {@code deadlineNanos}, or 0 if unknown.
   */
  long convertDeadline(long deadlineNanos) {
    return clockOffsetNanos == 0 ? 0 : deadlineNanos + clockOffsetNanos;
  }

  void recordReplyToRequest(long sentNanos) {
    if (!hasRepliedToRequestSince(sentNanos)) {
      newestRepliedSentNanos = sentNanos;
    }
  }

  /** Returns whether the node has replied to a request sent at or after {@code sentNanos}. */
  boolean hasRepliedToRequestSince(long sentNanos) {
    return newestRepliedSentNanos - sentNanos >= 0;
  }

  /** Returns the limit in the latest reply. Unless it is 0, this node's requests are mirrored. */
  int getMirrorLatencyMaxMillis() {
    return mirrorLatencyMaxMillis;
  }

  void setMirrorLatencyMaxMillis(int millis) {
    mirrorLatencyMaxMillis = millis;
  }

  boolean tryAcquireDirectProbe(long nowNanos, long intervalNanos) {
    return directProbes.tryAcquire(nowNanos, intervalNanos);
  }

  /** Returns whether a direct probe is due that no call waits for. */
  boolean tryAcquireBackgroundProbe(long nowNanos, long intervalNanosMin) {
    return tryAcquireReconnection(nowNanos) && directProbes.tryAcquire(nowNanos, intervalNanosMin);
  }

  /** Returns whether the connection may be reopened although no call needs it. */
  boolean tryAcquireReconnection(long nowNanos) {
    return state instanceof Direct || pacer.tryAcquire(id, nowNanos);
  }

  boolean tryAcquireFollowerRelayProbe(long nowNanos, long intervalNanos) {
    return followerRelayProbes.tryAcquire(nowNanos, intervalNanos);
  }

  /** Returns the next of {@code relays} in rotation, or null if no probe through one is due. */
  @Nullable NodeChannel tryAcquireOtherSiteRelay(
      List<NodeChannel> relays, long nowNanos, long intervalNanos) {
    if (relays.isEmpty() || !otherSiteRelayProbes.tryAcquire(nowNanos, intervalNanos)) {
      return null;
    }
    otherSiteRelayIndex = (otherSiteRelayIndex + 1) % relays.size();
    return relays.get(otherSiteRelayIndex);
  }

  /**
   * An unresponsive node may only be overloaded, so one of its shards asks for a successor per
   * interval, until one is found.
   */
  boolean tryAcquireSuccessorProbe(long nowNanos, long intervalNanos) {
    return successorProbes.tryAcquire(nowNanos, failureConfirmed ? 0 : intervalNanos);
  }
}
