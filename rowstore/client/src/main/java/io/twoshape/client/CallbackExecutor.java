package io.twoshape.client;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/**
 * Runs the application's callbacks so that a slow one delays no other. While a task is queued, one
 * more worker is always starting. Unlike a cached thread pool, it does not wake or create a thread
 * for each task of a burst. Its threads end when idle, so it needs no shutdown.
 */
final class CallbackExecutor implements Executor {
  /** The limit while the queue advances. Each stall doubles the workers. */
  static final int WORKER_COUNT_MAX = 256;

  private static final int OVERLOAD_WORKER_COUNT = 4096;
  private static final long STALL_NANOS = 10_000_000;

  /** From this count on, a short stall is more likely a wait for the application's own pool. */
  private static final int LONG_STALL_WORKER_COUNT = 1024;

  private static final long LONG_STALL_NANOS = 1_000_000_000;

  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean workerStarting = new AtomicBoolean();
  private final AtomicInteger workerCount = new AtomicInteger();
  private final AtomicBoolean monitoring = new AtomicBoolean();
  private volatile int workerLimit = WORKER_COUNT_MAX;
  private final Executor threads =
      new ThreadPoolExecutor(
          0,
          Integer.MAX_VALUE,
          1,
          TimeUnit.SECONDS,
          new SynchronousQueue<>(),
          new DefaultThreadFactory("twoshape-callback", true));

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    startWorkerIfNeeded();
  }

  /** Returns whether so many callbacks block that new calls must not add to them. */
  boolean isOverloaded() {
    return workerCount.get() >= OVERLOAD_WORKER_COUNT;
  }

  private void startWorkerIfNeeded() {
    if (tasks.isEmpty()) {
      return;
    }
    if (workerCount.get() >= workerLimit) {
      if (monitoring.compareAndSet(false, true)) {
        threads.execute(this::monitorQueue);
      }
    } else if (workerStarting.compareAndSet(false, true)) {
      workerCount.incrementAndGet();
      threads.execute(this::runTasks);
    }
  }

  /** Raises the limit while no worker returns: all may be waiting for a queued completion. */
  private void monitorQueue() {
    for (Runnable oldest = tasks.peek(); oldest != null; oldest = tasks.peek()) {
      LockSupport.parkNanos(
          workerCount.get() < LONG_STALL_WORKER_COUNT ? STALL_NANOS : LONG_STALL_NANOS);
      if (oldest.equals(tasks.peek()) && workerCount.get() >= workerLimit) {
        workerLimit = 2 * workerCount.get();
        startWorkerIfNeeded();
      }
    }
    workerLimit = WORKER_COUNT_MAX;
    monitoring.set(false);
    startWorkerIfNeeded();
  }

  private void runTasks() {
    workerStarting.set(false);
    try {
      for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
        startWorkerIfNeeded();
        task.run();
      }
    } finally {
      workerCount.decrementAndGet();
      startWorkerIfNeeded();
    }
  }
}
