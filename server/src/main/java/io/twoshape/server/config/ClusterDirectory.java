package io.twoshape.server.config;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import io.netty.util.NetUtil;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.rpc.emulation.LinkConditions;
import io.twoshape.server.ClusterException;
import io.twoshape.server.Json;
import io.twoshape.server.disk.FileDisk;
import io.twoshape.server.disk.FileLocks;
import io.twoshape.server.upgrade.ConfigUpgrade;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** The directory that {@code --dir} names: a cluster's configuration, credentials and logs. */
public final class ClusterDirectory {
  static final String CONFIG_FILE = "cluster.json";
  static final String SEEDS_FILE = "seeds.txt";
  static final String DATA_ROOT = "data";
  private static final String SCHEMA_FILE = "initial-schema.yaml";
  private static final String LINK_FILE = "link.json";

  private final Path path;

  ClusterDirectory(Path path) {
    this.path = path.toAbsolutePath().normalize();
  }

  public static boolean containsCluster(Path path) {
    return Files.exists(path.resolve(CONFIG_FILE));
  }

  public static ClusterDirectory open(Path path) {
    if (!containsCluster(path)) {
      throw new ClusterException(
          "%s has no %s. Run 'twoshape cluster start', or name a cluster with --dir."
              .formatted(path, CONFIG_FILE));
    }
    return new ClusterDirectory(path);
  }

  public Path getPath() {
    return path;
  }

  /** Reads the current configuration. */
  public ClusterConfig getConfig() {
    return readJson(CONFIG_FILE, ClusterConfig.class);
  }

  public CredentialFiles getCredentials() {
    return new CredentialFiles(path);
  }

  /** Returns the copy of the schema that the cluster was created with. */
  public Path getSchemaFile() {
    return path.resolve(SCHEMA_FILE);
  }

  /** Returns the directory to copy to {@code host}. */
  public Path getBundleDirectory(String host) {
    return path.resolve("hosts").resolve(host);
  }

  /** Brings every host's bundle up to date. A local cluster has none. */
  public void writeBundles() {
    if (!getConfig().local()) {
      HostBundles.writeBundles(this);
    }
  }

  public Path getLogFile(int nodeId) {
    return path.resolve("logs", "node-" + nodeId + ".log");
  }

  /** Returns a node's data directory. That of a local cluster moves with the cluster directory. */
  public Path resolveDataDirectory(int nodeId) {
    ClusterConfig config = getConfig();
    Path recorded = Path.of(config.getNode(nodeId).dataDirectory());
    return config.local()
        ? path.resolve(DATA_ROOT).resolve(recorded.getFileName())
        : path.resolve(recorded);
  }

  public LinkConditions readLinkConditions() {
    return Files.exists(path.resolve(LINK_FILE))
        ? readJson(LINK_FILE, LinkConditions.class)
        : LinkConditions.NONE;
  }

  public void writeLinkConditions(LinkConditions conditions) {
    replaceFile(LINK_FILE, Json.formatIndented(conditions));
  }

  public void recordProcess(int nodeId, long pid) {
    String resolved = resolveDataDirectory(nodeId).toString();
    updateConfig(
        config -> {
          NodeEntry node = config.getNode(nodeId);
          return config.withNode(
              node.withProcess(pid, config.local() ? resolved : node.dataDirectory()));
        });
  }

  public void addNode(NodeInfo node) {
    updateConfig(
        config -> {
          Path dataRoot = Path.of(config.nodes().getFirst().dataDirectory()).resolveSibling("");
          return config.withNode(NodeEntry.create(node, config.tls(), dataRoot));
        });
    writeBundles();
  }

  public void writeSettings(NodeSettings settings) {
    updateConfig(config -> config.withSettings(settings));
  }

  public void removeNode(int nodeId) {
    updateConfig(config -> config.withoutNode(nodeId));
    writeBundles();
  }

  void writeSchema(String text) {
    replaceFile(SCHEMA_FILE, text);
  }

  void writeConfig(ClusterConfig config) {
    replaceFile(
        SEEDS_FILE,
        config.selectNodes(NodeInfo.Role.STORE).stream()
            .map(node -> NetUtil.toSocketAddressString(node.host(), node.port()))
            .collect(Collectors.joining("\n")));
    replaceFile(CONFIG_FILE, Json.formatIndented(config));
  }

  private void updateConfig(UnaryOperator<ClusterConfig> change) {
    FileLocks.runLocked(path, "cluster.lock", () -> writeConfig(change.apply(getConfig())));
  }

  private void replaceFile(String name, String text) {
    new FileDisk(path).replaceFile(name, (text + "\n").getBytes(StandardCharsets.UTF_8));
  }

  private <T> T readJson(String name, Class<T> type) {
    Path file = path.resolve(name);
    try {
      return Json.MAPPER
          .readerFor(type)
          .with(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .readValue(ConfigUpgrade.addLaterFields(Files.readAllBytes(file)));
    } catch (JsonProcessingException e) {
      String problem =
          e.getCause() instanceof IllegalArgumentException cause
              ? cause.getMessage()
              : e.getOriginalMessage();
      throw new ConfigurationException(
          "%s:%d: %s".formatted(file, e.getLocation().getLineNr(), problem));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
