package io.twoshape.lsm;

import io.twoshape.core.runtime.EventLoop;
import java.util.LinkedHashSet;
import java.util.concurrent.Executors;

/** Runs blocking tasks one at a time, off the event loop. A task that throws stops the node. */
final class TaskQueue {
  private final EventLoop loop;
  private final LinkedHashSet<Runnable> tasks = new LinkedHashSet<>();
  private boolean running;

  TaskQueue(EventLoop loop) {
    this.loop = loop;
  }

  /** Queues {@code task} from any thread, unless it is queued and has not started. */
  void submit(Runnable task) {
    loop.execute(
        () -> {
          tasks.add(task);
          if (!running) {
            runNext();
          }
        });
  }

  private void runNext() {
    running = !tasks.isEmpty();
    if (running) {
      loop.offload(
          EventLoop.Pool.COMPACTION, Executors.callable(tasks.removeFirst(), true), _ -> runNext());
    }
  }
}
