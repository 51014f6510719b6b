package io.twoshape.server.config;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.plan.SchemaFile;
import io.twoshape.plan.input.TextFiles;
import io.twoshape.server.ClusterException;
import io.twoshape.server.disk.DataDirectory;
import io.twoshape.server.disk.FileTrees;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** Creates the directory of a new cluster. */
public final class ClusterInitializer {
  private ClusterInitializer() {}

  /**
   * Writes configuration and credentials, and {@code cluster.json} last.
   *
   * @param local whether every node runs on this machine, with its data in the directory
   */
  public static ClusterDirectory createDirectory(Path path, Topology topology, boolean local) {
    DatabaseConfig database = topology.database();
    Optional<String> schemaText =
        Optional.ofNullable(database.schemaFile()).map(ClusterInitializer::readValidSchema);
    ClusterDirectory directory = new ClusterDirectory(path);
    if (ClusterDirectory.containsCluster(path) || Files.exists(directory.getSchemaFile())) {
      throw new ClusterException(path + " already holds a cluster's files; choose another --dir");
    }
    FileTrees.createPrivateDirectory(path);
    schemaText.ifPresent(directory::writeSchema);
    String clusterId = CredentialFiles.generateRandomHex(8);
    generateCredentials(directory.getCredentials(), clusterId, topology);

    Path defaultRoot = Path.of(ClusterDirectory.DATA_ROOT);
    Path dataRoot = local ? directory.getPath().resolve(defaultRoot) : defaultRoot;
    List<NodeEntry> nodes =
        topology.nodes().stream()
            .map(node -> NodeEntry.create(node, topology.requiresTls(), dataRoot))
            .toList();
    nodes.forEach(
        node -> DataDirectory.Marker.BOOTSTRAP.create(path.resolve(node.dataDirectory())));
    directory.writeConfig(
        new ClusterConfig(
            ClusterConfig.FORMAT_VERSION,
            clusterId,
            local,
            topology.requiresTls(),
            database.name(),
            database.driverConfig(),
            database.shardCount(),
            database.replicationFactor(),
            nodes.size(),
            topology.settings(),
            nodes,
            List.of()));
    directory.writeBundles();
    return directory;
  }

  private static void generateCredentials(
      CredentialFiles credentials, String clusterId, Topology topology) {
    credentials.generateTokens();
    if (topology.requiresTls()) {
      credentials.generateAuthority(clusterId);
      credentials.issueCertificates(topology.nodes().stream().map(NodeInfo::host).toList());
    }
  }

  private static String readValidSchema(Path file) {
    String text = TextFiles.read(file);
    var _ = SchemaFile.parse(file.toString(), text);
    return text;
  }
}
