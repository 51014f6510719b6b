package io.twoshape.orchestrator.membership;

import com.google.common.net.InetAddresses;
import io.twoshape.core.cluster.ClusterMembership;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.driver.ClusterManager;
import io.twoshape.core.driver.DatabaseDriver;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.orchestrator.api.CommandRefusedException;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** Validates and applies an operator's changes to the set of nodes. */
public final class NodeCommands {
  private final DatabaseDriver driver;

  public NodeCommands(DatabaseDriver driver) {
    this.driver = driver;
  }

  /** Returns the membership after {@code command}, or throws {@link CommandRefusedException}. */
  public ClusterMembership applyCommand(ClusterMembership membership, Command.NodeCommand command) {
    return switch (command) {
      case Command.AddNode(NodeInfo node) -> addNode(membership, node);
      case Command.DrainNode(int nodeId) ->
          drainNode(membership, nodeId, membership.removedNodeIds());
      case Command.UndoDrain(int nodeId) -> undoDrain(membership, nodeId);
      case Command.RemoveNode(int nodeId) -> removeNode(membership, nodeId);
    };
  }

  private ClusterMembership addNode(ClusterMembership membership, NodeInfo node) {
    if (node.role() == NodeInfo.Role.STORE) {
      var _ = getManager();
    }
    if (node.id() <= 0 || membership.removedNodeIds().contains(node.id())) {
      throw new CommandRefusedException(
          "node id " + node.id() + " must be positive and never used by a removed node");
    }
    checkAddress(node);
    for (NodeInfo other : membership.nodes()) {
      boolean sameAddress =
          other.host().equalsIgnoreCase(node.host())
              && !Collections.disjoint(
                  List.of(other.port(), other.httpPort()), List.of(node.port(), node.httpPort()));
      if (other.id() == node.id() || sameAddress) {
        throw new CommandRefusedException(
            "node " + other.id() + " already exists at " + other.host() + ":" + other.port());
      }
    }
    return membership.createNextVersion(
        appendDistinct(membership.nodes(), node), membership.placement());
  }

  private static void checkAddress(NodeInfo node) {
    if (!NodeInfo.isHostName(node.host()) && !InetAddresses.isInetAddress(node.host())) {
      throw new CommandRefusedException(
          "the host of node " + node.id() + " is neither a host name nor an IP address");
    }
    if (!NodeInfo.isPort(node.port())
        || !NodeInfo.isPort(node.httpPort())
        || node.port() == node.httpPort()) {
      throw new CommandRefusedException(
          "port %d and http_port %d must differ, and be between 1 and 65535"
              .formatted(node.port(), node.httpPort()));
    }
  }

  /** Repeating a removal succeeds, so that an interrupted command can still update cluster.json. */
  private ClusterMembership removeNode(ClusterMembership membership, int nodeId) {
    return membership.removedNodeIds().contains(nodeId)
        ? membership
        : drainNode(membership, nodeId, appendDistinct(membership.removedNodeIds(), nodeId));
  }

  private ClusterMembership undoDrain(ClusterMembership membership, int nodeId) {
    if (membership.removedNodeIds().contains(nodeId)) {
      throw new CommandRefusedException("the removal of node " + nodeId + " cannot be undone");
    }
    if (!membership.drainingNodeIds().contains(nodeId)) {
      throw new CommandRefusedException("node " + nodeId + " is not drained");
    }
    return membership.withDrains(
        membership.drainingNodeIds().stream().filter(id -> id != nodeId).toList(),
        membership.removedNodeIds());
  }

  private ClusterMembership drainNode(
      ClusterMembership membership, int nodeId, List<Integer> removedNodeIds) {
    NodeInfo node =
        membership
            .findNode(nodeId)
            .orElseThrow(
                () -> new CommandRefusedException("node " + nodeId + " is not in the cluster"));
    ClusterMembership drained =
        membership.withDrains(appendDistinct(membership.drainingNodeIds(), nodeId), removedNodeIds);
    int requiredCount = node.role() == NodeInfo.Role.STORE ? getManager().getNodeCountMin() : 1;
    if (drained.getServingNodeIds(node.role(), node.site()).size() < requiredCount) {
      throw new CommandRefusedException(
          "site %s needs at least %d %s nodes: add one before draining node %d"
              .formatted(node.site(), requiredCount, node.role(), nodeId));
    }
    return drained;
  }

  private static <T> List<T> appendDistinct(List<T> values, T value) {
    return Stream.concat(values.stream(), Stream.of(value)).distinct().toList();
  }

  private ClusterManager getManager() {
    return driver
        .getClusterManager()
        .orElseThrow(
            () -> new CommandRefusedException("this cluster's database has no store nodes"));
  }
}
