package io.twoshape.server.launcher;

import io.twoshape.core.cluster.Site;
import io.twoshape.rpc.emulation.LinkConditions;
import io.twoshape.server.config.ConfigurationException;
import io.twoshape.server.config.DatabaseConfig;
import io.twoshape.server.config.NodeSettings;
import io.twoshape.server.driver.DriverProvider;
import java.nio.file.Path;
import java.util.List;

/**
 * The shape of a new local cluster.
 *
 * @param sites the sites that get nodes
 * @param exitWithParent whether the nodes exit when this process ends, even by SIGKILL
 */
public record LocalClusterOptions(
    DatabaseConfig database,
    List<Site> sites,
    int storeNodesPerSite,
    int controlNodesPerSite,
    LinkConditions link,
    NodeSettings settings,
    boolean exitWithParent) {
  public LocalClusterOptions {
    DriverProvider.loadProvider(database.name()).checkConfig(database);
    ConfigurationException.requireRange(
        "nodes per site",
        storeNodesPerSite,
        database.replicationFactor(),
        database.hasStoreNodes() ? 200 : 0);
    ConfigurationException.requireRange("control nodes per site", controlNodesPerSite, 1, 5);
  }

  /** Describes both sites of the default database. */
  public LocalClusterOptions(
      int shardCount,
      int storeNodesPerSite,
      int controlNodesPerSite,
      int replicationFactor,
      Path schemaFile,
      LinkConditions link,
      NodeSettings settings,
      boolean exitWithParent) {
    this(
        DatabaseConfig.createDefault(shardCount, replicationFactor, schemaFile),
        List.of(Site.values()),
        storeNodesPerSite,
        controlNodesPerSite,
        link,
        settings,
        exitWithParent);
  }

  /** Describes one control node for a {@code database} that has no store nodes. */
  public static LocalClusterOptions createSingleNode(
      DatabaseConfig database, NodeSettings settings, boolean exitWithParent) {
    return new LocalClusterOptions(
        database, List.of(Site.A), 0, 1, LinkConditions.NONE, settings, exitWithParent);
  }
}
