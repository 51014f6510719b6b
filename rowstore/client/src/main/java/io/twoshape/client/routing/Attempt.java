package io.twoshape.client.routing;

import io.twoshape.protocol.ClientMessage.Reply;
import org.jspecify.annotations.Nullable;

/** One request of a call to one node. While it is in flight, it is in that node's list. */
final class Attempt extends IntrusiveList.Element<Attempt> implements PendingRequest {
  final ShardRouter shard;
  final Call call;
  final NodeState node;
  final long epoch;
  final long sentNanos;

  /** The call's previous attempt, to any node. */
  final @Nullable Attempt earlier;

  private final long callId;
  boolean answered;

  /** When the current loss timeout started. */
  long timeoutStartNanos;

  /**
   * How many more loss timeouts pass before the request is repeated. The total doubles with each
   * loss.
   */
  int extraTimeoutCount;

  Attempt(long callId, ShardRouter shard, Call call, NodeState node, long epoch, long sentNanos) {
    this.callId = callId;
    this.shard = shard;
    this.call = call;
    this.node = node;
    this.epoch = epoch;
    this.sentNanos = sentNanos;
    timeoutStartNanos = sentNanos;
    earlier = call.getLatestAttempt();
    for (Attempt attempt = earlier; attempt != null; attempt = attempt.earlier) {
      if (!attempt.answered && attempt.node.id == node.id) {
        extraTimeoutCount = 2 * extraTimeoutCount + 1;
      }
    }
  }

  @Override
  public long callId() {
    return callId;
  }

  @Override
  public int nodeId() {
    return node.id;
  }

  @Override
  public void onReply(Reply reply) {
    answered = true;
    node.attempts.remove(this);
    node.onRequestAnswered(sentNanos);
    shard.onReply(this, reply);
  }

  /**
   * Returns whether a reply is still expected, so that repeating the request would only add load.
   */
  boolean isInFlight() {
    return linked;
  }

  /** Returns whether the call has a later attempt at the same site. */
  boolean isSuperseded() {
    return !equals(call.findLatestAttempt(node.site));
  }
}
