package io.twoshape.testkit.measure;

import io.twoshape.server.config.ClusterDirectory;
import io.twoshape.server.config.NodeEntry;
import io.twoshape.server.operator.NodeHttpClient;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Reads each node's live heap from its metrics. One thread samples, and any thread may read. */
public final class HeapMonitor {
  private static final String METRIC_PREFIX = "twoshape_live_heap_bytes ";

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
      NodeHttpClient http = new NodeHttpClient(directory);
      directory.getConfig().nodes().forEach(node -> sampleNode(http, node));
    }
  }

  /** Returns the node's last sample, or 0 if there is none. */
  long getLiveMib(int nodeId) {
    return liveMibByNodeId.getOrDefault(nodeId, 0L);
  }

  private static long parseLiveMib(String metrics) {
    return metrics
        .lines()
        .filter(line -> line.startsWith(METRIC_PREFIX))
        .mapToLong(line -> (long) Double.parseDouble(line.substring(METRIC_PREFIX.length())) >> 20)
        .sum();
  }

  private void sampleNode(NodeHttpClient http, NodeEntry node) {
    try {
      liveMibByNodeId.put(node.id(), parseLiveMib(http.fetchText(node, "/metrics")));
    } catch (IOException _) {
      // The node has an injected fault.
      liveMibByNodeId.remove(node.id());
    }
  }
}
