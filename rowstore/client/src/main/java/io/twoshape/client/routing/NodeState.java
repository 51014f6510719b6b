package io.twoshape.client.routing;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the client has observed of one store node. */
final class NodeState {
  /** The first connection to a node that was announced as a standby leader. */
  enum WarmUp {
    NOT_STARTED,
    SCHEDULED,
    DONE
  }

  /** A node that resumes answers on both routes at once, and the direct one must win. */
  private static final long RELAY_DELAY_NANOS = 20_000_000;

  /** After a partition, connections return in any order, and all within about this time. */
  private static final long RECONNECT_NANOS = 1_000_000_000;

  final int id;
  final Site site;

  /** The attempts in flight, in the order of their timeouts. */
  final IntrusiveList<Attempt> attempts = new IntrusiveList<>();

  /** Whether the node is in the list of the {@link FailureDetector}. */
  boolean monitored;

  /** The consecutive ticks with an attempt in flight and no reply. */
  int silentTickCount;

  WarmUp warmUp = WarmUp.NOT_STARTED;
  boolean followerWarmUpScheduled;

  /** From the latest reply. Unless it is 0, the requests for this node are mirrored. */
  int mirrorLatencyMaxMillis;

  long lastMirroredReplyNanos;

  // One probe serves all shards, since any reply ends the suspicion.
  final ProbeLimiter directProbes;
  final ProbeLimiter followerRelayProbes;
  final ProbeLimiter otherSiteRelayProbes;

  /** Rotates the relays at the other site. */
  int otherSiteRelayIndex;

  private final ProbeLimiter successorProbes;

  /** The node that relays all attempts. It is null while this node is suspected. */
  private @Nullable NodeState relay;

  private boolean hasRelayedReply;
  private long firstRelayedReplyNanos;
  private long reconnectDeadlineNanos;
  private boolean suspected;
  private boolean failureConfirmed;
  private long newestAnsweredSentNanos;

  NodeState(NodeInfo node, long nowNanos) {
    id = node.id();
    site = node.site();
    newestAnsweredSentNanos = nowNanos;
    lastMirroredReplyNanos = nowNanos;
    reconnectDeadlineNanos = nowNanos;
    directProbes = new ProbeLimiter(nowNanos);
    followerRelayProbes = new ProbeLimiter(nowNanos);
    otherSiteRelayProbes = new ProbeLimiter(nowNanos);
    successorProbes = new ProbeLimiter(nowNanos);
  }

  /** Returns whether the node has disconnected or ignored a ping, and has not replied since. */
  boolean isSuspected() {
    return suspected;
  }

  boolean isRelayed() {
    return relay != null;
  }

  /** Returns the node to which the requests for this one are sent. */
  NodeState getNextHop() {
    return relay == null ? this : relay;
  }

  /**
   * Leaves the relay, and repeats the attempts in flight: a node with a backlog drops relayed ones.
   */
  void onDirectProbeAnswered() {
    if (relay != null) {
      List<Attempt> relayed = attempts.copyElements();
      replaceRelay(null);
      relayed.forEach(attempt -> attempt.shard.dispatchCall(attempt.call));
    }
  }

  /** With an attempt in flight, the {@link FailureDetector} judges the node. */
  void onCopyTimeout(long sentNanos) {
    suspected |= relay == null && attempts.isEmpty() && sentNanos - lastMirroredReplyNanos >= 0;
  }

  void onPingTimeout() {
    suspected = true;
    if (relay != null) {
      replaceRelay(null);
    }
  }

  void onDisconnect() {
    failureConfirmed = true;
    suspected = true;
  }

  /** Records that the node has lost the leadership of some shard. */
  void onReplaced() {
    failureConfirmed = true;
  }

  /** Records a reply of this node that has arrived from {@code senderId}, which may be a relay. */
  void onReply(int senderId) {
    if (senderId == getNextHop().id) {
      suspected = false;
      failureConfirmed = false;
      hasRelayedReply = false;
      silentTickCount = 0;
    }
  }

  /**
   * While no route works, reserves time for the direct one to reconnect. A backlog sent through a
   * relay would mostly be dropped (journal/partition-recovery.md).
   */
  void postponeRelay(long nowNanos) {
    if (!hasRelayedReply) {
      reconnectDeadlineNanos = nowNanos + RECONNECT_NANOS;
    }
  }

  /** Adopts {@code candidate}, which has relayed a reply, if no direct reply has come in time. */
  void offerRelay(NodeState candidate, long nowNanos) {
    if (!hasRelayedReply) {
      hasRelayedReply = true;
      firstRelayedReplyNanos = nowNanos;
    } else if (nowNanos - firstRelayedReplyNanos >= RELAY_DELAY_NANOS
        && nowNanos - reconnectDeadlineNanos >= 0) {
      replaceRelay(candidate);
    }
  }

  /** Counts the attempts in flight as lost with the previous route. */
  private void replaceRelay(@Nullable NodeState newRelay) {
    relay = newRelay;
    attempts.copyElements().forEach(attempts::remove);
  }

  void onRequestAnswered(long sentNanos) {
    if (!hasAnsweredRequestSince(sentNanos)) {
      newestAnsweredSentNanos = sentNanos;
    }
  }

  /**
   * Returns whether the node has answered a request that was sent at or after {@code sentNanos}.
   */
  boolean hasAnsweredRequestSince(long sentNanos) {
    return newestAnsweredSentNanos - sentNanos >= 0;
  }

  /**
   * A silent node may only be overloaded, so one of its shards asks for a successor per interval,
   * until one is found.
   */
  boolean tryAcquireSuccessorProbe(long nowNanos, long intervalNanos) {
    return successorProbes.tryAcquire(nowNanos, failureConfirmed ? 0 : intervalNanos);
  }
}
