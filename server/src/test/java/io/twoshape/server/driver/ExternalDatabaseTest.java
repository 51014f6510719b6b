package io.twoshape.server.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.rpc.emulation.LinkConditions;
import io.twoshape.server.config.ClusterConfig;
import io.twoshape.server.config.ClusterDirectory;
import io.twoshape.server.config.ClusterInitializer;
import io.twoshape.server.config.DatabaseConfig;
import io.twoshape.server.config.Topology;
import io.twoshape.server.config.TopologyFile;
import io.twoshape.server.driver.EmptyDatabaseProvider.Servers;
import io.twoshape.server.launcher.LocalCluster;
import io.twoshape.server.launcher.LocalClusterOptions;
import io.twoshape.server.operator.OperatorClient;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The server with a database that has no store nodes. This module cannot reach the row store. */
final class ExternalDatabaseTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @SuppressWarnings("InlineFormatString")
  private static final String PLAN =
      "{name: add, table: items, from: v1, to: v2, %s operations: [add_column: {column: size, type: integer}]}";

  private static final String TOPOLOGY =
      """
      database: empty
      sites:
        a: {control: [a1.test], databases: ["db://0", "db://1"]}
      """;
  private static final Servers SERVERS = new Servers(List.of("db://0", "db://1"));

  @TempDir Path path;

  @Test
  void moveWithoutAControlNodeAtTheTargetNamesTheRemedy() throws Exception {
    try (LocalCluster cluster = startCluster(List.of(Site.A))) {
      OperatorClient operator = new OperatorClient(cluster.getDirectory());
      operator.execute(
          new Command.Start("plan.yaml", PLAN.formatted("target_site: b,")), TIMEOUT, _ -> {});
      operator.execute(new Command.Advance(Phase.READ_FLIP, false), TIMEOUT, _ -> {});

      assertThat(operator.previewCommand(new Command.Advance(Phase.SITE_CUTOVER, false)))
          .asString()
          .contains("node add --role control");
    }
  }

  /** A site move has one control node at each site. */
  @ParameterizedTest
  @CsvSource({"'', A", "'target_site: b,', B"})
  void singleControlNodeRunsAMigration(String targetSite, Site expectedPrimary) throws Exception {
    try (LocalCluster cluster = startCluster(List.copyOf(EnumSet.of(Site.A, expectedPrimary)))) {
      OperatorClient operator = new OperatorClient(cluster.getDirectory());
      operator.execute(
          new Command.Start("plan.yaml", PLAN.formatted(targetSite)), TIMEOUT, _ -> {});
      operator.execute(new Command.Advance(Phase.CONTRACT, false), TIMEOUT, _ -> {});

      assertThat(operator.getStatus().phase()).isEqualTo(Phase.CONTRACT);
      assertThat(operator.getStatus().primarySite()).isEqualTo(expectedPrimary);
      assertThat(fetchBody(cluster.getDirectory(), "/metrics"))
          .contains("twoshape_control_leader 1");
      assertThat(fetchBody(cluster.getDirectory(), "/v1/dashboard"))
          .contains("\"state\":\"healthy\"");

      cluster.stop();
      cluster.startStoppedNodes();
      assertThat(operator.getStatus().phase()).isEqualTo(Phase.CONTRACT);
    }
  }

  @ParameterizedTest
  @CsvSource({"'', 1", "'  b: {databases: []}', 1", "'  b: {control: [b1.test]}', 2"})
  void topologyNeedsNoSchemaStoreNodesOrSecondSite(String siteB, int expectedNodeCount)
      throws IOException {
    ClusterDirectory directory =
        ClusterInitializer.createDirectory(
            path.resolve("cluster"), loadTopology(TOPOLOGY + siteB), false);

    ClusterConfig config =
        ClusterDirectory.open(directory.getBundleDirectory("a1.test")).getConfig();
    assertThat(DriverProvider.loadProvider(config)).isInstanceOf(EmptyDatabaseProvider.class);
    assertThat(config.readDriverConfig(Servers.class)).isEqualTo(SERVERS);
    assertThat(config.shardCount()).isEqualTo(2);
    assertThat(config.nodes()).hasSize(expectedNodeCount);
    assertThat(config.settings().drainTimeoutMs()).isEqualTo(30_000);
  }

  @Test
  void topologyErrorsNameTheirLine() {
    assertThatThrownBy(() -> loadTopology(TOPOLOGY.replace("empty", "rowstore")))
        .hasMessageContaining(":1: database is 'rowstore'; expected one of [empty]");
    assertThatThrownBy(() -> loadTopology(TOPOLOGY + "replication_factor: 3"))
        .hasMessageContainingAll(":4:", "replication_factor");
  }

  private LocalCluster startCluster(List<Site> sites) throws Exception {
    return LocalCluster.start(
        path,
        new LocalClusterOptions(
            DatabaseConfig.createExternal(EmptyDatabaseProvider.NAME, 2, SERVERS),
            sites,
            0,
            1,
            LinkConditions.NONE,
            new EmptyDatabaseProvider().getDefaultSettings(),
            true));
  }

  private Topology loadTopology(String text) throws IOException {
    return TopologyFile.load(
        Files.writeString(path.resolve("topology.yaml"), text), Path.of("missing.yaml"));
  }

  private static String fetchBody(ClusterDirectory directory, String urlPath) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(directory.getConfig().getNode(1).httpUrl() + urlPath))
            .header("Authorization", "Bearer " + directory.getCredentials().readMonitorToken())
            .build();
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client.send(request, HttpResponse.BodyHandlers.ofString()).body();
    }
  }
}
