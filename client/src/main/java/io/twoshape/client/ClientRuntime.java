package io.twoshape.client;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.twoshape.client.routing.RequestRouter;
import io.twoshape.client.routing.RouterSettings;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.rpc.loop.NettyEventLoop;
import io.twoshape.rpc.message.ClientMessage.ClusterDescription;
import io.twoshape.rpc.message.Result;
import io.twoshape.rpc.transport.NettyNetwork;
import java.time.Duration;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Owns a client's event loop, network and router, and connects application threads to them. */
final class ClientRuntime implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ClientRuntime.class);

  /**
   * Waking a platform thread costs the loop more than the rest of its request, so beyond this many
   * blocked threads others do it (journal/bulk-commands.md).
   */
  private static final int DIRECT_WAKE_UP_THREAD_COUNT_MAX = 32;

  private static final int WAKE_UP_THREAD_COUNT = 4;

  private final NettyEventLoop loop;
  private final boolean ownsLoop;
  private final NettyNetwork network;
  private final RequestRouter router;
  private final Duration timeout;

  /** Lets close fail the requests that a stopped loop would never answer. */
  private final Set<CompletableFuture<?>> pendingFutures =
      Collections.synchronizedSet(Collections.newSetFromMap(new IdentityHashMap<>()));

  private final AtomicInteger blockedThreadCount = new AtomicInteger();

  /** Never shut down, so that close can still wake the callers. Its threads end when idle. */
  private final Executor wakeUpThreads = createWakeUpThreads();

  private volatile boolean closed;

  ClientRuntime(
      @Nullable NettyEventLoop sharedLoop,
      Function<NettyEventLoop, NettyNetwork> createNetwork,
      List<NodeInfo> seeds,
      RouterSettings settings) {
    ownsLoop = sharedLoop == null;
    timeout = settings.timeout();
    loop =
        sharedLoop == null ? new NettyEventLoop("twoshape-client", this::onFatalError) : sharedLoop;
    try {
      network = createNetwork.apply(loop);
    } catch (RuntimeException e) {
      closeOwnLoop();
      throw e;
    }
    router = loop.call(() -> new RequestRouter(loop, network, seeds, settings));
  }

  /**
   * Fetches the first description. A refused connection fails it at once, with the node's reason.
   */
  ClusterDescription connect() {
    return await(
        () ->
            submit(
                (unused, future) -> {
                  network.addRejectionListener(
                      reason -> {
                        if (!future.completeExceptionally(
                            TwoshapeException.from(
                                new Result.Refused(reason.getCode(), reason.getMessage(), 0)))) {
                          LOG.warn("{}", reason.getMessage());
                        }
                      });
                  describeCluster(future);
                }));
  }

  ClusterDescription describeCluster() {
    return await(() -> submit((unused, future) -> describeCluster(future)));
  }

  private void describeCluster(CompletableFuture<ClusterDescription> future) {
    router.describeCluster(
        description ->
            description.ifPresentOrElse(
                future::complete,
                () ->
                    future.completeExceptionally(
                        new UnavailableException(
                            ErrorCode.UNAVAILABLE,
                            "no store node answered within "
                                + timeout.toMillis()
                                + " ms; check that the cluster is running, the seeds, and the CA certificate if it uses TLS"))));
  }

  /** Runs {@code request} on the loop, with the future that it must complete. */
  @SuppressWarnings("UndefinedEquals") // pendingFutures compares by identity.
  <T> CompletableFuture<T> submit(BiConsumer<RequestRouter, CompletableFuture<T>> request) {
    CompletableFuture<T> future = new CompletableFuture<>();
    pendingFutures.add(future);
    var unused = future.whenComplete((result, error) -> pendingFutures.remove(future));
    if (closed) {
      future.completeExceptionally(
          new UnavailableException(ErrorCode.UNAVAILABLE, "the client is closed"));
    } else {
      loop.execute(() -> request.accept(router, future));
    }
    return future;
  }

  /** Starts {@code request} and waits for it. The request's timeout bounds the wait. */
  <T> T await(Supplier<CompletableFuture<T>> request) {
    if (loop.getNettyLoop().inEventLoop()) {
      throw new IllegalStateException(
          "a blocking call on the client's event loop would deadlock; use async()");
    }
    boolean delegatesWakeUp =
        blockedThreadCount.incrementAndGet() > DIRECT_WAKE_UP_THREAD_COUNT_MAX;
    try {
      CompletableFuture<T> future = request.get();
      return (delegatesWakeUp
              ? future.whenCompleteAsync((result, error) -> {}, wakeUpThreads)
              : future)
          .join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof TwoshapeException cause) {
        cause.fillInStackTrace(); // The caller's stack is more useful than the event loop's.
        throw cause;
      }
      throw e;
    } finally {
      blockedThreadCount.decrementAndGet();
    }
  }

  private static Executor createWakeUpThreads() {
    ThreadPoolExecutor threads =
        new ThreadPoolExecutor(
            WAKE_UP_THREAD_COUNT,
            WAKE_UP_THREAD_COUNT,
            1,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            new DefaultThreadFactory("twoshape-wake-up", true));
    threads.allowCoreThreadTimeOut(true);
    return threads;
  }

  private void onFatalError(Throwable error) {
    LOG.error("Closing the client after an internal error", error);
    close();
  }

  @Override
  public void close() {
    closed = true;
    loop.runCleanup(router::close);
    network.close();
    closeOwnLoop();
    List.copyOf(pendingFutures)
        .forEach(
            future ->
                future.completeExceptionally(
                    new OutcomeUnknownException("the client was closed during the request")));
  }

  private void closeOwnLoop() {
    if (ownsLoop) {
      loop.close();
    }
  }
}
