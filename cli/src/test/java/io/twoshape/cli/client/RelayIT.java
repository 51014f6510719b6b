package io.twoshape.cli.client;

import static io.twoshape.cli.support.HttpCaller.ROWS_PATH;
import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.cli.Installation;
import io.twoshape.cli.support.TestCluster;
import io.twoshape.client.TableClient;
import io.twoshape.client.TwoshapeClient;
import io.twoshape.client.WriteResult;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.ShapeUsage;
import io.twoshape.core.row.Row;
import io.twoshape.core.runtime.Peer;
import io.twoshape.rpc.emulation.LinkConditions;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class RelayIT {
  private static final String CLIENT_NAME = "partitioned-app";
  private static final int ROW_COUNT = 20;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void clientWritesThroughACutoverWithLinksToOnlyOneNode() {
    try (TestCluster cluster = TestCluster.start(directory);
        TwoshapeClient client =
            TwoshapeClient.builder()
                .clusterDirectory(directory)
                .name(CLIENT_NAME)
                .site(Site.A)
                .timeout(TestCluster.TIMEOUT)
                .connect()) {
      TableClient shipments = client.getTable("shipments", "v1");
      cluster.runCommand(
          0, "migrate start " + Installation.resolvePath("examples/split-address.yaml"));
      List<Integer> unreachableIds =
          Stream.concat(
                  cluster.getStoreIds(Site.A).stream().skip(1),
                  cluster.getStoreIds(Site.B).stream())
              .toList();
      cutClientLinks(cluster, unreachableIds);

      insertRows(shipments, Site.A);
      cluster.runCommand(0, "migrate advance --to site-cutover");
      insertRows(shipments, Site.B);

      assertThat(shipments.scan()).hasSize(2 * ROW_COUNT);
      cluster.waitUntil(
          status ->
              status.appServers().stream().mapToLong(ShapeUsage::writeCount).sum()
                  >= 2 * ROW_COUNT);
      assertThat(cluster.getStatus().appServers())
          .extracting(ShapeUsage::clientName)
          .containsOnly(CLIENT_NAME);
    }
  }

  @Test
  void gatewayServesItsFirstRequestWithoutALinkToItsOwnNode() {
    try (TestCluster cluster = TestCluster.start(directory)) {
      int nodeId = cluster.getStoreIds(Site.A).getFirst();
      cutClientLinks(cluster, List.of(nodeId));

      cluster
          .createCaller(nodeId, Peer.Role.APP)
          .sendGet(ROWS_PATH + "/missing?shape=default")
          .assertError(404, "NOT_FOUND");
    }
  }

  private static void cutClientLinks(TestCluster cluster, List<Integer> nodeIds) {
    cluster
        .nodes()
        .setLinkConditions(
            new LinkConditions(
                0,
                0,
                0,
                LinkConditions.Cut.between(List.of(LinkConditions.getClientsId(Site.A)), nodeIds)));
  }

  /** An insert that applied twice would throw. */
  private static void insertRows(TableClient shipments, Site expectedSite) {
    for (int index = 0; index < ROW_COUNT; index++) {
      WriteResult result =
          shipments.insert(
              expectedSite + "-" + index, Row.of("address", "9 Alder St, Portland, OR 97205"));
      assertThat(result.site()).isEqualTo(expectedSite);
    }
  }
}
