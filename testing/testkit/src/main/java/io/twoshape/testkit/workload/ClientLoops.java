package io.twoshape.testkit.workload;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.row.RefusalException;
import io.twoshape.rpc.loop.NettyEventLoop;
import io.twoshape.server.ClusterException;
import io.twoshape.server.Posix;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The few event loops that all clients of one generator process share. */
public final class ClientLoops implements AutoCloseable {
  static final Duration TOOL_TIMEOUT = Duration.ofMinutes(1);

  private final WorkloadConnector connector;
  private final List<NettyEventLoop> loops;
  private final Set<Consumer<Throwable>> failureListeners = ConcurrentHashMap.newKeySet();
  private volatile @Nullable Throwable failure;

  public ClientLoops(WorkloadConnector connector, String threadName, int loopCount) {
    this.connector = connector;
    loops =
        IntStream.range(0, loopCount)
            .mapToObj(_ -> new NettyEventLoop(threadName, this::failWaiters))
            .toList();
  }

  /** Pins each loop to one of {@code cores}, in turn. */
  public void pinLoops(List<Integer> cores) {
    for (int index = 0; index < loops.size(); index++) {
      List<Integer> ownCore = List.of(cores.get(index % cores.size()));
      loops.get(index).execute(() -> Posix.setAllowedCores(Posix.CURRENT_THREAD, ownCore));
    }
  }

  public int getLoopCount() {
    return loops.size();
  }

  /**
   * Connects a client that is not part of the load. It has no site, so no emulated link delays it.
   */
  public ToolClient connectTool(int loopIndex, String name) {
    NettyEventLoop loop = getLoop(loopIndex);
    return new ToolClient(
        this, loop, loop.call(() -> connectClient(loopIndex, name, null, TOOL_TIMEOUT)));
  }

  /** Throws if a task on a loop has thrown, or a node has refused the credentials. */
  public void requireHealthy() {
    Throwable cause = failure;
    if (cause != null) {
      throw cause instanceof RefusalException refusal
          ? new ClusterException(refusal.getMessage(), refusal)
          : new IllegalStateException("a load generator thread failed", cause);
    }
  }

  @Override
  public void close() {
    failWaiters(new IllegalStateException("the event loops are closed"));
    loops.forEach(NettyEventLoop::close);
  }

  /** Waits for a result that a loop produces, unless a loop fails first. */
  public <T extends @Nullable Object> T awaitResult(CompletableFuture<T> result) {
    Consumer<Throwable> onFailure = result::completeExceptionally;
    failureListeners.add(onFailure);
    try {
      requireHealthy();
      return result.join();
    } catch (CompletionException e) {
      requireHealthy();
      throw e;
    } finally {
      failureListeners.remove(onFailure);
    }
  }

  NettyEventLoop getLoop(int loopIndex) {
    return loops.get(loopIndex);
  }

  /** Connects a client. It must be called on loop {@code loopIndex}. */
  WorkloadClient connectClient(int loopIndex, String name, @Nullable Site site, Duration timeout) {
    return connector.connectClient(getLoop(loopIndex), name, site, timeout, this::failWaiters);
  }

  private void failWaiters(Throwable cause) {
    failure = cause;
    failureListeners.forEach(listener -> listener.accept(cause));
  }
}
