package io.twoshape.store.control;

import io.twoshape.core.driver.ShapeUsage;
import io.twoshape.core.runtime.EventLoop;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Reduces a node's shape usage to a report of bounded size. */
final class UsageReportBuilder {
  // An app server talks to most nodes, so the nodes of a cluster can share one budget per
  // heartbeat.
  private static final int CLUSTER_SAMPLE_SIZE = 2048;
  private static final int NODE_SAMPLE_SIZE_MIN = 2;

  private final EventLoop loop;
  private final long observedSinceNanos;
  private final int incarnation;
  private int cursor;

  UsageReportBuilder(EventLoop loop) {
    this.loop = loop;
    observedSinceNanos = loop.nanoTime();
    incarnation = loop.getRandom().nextInt(1 << 20);
    cursor = incarnation;
  }

  ControlMessage.Usage sampleUsage(List<ShapeUsage> usages, int nodeCount) {
    Map<List<String>, ShapeUsage> latest = new LinkedHashMap<>();
    for (ShapeUsage usage : usages) {
      latest.merge(
          List.of(usage.table(), usage.shape()),
          usage,
          (first, second) -> first.idleMillis() <= second.idleMillis() ? first : second);
    }
    int sampleSize =
        Math.min(usages.size(), Math.max(NODE_SAMPLE_SIZE_MIN, CLUSTER_SAMPLE_SIZE / nodeCount));
    List<ShapeUsage> sample = new ArrayList<>();
    while (sample.size() < sampleSize) {
      cursor = (cursor + 1) % usages.size();
      sample.add(usages.get(cursor));
    }
    long observedMillis = TimeUnit.NANOSECONDS.toMillis(loop.nanoTime() - observedSinceNanos);
    return new ControlMessage.Usage(
        incarnation, observedMillis, List.copyOf(latest.values()), sample);
  }
}
