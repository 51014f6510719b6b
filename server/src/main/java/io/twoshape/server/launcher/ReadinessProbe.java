package io.twoshape.server.launcher;

import io.twoshape.core.runtime.Peer;
import io.twoshape.orchestrator.api.Status;
import io.twoshape.server.ClusterException;
import io.twoshape.server.Deadline;
import io.twoshape.server.config.ClusterDirectory;
import io.twoshape.server.config.NodeEntry;
import io.twoshape.server.disk.UncheckedIo;
import io.twoshape.server.operator.NodeHttpClient;
import io.twoshape.server.operator.OperatorClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** Waits for nodes that were started on this machine, and reports why one has exited. */
final class ReadinessProbe {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final ClusterDirectory directory;
  private final NodeProcesses processes;
  private final NodeHttpClient http;

  ReadinessProbe(ClusterDirectory directory, NodeProcesses processes) {
    this.directory = directory;
    this.processes = processes;
    http = new NodeHttpClient(directory, Peer.Role.APP);
  }

  /** Waits until the node listens. It need not have reached its peers. */
  void awaitListening(int nodeId, Duration timeout) {
    NodeEntry node = directory.getConfig().getNode(nodeId);
    awaitCondition(List.of(node), Deadline.after(timeout), () -> probeEndpoint(node, "/healthz"));
  }

  void awaitCluster(Duration timeout) {
    Deadline deadline = Deadline.after(timeout);
    List<NodeEntry> nodes = directory.getConfig().nodes();
    nodes.forEach(node -> awaitCondition(nodes, deadline, () -> probeEndpoint(node, "/readyz")));
    OperatorClient operator = new OperatorClient(directory, timeout);
    awaitCondition(nodes, deadline, () -> findUnreadyShard(operator.getStatus()));
  }

  private void awaitCondition(
      List<NodeEntry> requiredNodes, Deadline deadline, Supplier<Optional<String>> findBlocker) {
    for (Optional<String> blocker = findBlocker.get();
        blocker.isPresent();
        blocker = findBlocker.get()) {
      requiredNodes.forEach(this::requireRunning);
      deadline.sleepOrFail(POLL_INTERVAL, blocker.get());
    }
  }

  private Optional<String> probeEndpoint(NodeEntry node, String path) {
    try {
      http.sendRequest(node, "GET", path, null, Object.class);
      return Optional.empty();
    } catch (IOException e) {
      return Optional.of("node " + node.id() + " is not ready: " + e.getMessage());
    }
  }

  private static Optional<String> findUnreadyShard(Status status) {
    if (status.epoch() == 0 || !status.active() || status.sealed()) {
      return Optional.of("epoch " + status.epoch() + " is not active");
    }
    // A standby without store nodes need not exist until a migration copies to it.
    return status.shards().stream()
        .filter(shard -> shard.site() == status.primarySite() || !shard.replicas().isEmpty())
        .filter(
            shard ->
                shard.status() == null || shard.healthyReplicaCount() < shard.replicas().size())
        .map(
            shard ->
                "shard %d at site %s lacks a leader or a replica"
                    .formatted(shard.shard(), shard.site()))
        .findFirst();
  }

  private void requireRunning(NodeEntry node) {
    if (node.pid() == null || processes.findProcess(node.id()).isPresent()) {
      return;
    }
    Path logFile = directory.getLogFile(node.id());
    String lastLine =
        UncheckedIo.call(() -> Files.readString(logFile)).lines().reduce("", (_, line) -> line);
    throw new ClusterException(
        "node %d has exited; %s ends with: %s".formatted(node.id(), logFile, lastLine));
  }
}
