package io.twoshape.server.launcher;

import io.twoshape.core.cluster.Site;
import io.twoshape.server.ClusterException;
import io.twoshape.server.Deadline;
import io.twoshape.server.Posix;
import io.twoshape.server.config.ClusterConfig;
import io.twoshape.server.config.ClusterDirectory;
import io.twoshape.server.config.NodeEntry;
import io.twoshape.server.disk.FileLocks;
import io.twoshape.server.disk.FileTrees;
import io.twoshape.server.disk.UncheckedIo;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** The processes of one cluster's nodes on this machine. It is thread-safe. */
public final class NodeProcesses {
  static final String START_LOCK_FILE = "start.lock";

  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration PORT_TIMEOUT = Duration.ofSeconds(10);

  private final ClusterDirectory directory;
  private final NodeMain.Lifetime lifetime;
  private final Function<Site, Map<String, String>> environments;

  // Holding a Process keeps its standard input open, which a CHILD node watches.
  private final Map<Integer, Process> children = new ConcurrentHashMap<>();

  NodeProcesses(
      ClusterDirectory directory,
      NodeMain.Lifetime lifetime,
      Function<Site, Map<String, String>> environments) {
    this.environments = environments;
    this.directory = directory;
    this.lifetime = lifetime;
  }

  /** Replaces this process with the node, so that a supervisor's signals reach the node itself. */
  public static void runInForeground(ClusterDirectory directory, int nodeId) {
    new NodeProcesses(directory, NodeMain.Lifetime.FOREGROUND, _ -> Map.of())
        .findProcess(nodeId)
        .ifPresent(
            process -> {
              throw new ClusterException(
                  "node " + nodeId + " is already running as process " + process.pid());
            });
    if (Files.isWritable(directory.getPath())) {
      directory.recordProcess(nodeId, ProcessHandle.current().pid());
    }
    Posix.replaceProcess(
        NodeCommandLine.build(
            directory, directory.getConfig(), nodeId, NodeMain.Lifetime.FOREGROUND));
  }

  /** Returns the node's live process. A process that only reuses its pid is never returned. */
  Optional<ProcessHandle> findProcess(int nodeId) {
    ClusterConfig config = directory.getConfig();
    NodeEntry node =
        config
            .streamAllNodes()
            .filter(entry -> entry.id() == nodeId)
            .findFirst()
            .orElseGet(() -> config.getNode(nodeId));
    return findRecordedProcess(config, node)
        .or(() -> Optional.ofNullable(searchProcesses(config).get(nodeId)));
  }

  /** Returns every live process by node id, including those of removed nodes. */
  Map<Integer, ProcessHandle> listProcesses() {
    ClusterConfig config = directory.getConfig();
    Map<Integer, ProcessHandle> processes = new TreeMap<>(searchProcesses(config));
    config
        .streamAllNodes()
        .forEach(
            node ->
                findRecordedProcess(config, node)
                    .ifPresent(process -> processes.put(node.id(), process)));
    return processes;
  }

  /** Copying a bundle erases the recorded pids. A local cluster has no bundles. */
  private Map<Integer, ProcessHandle> searchProcesses(ClusterConfig config) {
    return config.local() ? Map.of() : NodeCommandLine.searchProcesses(directory, config);
  }

  private Optional<ProcessHandle> findRecordedProcess(ClusterConfig config, NodeEntry node) {
    Process child = children.get(node.id());
    if (child != null && child.isAlive()) {
      return Optional.of(child.toHandle());
    }
    return Optional.ofNullable(node.pid())
        .flatMap(ProcessHandle::of)
        .filter(
            process ->
                NodeCommandLine.matchesNode(
                    process.info().commandLine().orElse(""), directory, config, node.id()));
  }

  /** Starts the node unless it is running, without waiting for it to be ready. */
  synchronized void startNode(int nodeId) {
    // Of two processes of one node, the one that exits could have its pid recorded last.
    FileLocks.runLocked(directory.getPath(), START_LOCK_FILE, () -> spawnUnlessRunning(nodeId));
  }

  private void spawnUnlessRunning(int nodeId) {
    if (findProcess(nodeId).isPresent()) {
      return;
    }
    awaitFreePort(directory.getConfig().getNode(nodeId));
    Path logFile = directory.getLogFile(nodeId);
    FileTrees.createPrivateDirectory(logFile.resolveSibling(""));
    ProcessBuilder builder =
        new ProcessBuilder(
                NodeCommandLine.build(directory, directory.getConfig(), nodeId, lifetime))
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()));
    builder.environment().putAll(environments.apply(directory.getConfig().getNode(nodeId).site()));
    Process process = UncheckedIo.call(builder::start);
    children.put(nodeId, process);
    directory.recordProcess(nodeId, process.pid());
  }

  /**
   * Another process on the port would answer the readiness probe. A killed one releases it shortly.
   */
  private static void awaitFreePort(NodeEntry node) {
    Deadline deadline = Deadline.after(PORT_TIMEOUT);
    while (true) {
      try (ServerSocket socket = new ServerSocket()) {
        socket.bind(
            new InetSocketAddress(InetAddress.getAllByName(node.host())[0], node.httpPort()));
        return;
      } catch (IOException e) {
        deadline.sleepOrFail(
            Duration.ofMillis(20),
            "node %d cannot listen on %s (%s); if this directory is a copy or has moved, run 'twoshape cluster readdress'"
                .formatted(node.id(), node.httpUrl(), e.getMessage()));
      }
    }
  }

  /** Sends SIGKILL to the nodes and waits until they have exited. */
  void killNodes(List<Integer> nodeIds) {
    Map<Integer, ProcessHandle> processes = new TreeMap<>();
    nodeIds.forEach(id -> findProcess(id).ifPresent(process -> processes.put(id, process)));
    processes.values().forEach(ProcessHandle::destroyForcibly);

    Deadline deadline = Deadline.after(EXIT_TIMEOUT);
    processes.forEach(
        (nodeId, process) -> {
          while (findProcess(nodeId).isPresent() || isExiting(process)) {
            deadline.sleepOrFail(Duration.ofMillis(5), "node " + nodeId + " has not exited");
          }
        });
  }

  /**
   * A killed process loses its command line with its first thread, and its files with the last.
   * Another parent may never reap it.
   */
  private static boolean isExiting(ProcessHandle process) {
    String[] threadIds = new File("/proc/" + process.pid() + "/task").list();
    return process.isAlive()
        && ((threadIds != null && threadIds.length > 1)
            || process.parent().equals(Optional.of(ProcessHandle.current())));
  }

  /** Stops every node on this machine. Nodes are crash-only, so stopping one is killing it. */
  synchronized void stopAllNodes() {
    killNodes(List.copyOf(listProcesses().keySet()));
  }
}
