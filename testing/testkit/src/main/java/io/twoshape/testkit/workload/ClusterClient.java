package io.twoshape.testkit.workload;

import io.twoshape.client.routing.CallOptions;
import io.twoshape.client.routing.CallOutcome;
import io.twoshape.client.routing.DirectRpc;
import io.twoshape.client.routing.RequestRouter;
import io.twoshape.client.routing.RouterSettings;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.schema.ShapeDefinitions;
import io.twoshape.protocol.ClientMessage;
import io.twoshape.protocol.Operation;
import io.twoshape.protocol.Result;
import io.twoshape.rpc.loop.NettyEventLoop;
import io.twoshape.rpc.transport.NettyNetwork;
import io.twoshape.server.ClusterException;
import io.twoshape.testkit.data.ShipmentGenerator;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One client of the cluster, with its own sockets and sessions, on a shared event loop. */
public final class ClusterClient {
  private final ClientLoops loops;
  private final NettyEventLoop loop;
  private final NettyNetwork network;
  private final PausableNetwork pausableNetwork;
  private final RequestRouter router;

  ClusterClient(
      ClientLoops loops,
      NettyEventLoop loop,
      NettyNetwork network,
      List<NodeInfo> seeds,
      RouterSettings settings) {
    this.loops = loops;
    this.loop = loop;
    this.network = network;
    pausableNetwork = new PausableNetwork(network);
    router = new RequestRouter(loop, pausableNetwork, seeds, settings);
  }

  public EventLoop getLoop() {
    return loop;
  }

  /** Returns the router, which may be used on the loop only. */
  public RequestRouter getRouter() {
    return router;
  }

  /** Sends one attempt to {@code nodeId}, on the loop. The reply is empty after {@code timeout}. */
  public void sendOnce(
      int nodeId,
      int shard,
      long epoch,
      String table,
      @Nullable String shape,
      Operation operation,
      Duration timeout,
      Consumer<Optional<ClientMessage.Reply>> onReply) {
    DirectRpc rpc = router.getDirectRpc();
    long sentCallId =
        rpc.sendRequest(
            nodeId,
            callId ->
                new ClientMessage.Request(
                    callId,
                    shard,
                    epoch,
                    table,
                    shape,
                    ShapeDefinitions.UNBOUND,
                    operation,
                    null,
                    0),
            reply -> onReply.accept(Optional.of(reply)));
    loop.schedule(
        timeout,
        () -> {
          if (rpc.cancelRequest(sentCallId)) {
            onReply.accept(Optional.empty());
          }
        });
  }

  /**
   * Emulates a process that pauses just before {@code sendRequest}. The router receives nothing
   * until {@link #resume} has run that task, so the request carries the epoch from before the
   * pause.
   */
  void freezeBefore(Runnable sendRequest) {
    pausableNetwork.pauseBefore(sendRequest);
  }

  void resume() {
    pausableNetwork.resume();
  }

  /** Starts {@code request} on the loop and waits for its callback, from another thread. */
  public <T> T awaitReply(BiConsumer<RequestRouter, Consumer<T>> request) {
    CompletableFuture<T> reply = new CompletableFuture<>();
    loop.execute(() -> request.accept(router, reply::complete));
    return loops.awaitResult(reply);
  }

  /** Writes {@code mutations} atomically and waits for the result, from another thread. */
  public Result awaitWrite(String shape, List<Mutation> mutations) {
    CallOutcome outcome =
        awaitReply(
            (_, onOutcome) ->
                router.write(
                    ShipmentGenerator.TABLE, shape, mutations, CallOptions.DEFAULT, onOutcome));
    return outcome.result();
  }

  /** Fetches the shard map and the epoch, from another thread. */
  public ClientMessage.ClusterDescription describeCluster() {
    Optional<ClientMessage.ClusterDescription> description =
        awaitReply(RequestRouter::describeCluster);
    return description.orElseThrow(() -> new ClusterException("no store node answers"));
  }

  /** Casts {@code result} to {@code type}, or throws for a refusal of {@code activity}. */
  public static <T extends Result> T requireResult(Result result, Class<T> type, String activity) {
    if (result instanceof Result.Refused refused) {
      throw new ClusterException(
          "%s failed with %s: %s".formatted(activity, refused.code(), refused.message()));
    }
    return type.cast(result);
  }

  /** Closes the connections. It must be called on the loop. */
  public void close() {
    router.close();
    network.close();
  }
}
