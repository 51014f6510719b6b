package io.twoshape.cli.operator;

import io.twoshape.cli.CommandException;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.orchestrator.api.Status;
import io.twoshape.server.config.ClusterConfig;
import io.twoshape.server.config.ClusterDirectory;
import io.twoshape.server.config.NodeEntry;
import io.twoshape.server.config.Topology;
import io.twoshape.server.launcher.PortAllocator;
import java.util.List;

/**
 * Chooses the id and the ports of a node that {@code node add} creates, and issues its certificate.
 */
record NodeAllocator(ClusterDirectory cluster) {
  /**
   * Records nodes that an interrupted {@code node add} committed, so that their ids are not reused.
   */
  void recordMissingNodes(Status status) {
    int nextNodeId = cluster.getConfig().computeNextNodeId();
    status.nodes().stream()
        .map(Status.NodeHealth::node)
        .filter(node -> node.id() >= nextNodeId)
        .forEach(cluster::addNode);
  }

  NodeInfo allocateLocalNode(NodeInfo.Role role, Site site) {
    return new PortAllocator(cluster.getPath())
        .allocateNode(cluster.getConfig().computeNextNodeId(), role, site);
  }

  NodeInfo allocateRemoteNode(NodeInfo.Role role, Site site, String host) {
    ClusterConfig config = cluster.getConfig();
    // A removed node holds its ports until it is stopped on its host.
    List<NodeInfo> others = config.streamAllNodes().map(NodeEntry::toNodeInfo).toList();
    int firstPort = config.nodes().stream().mapToInt(NodeEntry::port).min().orElseThrow();
    NodeInfo node =
        Topology.assignPorts(config.computeNextNodeId(), role, site, host, firstPort, others);
    if (config.tls()) {
      cluster.getCredentials().issueCertificates(List.of(host));
    } else if (!Topology.isLoopback(host)) {
      throw CommandException.forFailure(
          "this cluster has no TLS, so host " + host + " must be a loopback address");
    }
    return node;
  }
}
