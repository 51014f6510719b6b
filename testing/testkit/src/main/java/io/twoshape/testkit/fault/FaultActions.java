package io.twoshape.testkit.fault;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.server.ClusterException;
import io.twoshape.server.Posix;
import io.twoshape.server.config.ClusterDirectory;
import io.twoshape.server.launcher.LocalCluster;
import io.twoshape.server.launcher.PortAllocator;
import io.twoshape.server.operator.OperatorClient;
import io.twoshape.testkit.database.ManagedProcess;
import io.twoshape.testkit.scenario.Fault;
import io.twoshape.testkit.scenario.Scenario;
import java.time.Duration;
import java.util.function.IntConsumer;

/** Performs each kind of fault, and its repair. */
final class FaultActions {
  static final Duration REPAIR_TIMEOUT = Duration.ofMinutes(30);

  private final LocalCluster cluster;
  private final NodeFaults faults;
  private final OperatorClient operator;
  private final LinkControl link;

  FaultActions(LocalCluster cluster, OperatorClient operator, LinkControl link) {
    this.cluster = cluster;
    this.operator = operator;
    this.link = link;
    faults = new NodeFaults(cluster);
  }

  /** Returns as soon as the fault is in effect, with the task that undoes it. */
  Runnable injectFault(Fault.Kind kind, int nodeId, Scenario.Link slowLink) {
    return switch (kind) {
      case KILL, RESTART -> killNode(nodeId, cluster::killNode);
      case WIPE -> killNode(nodeId, faults::wipeDisk);
      case RESTORE_DISK -> killNode(nodeId, faults::restoreDisk);
      case FREEZE -> {
        faults.freezeNode(nodeId);
        yield () -> faults.resumeNode(nodeId);
      }
      case ADD_NODE -> addNodeLike(getNode(nodeId));
      case DRAIN_NODE -> {
        runCommand(new Command.DrainNode(nodeId));
        yield () -> runCommand(new Command.UndoDrain(nodeId));
      }
      case ISOLATE -> link.isolateNode(nodeId);
      case CUT_LINK -> link.cutLink();
      case SLOW_LINK -> link.slowLink(slowLink);
    };
  }

  /** As above, for a kill, restart or freeze of a process that is not a node. */
  Runnable injectFault(Fault.Kind kind, ManagedProcess process) {
    if (kind == Fault.Kind.FREEZE) {
      process.sendSignal(Posix.SIGSTOP);
      return () -> process.sendSignal(Posix.SIGCONT);
    }
    process.kill();
    return process::start;
  }

  // It only sends the signal, because a process can take longer to exit than a seal lasts.
  private Runnable killNode(int nodeId, IntConsumer prepareRestart) {
    cluster
        .findProcess(nodeId)
        .orElseThrow(() -> new ClusterException("node " + nodeId + " is not running"))
        .destroyForcibly();
    return () -> {
      prepareRestart.accept(nodeId);
      cluster.startNode(nodeId);
    };
  }

  private synchronized Runnable addNodeLike(NodeInfo model) {
    ClusterDirectory directory = cluster.getDirectory();
    NodeInfo node =
        new PortAllocator(directory.getPath())
            .allocateNode(directory.getConfig().computeNextNodeId(), model.role(), model.site());
    runCommand(new Command.AddNode(node));
    directory.addNode(node);
    cluster.startNode(node.id());
    return () -> {
      try {
        // The removal also succeeds for a node that has never run.
        cluster.awaitListening(node.id());
      } finally {
        runCommand(new Command.RemoveNode(node.id()));
        faults.wipeDisk(node.id());
        directory.removeNode(node.id());
      }
    };
  }

  private NodeInfo getNode(int nodeId) {
    return cluster.getDirectory().getConfig().getNode(nodeId).toNodeInfo();
  }

  private void runCommand(Command command) {
    operator.execute(command, REPAIR_TIMEOUT, _ -> {});
  }
}
