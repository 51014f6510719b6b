package io.twoshape.store.storage;

import io.twoshape.core.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.function.Consumer;

/** Runs one blocking call at a time off the event loop. */
final class SerialWorker {
  private final EventLoop loop;
  private final EventLoop.Pool pool;
  private final Queue<Runnable> waitingTasks = new ArrayDeque<>();
  private boolean busy;

  SerialWorker(EventLoop loop, EventLoop.Pool pool) {
    this.loop = loop;
    this.pool = pool;
  }

  /**
   * Runs {@code task} on the event loop, after the earlier tasks and the calls that they started.
   */
  void runWhenIdle(Runnable task) {
    waitingTasks.add(task);
    runWaitingTasks();
  }

  /** Call it from a task of {@link #runWhenIdle}, or from an {@code onResult}. */
  <T> void offload(Callable<T> work, Consumer<T> onResult) {
    busy = true;
    loop.offload(
        pool,
        work,
        result -> {
          busy = false;
          onResult.accept(result);
          runWaitingTasks();
        });
  }

  void offload(Runnable work, Runnable onDone) {
    offload(
        () -> {
          work.run();
          return onDone;
        },
        Runnable::run);
  }

  private void runWaitingTasks() {
    while (!busy && !waitingTasks.isEmpty()) {
      waitingTasks.remove().run();
    }
  }
}
