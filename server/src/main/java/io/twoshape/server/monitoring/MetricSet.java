package io.twoshape.server.monitoring;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.binder.MeterBinder;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.prometheus.metrics.model.registry.Collector;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.twoshape.core.driver.LatencyCounts;

/**
 * The metrics of one scrape. They are built from a snapshot, so the data path updates no meter, and
 * a former leader leaves no stale series.
 */
public final class MetricSet {
  private static final int BUCKETS_PER_DOUBLING = 4;

  // The bucket that ends at 128 microseconds. No replicated request is faster.
  private static final int FIRST_EXPORTED_BUCKET = LatencyCounts.computeBucket(127);
  private static final double FIRST_BOUND_SECONDS = 128e-6;

  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);

  /** Adds a gauge. {@code tags} alternates names and values. */
  public void addGauge(String name, String description, Number value, String... tags) {
    Gauge.builder("twoshape." + name, () -> value)
        .description(description)
        .tags(tags)
        .register(registry);
  }

  public void addFlag(String name, String description, boolean value, String... tags) {
    addGauge(name, description, value ? 1 : 0, tags);
  }

  public void addCounter(String name, String description, long value, String... tags) {
    Counter.builder("twoshape." + name)
        .description(description)
        .tags(tags)
        .register(registry)
        .increment((double) value);
  }

  void addBinder(MeterBinder binder) {
    binder.bindTo(registry);
  }

  /** Adds one bucket per doubling. Micrometer has no meter for counts that are already bucketed. */
  public void addHistogram(String name, String description, LatencyCounts latencies) {
    ClassicHistogramBuckets.Builder buckets = ClassicHistogramBuckets.builder();
    double boundSeconds = FIRST_BOUND_SECONDS;
    int start = 0;
    for (int end = FIRST_EXPORTED_BUCKET + 1;
        end <= LatencyCounts.BUCKET_COUNT;
        end += BUCKETS_PER_DOUBLING) {
      buckets.bucket(
          end == LatencyCounts.BUCKET_COUNT ? Double.POSITIVE_INFINITY : boundSeconds,
          latencies.buckets().stream().limit(end).skip(start).mapToLong(Long::longValue).sum());
      boundSeconds *= 2;
      start = end;
    }
    HistogramSnapshot histogram =
        HistogramSnapshot.builder()
            .name("twoshape_" + name.replace('.', '_'))
            .help(description)
            .dataPoint(
                HistogramDataPointSnapshot.builder()
                    .classicHistogramBuckets(buckets.build())
                    .build())
            .build();
    registry.getPrometheusRegistry().register((Collector) () -> histogram);
  }

  String formatText() {
    return registry.scrape();
  }
}
