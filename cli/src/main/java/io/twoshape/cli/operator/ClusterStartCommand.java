package io.twoshape.cli.operator;

import io.twoshape.cli.CommandException;
import io.twoshape.cli.DatabaseOptions;
import io.twoshape.cli.DirectoryOption;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.plan.SchemaFile;
import io.twoshape.rpc.emulation.LinkConditions;
import io.twoshape.server.config.ClusterConfig;
import io.twoshape.server.config.ClusterDirectory;
import io.twoshape.server.config.ConfigurationException;
import io.twoshape.server.config.DatabaseConfig;
import io.twoshape.server.config.NodeEntry;
import io.twoshape.server.config.NodeSettings;
import io.twoshape.server.config.Topology;
import io.twoshape.server.driver.DriverProvider;
import io.twoshape.server.launcher.LocalCluster;
import io.twoshape.server.launcher.LocalClusterOptions;
import io.twoshape.server.monitoring.DashboardUrl;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "start",
    sortOptions = false,
    description =
        "Run both sites as local processes, and return when they are ready. An existing DIR restarts with its data.")
final class ClusterStartCommand implements Runnable {
  @Mixin DirectoryOption directory;

  @Mixin DatabaseOptions databaseOptions = new DatabaseOptions();

  @Option(
      names = "--shards",
      paramLabel = "N",
      description = "1 to 4096 (default: " + Topology.DEFAULT_SHARD_COUNT + ").")
  @Nullable Integer shardCount;

  @Option(
      names = "--nodes-per-site",
      paramLabel = "N",
      description = "Store nodes at each site (default: the replication factor).")
  @Nullable Integer nodesPerSite;

  @Option(names = "--replication-factor", paramLabel = "N", description = "3 or 5 (default: 3).")
  @Nullable Integer replicationFactor;

  @Option(
      names = "--schema",
      paramLabel = "FILE",
      description = "The first tables (default: examples/shipments.yaml).")
  @Nullable Path schemaFile;

  @Option(
      names = "--link-rtt",
      paramLabel = "DURATION",
      description = "The emulated round trip between the sites, such as 30ms (default: none).")
  @Nullable Duration linkRoundTrip;

  @Option(
      names = "--set",
      paramLabel = "NAME=VALUE",
      description = "A setting, such as memory_mib=2048; see docs/reference/settings.md.")
  Map<String, String> settings = new LinkedHashMap<>();

  @Override
  public void run() {
    Path path = directory.getPath();
    LocalCluster cluster =
        ClusterDirectory.containsCluster(path) ? restartCluster(path) : createCluster(path);
    ClusterConfig config = cluster.getDirectory().getConfig();
    List<NodeEntry> storeNodes = config.selectNodes(NodeInfo.Role.STORE);
    TextTable summary = new TextTable();
    if (storeNodes.isEmpty()) {
      int nodeCount = config.nodes().size();
      System.out.printf(
          "Cluster ready: %d control node%s.%n", nodeCount, nodeCount == 1 ? "" : "s");
    } else {
      System.out.printf(
          "Cluster ready: %d nodes, %d shards.%n", config.nodes().size(), config.shardCount());
      summary.addRow("Row API", storeNodes.getFirst().httpUrl());
      summary.addRow("App token", path.resolve("app.token"));
    }
    System.out.print(
        summary
            .addRow("Dashboard", DashboardUrl.format(cluster.getDirectory()))
            .addRow("Logs", path.resolve("logs")));
  }

  private LocalCluster createCluster(Path path) {
    int replicaCount = Objects.requireNonNullElse(replicationFactor, 3);
    LocalClusterOptions options =
        databaseOptions.isSpecified()
            ? createExternalOptions()
            : new LocalClusterOptions(
                Objects.requireNonNullElse(shardCount, Topology.DEFAULT_SHARD_COUNT),
                Objects.requireNonNullElse(nodesPerSite, replicaCount),
                replicaCount,
                replicaCount,
                Objects.requireNonNullElseGet(schemaFile, ClusterCommand::getDefaultSchema),
                createLinkConditions(),
                applySettings(NodeSettings.DEFAULT),
                false);
    System.err.println("Starting a new cluster in " + path + "...");
    return LocalCluster.start(path, options);
  }

  /** A cutover needs control nodes at both sites, and must survive the loss of one. */
  private LocalClusterOptions createExternalOptions() {
    DatabaseConfig database = configureDatabase();
    NodeSettings chosen =
        applySettings(DriverProvider.loadProvider(database.name()).getDefaultSettings());
    return !databaseOptions.hasTarget()
        ? LocalClusterOptions.createSingleNode(database, chosen, false)
        : new LocalClusterOptions(
            database, List.of(Site.values()), 0, 3, LinkConditions.NONE, chosen, false);
  }

  private DatabaseConfig configureDatabase() {
    if (shardCount != null
        || nodesPerSite != null
        || replicationFactor != null
        || schemaFile != null
        || linkRoundTrip != null) {
      throw CommandException.forBadInput(
          "--database can be combined only with --target-database and --set");
    }
    return databaseOptions.createConfig();
  }

  private LocalCluster restartCluster(Path path) {
    LocalCluster cluster = LocalCluster.attach(path);
    ClusterConfig config = cluster.getDirectory().getConfig();
    if (!config.local()) {
      throw CommandException.forFailure(
          path + " was created by 'cluster init'; start its nodes with 'node run' or 'node start'");
    }
    if (databaseOptions.isSpecified()) {
      requireUnchanged(
          "--database or --target-database", configureDatabase().driverConfig(), config.driver());
    }
    requireUnchanged("--shards", shardCount, config.shardCount());
    requireUnchanged("--replication-factor", replicationFactor, config.replicationFactor());
    requireUnchanged(
        "--nodes-per-site",
        nodesPerSite,
        config.listBootstrapIds(NodeInfo.Role.STORE, Site.A).size());
    if (schemaFile != null) {
      requireUnchanged(
          "--schema",
          SchemaFile.load(schemaFile),
          SchemaFile.load(cluster.getDirectory().getSchemaFile()));
    }
    NodeSettings newSettings = applySettings(config.settings());
    if (linkRoundTrip != null) {
      cluster.setLinkConditions(createLinkConditions()).forEach(System.err::println);
    }
    if (!newSettings.equals(config.settings())) {
      cluster.getDirectory().writeSettings(newSettings);
      System.err.println(
          "Settings changed. A node that is running keeps the old ones until it restarts.");
    }
    System.err.println("Starting the stopped nodes of the cluster in " + path + "...");
    cluster.startStoppedNodes();
    return cluster;
  }

  private LinkConditions createLinkConditions() {
    if (linkRoundTrip == null) {
      return LinkConditions.NONE;
    }
    ConfigurationException.requireRange("--link-rtt in ms", linkRoundTrip.toMillis(), 0, 1000);
    return new LinkConditions(TimeUnit.MICROSECONDS.convert(linkRoundTrip), 0, 0, List.of());
  }

  private NodeSettings applySettings(NodeSettings base) {
    NodeSettings result = base;
    for (Map.Entry<String, String> setting : settings.entrySet()) {
      result = result.withSetting(setting.getKey(), setting.getValue());
    }
    return result;
  }

  private void requireUnchanged(String option, @Nullable Object requested, Object existing) {
    if (requested != null && !requested.equals(existing)) {
      throw CommandException.forBadInput(
          "%s holds a cluster created with a different %s. Omit the option, or choose another --dir."
              .formatted(directory.getPath(), option));
    }
  }
}
