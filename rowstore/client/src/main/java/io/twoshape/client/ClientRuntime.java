package io.twoshape.client;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.twoshape.client.routing.RequestRouter;
import io.twoshape.client.routing.RouterSettings;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.protocol.ClientMessage.ClusterDescription;
import io.twoshape.protocol.Result;
import io.twoshape.rpc.loop.NettyEventLoop;
import io.twoshape.rpc.transport.NettyNetwork;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Owns a client's event loop, network and router, and connects application threads to them. */
@SuppressWarnings("UndefinedEquals") // A CompletableFuture compares by identity.
final class ClientRuntime implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ClientRuntime.class);

  /**
   * Waking a platform thread costs the loop more than the rest of its request, so beyond this many
   * blocked threads others do it (journal/bulk-commands.md).
   */
  private static final int DIRECT_WAKE_UP_THREAD_COUNT_MAX = 32;

  private static final int WAKE_UP_THREAD_COUNT = 4;

  private static final String CLOSED_MESSAGE = "the client is closed";
  private static final String INTERRUPTED_MESSAGE = "the thread was interrupted";

  private final NettyEventLoop loop;
  private final boolean ownsLoop;
  private final NettyNetwork network;
  private final RequestRouter router;
  private final Duration timeout;

  /** The futures that close waits for, each with the action that ends it after that wait. */
  private final Map<CompletableFuture<?>, Runnable> pendingFutures = new ConcurrentHashMap<>();

  private final CallbackExecutor callbackThreads = new CallbackExecutor();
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
   * Fetches the first description. If a seed refuses the connection, its reason fails the call as
   * soon as every seed has disconnected, or at the timeout.
   */
  ClusterDescription connect(int seedCount) {
    CompletableFuture<ClusterDescription> future = new CompletableFuture<>();
    CompletableFuture<TwoshapeException> rejection = new CompletableFuture<>();
    Set<Integer> disconnectedIds = new HashSet<>();
    loop.execute(
        () -> {
          network.addRejectionListener(
              reason -> {
                if (future.isDone() && !future.isCompletedExceptionally()) {
                  LOG.warn("{}", reason.getMessage());
                }
                rejection.complete(
                    TwoshapeException.from(
                        new Result.Refused(reason.getCode(), reason.getMessage(), 0)));
              });
          network.addDisconnectListener(
              nodeId -> {
                if (disconnectedIds.add(nodeId) && disconnectedIds.size() == seedCount) {
                  var unused = rejection.thenAccept(future::completeExceptionally);
                }
              });
        });
    try {
      return awaitDescription(future);
    } catch (UnavailableException e) {
      throw rejection.getNow(e);
    }
  }

  ClusterDescription describeCluster() {
    return awaitDescription(new CompletableFuture<>());
  }

  private ClusterDescription awaitDescription(CompletableFuture<ClusterDescription> future) {
    requireApplicationThread();
    Runnable reject =
        () ->
            future.completeExceptionally(
                new UnavailableException(ErrorCode.UNAVAILABLE, CLOSED_MESSAGE));
    if (!trySubmit(future, () -> requestDescription(future), reject)) {
      reject.run();
    }
    return awaitResult(
        future,
        () -> future.completeExceptionally(new RequestCancelledException(INTERRUPTED_MESSAGE)));
  }

  private void requestDescription(CompletableFuture<ClusterDescription> future) {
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

  /**
   * Starts {@code call}, or throws {@link TwoshapeException} if the client is closed or overloaded.
   */
  <T> CompletableFuture<T> submitCall(ClientCall<T> call) {
    if (callbackThreads.isOverloaded()) {
      throw call.createRejection(
          ErrorCode.OVERLOADED, "too many callbacks of this client are blocked");
    }
    return startCall(call, callbackThreads).getFuture();
  }

  /** Starts {@code call} and waits until it ends, times out or is interrupted. */
  <T> T runCall(ClientCall<T> call) {
    requireApplicationThread();
    if (Thread.currentThread().isInterrupted()) {
      throw call.createRejection(ErrorCode.CANCELLED, INTERRUPTED_MESSAGE);
    }
    boolean delegatesWakeUp =
        blockedThreadCount.incrementAndGet() > DIRECT_WAKE_UP_THREAD_COUNT_MAX;
    try {
      RunningCall<T> running = startCall(call, delegatesWakeUp ? wakeUpThreads : Runnable::run);
      return awaitResult(running.getFuture(), () -> running.stopAndComplete(INTERRUPTED_MESSAGE));
    } finally {
      blockedThreadCount.decrementAndGet();
    }
  }

  private <T> RunningCall<T> startCall(ClientCall<T> call, Executor completionExecutor) {
    RunningCall<T> running = new RunningCall<>(loop, router, call, completionExecutor);
    if (!trySubmit(
        running.getFuture(), running::start, () -> running.stopAndComplete(CLOSED_MESSAGE))) {
      throw call.createRejection(ErrorCode.UNAVAILABLE, CLOSED_MESSAGE);
    }
    return running;
  }

  /** Runs {@code request} on the loop, or returns false if the client is closed. */
  private boolean trySubmit(CompletableFuture<?> future, Runnable request, Runnable onClosed) {
    // Registered first, so that a concurrent close either sees the future or is seen here.
    pendingFutures.put(future, onClosed);
    var unused = future.whenComplete((result, error) -> pendingFutures.remove(future));
    if (closed) {
      onClosed.run();
      return false;
    }
    loop.execute(request);
    return true;
  }

  private void requireApplicationThread() {
    if (loop.getNettyLoop().inEventLoop()) {
      throw new IllegalStateException(
          "a blocking call on the client's event loop would deadlock; use async()");
    }
  }

  /** Waits for {@code future}, which {@code onInterrupt} must complete. */
  private static <T> T awaitResult(CompletableFuture<T> future, Runnable onInterrupt) {
    try {
      return future.get();
    } catch (InterruptedException e) {
      try {
        onInterrupt.run();
        return awaitResult(future, onInterrupt);
      } finally {
        Thread.currentThread().interrupt();
      }
    } catch (ExecutionException e) {
      if (e.getCause() instanceof TwoshapeException cause) {
        cause.fillInStackTrace(); // The caller's stack is more useful than the event loop's.
        throw cause;
      }
      throw new CompletionException(e.getCause());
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
    if (!loop.getNettyLoop().inEventLoop() && !loop.getNettyLoop().isShuttingDown()) {
      awaitPendingFutures();
    }
    loop.runCleanup(router::close);
    network.close();
    closeOwnLoop();
    pendingFutures.values().forEach(Runnable::run);
  }

  // A thread that waits on a future itself may run the application's dependent stages.
  private void awaitPendingFutures() {
    List<CompletableFuture<?>> futures = List.copyOf(pendingFutures.keySet());
    CountDownLatch completions = new CountDownLatch(futures.size());
    for (CompletableFuture<?> future : futures) {
      var unused = future.whenComplete((result, error) -> completions.countDown());
    }
    try {
      if (!completions.await(timeout.toNanos(), TimeUnit.NANOSECONDS)) {
        LOG.warn("Closing the client with {} outstanding calls", completions.getCount());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void closeOwnLoop() {
    if (ownsLoop) {
      loop.close();
    }
  }
}
