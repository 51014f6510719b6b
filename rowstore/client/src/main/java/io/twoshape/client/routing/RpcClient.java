package io.twoshape.client.routing;

import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import io.twoshape.client.routing.Call.Attempt;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.runtime.Network;
import io.twoshape.protocol.ClientMessage;
import io.twoshape.protocol.ClientMessage.Reply;
import io.twoshape.protocol.ClientMessage.Request;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Sends requests and matches replies to them by call id. */
final class RpcClient implements DirectRpc {
  /** A pending request that is no attempt of a call. */
  record Callback(long callId, int nodeId, Consumer<Reply> onReply) implements PendingRequest {}

  /** A node with a backlog serves its connections in turn, so it is rarely silent for this long. */
  private static final Duration DIRECT_ROUTE_TIMEOUT = Duration.ofSeconds(2);

  /** By node id, the first request through a relay since the node's last direct reply. */
  private final IntObjectMap<Long> firstRelayedNanos = new IntObjectHashMap<>();

  private final EventLoop loop;
  private final Network network;
  private final PendingRequests pending;

  RpcClient(EventLoop loop, Network network) {
    this.loop = loop;
    this.network = network;
    pending = new PendingRequests(loop.getRandom());
  }

  /** Returns the id for the next call of {@link #sendAttempt}. */
  long allocateCallId() {
    return pending.allocateCallId();
  }

  void sendAttempt(Attempt attempt, Request request) {
    pending.add(attempt);
    sendThrough(attempt.node.getNextHop().id, attempt.node.id, request);
  }

  @Override
  public long sendRequest(
      int nodeId, LongFunction<Request> createRequest, Consumer<Reply> onReply) {
    return sendRequest(nodeId, nodeId, createRequest, onReply);
  }

  /** Sends a request to {@code nodeId} through {@code nextHopId}, and returns its call id. */
  long sendRequest(
      int nextHopId, int nodeId, LongFunction<Request> createRequest, Consumer<Reply> onReply) {
    long callId = pending.allocateCallId();
    expectReply(callId, nodeId, onReply);
    sendThrough(nextHopId, nodeId, createRequest.apply(callId));
    return callId;
  }

  /** Waits for the reply to {@code callId}, which was just allocated or just removed. */
  void expectReply(long callId, int nodeId, Consumer<Reply> onReply) {
    pending.add(new Callback(callId, nodeId, onReply));
  }

  private void sendThrough(int nextHopId, int nodeId, Request request) {
    network.send(
        nextHopId,
        ClientMessage.PROTOCOL,
        nextHopId == nodeId ? request : createRelay(nodeId, request));
  }

  private ClientMessage createRelay(int nodeId, Request request) {
    long startNanos = firstRelayedNanos.computeIfAbsent(nodeId, unused -> loop.nanoTime());
    return new ClientMessage.Relay(
        nodeId, request, loop.hasElapsed(DIRECT_ROUTE_TIMEOUT, startNanos));
  }

  void onDirectReply(int nodeId) {
    firstRelayedNanos.remove(nodeId);
  }

  /** Stops waiting for a reply, and returns the request if it was still pending. */
  @Nullable PendingRequest removeRequest(long callId) {
    return pending.remove(callId);
  }

  @Override
  public boolean cancelRequest(long callId) {
    return removeRequest(callId) != null;
  }

  void openConnection(int nodeId) {
    network.connect(nodeId, ClientMessage.PROTOCOL);
  }
}
