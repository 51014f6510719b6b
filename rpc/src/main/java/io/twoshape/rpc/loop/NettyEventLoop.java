package io.twoshape.rpc.loop;

import io.netty.channel.SingleThreadEventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.twoshape.core.runtime.EventLoop;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One Netty thread for both sockets and protocol state, and lazily started pools for blocking work.
 * All threads are daemons. After a fatal error or {@link #close}, no further task runs.
 */
public final class NettyEventLoop implements EventLoop, AutoCloseable {
  private static final long CLOSE_TIMEOUT_SECONDS = 5;

  /** These threads mostly wait, so their number is the disk queue depth. */
  private static final int PREFETCH_THREAD_COUNT = 16;

  /** One for each of the storage engine's task queues. */
  private static final int COMPACTION_THREAD_COUNT = 4;

  private final PollPacer pacer = new PollPacer(System.nanoTime());
  private final SingleThreadEventLoop nettyLoop;
  private final Map<Pool, ThreadPoolExecutor> pools = new EnumMap<>(Pool.class);
  private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());
  private final Consumer<Throwable> onFatalError;
  private volatile boolean stopped;

  /** Creates a loop that passes the first exception that escapes a task to {@code onFatalError}. */
  public NettyEventLoop(String name, Consumer<Throwable> onFatalError) {
    this(name, onFatalError, pool -> {});
  }

  /** Each thread of a pool calls {@code onPoolThreadStart} before its first task. */
  public NettyEventLoop(
      String name, Consumer<Throwable> onFatalError, Consumer<Pool> onPoolThreadStart) {
    this.onFatalError = onFatalError;
    nettyLoop = NettyLoops.createLoop(new DefaultThreadFactory(name, true), pacer);
    int threadCount = Math.min(8, Runtime.getRuntime().availableProcessors());
    pools.put(Pool.LOG, createPool(name + "-log", 2));
    pools.put(Pool.STORAGE, createPool(name + "-storage", Math.max(4, threadCount)));
    pools.put(Pool.PREFETCH, createPool(name + "-prefetch", PREFETCH_THREAD_COUNT));

    pools.put(Pool.READ, createPool(name + "-read", Math.max(1, threadCount / 2)));
    pools.put(Pool.COMPACTION, createPool(name + "-compaction", COMPACTION_THREAD_COUNT));
    pools.put(Pool.SITE_COPY, createPool(name + "-copy", threadCount));
    pools.put(Pool.BACKGROUND, createPool(name + "-background", threadCount));
    pools.put(Pool.DISK_PROBE, createPool(name + "-probe", 1));
    pools.forEach(
        (pool, executor) -> addThreadInitializer(executor, () -> onPoolThreadStart.accept(pool)));
  }

  private static void addThreadInitializer(ThreadPoolExecutor executor, Runnable initializer) {
    ThreadFactory factory = executor.getThreadFactory();
    executor.setThreadFactory(
        worker ->
            factory.newThread(
                () -> {
                  initializer.run();
                  worker.run();
                }));
  }

  // Callers bound the queue: each waits for its results before it submits more.
  private static ThreadPoolExecutor createPool(String name, int threadCount) {
    return new ThreadPoolExecutor(
        threadCount,
        threadCount,
        0,
        TimeUnit.SECONDS,
        new LinkedBlockingQueue<>(),
        new DefaultThreadFactory(name, true),
        new ThreadPoolExecutor.DiscardPolicy());
  }

  public static Class<? extends SocketChannel> getChannelClass() {
    return Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
  }

  public static Class<? extends ServerSocketChannel> getServerChannelClass() {
    return Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
  }

  /** Starts the pools' threads now, instead of from the loop when they are first needed. */
  public void startPoolThreads() {
    pools.values().forEach(ThreadPoolExecutor::prestartAllCoreThreads);
  }

  /** Counts a read at either end of a client's connection. Their rate paces the loop's polls. */
  public void countClientRead() {
    pacer.countSocketRead();
  }

  /** As {@link #countClientRead}, for requests that an I/O loop has passed to this one. */
  public void countClientRequests(int requestCount) {
    pacer.countHandOffs(requestCount);
  }

  public SingleThreadEventLoop getNettyLoop() {
    return nettyLoop;
  }

  @Override
  public long nanoTime() {
    return System.nanoTime();
  }

  @Override
  public long currentTimeMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public void execute(Runnable task) {
    try {
      nettyLoop.execute(() -> runTask(task));
    } catch (RejectedExecutionException e) {
      rethrowUnlessStopped(e);
    }
  }

  @Override
  public Timer schedule(Duration delay, Runnable task) {
    try {
      Future<?> future =
          nettyLoop.schedule(() -> runTask(task), delay.toNanos(), TimeUnit.NANOSECONDS);
      return () -> future.cancel(false);
    } catch (RejectedExecutionException e) {
      rethrowUnlessStopped(e);
      return () -> {};
    }
  }

  private void rethrowUnlessStopped(RejectedExecutionException rejection) {
    if (!stopped) {
      throw rejection;
    }
  }

  @Override
  public <T> void offload(Pool pool, Callable<T> work, Consumer<T> onResult) {
    Objects.requireNonNull(pools.get(pool))
        .execute(
            () -> {
              try {
                if (!stopped) {
                  T result = work.call();
                  execute(() -> onResult.accept(result));
                }
              } catch (Throwable error) {
                execute(() -> reportFatalError(error));
              }
            });
  }

  @Override
  public void sleep(long nanos) {
    LockSupport.parkNanos(nanos);
  }

  /** Runs {@code task} now, on the loop's thread, and treats an exception from it as fatal. */
  public void runTask(Runnable task) {
    try {
      if (!stopped) {
        task.run();
      }
    } catch (Throwable error) {
      reportFatalError(error);
    }
  }

  /**
   * Runs {@code task} on the loop and waits for it, from another thread. Its exception is rethrown
   * and is not fatal.
   */
  public <T extends @Nullable Object> T call(Callable<T> task) {
    return nettyLoop.submit(task).syncUninterruptibly().getNow();
  }

  /**
   * Runs {@code cleanup} on the loop and waits for it, from any thread. It does nothing once the
   * loop is closed.
   */
  public void runCleanup(Runnable cleanup) {
    if (nettyLoop.inEventLoop()) {
      cleanup.run();
    } else if (!nettyLoop.isShuttingDown()) {
      nettyLoop.submit(cleanup).syncUninterruptibly();
    }
  }

  /**
   * After {@link #close}, waits up to {@code timeout} for each thread. Returns whether all have
   * ended.
   */
  public boolean awaitTermination(Duration timeout) {
    try {
      nettyLoop.terminationFuture().await(timeout.toMillis());
      for (ExecutorService pool : pools.values()) {
        pool.awaitTermination(timeout.toMillis(), TimeUnit.MILLISECONDS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    return nettyLoop.isTerminated()
        && pools.values().stream().allMatch(ExecutorService::isTerminated);
  }

  private void reportFatalError(Throwable error) {
    stopped = true;
    onFatalError.accept(error);
  }

  /**
   * Closes the loop's sockets. From another thread, it also waits for running work, so storage can
   * be closed next.
   */
  @Override
  public void close() {
    stopped = true;
    pools.values().forEach(ExecutorService::shutdown);
    var unused = nettyLoop.shutdownGracefully(0, CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    if (!nettyLoop.inEventLoop()) {
      awaitTermination(Duration.ofSeconds(CLOSE_TIMEOUT_SECONDS));
    }
  }
}
