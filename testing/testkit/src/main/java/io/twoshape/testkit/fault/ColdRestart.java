package io.twoshape.testkit.fault;

import io.twoshape.core.cluster.Site;
import io.twoshape.server.ClusterException;
import io.twoshape.server.Deadline;
import io.twoshape.server.Posix;
import io.twoshape.server.config.NodeEntry;
import io.twoshape.server.disk.FileTrees;
import io.twoshape.server.launcher.LocalCluster;
import io.twoshape.server.operator.NodeHttpClient;
import io.twoshape.testkit.measure.NodeMetrics;
import io.twoshape.testkit.measure.RunClock;
import io.twoshape.testkit.measure.RunRecorder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;

/** Restarts nodes as a reboot would: with no compiled code and none of their files in memory. */
public record ColdRestart(LocalCluster cluster) {
  private static final String START_TIME_METRIC = "process_start_time_seconds";
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  /** A killed process unmaps its files only as it exits, and a mapped page cannot be evicted. */
  private static final Duration EVICTION_TIMEOUT = Duration.ofSeconds(3);

  /** Restarts a node of this machine. Returns a warning if its files stayed in the page cache. */
  public Optional<String> restartNode(int nodeId) {
    if (!cluster.isRunning(nodeId)) {
      throw new ClusterException("node " + nodeId + " is not running on this machine");
    }
    Path dataDirectory = cluster.getDirectory().resolveDataDirectory(nodeId);
    cluster.killNode(nodeId);
    boolean evicted;
    try {
      evicted = evictUntilTimeout(dataDirectory);
    } finally {
      cluster.startNode(nodeId);
    }
    cluster.awaitListening(nodeId);
    return evicted
        ? Optional.empty()
        : Optional.of(
            "files of node %d stayed in the page cache; eviction needs Linux, and %s on a disk"
                .formatted(nodeId, dataDirectory));
  }

  /**
   * Restarts in turn each node of {@code site} that runs on this machine, and waits until the
   * operator has restarted the others.
   */
  public void restartSite(Site site, RunRecorder recorder) {
    List<NodeEntry> nodes =
        cluster.getDirectory().getConfig().nodes().stream()
            .filter(node -> node.site() == site)
            .toList();
    for (NodeEntry node : nodes) {
      if (cluster.isRunning(node.id())) {
        restartNode(node.id()).ifPresent(recorder::addFaultWarning);
        cluster.awaitReady(FaultActions.REPAIR_TIMEOUT);
        recorder.reportMessage("node " + node.id() + " has restarted");
      }
    }
    awaitRemoteRestarts(
        nodes.stream().filter(node -> !cluster.isRunning(node.id())).toList(), recorder);
    cluster.awaitReady(FaultActions.REPAIR_TIMEOUT);
  }

  private static boolean evictUntilTimeout(Path dataDirectory) {
    Deadline deadline = Deadline.after(EVICTION_TIMEOUT);
    while (true) {
      boolean lastAttempt = deadline.hasExpired();
      boolean evicted = evictTree(dataDirectory);
      if (evicted || lastAttempt) {
        return evicted;
      }
      RunClock.sleepFor(POLL_INTERVAL);
    }
  }

  private static boolean evictTree(Path path) {
    return Files.isDirectory(path)
        ? FileTrees.listChildren(path).stream()
            .map(ColdRestart::evictTree)
            .reduce(true, Boolean::logicalAnd)
        : Posix.evictFromPageCache(path);
  }

  private void awaitRemoteRestarts(List<NodeEntry> nodes, RunRecorder recorder) {
    NodeMetrics metrics = new NodeMetrics(new NodeHttpClient(cluster.getDirectory()));
    Map<NodeEntry, Double> startTimes = new LinkedHashMap<>();
    for (NodeEntry node : nodes) {
      OptionalDouble startTime = metrics.readValue(node, START_TIME_METRIC);
      startTimes.put(
          node,
          startTime.orElseThrow(
              () -> new ClusterException("node " + node.id() + " does not report its start time")));
    }
    for (NodeEntry node : nodes) {
      recorder.reportMessage(
          "run 'twoshape bench cold-restart --id %d' on %s".formatted(node.id(), node.host()));
    }
    Deadline deadline = Deadline.after(FaultActions.REPAIR_TIMEOUT);
    startTimes.forEach(
        (node, startTime) -> {
          while (metrics.readValue(node, START_TIME_METRIC).orElse(startTime) == startTime) {
            deadline.sleepOrFail(POLL_INTERVAL, "node " + node.id() + " has not restarted");
          }
          recorder.reportMessage("node " + node.id() + " has restarted");
        });
  }
}
