package io.twoshape.testkit.measure;

import io.twoshape.server.config.ClusterDirectory;
import io.twoshape.server.config.NodeEntry;
import io.twoshape.server.operator.NodeHttpClient;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Reads each node's live heap from its metrics. One thread samples, and any thread may read. */
public final class HeapMonitor {
  private static final String METRIC_NAME = "twoshape_live_heap_bytes";

  private final ClusterDirectory directory;
  private final Duration interval;
  private final Map<Integer, Long> liveMibByNodeId = new ConcurrentHashMap<>();
  private double nextSampleSeconds;

  /** An {@code interval} of 0 takes no samples. */
  public HeapMonitor(ClusterDirectory directory, Duration interval) {
    this.directory = directory;
    this.interval = interval;
  }

  public void sampleIfDue(double elapsedSeconds) {
    if (interval.isPositive() && elapsedSeconds >= nextSampleSeconds) {
      nextSampleSeconds = elapsedSeconds + interval.toMillis() / 1e3;
      NodeMetrics metrics = new NodeMetrics(new NodeHttpClient(directory));
      directory.getConfig().nodes().forEach(node -> sampleNode(metrics, node));
    }
  }

  /** Returns the node's last sample, or 0 if there is none. */
  long getLiveMib(int nodeId) {
    return liveMibByNodeId.getOrDefault(nodeId, 0L);
  }

  // A node with an injected fault does not answer.
  private void sampleNode(NodeMetrics metrics, NodeEntry node) {
    liveMibByNodeId.put(node.id(), (long) metrics.readValue(node, METRIC_NAME).orElse(0) >> 20);
  }
}
