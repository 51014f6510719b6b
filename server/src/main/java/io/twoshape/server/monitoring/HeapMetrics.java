package io.twoshape.server.monitoring;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryType;

/** The heap without its garbage, which shows a leak where resident memory cannot. */
final class HeapMetrics implements MetricSource {
  @Override
  public void addMetrics(MetricSet metrics) {
    metrics.addGauge(
        "live.heap.bytes",
        "The size of the old generation after its last collection, or 0 before the first.",
        ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(pool -> pool.getType() == MemoryType.HEAP)
            .filter(pool -> pool.getName().matches(".*(Old|Tenured) Gen.*"))
            .mapToLong(pool -> pool.getCollectionUsage().getUsed())
            .sum());
  }
}
