package io.twoshape.postgres;

import com.google.common.collect.Iterables;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.DatabaseDriver;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.schema.Table;
import io.twoshape.plan.input.YamlNode;
import io.twoshape.postgres.catalog.DriverSchema;
import io.twoshape.postgres.catalog.EpochRecord;
import io.twoshape.postgres.promotion.PostgresPromoter;
import io.twoshape.postgres.shape.ReadGuards;
import io.twoshape.postgres.shape.RetiredNames;
import io.twoshape.postgres.shape.ShapeLayout;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.DatabaseUrl;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.Shard;
import io.twoshape.server.Json;
import io.twoshape.server.config.ClusterConfig;
import io.twoshape.server.config.ClusterDirectory;
import io.twoshape.server.config.ConfigurationException;
import io.twoshape.server.config.DatabaseConfig;
import io.twoshape.server.config.NodeSettings;
import io.twoshape.server.config.TopologyFile;
import io.twoshape.server.driver.DriverProvider;
import io.twoshape.server.driver.DriverProvider.DatabaseEpoch;
import io.twoshape.server.driver.RowSource;
import io.twoshape.server.driver.SitePromoter;
import io.twoshape.server.node.NodeRuntime;
import io.twoshape.server.operator.OperatorClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Gatherers;

/** PostgreSQL: one database per shard at each site. */
public final class PostgresProvider implements DriverProvider {
  /** The driver's part of cluster.json: each site's URLs, by shard. {@code b} may be empty. */
  record Databases(List<String> a, List<String> b) {}

  private static final String NAME = "postgres";

  /** A seal waits for routers and open transactions, and then ends sessions at about 1 ms each. */
  private static final int DRAIN_TIMEOUT_MILLIS = 800;

  /**
   * A new term aborts a seal and replaces every session, which takes longer than a stall of this
   * length. The closed connections of a leader that has died start an election at once.
   */
  private static final int ELECTION_TIMEOUT_MILLIS = 500;

  /** Returns the shards of {@code config}, or throws {@link ConfigurationException}. */
  public static List<Shard> listShards(ClusterConfig config) {
    if (!config.database().equals(NAME)) {
      throw new ConfigurationException(
          "this cluster's database is " + config.database() + "; expected " + NAME);
    }
    return listShards(config.clusterId(), config.readDriverConfig(Databases.class));
  }

  private static List<Shard> listShards(String clusterId, Databases databases) {
    List<Shard> shards = new ArrayList<>();
    for (int index = 0; index < databases.a().size(); index++) {
      DatabaseUrl source = DatabaseUrl.parse(databases.a().get(index));
      shards.add(
          Shard.createNext(
              clusterId,
              shards,
              databases.b().isEmpty()
                  ? Map.of(Site.A, source)
                  : Map.of(Site.A, source, Site.B, DatabaseUrl.parse(databases.b().get(index)))));
    }
    return shards;
  }

  @Override
  public String getName() {
    return NAME;
  }

  @Override
  public List<String> listSiteKeys() {
    return List.of("databases");
  }

  @Override
  public DatabaseConfig readTopology(YamlNode root, Path file, Path defaultSchema) {
    YamlNode sites = root.get("sites");
    return createConfig(
        readUrls(sites.get("a")),
        sites.find("b").map(PostgresProvider::readUrls).orElse(List.of()));
  }

  @Override
  public Optional<DatabaseConfig> configureUrls(List<String> urls, List<String> targetUrls) {
    return urls.getFirst().matches("(?s)postgres.*|\\s*\\w+\\s*=.*")
        ? Optional.of(createConfig(urls, targetUrls))
        : Optional.empty();
  }

  @Override
  public NodeSettings getDefaultSettings() {
    return NodeSettings.DEFAULT
        .withSetting("drain_timeout_ms", DRAIN_TIMEOUT_MILLIS)
        .withSetting("election_timeout_ms", ELECTION_TIMEOUT_MILLIS);
  }

  @Override
  public DatabaseDriver createDriver(NodeRuntime runtime) {
    return new PostgresDriver(
        runtime.loop(),
        listShards(runtime.config()),
        Duration.ofMillis(runtime.config().settings().deadNodeTimeoutMs()),
        Duration.ofMillis(runtime.config().settings().drainTimeoutMs()));
  }

  @Override
  public RowSource openRowSource(ClusterDirectory directory) {
    return new PostgresRowSource(
        listShards(directory.getConfig()), new OperatorClient(directory).getEpochRecord());
  }

  @Override
  public RowSource openRowSource(DatabaseConfig database) {
    return UnattachedDatabases.openRowSource(
        listShards("(new)", Json.MAPPER.convertValue(database.driverConfig(), Databases.class)));
  }

  /** A warning must not stop a command whose machine cannot reach the database. */
  @Override
  public List<String> listCleanupWarnings(ClusterConfig config, Site primary, List<Table> tables) {
    Shard shard = listShards(config).getFirst();
    try (SqlSession session =
        new SqlSession(shard.getUrl(primary), "twoshape cleanup", Duration.ofSeconds(5))) {
      return tables.stream()
          .flatMap(table -> RetiredNames.findRetired(session, table).stream())
          .flatMap(names -> names.listWarnings(session).stream())
          .toList();
    } catch (DatabaseException e) {
      return List.of(
          "The other tables that have a column of an old name are unknown: "
              + shard.locateMessage(primary, e.getMessage()));
    }
  }

  @Override
  public List<String> listDisableWarnings(ClusterConfig config, Epoch epoch) {
    Shard shard = listShards(config).getFirst();
    try (SqlSession session =
        new SqlSession(
            shard.getUrl(epoch.primarySite()), "twoshape disable", Duration.ofSeconds(5))) {
      return ShapeLayout.listInstalled(session, epoch).stream()
          .filter(layout -> layout.table().isOldShapeDisabled())
          .flatMap(layout -> new ReadGuards(layout).findWarning(session).stream())
          .toList();
    } catch (DatabaseException e) {
      return List.of(
          "It is unknown whether reads of the old shape fail: "
              + shard.locateMessage(epoch.primarySite(), e.getMessage()));
    }
  }

  @Override
  public Optional<String> describeCleanup(String table) {
    return Optional.of(
        "Once no old version can return, run 'migrate cleanup --table %s'.".formatted(table));
  }

  @Override
  public SitePromoter createPromoter(ClusterDirectory directory) {
    return new PostgresPromoter(listShards(directory.getConfig()));
  }

  @Override
  public List<DatabaseEpoch> readDatabaseEpochs(ClusterConfig config, Site site) {
    return listShards(config).stream()
        .filter(shard -> shard.listSites().contains(site))
        .gather(
            Gatherers.mapConcurrent(config.shardCount(), shard -> readDatabaseEpoch(shard, site)))
        .flatMap(Optional::stream)
        .toList();
  }

  static Optional<DatabaseEpoch> readDatabaseEpoch(Shard shard, Site site) {
    try (SqlSession session =
        new SqlSession(shard.getUrl(site), "twoshape", Duration.ofSeconds(5))) {
      // Only a control leader upgrades a database of format 1, and a recovery has none.
      // The stream delivers an epoch to the standby before a control leader confirms it there.
      return DriverSchema.readControlRow(session, shard.formatIdentity(site), 1)
          .map(
              row ->
                  new DatabaseEpoch(
                      session.queryLong(
                          "SELECT greatest(max(number), ?) FROM twoshape.epochs", row.epoch()),
                      row.serving(),
                      EpochRecord.readEpoch(session),
                      row.term()));
    } catch (DatabaseException _) {
      return Optional.empty();
    }
  }

  private static List<String> readUrls(YamlNode site) {
    // A cutover needs control nodes at both sites.
    var _ = site.get("control");
    List<YamlNode> urls = site.get("databases").asList();
    urls.forEach(
        url ->
            TopologyFile.runAt(
                url,
                () -> {
                  var _ = DatabaseUrl.parse(url.asText());
                }));
    return urls.stream().map(YamlNode::asText).toList();
  }

  private static DatabaseConfig createConfig(List<String> urls, List<String> targetUrls) {
    if (!targetUrls.isEmpty() && targetUrls.size() != urls.size()) {
      throw new ConfigurationException(
          "site a has "
              + urls.size()
              + " databases and site b has "
              + targetUrls.size()
              + "; expected one per shard at each");
    }
    Set<String> addresses = new HashSet<>();
    for (String url : Iterables.concat(urls, targetUrls)) {
      if (!addresses.add(DatabaseUrl.parse(url).toString())) {
        throw new ConfigurationException("database " + DatabaseUrl.parse(url) + " is named twice");
      }
    }
    return DatabaseConfig.createExternal(NAME, urls.size(), new Databases(urls, targetUrls));
  }
}
