package io.twoshape.client.routing;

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
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Passes new calls, network events and timer ticks to the shards that they concern. */
final class Dispatcher {
  /**
   * One timer serves all deadlines, backoffs and probes. It runs only while calls are outstanding.
   */
  private static final Duration TICK_INTERVAL = Duration.ofMillis(25);

  private final EventLoop loop;
  private final ClusterView cluster;
  private final RpcClient rpcClient;
  private final FailureDetector detector;
  private final RequestMirror mirror;

  /** The shards that have calls. */
  private final BitSet activeShards = new BitSet();

  private @Nullable ShardRouter[] shards = new ShardRouter[0];
  private boolean tickScheduled;

  Dispatcher(EventLoop loop, Network network, ClusterView cluster, RpcClient rpcClient) {
    this.loop = loop;
    this.cluster = cluster;
    this.rpcClient = rpcClient;
    detector = new FailureDetector(cluster);
    mirror = new RequestMirror(loop, network);
    network.register(ClientMessage.PROTOCOL, this::onMessage);
    network.addDisconnectListener(this::onDisconnect);
  }

  void startCall(int shardIndex, Call call) {
    ShardRouter shard = getShard(shardIndex);
    shard.addCall(call);
    shard.dispatchCall(call);
    scheduleTick();
  }

  void dispatchCall(Call call) {
    getShard(call.shard).dispatchCall(call);
  }

  void cancelCall(Call call, String reason) {
    getShard(call.shard).abandonCall(call, ErrorCode.CANCELLED, reason);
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
    PendingRequest request = rpcClient.removeRequest(reply.callId());
    NodeState node =
        request instanceof Attempt attempt
            ? attempt.node
            : cluster.findNode(request == null ? sender.id() : request.nodeId());
    boolean recovered = node != null && observeLiveness(node, sender.id());
    if (request != null) {
      request.onReply(reply);
    }
    if (recovered) {
      dispatchBacklog(Objects.requireNonNull(node));
    }
  }

  /** A node serves a connection in order, so the oldest calls of all its shards go first. */
  private void dispatchBacklog(NodeState recovered) {
    List<Call> backlog = new ArrayList<>();
    forEachActiveShard(shard -> backlog.addAll(shard.takeStalledCalls(recovered)));
    backlog.sort(Call.DEADLINE_ORDER);
    backlog.forEach(this::dispatchCall);
  }

  /** Records that {@code node} has replied, and returns whether that ends its suspicion. */
  private boolean observeLiveness(NodeState node, int senderId) {
    boolean wasSuspected = node.isSuspected();
    NodeState relay = wasSuspected && senderId != node.id ? cluster.findNode(senderId) : null;
    if (relay != null) {
      node.offerRelay(relay, loop.nanoTime());
    }
    node.onReply(senderId);
    return wasSuspected && !node.isSuspected();
  }

  private void onDisconnect(int nodeId) {
    cluster.onDisconnect(nodeId);
    NodeState node = cluster.findNode(nodeId);
    if (node == null || node.isRelayed()) {
      return;
    }
    node.onDisconnect();
    for (Attempt attempt : node.attempts.copyElements()) {
      node.attempts.remove(attempt);
      attempt.shard.dispatchCall(attempt.call);
    }
  }

  private void scheduleTick() {
    if (!tickScheduled && !activeShards.isEmpty()) {
      tickScheduled = true;
      loop.schedule(TICK_INTERVAL, this::onTick);
    }
  }

  private void onTick() {
    tickScheduled = false;
    long now = loop.nanoTime();
    if (cluster.expireRecentSeal(now)) {
      forEachActiveShard(ShardRouter::dispatchCalls);
    }
    detector.onTick(now);
    forEachActiveShard(shard -> shard.onTick(now));
    scheduleTick();
  }

  private void forEachActiveShard(Consumer<ShardRouter> action) {
    for (int index = activeShards.nextSetBit(0);
        index >= 0;
        index = activeShards.nextSetBit(index + 1)) {
      action.accept(getShard(index));
    }
  }

  private ShardRouter getShard(int index) {
    if (index >= shards.length) {
      shards = Arrays.copyOf(shards, cluster.getShardCount());
    }
    ShardRouter shard = shards[index];
    if (shard == null) {
      shard = new ShardRouter(loop, cluster, rpcClient, detector, mirror, index, activeShards);
      shards[index] = shard;
    }
    return shard;
  }
}
