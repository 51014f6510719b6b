package io.twoshape.storenode;

import com.github.luben.zstd.util.Native;
import io.twoshape.core.cluster.ClusterMembership;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.driver.DatabaseDriver;
import io.twoshape.core.schema.Table;
import io.twoshape.orchestrator.ControlSettings;
import io.twoshape.plan.SchemaFile;
import io.twoshape.plan.input.YamlNode;
import io.twoshape.protocol.ShardMap;
import io.twoshape.server.config.ClusterConfig;
import io.twoshape.server.config.ClusterDirectory;
import io.twoshape.server.config.ConfigurationException;
import io.twoshape.server.config.DatabaseConfig;
import io.twoshape.server.config.Topology;
import io.twoshape.server.config.TopologyFile;
import io.twoshape.server.driver.DriverProvider;
import io.twoshape.server.driver.RowSource;
import io.twoshape.server.driver.SitePromoter;
import io.twoshape.server.node.NodeRuntime;
import io.twoshape.server.node.NodeService;
import io.twoshape.storedriver.StoreDriver;
import io.twoshape.storedriver.placement.Placement;
import io.twoshape.storedriver.upgrade.DiscardGate;
import io.twoshape.storenode.promotion.StorePromoter;
import io.twoshape.storenode.rows.OldShapeScan;
import io.twoshape.storenode.rows.StoreRowSource;
import io.twoshape.storenode.warmup.WarmUpTrigger;
import java.nio.file.Path;
import java.util.List;

/** The built-in row store. */
public final class StoreProvider implements DriverProvider {
  @Override
  public String getName() {
    return DatabaseConfig.DEFAULT_NAME;
  }

  @Override
  public List<String> listTopologyKeys() {
    return List.of("shards", "replication_factor", "schema");
  }

  @Override
  public List<String> listSiteKeys() {
    return List.of("store");
  }

  @Override
  public DatabaseConfig readTopology(YamlNode root, Path file, Path defaultSchema) {
    DatabaseConfig database =
        DatabaseConfig.createDefault(
            root.getInt(
                "shards", Topology.DEFAULT_SHARD_COUNT, 1, ClusterMembership.SHARD_COUNT_MAX),
            root.getInt("replication_factor", 3, 3, 5),
            root.find("schema")
                .map(name -> file.resolveSibling(name.asText()))
                .orElse(defaultSchema));
    TopologyFile.runAt(root.find("replication_factor").orElse(root), () -> checkConfig(database));
    return database;
  }

  @Override
  public void checkConfig(DatabaseConfig database) {
    if (database.replicationFactor() != 3 && database.replicationFactor() != 5) {
      throw new ConfigurationException(
          "the replication factor is " + database.replicationFactor() + "; expected 3 or 5");
    }
  }

  @Override
  public ClusterMembership createMembership(NodeRuntime runtime) {
    return Placement.createMembership(createInitialMap(runtime));
  }

  @Override
  public List<Table> loadInitialTables(ClusterDirectory directory) {
    return SchemaFile.load(directory.getSchemaFile());
  }

  @Override
  public DatabaseDriver createDriver(NodeRuntime runtime) {
    ControlSettings settings = runtime.config().settings().toControlSettings();
    StoreDriver driver =
        StoreDriver.create(
            runtime.loop(),
            runtime.network(),
            new StoreDriver.Settings(settings.cutoverLagMax(), settings.deadNodeTimeout()));
    driver.setDiscardGate(
        new DiscardGate(
            runtime.loop(), table -> OldShapeScan.startScan(runtime.directory(), table)));
    return driver;
  }

  @Override
  public SitePromoter createPromoter(ClusterDirectory directory) {
    return new StorePromoter(directory);
  }

  @Override
  public NodeService createStoreService(NodeRuntime runtime) {
    return new StoreService(runtime, createInitialMap(runtime));
  }

  @Override
  public List<String> selectJvmOptions(NodeInfo.Role role, long colocatedCount) {
    return WarmUpTrigger.selectJvmOptions(role, colocatedCount);
  }

  @Override
  public void loadNativeLibraries(Path directory) {
    System.setProperty("ZstdTempFolder", directory.toString());
    Native.load();
  }

  @Override
  public void startWarmUp(NodeRuntime runtime, NodeService service, Runnable onEnded) {
    new WarmUpTrigger(
            runtime.data().createSubdirectory("rehearsal"),
            runtime.self().role(),
            runtime.config().allowsLinkEmulation())
        .startWhenReady(runtime.loop(), runtime.bootstrap(), service, onEnded);
  }

  /** Returns the map to use until the control log supplies one. */
  private static ShardMap createInitialMap(NodeRuntime runtime) {
    ClusterConfig config = runtime.config();
    ShardMap first =
        ShardMap.createInitial(
            config.listBootstrapNodes(), config.shardCount(), config.replicationFactor());
    return new ShardMap(
        runtime.getInitialVersion(),
        runtime.listInitialNodes(),
        first.replicasA(),
        first.replicasB());
  }

  @Override
  public RowSource openRowSource(ClusterDirectory directory) {
    return new StoreRowSource(directory);
  }
}
