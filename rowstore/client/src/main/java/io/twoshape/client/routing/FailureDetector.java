package io.twoshape.client.routing;

import io.twoshape.client.routing.Call.Attempt;
import io.twoshape.core.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Owns the attempts in flight, and finds unresponsive nodes and lost requests. A tick reads only
 * the oldest attempt of each node, so its cost does not grow with a backlog.
 *
 * <p>A late tick counts only in part, so a pause of this process does not make a node suspected.
 */
final class FailureDetector {
  /** A leader that defers requests looks idle too, but it replies to a ping. */
  private static final long PING_IDLE_NANOS = 125_000_000;

  /**
   * With the idle time, below an election timeout, so the search is running when a frozen leader's
   * successor appears.
   */
  private static final long PING_TIMEOUT_NANOS = 100_000_000;

  /**
   * Below the ping's timeout, so that the loop reads its sockets after a pause and before a
   * suspicion.
   */
  private static final long TICK_NANOS_MAX = 75_000_000;

  private static final long LOSS_TIMEOUT_NANOS = 400_000_000;

  /** Just above the second for which a leader may hold a request. */
  private static final long SEALED_LOSS_TIMEOUT_NANOS = 1_100_000_000;

  /** How long after a new epoch the requests that were deferred for it may still be answered. */
  private static final long RELEASE_NANOS = 100_000_000;

  /** Sends the requests that the detector finds necessary. */
  interface Sender {
    void dispatchCall(Call call);

    /** Probes {@code node} on behalf of the waiting {@code call}. */
    void pingNode(NodeChannel node, Call call, long nowNanos);
  }

  /** The attempts in flight to one node, in the order of their timeouts. */
  private static final class NodeAttempts extends IntrusiveList<Attempt> {
    boolean monitored;

    /** The time with an attempt in flight and no reply. */
    long idleNanos;
  }

  private final EventLoop loop;
  private final ClusterView cluster;
  private final Sender sender;
  private final List<NodeAttempts> monitoredNodes = new ArrayList<>();
  private @Nullable NodeAttempts[] attemptsByNodeIndex = new NodeAttempts[0];

  FailureDetector(EventLoop loop, ClusterView cluster, Sender sender) {
    this.loop = loop;
    this.cluster = cluster;
    this.sender = sender;
  }

  void addAttempt(Attempt attempt) {
    NodeAttempts attempts = getAttempts(attempt.node);
    attempts.addLast(attempt);
    if (!attempts.monitored) {
      attempts.monitored = true;
      attempts.idleNanos = 0;
      monitoredNodes.add(attempts);
    }
  }

  void removeAttempt(Attempt attempt) {
    getAttempts(attempt.node).remove(attempt);
  }

  /**
   * Records a reply of {@code node} from {@code senderId}, which may be a relay, and returns
   * whether that ends the node's suspicion.
   */
  boolean observeReply(NodeChannel node, int senderId) {
    boolean wasSuspected = node.isSuspected();
    NodeChannel relay = wasSuspected && senderId != node.id ? cluster.findNode(senderId) : null;
    if (relay != null) {
      node.offerRelay(relay, loop.nanoTime());
      if (node.isRelayed()) {
        // They count as lost with the previous route.
        getAttempts(node).removeAll();
      }
    }
    if (senderId == node.getNextHop().id) {
      node.onReplyFromNextHop();
      getAttempts(node).idleNanos = 0;
    }
    return wasSuspected && !node.isSuspected();
  }

  /**
   * Repeats the attempts in flight on leaving a relay: a node with a backlog drops relayed ones.
   */
  void onProbeReply(NodeChannel nextHop, NodeChannel node, long sentNanos) {
    if (nextHop.equals(node) && node.isRelayed()) {
      node.onDirectProbeReply();
      dispatchCalls(getAttempts(node).removeAll());
    }
    if (nextHop.equals(node.getNextHop())) {
      node.recordReplyToRequest(sentNanos);
    }
  }

  /** With an attempt in flight, a ping decides instead. */
  void onMirrorTimeout(NodeChannel node, long sentNanos) {
    if (getAttempts(node).isEmpty()) {
      node.onMirrorTimeout(sentNanos);
    }
  }

  void onDisconnect(NodeChannel node) {
    node.onDisconnect();
    if (node.isSuspected()) {
      dispatchCalls(getAttempts(node).removeAll());
    }
  }

  void onTick(long nowNanos, long tickNanos) {
    // Descending, because the loop removes nodes and a repeated request can append one.
    for (int index = monitoredNodes.size() - 1; index >= 0; index--) {
      NodeAttempts attempts = monitoredNodes.get(index);
      Attempt oldest = attempts.peekFirst();
      if (oldest == null) {
        attempts.monitored = false;
        monitoredNodes.remove(index);
      } else {
        countIdleTime(attempts, oldest, nowNanos, Math.min(tickNanos, TICK_NANOS_MAX));
        repeatLostAttempts(attempts, oldest.node, nowNanos);
      }
    }
  }

  private void countIdleTime(NodeAttempts attempts, Attempt oldest, long nowNanos, long tickNanos) {
    NodeChannel node = oldest.node;
    if (node.isSuspected()) {
      return;
    }
    boolean pinged = attempts.idleNanos >= PING_IDLE_NANOS;
    attempts.idleNanos += tickNanos;
    if (!pinged && attempts.idleNanos >= PING_IDLE_NANOS) {
      attempts.idleNanos = PING_IDLE_NANOS;
      sender.pingNode(node, oldest.getCall(), nowNanos);
    } else if (attempts.idleNanos >= PING_IDLE_NANOS + PING_TIMEOUT_NANOS) {
      // A slow node still replies on a direct connection, so those attempts stay in flight.
      List<Attempt> overdue = node.isRelayed() ? attempts.removeAll() : attempts.copyElements();
      node.transitionToSuspected();
      dispatchCalls(overdue);
    }
  }

  /**
   * A request counts as lost once the node has replied to one that was sent a timeout later. A node
   * with a long queue replies late but in order, so it receives no duplicates.
   */
  private void repeatLostAttempts(NodeAttempts attempts, NodeChannel node, long nowNanos) {
    if (!node.hasRepliedToRequestSince(cluster.getEpochObservedNanos() + RELEASE_NANOS)) {
      return;
    }
    long timeoutNanos =
        cluster.getEpoch().sealed() ? SEALED_LOSS_TIMEOUT_NANOS : LOSS_TIMEOUT_NANOS;
    for (Attempt attempt = attempts.peekFirst();
        attempt != null
            && node.hasRepliedToRequestSince(attempt.getTimeoutStartNanos() + timeoutNanos);
        attempt = attempts.peekFirst()) {
      attempts.remove(attempt);
      if (attempt.tryRestartTimeout(nowNanos)) {
        attempts.addLast(attempt);
      } else {
        sender.dispatchCall(attempt.getCall());
      }
    }
  }

  private void dispatchCalls(List<Attempt> attempts) {
    attempts.forEach(attempt -> sender.dispatchCall(attempt.getCall()));
  }

  private NodeAttempts getAttempts(NodeChannel node) {
    if (node.index >= attemptsByNodeIndex.length) {
      attemptsByNodeIndex = Arrays.copyOf(attemptsByNodeIndex, node.index + 1);
    }
    NodeAttempts attempts = attemptsByNodeIndex[node.index];
    if (attempts == null) {
      attempts = new NodeAttempts();
      attemptsByNodeIndex[node.index] = attempts;
    }
    return attempts;
  }
}
