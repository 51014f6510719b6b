package io.twoshape.client.routing;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;

/** What the client has observed of one store node. */
final class NodeState {
  /** The first connection to a node that was announced as a standby leader. */
  enum WarmUp {
    NOT_STARTED,
    SCHEDULED,
    DONE
  }

  final int id;
  final Site site;

  /** The attempts in flight, in the order of their timeouts. */
  final IntrusiveList<Attempt> attempts = new IntrusiveList<>();

  /** Whether the node is in the list of the {@link FailureDetector}. */
  boolean monitored;

  /** The consecutive ticks with an attempt in flight and no reply. */
  int silentTickCount;

  WarmUp warmUp = WarmUp.NOT_STARTED;

  private boolean suspected;
  private boolean failureConfirmed;
  private long newestAnsweredSentNanos;
  private long lastProbeNanos;
  private long lastSuccessorProbeNanos;

  NodeState(NodeInfo node, long nowNanos) {
    id = node.id();
    site = node.site();
    newestAnsweredSentNanos = nowNanos;
    lastProbeNanos = nowNanos;
    lastSuccessorProbeNanos = nowNanos;
  }

  /** Returns whether the node has disconnected or ignored a ping, and has not replied since. */
  boolean isSuspected() {
    return suspected;
  }

  void onPingTimeout() {
    suspected = true;
  }

  void onDisconnect() {
    failureConfirmed = true;
    suspected = true;
  }

  /** Records that the node has lost the leadership of some shard. */
  void onReplaced() {
    failureConfirmed = true;
  }

  void onReply() {
    suspected = false;
    failureConfirmed = false;
    silentTickCount = 0;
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
   * Permits one probe per {@code intervalNanos} over all shards, since any reply ends the
   * suspicion.
   */
  boolean tryAcquireProbe(long nowNanos, long intervalNanos) {
    if (nowNanos - lastProbeNanos < intervalNanos) {
      return false;
    }
    lastProbeNanos = nowNanos;
    return true;
  }

  /**
   * A silent node may only be overloaded, so one of its shards asks for a successor per interval,
   * until one is found.
   */
  boolean tryAcquireSuccessorProbe(long nowNanos, long intervalNanos) {
    if (!failureConfirmed && nowNanos - lastSuccessorProbeNanos < intervalNanos) {
      return false;
    }
    lastSuccessorProbeNanos = nowNanos;
    return true;
  }
}
