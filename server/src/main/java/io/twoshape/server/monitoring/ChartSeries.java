package io.twoshape.server.monitoring;

import io.twoshape.core.driver.LatencyCounts;
import io.twoshape.core.driver.TrafficTotals;
import io.twoshape.orchestrator.api.Status;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns periodic readings of the cluster's counters into the last minutes of chart samples. */
final class ChartSeries {
  static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);
  static final int SAMPLE_COUNT_MAX = 600;

  // Counters arrive in heartbeats, so a rate over a single interval would jitter.
  private static final int RATE_INTERVAL_COUNT = 3;

  /** The counters of all store nodes at one time. */
  record Reading(
      long timeMillis, long lagMillis, long liveNodeCount, TrafficTotals traffic, RowRates rows) {}

  /** Rows per second in PostgreSQL's primary databases; null if unknown. */
  record RowRates(@Nullable Long reads, @Nullable Long writes) {}

  /**
   * One point of each chart. A null value is a gap: the lag is unknown, or there was no request.
   */
  record Sample(
      long timeMillis,
      @Nullable Long lagMillis,
      @Nullable Double readLatencyMillis,
      @Nullable Double writeLatencyMillis,
      List<ShapeRate> shapes,
      RowRates rows) {}

  /** Requests per second. */
  record ShapeRate(String table, String shape, double reads, double writes, double refusals) {}

  private final Deque<Reading> readings = new ArrayDeque<>();
  private final Deque<Sample> samples = new ArrayDeque<>();

  void addReading(Reading reading) {
    // A node that joins the sum brings all its earlier requests, which are not a burst of traffic.
    Reading last = readings.peekLast();
    if (last != null
        && (last.liveNodeCount() != reading.liveNodeCount()
            || last.timeMillis() >= reading.timeMillis())) {
      clearReadings();
    }
    if (!readings.isEmpty()) {
      appendBounded(samples, computeSample(readings.getFirst(), reading), SAMPLE_COUNT_MAX);
    }
    appendBounded(readings, reading, RATE_INTERVAL_COUNT);
  }

  /** Makes the next reading the first of a new rate window. */
  void clearReadings() {
    readings.clear();
  }

  List<Sample> getSamplesAfter(long timeMillis) {
    return samples.stream().filter(sample -> sample.timeMillis() > timeMillis).toList();
  }

  private static Sample computeSample(Reading first, Reading last) {
    double seconds = (last.timeMillis() - first.timeMillis()) / 1000.0;
    return new Sample(
        last.timeMillis(),
        last.lagMillis() == Status.UNKNOWN ? null : last.lagMillis(),
        computeTailLatency(first.traffic().readLatency(), last.traffic().readLatency()),
        computeTailLatency(first.traffic().writeLatency(), last.traffic().writeLatency()),
        last.traffic().shapes().stream()
            .map(shape -> computeRate(first.traffic(), shape, seconds))
            .toList(),
        last.rows());
  }

  private static @Nullable Double computeTailLatency(LatencyCounts first, LatencyCounts last) {
    double millis = last.subtract(first).computeQuantileMillis(0.99);
    return millis == 0 ? null : millis;
  }

  private static ShapeRate computeRate(
      TrafficTotals first, TrafficTotals.ShapeTraffic last, double seconds) {
    TrafficTotals.ShapeTraffic base =
        first.shapes().stream()
            .filter(
                shape -> shape.table().equals(last.table()) && shape.shape().equals(last.shape()))
            .findFirst()
            .orElse(new TrafficTotals.ShapeTraffic(last.table(), last.shape(), 0, 0, 0));
    return new ShapeRate(
        last.table(),
        last.shape(),
        Math.max(0, last.readCount() - base.readCount()) / seconds,
        Math.max(0, last.writeCount() - base.writeCount()) / seconds,
        Math.max(0, last.refusedCount() - base.refusedCount()) / seconds);
  }

  private static <T> void appendBounded(Deque<T> queue, T element, int sizeMax) {
    queue.addLast(element);
    if (queue.size() > sizeMax) {
      queue.removeFirst();
    }
  }
}
