package io.twoshape.server.config;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.server.ClusterIds;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Moves a stopped cluster, or a copy of one, to other addresses. */
public final class AddressChange {
  private AddressChange() {}

  /**
   * Gives the cluster the addresses of {@code nodes}, and an id that no node with the old addresses
   * accepts.
   */
  public static void applyAddresses(
      ClusterDirectory directory, List<NodeInfo> nodes, boolean keepTokens) {
    ClusterConfig config = directory.getConfig();
    if (!keepTokens && config.replicationFactor() == 0) {
      throw new ConfigurationException(
          "a copy of this cluster would steer the same databases. Add --keep-tokens to move it, or create a new cluster for other databases.");
    }
    checkAddresses(nodes, config.tls());
    String clusterId =
        ClusterIds.createSuccessor(
            config.clusterId(), CredentialFiles.generateRandomHex(3), keepTokens);
    if (config.tls()) {
      directory.getCredentials().issueCertificates(nodes.stream().map(NodeInfo::host).toList());
    }
    if (!keepTokens) {
      directory.getCredentials().generateTokens();
    }
    directory.writeConfig(config.withAddresses(clusterId, nodes));
    directory.writeBundles();
  }

  private static void checkAddresses(List<NodeInfo> nodes, boolean tls) {
    Set<String> usedAddresses = new HashSet<>();
    for (NodeInfo node : nodes) {
      Topology.checkHost(node.host());
      if (!tls && !Topology.isLoopback(node.host())) {
        throw new ConfigurationException(
            "this cluster has no TLS, so host " + node.host() + " must be a loopback address");
      }
      for (int port : List.of(node.port(), node.httpPort())) {
        ConfigurationException.requireRange("a port of node " + node.id(), port, 1, 65_535);
        if (!usedAddresses.add(node.host() + ":" + port)) {
          throw new ConfigurationException(
              "node %d repeats the address %s:%d".formatted(node.id(), node.host(), port));
        }
      }
    }
  }
}
