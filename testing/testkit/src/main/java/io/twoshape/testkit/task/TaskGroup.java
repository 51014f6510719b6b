package io.twoshape.testkit.task;

import io.twoshape.testkit.measure.RunClock;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Runs each task on a new thread. Closing it waits for all and rethrows the first failure. */
public final class TaskGroup implements AutoCloseable {
  private final ExecutorService executor;
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();

  /** Uses virtual threads. */
  public TaskGroup() {
    this(Thread.ofVirtual());
  }

  public TaskGroup(Thread.Builder threads) {
    executor = Executors.newThreadPerTaskExecutor(threads.factory());
  }

  /**
   * Runs {@code task} for every value, {@code parallelism} at a time, and stops after a failure.
   */
  public static void runForEach(int[] values, int parallelism, IntConsumer task) {
    AtomicInteger nextIndex = new AtomicInteger();
    try (TaskGroup group = new TaskGroup()) {
      for (int i = 0; i < parallelism; i++) {
        group.startTask(
            () -> {
              for (int index = nextIndex.getAndIncrement();
                  index < values.length && group.failure.get() == null;
                  index = nextIndex.getAndIncrement()) {
                task.accept(values[index]);
              }
            });
      }
    }
  }

  public void startTask(Runnable task) {
    executor.execute(
        () -> {
          try {
            task.run();
          } catch (RuntimeException | Error e) {
            failure.compareAndSet(null, e);
          }
        });
  }

  /**
   * Runs {@code task} now and after every {@code interval}, until the group closes or it throws.
   */
  public void startRepeating(Duration interval, Runnable task) {
    startTask(
        () -> {
          while (!executor.isShutdown()) {
            task.run();
            RunClock.sleepFor(interval);
          }
        });
  }

  @Override
  public void close() {
    executor.close();
    switch (failure.get()) {
      case null -> {}
      case Error error -> throw error;
      case Throwable other -> throw (RuntimeException) other;
    }
  }
}
