package io.twoshape.rpc.relay;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.runtime.EventLoop;
import java.time.Duration;

/**
 * Chooses the route to one node. Pings accompany the traffic. After an unanswered one, they also go
 * through relays, and a relay is used while its answers are two pings ahead of the direct ones. So
 * a slow, frozen or dead peer causes no relaying, whatever the round trip.
 */
final class PeerLink {
  private static final Duration PING_INTERVAL = Duration.ofMillis(200);
  private static final Duration PING_TIMEOUT = Duration.ofMillis(150);
  private static final int RELAY_FAILURE_PING_COUNT = 3;
  private static final int BROKEN_PING_COUNT = 6;
  private static final Duration IDLE_TIMEOUT = Duration.ofMillis(1500);

  /** Sends a ping to the peer through {@code nextHopId}. */
  interface PingSender {
    void sendPing(int nextHopId, long sequence);
  }

  private final int peerId;
  private final EventLoop loop;
  private final RelayCandidates candidates;
  private final PingSender sender;
  private int relayId = NodeInfo.NO_NODE;
  private long sentSequence;
  private long directSequence;
  private long relayedSequence;
  private long lastPingNanos;
  private long idleEndNanos;
  private long pingsSinceDirectPong;
  private long pingsSinceAnyPong;

  PeerLink(int peerId, EventLoop loop, RelayCandidates candidates, PingSender sender) {
    this.peerId = peerId;
    this.loop = loop;
    this.candidates = candidates;
    this.sender = sender;
    lastPingNanos = loop.nanoTime() - PING_INTERVAL.toNanos();
    idleEndNanos = lastPingNanos;
  }

  /** Returns {@link NodeInfo#NO_NODE} for the direct link. */
  int getRelayId() {
    return relayId;
  }

  /** An idle link may have been repaired, so its next ping must first time out. */
  boolean isBroken() {
    return pingsSinceDirectPong >= BROKEN_PING_COUNT
        && !isIdle()
        && loop.hasElapsed(PING_TIMEOUT, idleEndNanos);
  }

  private boolean isIdle() {
    return loop.hasElapsed(IDLE_TIMEOUT, lastPingNanos);
  }

  boolean isUnreachable() {
    return pingsSinceAnyPong >= BROKEN_PING_COUNT;
  }

  /**
   * A ping shares the system call of the message that it accompanies, and an idle link has none.
   */
  void onTraffic() {
    if (loop.nanoTime() - lastPingNanos >= PING_INTERVAL.toNanos()) {
      if (isIdle()) {
        idleEndNanos = loop.nanoTime();
      }
      sendPings();
      long sequence = sentSequence;
      loop.schedule(
          PING_TIMEOUT,
          () -> {
            if (sentSequence == sequence && Math.max(directSequence, relayedSequence) < sequence) {
              sendPings();
            }
          });
    }
  }

  void onPong(int lastHopId, long sequence) {
    if (sequence > sentSequence) {
      return; // It answers an earlier process.
    }
    pingsSinceAnyPong = 0;
    if (lastHopId == peerId) {
      pingsSinceDirectPong = 0;
      directSequence = Math.max(directSequence, sequence);
    } else if (sequence > relayedSequence) {
      relayedSequence = sequence;
      relayId = lastHopId;
    }
    if (directSequence + 1 >= relayedSequence) {
      relayId = NodeInfo.NO_NODE;
    }
  }

  private void sendPings() {
    boolean suspected = directSequence < sentSequence;
    sentSequence++;
    pingsSinceDirectPong++;
    lastPingNanos = loop.nanoTime();
    if (++pingsSinceAnyPong > RELAY_FAILURE_PING_COUNT) {
      relayId = NodeInfo.NO_NODE;
    }
    sender.sendPing(peerId, sentSequence);
    if (relayId != NodeInfo.NO_NODE && pingsSinceAnyPong == 1) {
      sender.sendPing(relayId, sentSequence);
    } else if (suspected) {
      candidates
          .selectRelays(peerId, sentSequence, isUnreachable())
          .forEach(candidateId -> sender.sendPing(candidateId, sentSequence));
    }
  }
}
