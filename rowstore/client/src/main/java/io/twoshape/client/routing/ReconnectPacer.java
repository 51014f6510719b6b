package io.twoshape.client.routing;

import java.util.HashMap;
import java.util.Map;

/**
 * Bounds a client's rate of the reconnections that no call waits for. Without a bound over all
 * nodes, the failure of a rack saturates an app server's core (journal/thousand-machines.md).
 */
final class ReconnectPacer {
  /** Up to this many nodes without a direct route, each one's own interval is the only limit. */
  private static final int UNPACED_NODE_COUNT_MAX = 16;

  /** Several times the CPU time of a failed attempt, or of a TLS handshake. */
  private static final long SPACING_NANOS = 50_000_000;

  /** Reservations are in the order of the requests, so a node with few calls is not starved. */
  private final Map<Integer, Long> reservedNanosByNodeId = new HashMap<>();

  private long nextReservationNanos;
  private int unreachableNodeCount;

  ReconnectPacer(long nowNanos) {
    nextReservationNanos = nowNanos;
  }

  void onDirectRouteLost() {
    unreachableNodeCount++;
  }

  void onDirectRouteRestored(int nodeId) {
    unreachableNodeCount--;
    reservedNanosByNodeId.remove(nodeId);
  }

  /** Returns whether {@code nodeId} may have an attempt now, and otherwise reserves a later one. */
  boolean tryAcquire(int nodeId, long nowNanos) {
    if (unreachableNodeCount <= UNPACED_NODE_COUNT_MAX) {
      return true;
    }
    Long reservedNanos = reservedNanosByNodeId.get(nodeId);
    if (reservedNanos == null) {
      reservedNanos = reserveAttempt(nowNanos);
      reservedNanosByNodeId.put(nodeId, reservedNanos);
    }
    if (nowNanos - reservedNanos < 0) {
      return false;
    }
    reservedNanosByNodeId.remove(nodeId);
    return true;
  }

  private long reserveAttempt(long nowNanos) {
    long reservedNanos = nowNanos + Math.max(0, nextReservationNanos - nowNanos);
    nextReservationNanos = reservedNanos + SPACING_NANOS;
    return reservedNanos;
  }
}
