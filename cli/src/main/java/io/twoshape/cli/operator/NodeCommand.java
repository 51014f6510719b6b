package io.twoshape.cli.operator;

import io.twoshape.cli.CommandException;
import io.twoshape.cli.DirectoryOption;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.orchestrator.api.Command.AddNode;
import io.twoshape.orchestrator.api.Command.DrainNode;
import io.twoshape.orchestrator.api.Command.RemoveNode;
import io.twoshape.orchestrator.api.Command.UndoDrain;
import io.twoshape.server.ClusterException;
import io.twoshape.server.config.ClusterConfig;
import io.twoshape.server.config.ClusterDirectory;
import io.twoshape.server.config.NodeEntry;
import io.twoshape.server.disk.DataDirectory;
import io.twoshape.server.launcher.LocalCluster;
import io.twoshape.server.launcher.NodeProcesses;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code twoshape node}. */
@Command(
    name = "node",
    description = "Run, add, drain and remove single nodes.",
    synopsisSubcommandLabel = "COMMAND")
public final class NodeCommand {
  static final class IdOption {
    @Option(
        names = "--id",
        required = true,
        paramLabel = "ID",
        description = "The node's id in cluster.json.")
    int id;
  }

  static final class Selection {
    @Option(names = "--id", paramLabel = "ID", description = "One node.")
    int id;

    @Option(
        names = "--host",
        paramLabel = "HOST",
        description = "Every node of this host in cluster.json.")
    @Nullable String host;
  }

  @Mixin DirectoryOption directory;

  @Command(name = "run", description = "Run one node in the foreground. It logs to standard error.")
  void runNode(@Mixin IdOption node) {
    NodeProcesses.runInForeground(openDirectory(), node.id);
  }

  @Command(
      name = "start",
      description = "Start nodes of this machine in the background. They log to DIR/logs.")
  void startNodes(@ArgGroup(multiplicity = "1") Selection selection) {
    ClusterConfig config = openDirectory().getConfig();
    List<Integer> nodeIds =
        selection.host == null
            ? List.of(selection.id)
            : config.nodes().stream()
                .filter(node -> node.host().equalsIgnoreCase(selection.host))
                .map(NodeEntry::id)
                .toList();
    if (nodeIds.isEmpty()) {
      throw CommandException.forBadInput("cluster.json has no node on host " + selection.host);
    }
    startInBackground(nodeIds);
  }

  @Command(name = "stop", description = "Stop one node of this machine.")
  void stopNode(@Mixin IdOption node) {
    LocalCluster cluster = LocalCluster.attach(directory.getPath());
    boolean wasRunning = cluster.isRunning(node.id);
    cluster.stopNode(node.id);
    System.out.println(
        wasRunning
            ? "Stopped node " + node.id + "."
            : "Node " + node.id + " was not running on this machine.");
  }

  @Command(
      name = "trust-disk",
      description = {
        "Restart a node without waiting for silent nodes, so that a group with a dead member can resume.",
        "If the disk is an old copy or was ever empty, acknowledged writes can be lost."
      })
  void trustDisk(@Mixin IdOption node) {
    LocalCluster cluster = LocalCluster.attach(directory.getPath());
    Path dataDirectory = cluster.getDirectory().resolveDataDirectory(node.id);
    if (!DataDirectory.hasIdentity(dataDirectory)) {
      throw CommandException.forFailure(
          dataDirectory
              + " holds no data of node "
              + node.id
              + "; run the command on the node's machine");
    }
    boolean restart = cluster.getDirectory().getConfig().local() && cluster.isRunning(node.id);
    cluster.stopNode(node.id);
    DataDirectory.markTrusted(dataDirectory);
    if (restart) {
      startInBackground(List.of(node.id));
    } else {
      System.out.println(
          "Node " + node.id + " is stopped. Start it now; it trusts its disk for that start only.");
    }
  }

  @Command(
      name = "add",
      description = "Add a node to a running cluster. Replicas move to it once it runs.")
  void addNode(
      @Option(names = "--site", required = true, paramLabel = "SITE", description = "a or b.")
          Site site,
      @Option(
              names = "--role",
              defaultValue = "store",
              paramLabel = "ROLE",
              description = "store (default) or control.")
          NodeInfo.Role role,
      @Option(
              names = "--host",
              paramLabel = "HOST",
              description = "The node's machine; not for a local cluster.")
          @Nullable String host) {
    ClusterDirectory cluster = openDirectory();
    if (cluster.getConfig().local() != (host == null)) {
      throw CommandException.forBadInput(
          "--host is required for a cluster from 'cluster init', and not allowed for a local one");
    }
    ControlSession session = new ControlSession(directory.getPath());
    NodeAllocator allocator = new NodeAllocator(cluster);
    allocator.recordMissingNodes(session.getClient().getStatus());
    NodeInfo node =
        host == null
            ? allocator.allocateLocalNode(role, site)
            : allocator.allocateRemoteNode(role, site, host.toLowerCase(Locale.ROOT));
    session.runCommand(new AddNode(node));
    cluster.addNode(node);
    if (host == null) {
      startInBackground(List.of(node.id()));
    } else {
      System.err.printf(
          "Copy %s to %s, and run 'twoshape node run --id %d' there.%n",
          cluster.getBundleDirectory(node.host()), host, node.id());
    }
  }

  @Command(name = "drain", description = "Move every replica off a node.")
  void drainNode(
      @Mixin IdOption node,
      @Option(names = "--undo", description = "Return a drained node to service.") boolean undo) {
    int nodeId = openDirectory().getConfig().getNode(node.id).id();
    new ControlSession(directory.getPath())
        .runCommand(undo ? new UndoDrain(nodeId) : new DrainNode(nodeId));
  }

  @Command(
      name = "remove",
      description = "Drain a live or dead node, and remove it from the cluster permanently.")
  void removeNode(@Mixin IdOption node) {
    ClusterDirectory cluster = openDirectory();
    ControlSession session = new ControlSession(directory.getPath());
    // A node that was added through the HTTP API is not in cluster.json.
    if (cluster.getConfig().nodes().stream().noneMatch(entry -> entry.id() == node.id)
        && session.getClient().getStatus().nodes().stream()
            .anyMatch(health -> health.node().id() == node.id)) {
      session.runCommand(new RemoveNode(node.id));
      return;
    }
    session.runCommand(new RemoveNode(cluster.getConfig().getNode(node.id).id()));
    LocalCluster processes = LocalCluster.attach(directory.getPath());
    if (!cluster.getConfig().local() && !processes.isRunning(node.id)) {
      System.err.printf(
          "If node %d still runs, stop it on its host: disable its service, or run 'twoshape node stop --id %d'.%n",
          node.id, node.id);
    }
    processes.killNode(node.id);
    cluster.removeNode(node.id);
  }

  private ClusterDirectory openDirectory() {
    return ClusterDirectory.open(directory.getPath());
  }

  private void startInBackground(List<Integer> nodeIds) {
    LocalCluster cluster = LocalCluster.attach(directory.getPath());
    List<Integer> stoppedIds = nodeIds.stream().filter(id -> !cluster.isRunning(id)).toList();
    stoppedIds.forEach(cluster::startNode);
    List<String> failures = new ArrayList<>();
    for (int nodeId : nodeIds) {
      try {
        cluster.awaitListening(nodeId);
        NodeEntry node = cluster.getDirectory().getConfig().getNode(nodeId);
        System.out.printf(
            "Node %d runs as process %d at %s.%n",
            nodeId,
            cluster.findProcess(nodeId).map(ProcessHandle::pid).orElse(node.pid()),
            node.httpUrl());
      } catch (ClusterException e) {
        // A node that is only slow must not come up after its failure has been reported.
        if (stoppedIds.contains(nodeId)) {
          cluster.killNode(nodeId);
        }
        failures.add(String.valueOf(e.getMessage()));
      }
    }
    if (!failures.isEmpty()) {
      throw CommandException.forFailure(String.join("\n", failures));
    }
  }
}
