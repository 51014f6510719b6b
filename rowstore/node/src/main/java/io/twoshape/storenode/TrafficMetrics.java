package io.twoshape.storenode;

import io.twoshape.core.driver.TrafficTotals;
import io.twoshape.server.monitoring.MetricSet;
import io.twoshape.server.monitoring.MetricSource;

/** The requests that one store node has served. */
record TrafficMetrics(TrafficTotals traffic) implements MetricSource {
  @Override
  public void addMetrics(MetricSet metrics) {
    for (TrafficTotals.ShapeTraffic shape : traffic.shapes()) {
      String[] tags = {"table", shape.table(), "shape", shape.shape()};
      metrics.addCounter("reads", "Reads served.", shape.readCount(), tags);
      metrics.addCounter("writes", "Writes served.", shape.writeCount(), tags);
      metrics.addCounter(
          "shape.refusals", "Requests refused with SHAPE_RETIRED.", shape.refusedCount(), tags);
    }
    metrics.addHistogram(
        "read.duration.seconds", "Time from a read's arrival to its reply.", traffic.readLatency());
    metrics.addHistogram(
        "write.duration.seconds",
        "Time from a write's arrival to its reply.",
        traffic.writeLatency());
  }
}
