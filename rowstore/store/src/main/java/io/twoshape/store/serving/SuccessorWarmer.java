package io.twoshape.store.serving;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.runtime.Network;
import io.twoshape.protocol.Operation;
import io.twoshape.protocol.Result;
import io.twoshape.raft.RaftHost;
import io.twoshape.store.mirror.MirrorMessage;
import io.twoshape.store.shard.ShardContext;
import java.time.Duration;

/**
 * Mirrors a leader's requests to the shard's preferred leader, until that replica answers them in
 * time. After a reboot it has neither compiled code nor cached rows (journal/mirrored-requests.md).
 */
public final class SuccessorWarmer {
  private static final Duration PERIOD = Duration.ofSeconds(1);
  private static final Duration LATENCY_MAX = Duration.ofMillis(50);
  private static final int SERVED_PERCENT_MIN = 95;

  /** Some loads are never answered in time. A successor that has been slow defers before this. */
  private static final int PERIOD_COUNT_MAX = 15;

  /** Shards move in different periods, so each is judged under the load of the earlier ones. */
  private static final int STEP_COUNT = 7;

  /** About 200 small requests. A cold successor frees the window slowly, and so gets few. */
  private static final int WINDOW_BYTES = 96 << 10;

  private final ShardContext shard;
  private final EventLoop loop;
  private final Network network;
  private final RaftHost raft;
  private int successorId = NodeInfo.NO_NODE;
  private boolean warm;
  private int deferredNodeId = NodeInfo.NO_NODE;
  private long deferralNanos;
  private long lastRequestNanos;
  private int periodCount;
  private long periodStartNanos;
  private long requestCount;
  private long servedCount;
  private long outstandingBytes;

  public SuccessorWarmer(ShardContext shard, EventLoop loop, Network network, RaftHost raft) {
    this.raft = raft;
    this.shard = shard;
    this.loop = loop;
    this.network = network;
    lastRequestNanos = loop.nanoTime() - PERIOD.toNanos();
  }

  /** Returns whether leadership may move to {@code nodeId}. An idle shard needs no warming. */
  public boolean isReady(int nodeId) {
    if (isDeferred(nodeId)) {
      return false;
    }
    return nodeId == shard.getNodeId()
        || (nodeId == successorId && warm)
        || loop.hasElapsed(PERIOD, lastRequestNanos);
  }

  /** Keeps leadership from {@code nodeId} for one period, which that node renews. */
  public void deferTransferTo(int nodeId) {
    deferredNodeId = nodeId;
    deferralNanos = loop.nanoTime();
  }

  private boolean isDeferred(int nodeId) {
    return nodeId == deferredNodeId && !loop.hasElapsed(PERIOD, deferralNanos);
  }

  /** Starts to warm {@code preferredId} once it has caught up, and judges each period. */
  public void updateSuccessor(int preferredId) {
    boolean eligible =
        preferredId != shard.getNodeId()
            && !isDeferred(preferredId)
            && shard.group().getStatus().healthyMembers().contains(preferredId);
    if (!eligible || preferredId != successorId) {
      successorId = eligible ? preferredId : NodeInfo.NO_NODE;
      warm = false;
      periodCount = 0;
      startPeriod();
    } else if (!warm && loop.hasElapsed(PERIOD, periodStartNanos)) {
      boolean due = ++periodCount > shard.index() % STEP_COUNT;
      warm =
          (due && (100 * servedCount >= SERVED_PERCENT_MIN * requestCount || isLeaderSlow()))
              || periodCount == PERIOD_COUNT_MAX;
      startPeriod();
    }
  }

  /** A slow leader cannot time its successor's answers, and needs the relief. */
  private boolean isLeaderSlow() {
    return raft.getCondition().slow();
  }

  public void mirrorCall(ServerCall call) {
    lastRequestNanos = call.arrivalNanos();
    if (successorId == NodeInfo.NO_NODE
        || warm
        || call.prefetched()
        || call.request().operation() instanceof Operation.Scan) {
      return;
    }
    requestCount++;
    if (outstandingBytes < WINDOW_BYTES) {
      var ticket =
          new MirrorMessage.Ticket(shard.index(), loop.nanoTime(), call.estimateHeapBytes());
      outstandingBytes += ticket.bytes();
      network.send(
          successorId, MirrorMessage.PROTOCOL, new MirrorMessage.Request(ticket, call.request()));
    }
  }

  public void onReply(MirrorMessage.Reply reply) {
    MirrorMessage.Ticket ticket = reply.ticket();
    if (ticket.sentNanos() - periodStartNanos >= 0) {
      outstandingBytes -= ticket.bytes();
    }
    if (!(reply.result() instanceof Result.Retry)
        && !loop.hasElapsed(LATENCY_MAX, ticket.sentNanos())) {
      servedCount++;
    }
  }

  /** Also frees the window, since a message may have been lost. */
  private void startPeriod() {
    periodStartNanos = loop.nanoTime();
    requestCount = 0;
    servedCount = 0;
    outstandingBytes = 0;
  }
}
