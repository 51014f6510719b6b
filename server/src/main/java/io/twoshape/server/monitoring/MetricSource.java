package io.twoshape.server.monitoring;

/** An immutable snapshot, taken on the node's loop and converted to metrics on another thread. */
public interface MetricSource {
  void addMetrics(MetricSet metrics);
}
