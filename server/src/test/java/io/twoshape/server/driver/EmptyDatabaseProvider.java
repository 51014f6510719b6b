package io.twoshape.server.driver;

import io.twoshape.core.driver.DatabaseDriver;
import io.twoshape.plan.input.YamlNode;
import io.twoshape.server.config.ClusterDirectory;
import io.twoshape.server.config.DatabaseConfig;
import io.twoshape.server.config.NodeSettings;
import io.twoshape.server.node.NodeRuntime;
import java.nio.file.Path;
import java.util.List;

/** Provides {@link EmptyDatabaseDriver}, configured like a database that has its own servers. */
public class EmptyDatabaseProvider implements DriverProvider {
  static final String NAME = "empty";

  record Servers(List<String> urls) {}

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
    List<String> urls =
        root.get("sites").get("a").getList("databases").stream().map(YamlNode::asText).toList();
    return DatabaseConfig.createExternal(NAME, urls.size(), new Servers(urls));
  }

  @Override
  public NodeSettings getDefaultSettings() {
    return NodeSettings.DEFAULT.withSetting("drain_timeout_ms", 30_000);
  }

  @Override
  public DatabaseDriver createDriver(NodeRuntime runtime) {
    return new EmptyDatabaseDriver(
        runtime.loop(), runtime.config().readDriverConfig(Servers.class).urls().size());
  }

  @Override
  public RowSource openRowSource(ClusterDirectory directory) {
    throw new UnsupportedOperationException("a node opens no row source");
  }
}
