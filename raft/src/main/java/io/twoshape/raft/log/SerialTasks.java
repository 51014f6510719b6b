package io.twoshape.raft.log;

import io.twoshape.core.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.function.Consumer;

/** Runs asynchronous tasks one at a time, in order, so that no read finds its file removed. */
final class SerialTasks {
  private final EventLoop loop;
  private final Queue<Runnable> tasks = new ArrayDeque<>();

  SerialTasks(EventLoop loop) {
    this.loop = loop;
  }

  <T> void offloadTask(Callable<T> work, Consumer<T> onResult) {
    addTask(
        () ->
            loop.offload(
                EventLoop.Pool.STORAGE,
                work,
                result -> {
                  finishTask();
                  onResult.accept(result);
                }));
  }

  /** Adds a task that later calls {@link #finishTask}. */
  void addTask(Runnable task) {
    tasks.add(task);
    if (tasks.size() == 1) {
      task.run();
    }
  }

  void finishTask() {
    tasks.remove();
    if (!tasks.isEmpty()) {
      tasks.element().run();
    }
  }
}
