package io.twoshape.testkit.workload;

import io.twoshape.client.routing.CallOptions;
import io.twoshape.client.routing.CallOutcome;
import io.twoshape.client.routing.RequestRouter;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.protocol.ClientMessage;
import io.twoshape.protocol.Result;
import io.twoshape.rpc.loop.NettyEventLoop;
import io.twoshape.rpc.transport.NettyNetwork;
import io.twoshape.server.ClusterException;
import io.twoshape.testkit.data.ShipmentGenerator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** One client of the cluster, with its own sockets and sessions, on a shared event loop. */
public final class ClusterClient {
  private final ClientLoops loops;
  private final NettyEventLoop loop;
  private final NettyNetwork network;
  private final RequestRouter router;

  ClusterClient(
      ClientLoops loops, NettyEventLoop loop, NettyNetwork network, RequestRouter router) {
    this.loops = loops;
    this.loop = loop;
    this.network = network;
    this.router = router;
  }

  public EventLoop getLoop() {
    return loop;
  }

  /** Returns the router, which may be used on the loop only. */
  public RequestRouter getRouter() {
    return router;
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
