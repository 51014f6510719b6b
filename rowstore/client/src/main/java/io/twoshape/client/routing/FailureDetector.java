package io.twoshape.client.routing;

import java.util.ArrayList;
import java.util.List;

/**
 * Finds unresponsive nodes and lost requests. A tick reads only the oldest attempt of each node, so
 * its cost does not grow with a backlog.
 *
 * <p>Silence is counted in ticks, so a pause of this process does not count against a node.
 */
final class FailureDetector {
  /** A leader that holds requests is silent too, but it answers a ping. */
  private static final int PING_TICK_COUNT = 5;

  /**
   * Below an election timeout, so the search is running when a frozen leader's successor appears.
   */
  private static final int SUSPICION_TICK_COUNT = 9;

  private static final long LOSS_TIMEOUT_NANOS = 400_000_000;

  /** Just above the second for which a leader may hold a request. */
  private static final long SEALED_LOSS_TIMEOUT_NANOS = 1_100_000_000;

  /** How long after a new epoch the requests that were held for it may still be answered. */
  private static final long RELEASE_NANOS = 100_000_000;

  private final ClusterView cluster;
  private final List<NodeState> monitoredNodes = new ArrayList<>();

  FailureDetector(ClusterView cluster) {
    this.cluster = cluster;
  }

  void monitorAttempt(Attempt attempt) {
    NodeState node = attempt.node;
    node.attempts.addLast(attempt);
    if (!node.monitored) {
      node.monitored = true;
      node.silentTickCount = 0;
      monitoredNodes.add(node);
    }
  }

  void onTick(long nowNanos) {
    // Descending, because the loop removes nodes and a repeated request can append one.
    for (int index = monitoredNodes.size() - 1; index >= 0; index--) {
      NodeState node = monitoredNodes.get(index);
      Attempt oldest = node.attempts.peekFirst();
      if (oldest == null) {
        node.monitored = false;
        monitoredNodes.remove(index);
      } else {
        countSilentTick(node, oldest, nowNanos);
        repeatLostAttempts(node, nowNanos);
      }
    }
  }

  private static void countSilentTick(NodeState node, Attempt oldest, long nowNanos) {
    if (node.isSuspected()) {
      return;
    }
    node.silentTickCount++;
    if (node.silentTickCount == PING_TICK_COUNT) {
      oldest.shard.pingNode(node, oldest.call, nowNanos);
    } else if (node.silentTickCount >= SUSPICION_TICK_COUNT) {
      List<Attempt> attempts = node.attempts.copyElements();
      node.onPingTimeout();
      attempts.forEach(attempt -> attempt.shard.dispatchCall(attempt.call));
    }
  }

  /**
   * A request counts as lost once the node has answered one that was sent a timeout later. A node
   * with a long queue answers late but in order, so it receives no duplicates.
   */
  private void repeatLostAttempts(NodeState node, long nowNanos) {
    if (!node.hasAnsweredRequestSince(cluster.getEpochObservedNanos() + RELEASE_NANOS)) {
      return;
    }
    long timeoutNanos =
        cluster.getEpoch().sealed() ? SEALED_LOSS_TIMEOUT_NANOS : LOSS_TIMEOUT_NANOS;
    for (Attempt attempt = node.attempts.peekFirst();
        attempt != null && node.hasAnsweredRequestSince(attempt.timeoutStartNanos + timeoutNanos);
        attempt = node.attempts.peekFirst()) {
      node.attempts.remove(attempt);
      if (attempt.extraTimeoutCount-- > 0) {
        attempt.timeoutStartNanos = nowNanos;
        node.attempts.addLast(attempt);
      } else {
        attempt.shard.dispatchCall(attempt.call);
      }
    }
  }
}
