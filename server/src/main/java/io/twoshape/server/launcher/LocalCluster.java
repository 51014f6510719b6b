package io.twoshape.server.launcher;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.plan.SchemaFile;
import io.twoshape.rpc.emulation.LinkConditions;
import io.twoshape.server.ClusterException;
import io.twoshape.server.config.AddressChange;
import io.twoshape.server.config.ClusterConfig;
import io.twoshape.server.config.ClusterDirectory;
import io.twoshape.server.config.ClusterInitializer;
import io.twoshape.server.config.NodeEntry;
import io.twoshape.server.config.Topology;
import io.twoshape.server.disk.BootMemoryDirectory;
import io.twoshape.server.disk.FileLocks;
import io.twoshape.server.disk.FileTrees;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A cluster's nodes as processes on this machine. It is thread-safe. */
public final class LocalCluster implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LocalCluster.class);
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);

  private final ClusterDirectory directory;
  private final NodeProcesses processes;
  private final Set<Integer> deferredNodeIds = ConcurrentHashMap.newKeySet();

  private LocalCluster(
      ClusterDirectory directory,
      boolean exitWithParent,
      Function<Site, Map<String, String>> environments) {
    this.directory = directory;
    processes =
        new NodeProcesses(
            directory,
            exitWithParent ? NodeMain.Lifetime.CHILD : NodeMain.Lifetime.DAEMON,
            environments);
  }

  /**
   * Starts every node that is not running, and returns when the cluster is ready. If {@code path}
   * holds a cluster, that keeps its data and configuration, and of {@code options} only {@code
   * exitWithParent} applies.
   */
  public static LocalCluster start(Path path, LocalClusterOptions options) {
    return start(path, options, _ -> Map.of());
  }

  /** As above, with further environment variables for the nodes of each site. */
  public static LocalCluster start(
      Path path, LocalClusterOptions options, Function<Site, Map<String, String>> environments) {
    ClusterDirectory directory =
        ClusterDirectory.containsCluster(path)
            ? ClusterDirectory.open(path)
            : createDirectory(path, options);
    LocalCluster cluster = new LocalCluster(directory, options.exitWithParent(), environments);
    cluster.startStoppedNodes();
    return cluster;
  }

  /**
   * Returns the cluster in {@code path} as it is. Nodes started through it outlive this process.
   */
  public static LocalCluster attach(Path path) {
    return new LocalCluster(ClusterDirectory.open(path), false, _ -> Map.of());
  }

  public ClusterDirectory getDirectory() {
    return directory;
  }

  /** Starts the nodes that are not running and waits for readiness. A failure stops them again. */
  public void startStoppedNodes() {
    List<Integer> stoppedIds =
        directory.getConfig().nodes().stream()
            .map(NodeEntry::id)
            .filter(id -> !isRunning(id))
            .toList();
    try {
      stoppedIds.forEach(this::startNode);
      awaitReady(START_TIMEOUT);
    } catch (RuntimeException e) {
      processes.killNodes(stoppedIds);
      throw e;
    }
  }

  /** Waits until every node is up and every shard has a leader and all its replicas. */
  public void awaitReady(Duration timeout) {
    new ReadinessProbe(directory, processes).awaitCluster(timeout);
  }

  /** Waits until the node listens, and fails with the end of its log if it has exited. */
  public void awaitListening(int nodeId) {
    new ReadinessProbe(directory, processes).awaitListening(nodeId, START_TIMEOUT);
  }

  public Optional<ProcessHandle> findProcess(int nodeId) {
    return processes.findProcess(nodeId);
  }

  /** Returns the nodes that run on this machine, including removed ones. */
  public Set<Integer> listRunningIds() {
    return processes.listProcesses().keySet();
  }

  public boolean isRunning(int nodeId) {
    return findProcess(nodeId).isPresent();
  }

  /**
   * Fails at once, instead of after a timeout, if the cluster is local and runs no node of {@code
   * role}.
   */
  public void requireRunningNode(NodeInfo.Role role) {
    ClusterConfig config = directory.getConfig();
    if (config.local()
        && config.selectNodes(role).stream().noneMatch(node -> isRunning(node.id()))) {
      throw new ClusterException(
          "no %s node of %s is running. Run 'twoshape cluster start'."
              .formatted(role, directory.getPath()));
    }
  }

  /** Starts the node unless it is running, without waiting for it to be ready. */
  public void startNode(int nodeId) {
    processes.startNode(nodeId);
  }

  /** Sends SIGKILL and waits for the exit. */
  public void stopNode(int nodeId) {
    processes.killNodes(List.of(nodeId));
    deferredNodeIds.remove(nodeId);
  }

  /** Stops the node and deletes its boot record, so that its next start is as after a reboot. */
  public void killNode(int nodeId) {
    stopNode(nodeId);
    BootMemoryDirectory.DEFAULT.deleteRecord(directory.getConfig().clusterId(), nodeId);
  }

  /**
   * Makes {@link #setLinkConditions} skip a node that cannot answer, until {@link
   * #deliverLinkConditions}.
   *
   * @return false if it is skipped already
   */
  public boolean deferLinkConditions(int nodeId) {
    return deferredNodeIds.add(nodeId);
  }

  public void deliverLinkConditions(int nodeId) {
    deferredNodeIds.remove(nodeId);
    new LinkConditionsSender(directory)
        .sendToNodes(List.of(directory.getConfig().getNode(nodeId)))
        .forEach(LOG::warn);
  }

  /**
   * Sets the conditions on every node. A stopped node gets them when it starts.
   *
   * @return a message for each other node that did not confirm them
   */
  public synchronized List<String> setLinkConditions(LinkConditions conditions) {
    ClusterConfig config = directory.getConfig();
    if (!config.allowsLinkEmulation()) {
      throw new ClusterException("this cluster's setting link_emulation is false");
    }
    directory.writeLinkConditions(conditions);
    return new LinkConditionsSender(directory)
        .sendToNodes(
            config.nodes().stream().filter(node -> !deferredNodeIds.contains(node.id())).toList());
  }

  /**
   * Adopts the addresses in cluster.json, or free ports if the cluster is local. No node may be
   * running.
   */
  public void readdress(boolean keepTokens) {
    ClusterConfig config = directory.getConfig();
    PortAllocator ports = new PortAllocator(directory.getPath());
    List<NodeInfo> nodes = new ArrayList<>();
    Set<Integer> runningIds = listRunningIds();
    for (NodeInfo node : config.getNodeInfos()) {
      if (runningIds.contains(node.id())) {
        throw new ClusterException(
            "node " + node.id() + " is running. Run 'twoshape cluster stop' first.");
      }
      nodes.add(config.local() ? ports.allocateNode(node.id(), node.role(), node.site()) : node);
    }
    AddressChange.applyAddresses(directory, nodes, keepTokens);
  }

  /** Stops this machine's nodes. A local cluster starts as a whole, and needs no boot records. */
  public void stop() {
    processes.stopAllNodes();
    ClusterConfig config = directory.getConfig();
    if (config.local()) {
      config
          .nodes()
          .forEach(node -> BootMemoryDirectory.DEFAULT.deleteRecord(config.clusterId(), node.id()));
    }
    deferredNodeIds.clear();
  }

  @Override
  public void close() {
    stop();
  }

  private static ClusterDirectory createDirectory(Path path, LocalClusterOptions options) {
    // An invalid schema must leave no directory, and a port lease needs one.
    var _ = Optional.ofNullable(options.database().schemaFile()).map(SchemaFile::load);
    FileLocks.runLocked(
        FileTrees.createPrivateDirectory(path),
        NodeProcesses.START_LOCK_FILE,
        () -> {
          if (!ClusterDirectory.containsCluster(path)) {
            initializeDirectory(path, options);
          }
        });
    return ClusterDirectory.open(path);
  }

  private static void initializeDirectory(Path path, LocalClusterOptions options) {
    PortAllocator ports = new PortAllocator(path);
    List<NodeInfo> nodes = new ArrayList<>();
    for (Site site : options.sites()) {
      for (int i = 0; i < options.controlNodesPerSite() + options.storeNodesPerSite(); i++) {
        nodes.add(
            ports.allocateNode(
                nodes.size() + 1,
                i < options.controlNodesPerSite() ? NodeInfo.Role.CONTROL : NodeInfo.Role.STORE,
                site));
      }
    }
    ClusterDirectory directory =
        ClusterInitializer.createDirectory(
            path, new Topology(options.database(), nodes, options.settings(), false), true);
    directory.writeLinkConditions(options.link());
  }
}
