package io.twoshape.orchestrator;

import io.twoshape.core.runtime.EventLoop;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Measures how late a node's timers run, which reveals a machine that is short of CPU time. */
final class TimerDelayMeter {
  private static final Duration INTERVAL = Duration.ofMillis(50);

  /** The time constant of the average: 5 s. */
  private static final int AVERAGED_SAMPLE_COUNT = 100;

  private final EventLoop loop;
  private long averageNanos;

  TimerDelayMeter(EventLoop loop) {
    this.loop = loop;
    scheduleSample();
  }

  /** Rounds down, so that healthy nodes are equal. */
  long getDelayMillis() {
    return TimeUnit.NANOSECONDS.toMillis(averageNanos);
  }

  private void scheduleSample() {
    long dueNanos = loop.nanoTime() + INTERVAL.toNanos();
    loop.schedule(
        INTERVAL,
        () -> {
          averageNanos +=
              (loop.computeElapsedNanos(dueNanos) - averageNanos) / AVERAGED_SAMPLE_COUNT;
          scheduleSample();
        });
  }
}
