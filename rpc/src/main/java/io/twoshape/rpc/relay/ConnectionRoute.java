package io.twoshape.rpc.relay;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.runtime.EventLoop;
import java.time.Duration;
import java.util.function.IntConsumer;

/**
 * Chooses the route of one traffic class to a node whose {@link PeerLink} works. Pings share the
 * connection with bulk data, so only silence starts relaying, never a delay.
 */
final class ConnectionRoute {
  private static final Duration PING_INTERVAL = Duration.ofMillis(500);

  /** Leaves the transport time to replace a silent connection first. */
  private static final int SILENT_PING_COUNT_MAX = 8;

  private final int peerId;
  private final EventLoop loop;
  private final PeerLink link;
  private final RelayCandidates candidates;
  private final IntConsumer pingSender;
  private int relayId = NodeInfo.NO_NODE;
  private long lastPingNanos;
  private long pingsSinceDirectPong;
  private long pingsSinceRelayedPong;

  /** {@code pingSender} takes the id of the next hop. */
  ConnectionRoute(
      int peerId,
      EventLoop loop,
      PeerLink link,
      RelayCandidates candidates,
      IntConsumer pingSender) {
    this.peerId = peerId;
    this.loop = loop;
    this.link = link;
    this.candidates = candidates;
    this.pingSender = pingSender;
    lastPingNanos = loop.nanoTime();
  }

  /** Returns {@link NodeInfo#NO_NODE} for the direct connection. */
  int getRelayId() {
    return relayId;
  }

  boolean isRelaying() {
    return relayId != NodeInfo.NO_NODE
        && !loop.hasElapsed(PING_INTERVAL.multipliedBy(3), lastPingNanos);
  }

  void onTraffic() {
    if (!loop.hasElapsed(PING_INTERVAL, lastPingNanos)) {
      return;
    }

    lastPingNanos = loop.nanoTime();
    pingsSinceDirectPong = link.isUnreachable() ? 0 : pingsSinceDirectPong + 1;
    if (++pingsSinceRelayedPong > SILENT_PING_COUNT_MAX) {
      relayId = NodeInfo.NO_NODE;
    }

    pingSender.accept(peerId);
    if (relayId != NodeInfo.NO_NODE) {
      pingSender.accept(relayId);
    } else if (pingsSinceDirectPong > SILENT_PING_COUNT_MAX) {
      candidates.selectRelays(peerId, pingsSinceDirectPong, false).forEach(pingSender::accept);
    }
  }

  /** Records that a ping has reached the peer from {@code lastHopId}, or 0 for this node. */
  void onPong(int lastHopId) {
    if (lastHopId == NodeInfo.NO_NODE) {
      pingsSinceDirectPong = 0;
      relayId = NodeInfo.NO_NODE;
    } else if (lastHopId == relayId
        || (relayId == NodeInfo.NO_NODE && pingsSinceDirectPong > SILENT_PING_COUNT_MAX)) {
      pingsSinceRelayedPong = 0;
      relayId = lastHopId;
    }
  }
}
