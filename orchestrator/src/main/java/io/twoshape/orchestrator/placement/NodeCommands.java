package io.twoshape.orchestrator.placement;

import io.twoshape.core.cluster.ClusterMap;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.orchestrator.api.CommandRefusedException;
import io.twoshape.orchestrator.log.Topology;
import java.util.List;
import java.util.stream.Stream;

/** Validates and applies an operator's changes to the set of nodes. */
public final class NodeCommands {
  private NodeCommands() {}

  /** Returns the topology after {@code command}, or throws {@link CommandRefusedException}. */
  public static Topology applyCommand(Topology topology, Command.NodeCommand command) {
    return switch (command) {
      case Command.AddNode(NodeInfo node) -> addNode(topology, node);
      case Command.DrainNode(int nodeId) -> drainNode(topology, nodeId, topology.removedNodeIds());
      case Command.UndoDrain(int nodeId) -> undoDrain(topology, nodeId);
      case Command.RemoveNode(int nodeId) -> removeNode(topology, nodeId);
    };
  }

  private static Topology addNode(Topology topology, NodeInfo node) {
    if (node.id() <= 0 || topology.removedNodeIds().contains(node.id())) {
      throw new CommandRefusedException(
          "node id " + node.id() + " must be positive and never used by a removed node");
    }
    ClusterMap map = topology.map();
    for (NodeInfo other : map.nodes()) {
      boolean sameAddress = other.host().equals(node.host()) && other.port() == node.port();
      if (other.id() == node.id() ? !other.equals(node) : sameAddress) {
        throw new CommandRefusedException(
            "node " + other.id() + " already exists at " + other.host() + ":" + other.port());
      }
    }
    return new Topology(
        new ClusterMap(
            map.version() + 1, appendDistinct(map.nodes(), node), map.replicasA(), map.replicasB()),
        topology.drainingNodeIds(),
        topology.removedNodeIds(),
        topology.shardWeights());
  }

  /** Repeating a removal succeeds, so that an interrupted command can still update cluster.json. */
  private static Topology removeNode(Topology topology, int nodeId) {
    return topology.removedNodeIds().contains(nodeId)
        ? topology
        : drainNode(topology, nodeId, appendDistinct(topology.removedNodeIds(), nodeId));
  }

  private static Topology undoDrain(Topology topology, int nodeId) {
    if (topology.removedNodeIds().contains(nodeId)) {
      throw new CommandRefusedException("the removal of node " + nodeId + " cannot be undone");
    }
    if (!topology.drainingNodeIds().contains(nodeId)) {
      throw new CommandRefusedException("node " + nodeId + " is not drained");
    }
    return new Topology(
        topology.map(),
        topology.drainingNodeIds().stream().filter(id -> id != nodeId).toList(),
        topology.removedNodeIds(),
        topology.shardWeights());
  }

  private static Topology drainNode(Topology topology, int nodeId, List<Integer> removedNodeIds) {
    NodeInfo node =
        topology
            .findNode(nodeId)
            .orElseThrow(
                () -> new CommandRefusedException("node " + nodeId + " is not in the cluster"));
    Topology drained =
        new Topology(
            topology.map(),
            appendDistinct(topology.drainingNodeIds(), nodeId),
            removedNodeIds,
            topology.shardWeights());
    int requiredCount =
        node.role() == NodeInfo.Role.STORE ? topology.map().getReplicas(node.site(), 0).size() : 1;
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
}
