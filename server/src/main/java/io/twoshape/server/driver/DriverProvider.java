package io.twoshape.server.driver;

import io.twoshape.core.cluster.ClusterMembership;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.DatabaseDriver;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.schema.Table;
import io.twoshape.plan.input.YamlNode;
import io.twoshape.server.ClusterException;
import io.twoshape.server.config.ClusterConfig;
import io.twoshape.server.config.ClusterDirectory;
import io.twoshape.server.config.ConfigurationException;
import io.twoshape.server.config.DatabaseConfig;
import io.twoshape.server.config.NodeSettings;
import io.twoshape.server.node.NodeRuntime;
import io.twoshape.server.node.NodeService;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.ServiceLoader;

/** One kind of database. {@link ServiceLoader} finds the implementations, which keep no state. */
public interface DriverProvider {
  /** Returns the provider of the cluster's database, or throws {@link ConfigurationException}. */
  static DriverProvider loadProvider(ClusterConfig config) {
    return loadProvider(config.database());
  }

  /** Returns the provider called {@code name}, or throws {@link ConfigurationException}. */
  static DriverProvider loadProvider(String name) {
    List<String> names = new ArrayList<>();
    for (DriverProvider provider : ServiceLoader.load(DriverProvider.class)) {
      if (provider.getName().equals(name)) {
        return provider;
      }
      names.add(provider.getName());
    }
    throw new ConfigurationException("database is '%s'; expected one of %s".formatted(name, names));
  }

  /** Returns the value of {@code database} in a topology file and in cluster.json. */
  String getName();

  /** Returns the top-level keys that {@link #readTopology} reads. */
  default List<String> listTopologyKeys() {
    return List.of();
  }

  /** Returns the keys that a topology's site may have besides {@code control}. */
  List<String> listSiteKeys();

  /**
   * Reads the database's part of topology {@code file}, whose content is {@code root}.
   *
   * @param defaultSchema the schema file to use if the database needs one and the topology names
   *     none
   */
  DatabaseConfig readTopology(YamlNode root, Path file, Path defaultSchema);

  /**
   * Throws {@link ConfigurationException} if no local cluster can be created from {@code database}.
   */
  default void checkConfig(DatabaseConfig database) {}

  /** Returns the settings of a new cluster, before the operator's own. */
  default NodeSettings getDefaultSettings() {
    return NodeSettings.DEFAULT;
  }

  /** Returns the membership to use until the control log supplies one. */
  default ClusterMembership createMembership(NodeRuntime runtime) {
    return new ClusterMembership(
        runtime.getInitialVersion(),
        runtime.config().shardCount(),
        runtime.listInitialNodes(),
        List.of(),
        List.of(),
        new byte[0]);
  }

  /** Returns the tables of the first epoch: none if the database has a catalog. */
  default List<Table> loadInitialTables(ClusterDirectory directory) {
    return List.of();
  }

  /** Creates a control node's driver. It runs on the node's loop, and must not block. */
  DatabaseDriver createDriver(NodeRuntime runtime);

  /** Connects a command to the database of the cluster in {@code directory}. It may block. */
  RowSource openRowSource(ClusterDirectory directory);

  /** Connects a command to a result of {@link #configureUrls}, as a new cluster would find it. */
  default RowSource openRowSource(DatabaseConfig database) {
    throw new ConfigurationException("database '" + getName() + "' needs a running cluster");
  }

  /** Returns what the cleanup of {@code tables} means for an old version. It may block. */
  default List<String> listCleanupWarnings(ClusterConfig config, Site primary, List<Table> tables) {
    return List.of();
  }

  /** Returns which requests pass although {@code epoch} disables an old shape. It may block. */
  default List<String> listDisableWarnings(ClusterConfig config, Epoch epoch) {
    return List.of();
  }

  /** Returns what the operator must do after the contract of {@code table}. */
  default Optional<String> describeCleanup(String table) {
    return Optional.empty();
  }

  /**
   * The last epoch that an external database holds, and whether it is open to applications. {@code
   * lastInstalled} is the last one that it has served in, or {@link Epoch#INITIAL} if that is
   * unknown. {@code term} is that of its last control leader.
   */
  record DatabaseEpoch(long number, boolean serving, Epoch lastInstalled, long term) {}

  /** Asks the external databases of {@code site}, and omits those that do not answer. It blocks. */
  default List<DatabaseEpoch> readDatabaseEpochs(ClusterConfig config, Site site) {
    return List.of();
  }

  /** Connects {@code cluster promote} to the database, or throws {@link ClusterException}. */
  default SitePromoter createPromoter(ClusterDirectory directory) {
    throw new ClusterException(
        "the driver of database '%s' cannot promote a site; nothing was changed"
            .formatted(getName()));
  }

  /** Starts the service of a node whose role is {@code store}. */
  default NodeService createStoreService(NodeRuntime runtime) {
    throw new ConfigurationException("database '" + getName() + "' has no store nodes");
  }

  /**
   * Returns further JVM options for a node that is one of {@code colocatedCount} on its machine.
   */
  default List<String> selectJvmOptions(NodeInfo.Role role, long colocatedCount) {
    return List.of();
  }

  /** Loads the libraries that extract machine code, which they may write to {@code directory}. */
  default void loadNativeLibraries(Path directory) {}

  /** Starts a JIT warm-up in the background, and runs {@code onEnded} off the loop after it. */
  default void startWarmUp(NodeRuntime runtime, NodeService service, Runnable onEnded) {
    onEnded.run();
  }

  /** Returns the database with one shard per URL, if this driver handles such URLs. */
  default Optional<DatabaseConfig> configureUrls(List<String> urls, List<String> targetUrls) {
    return Optional.empty();
  }
}
