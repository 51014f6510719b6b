package io.twoshape.storenode;

import io.twoshape.core.driver.DiskStatus;
import io.twoshape.server.monitoring.MetricSet;
import io.twoshape.server.monitoring.MetricSource;

/** The log that one store node retains for lagging replicas and the standby. */
record LogMetrics(DiskStatus disk) implements MetricSource {
  @Override
  public void addMetrics(MetricSet metrics) {
    metrics.addGauge(
        "log.needed.bytes", "Log entries that a reader has not confirmed.", disk.logNeededBytes());
    metrics.addGauge(
        "log.capacity.bytes",
        "The needed bytes past which a shard is copied again.",
        disk.logCapacityBytes());
    metrics.addGauge(
        "log.covered.outage.seconds",
        "The further outage time that the log covers at its recent write rate; +Inf without writes.",
        disk.computeCoveredOutageSeconds().stream()
            .asDoubleStream()
            .findAny()
            .orElse(Double.POSITIVE_INFINITY));
    metrics.addFlag(
        "log.erasure.waiting",
        "1 while purged columns stay in the log because a reader needs them.",
        disk.erasureWaiting());
  }
}
