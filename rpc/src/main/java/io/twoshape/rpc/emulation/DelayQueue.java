package io.twoshape.rpc.emulation;

import io.twoshape.core.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Runs tasks in order after a common delay, with one timer. A new delay also applies to queued
 * tasks.
 */
final class DelayQueue {
  /**
   * Tasks due within this interval share a wake-up. It bounds both the timer rate and the error.
   */
  private static final long TIMER_NANOS_MIN = 100_000;

  private record Entry(long addedNanos, Runnable task) {}

  private final EventLoop loop;
  private final Queue<Entry> entries = new ArrayDeque<>();
  private long delayNanos;
  private EventLoop.@Nullable Timer timer;

  DelayQueue(EventLoop loop) {
    this.loop = loop;
  }

  void setDelayNanos(long delayNanos) {
    this.delayNanos = delayNanos;
    if (timer != null) {
      timer.cancel();
      startTimer(0);
    }
  }

  int size() {
    return entries.size();
  }

  void add(Runnable task) {
    if (delayNanos == 0 && entries.isEmpty()) {
      task.run();
      return;
    }
    entries.add(new Entry(loop.nanoTime(), task));
    if (timer == null) {
      startTimer(delayNanos);
    }
  }

  private void startTimer(long nanos) {
    timer = loop.schedule(Duration.ofNanos(Math.max(nanos, TIMER_NANOS_MIN)), this::runDueTasks);
  }

  private void runDueTasks() {
    long now = loop.nanoTime();
    while (!entries.isEmpty() && now - entries.element().addedNanos >= delayNanos) {
      entries.remove().task.run();
    }
    timer = null;
    if (!entries.isEmpty()) {
      startTimer(entries.element().addedNanos + delayNanos - loop.nanoTime());
    }
  }
}
