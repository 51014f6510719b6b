package io.twoshape.server.config;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.server.Json;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The content of {@code cluster.json}.
 *
 * @param local whether {@code cluster start} created the cluster, with every node on this machine
 * @param database the name of the database's {@code DriverProvider}
 * @param driver that provider's own configuration
 * @param replicationFactor 0 if the database has no store nodes
 * @param foundingNodeCount the nodes with ids from 1 to this number hold the first placement
 * @param removedNodes kept so that the first placement stays derivable and no id is reused
 */
public record ClusterConfig(
    int formatVersion,
    String clusterId,
    boolean local,
    boolean tls,
    String database,
    ObjectNode driver,
    int shardCount,
    int replicationFactor,
    int foundingNodeCount,
    NodeSettings settings,
    List<NodeEntry> nodes,
    List<NodeEntry> removedNodes) {
  static final int FORMAT_VERSION = 1;

  public ClusterConfig {
    if (formatVersion != FORMAT_VERSION) {
      throw new IllegalArgumentException(
          "format_version is " + formatVersion + "; expected " + FORMAT_VERSION);
    }
  }

  public List<NodeInfo> getNodeInfos() {
    return nodes.stream().map(NodeEntry::toNodeInfo).toList();
  }

  public List<NodeEntry> selectNodes(NodeInfo.Role role) {
    return nodes.stream().filter(node -> node.role() == role).toList();
  }

  public NodeEntry getNode(int id) {
    return nodes.stream()
        .filter(node -> node.id() == id)
        .findFirst()
        .orElseThrow(() -> new ConfigurationException("cluster.json has no node with id " + id));
  }

  /** Returns the current nodes, and then the removed ones. */
  public Stream<NodeEntry> streamAllNodes() {
    return Stream.concat(nodes.stream(), removedNodes.stream());
  }

  /** Returns what the provider gave to {@link DatabaseConfig#createExternal}. */
  public <T> T readDriverConfig(Class<T> type) {
    try {
      return Json.MAPPER.treeToValue(driver, type);
    } catch (JsonProcessingException e) {
      throw new ConfigurationException(
          "'driver' in cluster.json is invalid: " + e.getOriginalMessage());
    }
  }

  /** Returns the nodes that the cluster was created with, including those removed since. */
  public List<NodeInfo> listBootstrapNodes() {
    return streamAllNodes()
        .filter(node -> node.id() <= foundingNodeCount)
        .sorted(Comparator.comparingInt(NodeEntry::id))
        .map(NodeEntry::toNodeInfo)
        .toList();
  }

  public List<Integer> listBootstrapIds(NodeInfo.Role role, Site site) {
    return listBootstrapNodes().stream()
        .filter(node -> node.role() == role && node.site() == site)
        .map(NodeInfo::id)
        .toList();
  }

  /** Counts the nodes on the host of {@code node}, itself included. */
  public long countColocatedNodes(NodeEntry node) {
    return nodes.stream().filter(other -> other.host().equals(node.host())).count();
  }

  public boolean allowsLinkEmulation() {
    return local || settings.linkEmulation();
  }

  public int computeNextNodeId() {
    return nodes.size() + removedNodes.size() + 1;
  }

  /** Adds {@code entry}, or replaces the node with its id. */
  ClusterConfig withNode(NodeEntry entry) {
    return copyWith(
        settings,
        Stream.concat(streamOtherNodes(entry.id()), Stream.of(entry))
            .sorted(Comparator.comparingInt(NodeEntry::id))
            .toList(),
        removedNodes);
  }

  ClusterConfig withAddresses(String newClusterId, List<NodeInfo> movedNodes) {
    return new ClusterConfig(
        formatVersion,
        newClusterId,
        local,
        tls,
        database,
        driver,
        shardCount,
        replicationFactor,
        foundingNodeCount,
        settings,
        movedNodes.stream().map(node -> getNode(node.id()).withAddress(node, tls)).toList(),
        removedNodes);
  }

  ClusterConfig withSettings(NodeSettings newSettings) {
    return copyWith(newSettings, nodes, removedNodes);
  }

  ClusterConfig withoutNode(int id) {
    return copyWith(
        settings,
        streamOtherNodes(id).toList(),
        Stream.concat(removedNodes.stream(), Stream.of(getNode(id))).toList());
  }

  private Stream<NodeEntry> streamOtherNodes(int id) {
    return nodes.stream().filter(node -> node.id() != id);
  }

  private ClusterConfig copyWith(
      NodeSettings newSettings, List<NodeEntry> newNodes, List<NodeEntry> newRemovedNodes) {
    return new ClusterConfig(
        formatVersion,
        clusterId,
        local,
        tls,
        database,
        driver,
        shardCount,
        replicationFactor,
        foundingNodeCount,
        newSettings,
        newNodes,
        newRemovedNodes);
  }
}
