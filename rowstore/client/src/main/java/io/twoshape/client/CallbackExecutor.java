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

/**
 * Runs the application's callbacks so that a slow one delays no other. While a task is queued, one
 * more worker is always starting. Unlike a cached thread pool, it does not wake or create a thread
 * for each task of a burst. Its threads end when idle, so it needs no shutdown.
 */
final class CallbackExecutor implements Executor {
  static final int WORKER_COUNT_MAX = 256;

  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean workerStarting = new AtomicBoolean();
  private final AtomicInteger workerCount = new AtomicInteger();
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

  private void startWorkerIfNeeded() {
    if (!tasks.isEmpty()
        && workerCount.get() < WORKER_COUNT_MAX
        && workerStarting.compareAndSet(false, true)) {
      workerCount.incrementAndGet();
      threads.execute(this::runTasks);
    }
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
