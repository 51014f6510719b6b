package io.twoshape.rpc.transport;

import io.twoshape.core.cluster.NodeInfo;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The addresses of the nodes. A configured one outranks any that the cluster has stored. */
final class AddressBook {
  private static final Logger LOG = LoggerFactory.getLogger(AddressBook.class);

  private final Map<Integer, NodeInfo> configuredNodes = new HashMap<>();
  private final Map<Integer, NodeInfo> learnedNodes = new HashMap<>();

  void configureNode(NodeInfo node) {
    configuredNodes.put(node.id(), node);
  }

  void learnNode(NodeInfo node) {
    NodeInfo configured = applyConfiguredAddress(node);
    if (!node.equals(learnedNodes.put(node.id(), node)) && !node.equals(configured)) {
      LOG.warn(
          "node {} is configured at {}, which replaces {} in the shard map",
          node.id(),
          configured.formatAddress(),
          node.formatAddress());
    }
  }

  NodeInfo applyConfiguredAddress(NodeInfo node) {
    return configuredNodes.getOrDefault(node.id(), node);
  }

  @Nullable NodeInfo findNode(int nodeId) {
    return configuredNodes.getOrDefault(nodeId, learnedNodes.get(nodeId));
  }
}
