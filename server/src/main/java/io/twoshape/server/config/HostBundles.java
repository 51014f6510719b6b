package io.twoshape.server.config;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.server.disk.DataDirectory;
import io.twoshape.server.disk.FileTrees;
import io.twoshape.server.disk.UncheckedIo;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Writes, for each host, a cluster directory without another host's key or data directories. */
final class HostBundles {
  private HostBundles() {}

  static void writeBundles(ClusterDirectory cluster) {
    ClusterConfig config = cluster.getConfig();
    Map<String, List<NodeEntry>> nodesByHost = groupByHost(config.nodes());
    nodesByHost.forEach((host, nodes) -> writeBundle(cluster, host, nodes));
    groupByHost(config.removedNodes())
        .forEach(
            (host, nodes) -> {
              if (!nodesByHost.containsKey(host)) {
                deleteBundle(cluster, host, nodes);
              }
            });
  }

  private static void writeBundle(ClusterDirectory cluster, String host, List<NodeEntry> nodes) {
    Path root = cluster.getPath();
    Path bundle = FileTrees.createPrivateDirectory(cluster.getBundleDirectory(host));
    CredentialFiles credentials = cluster.getCredentials();
    boolean hasControlNode = nodes.stream().anyMatch(node -> node.role() == NodeInfo.Role.CONTROL);
    UncheckedIo.run(() -> credentials.updateOperatorDigest(bundle, hasControlNode));
    List<Path> files = new ArrayList<>(credentials.listHostFiles(host, hasControlNode));
    files.add(root.resolve(ClusterDirectory.CONFIG_FILE));
    files.add(root.resolve(ClusterDirectory.SEEDS_FILE));
    files.add(cluster.getSchemaFile());
    for (NodeEntry node : nodes) {
      files.add(DataDirectory.Marker.BOOTSTRAP.resolveFile(root.resolve(node.dataDirectory())));
    }
    for (Path file : files) {
      if (file.startsWith(root) && Files.exists(file)) {
        UncheckedIo.run(() -> linkFile(bundle.resolve(root.relativize(file)), file));
      }
    }
  }

  /** Keeps a bundle in which one of {@code nodes} has run, since it holds that node's data. */
  private static void deleteBundle(ClusterDirectory cluster, String host, List<NodeEntry> nodes) {
    Topology.checkHost(host);
    Path bundle = cluster.getBundleDirectory(host);
    if (nodes.stream()
        .noneMatch(node -> DataDirectory.hasIdentity(bundle.resolve(node.dataDirectory())))) {
      FileTrees.deleteTree(bundle);
    }
  }

  private static Map<String, List<NodeEntry>> groupByHost(List<NodeEntry> nodes) {
    return nodes.stream().collect(Collectors.groupingBy(NodeEntry::host));
  }

  /** Copies of cluster.json would take space quadratic in the node count. */
  private static void linkFile(Path link, Path file) throws IOException {
    Files.createDirectories(link.getParent());
    Files.deleteIfExists(link);
    Files.createLink(link, file);
  }
}
