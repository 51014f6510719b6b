package io.twoshape.server.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HeapMetricsTest {
  @Test
  void reportsThePositiveLiveHeapAfterACollection() {
    System.gc();
    MetricSet metrics = new MetricSet();

    new HeapMetrics().addMetrics(metrics);

    assertThat(metrics.formatText()).containsPattern("(?m)^twoshape_live_heap_bytes [1-9]");
  }
}
