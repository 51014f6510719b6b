package io.twoshape.store.control;

import io.twoshape.core.driver.LatencyCounts;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/** Estimates how long a client request has recently waited at a store node. */
final class RequestDelayMeter {
  /** A saturated node catches up briefly when its clients back off, so one sample is too few. */
  private static final Duration WINDOW = Duration.ofSeconds(1);

  private static final double WRITE_LATENCY_QUANTILE = 0.9;

  private record Sample(long nanos, long delayMillis) {}

  private final Queue<Sample> samples = new ArrayDeque<>();
  private LatencyCounts previousWriteLatency = LatencyCounts.EMPTY;

  /**
   * Returns the highest delay of the last second, in milliseconds.
   *
   * @param backlogNanos the wait before the node reads a request
   * @param writeLatency the cumulative latencies from reading a write to answering it
   */
  long sampleDelayMillis(long nowNanos, long backlogNanos, LatencyCounts writeLatency) {
    double writeMillis =
        writeLatency.subtract(previousWriteLatency).computeQuantileMillis(WRITE_LATENCY_QUANTILE);
    previousWriteLatency = writeLatency;
    samples.removeIf(sample -> nowNanos - sample.nanos >= WINDOW.toNanos());
    samples.add(
        new Sample(nowNanos, TimeUnit.NANOSECONDS.toMillis(backlogNanos) + (long) writeMillis));
    return samples.stream().mapToLong(Sample::delayMillis).max().orElseThrow();
  }
}
