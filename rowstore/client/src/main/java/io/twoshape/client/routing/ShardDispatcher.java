package io.twoshape.client.routing;

import io.twoshape.client.routing.Call.Attempt;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.runtime.Network;
import io.twoshape.core.runtime.Peer;
import io.twoshape.protocol.ClientMessage;
import io.twoshape.protocol.ClientMessage.ClusterDescription;
import io.twoshape.protocol.ClientMessage.Reply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Passes new calls, network events and timer ticks to the shards that they concern. */
final class ShardDispatcher implements FailureDetector.Sender {
  /**
   * One timer serves all deadlines, backoffs and probes. It runs only while calls are outstanding.
   */
  private static final Duration TICK_INTERVAL = Duration.ofMillis(25);

  private final EventLoop loop;
  private final ClusterView cluster;
  private final RpcClient rpcClient;
  private final FailureDetector detector;
  private final RequestMirror mirror;
  private final ConnectionWarmer warmer;
  private final CallTable calls = new CallTable();
  private @Nullable ShardRouter[] shards = new ShardRouter[0];
  private boolean tickScheduled;
  private long tickStartNanos;

  ShardDispatcher(
      EventLoop loop,
      Network network,
      ClusterView cluster,
      RpcClient rpcClient,
      boolean mirrorsRequests) {
    this.loop = loop;
    this.cluster = cluster;
    this.rpcClient = rpcClient;
    detector = new FailureDetector(loop, cluster, this);
    mirror = new RequestMirror(loop, network, detector, mirrorsRequests);
    warmer = new ConnectionWarmer(loop, cluster, rpcClient);
    network.register(ClientMessage.PROTOCOL, this::onMessage);
    network.addDisconnectListener(this::onDisconnect);
  }

  void startCall(int shardIndex, Call call) {
    ShardRouter shard = getShard(shardIndex);
    shard.addCall(call);
    shard.dispatchCall(call);
    scheduleTick();
  }

  @Override
  public void pingNode(NodeChannel node, Call call, long nowNanos) {
    getShard(call.getShard()).pingNode(node, call, nowNanos);
  }

  @Override
  public void dispatchCall(Call call) {
    getShard(call.getShard()).dispatchCall(call);
  }

  void cancelCall(Call call, String reason) {
    getShard(call.getShard()).abandonCall(call, ErrorCode.CANCELLED, reason);
  }

  void abandonCalls(String reason) {
    forEachActiveShard(shard -> shard.abandonCalls(reason));
  }

  private void onMessage(Peer sender, ClientMessage message) {
    if (message instanceof Reply reply) {
      onReply(sender, reply);
    } else if (message instanceof ClusterDescription description) {
      cluster.onDescription(description);
    } else if (message instanceof ClientMessage.MirroredReply reply) {
      mirror.onReply(reply);
    } else if (message instanceof ClientMessage.SealNotification notification) {
      cluster.observeEpoch(notification.epoch());
    }
  }

  private void onReply(Peer sender, Reply reply) {
    rpcClient.onDirectReply(sender.id());
    PendingRequest request = rpcClient.removeRequest(reply.callId());
    NodeChannel node =
        request instanceof Attempt attempt
            ? attempt.node
            : cluster.findNode(request == null ? sender.id() : request.nodeId());
    // Without its request, a relayed reply cannot be attributed to a node.
    if (node != null && request != null) {
      node.observeClock(reply.clockNanos(), loop.nanoTime());
    }
    boolean recovered = node != null && detector.observeReply(node, sender.id());
    if (request instanceof Attempt attempt) {
      detector.removeAttempt(attempt);
      attempt.recordReply();
      getShard(attempt.getCall().getShard()).onReply(attempt, reply);
    } else if (request instanceof RpcClient.Callback callback) {
      callback.onReply().accept(reply);
    }
    if (recovered) {
      dispatchBacklog(Objects.requireNonNull(node));
    }
  }

  /** A node serves a connection in order, so the oldest calls of all its shards go first. */
  private void dispatchBacklog(NodeChannel recovered) {
    List<Call> backlog = new ArrayList<>();
    forEachActiveShard(shard -> backlog.addAll(shard.takeStalledCalls(recovered)));
    backlog.sort(Call.DEADLINE_ORDER);
    backlog.forEach(this::dispatchCall);
  }

  private void onDisconnect(int nodeId) {
    cluster.onDisconnect(nodeId);
    NodeChannel node = cluster.findNode(nodeId);
    if (node != null) {
      detector.onDisconnect(node);
    }
  }

  private void scheduleTick() {
    if (!tickScheduled && !calls.isEmpty()) {
      tickScheduled = true;
      tickStartNanos = loop.nanoTime();
      loop.schedule(TICK_INTERVAL, this::onTick);
    }
  }

  private void onTick() {
    tickScheduled = false;
    long now = loop.nanoTime();
    if (cluster.expireRecentSeal(now)) {
      forEachActiveShard(ShardRouter::dispatchCalls);
    }
    detector.onTick(now, now - tickStartNanos);
    forEachActiveShard(shard -> shard.onTick(now));
    scheduleTick();
  }

  private void forEachActiveShard(Consumer<ShardRouter> action) {
    calls.forEachActiveShard(index -> action.accept(getShard(index)));
  }

  private ShardRouter getShard(int index) {
    if (index >= shards.length) {
      shards = Arrays.copyOf(shards, cluster.getShardCount());
    }
    ShardRouter shard = shards[index];
    if (shard == null) {
      shard = new ShardRouter(loop, cluster, rpcClient, detector, mirror, warmer, calls, index);
      shards[index] = shard;
    }
    return shard;
  }
}
