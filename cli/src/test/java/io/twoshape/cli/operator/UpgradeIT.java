package io.twoshape.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Maps;
import io.twoshape.cli.Installation;
import io.twoshape.cli.support.HttpCaller;
import io.twoshape.cli.support.TestCluster;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.server.Json;
import io.twoshape.server.config.ClusterDirectory;
import io.twoshape.server.disk.FileTrees;
import io.twoshape.server.launcher.LocalCluster;
import io.twoshape.server.operator.OperatorClient;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Opens clusters that earlier releases stopped. create_fixture.py describes them. */
class UpgradeIT {
  private static final List<Integer> RESTORED_NODE_IDS = List.of(5, 6);
  private static final int MIXED_NODE_ID = 4;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void migrationKeepsItsTranslatorUntilItIsAmended(boolean restoresNodes) throws IOException {
    extractArchive("0.1.0");
    Map<String, JsonNode> releasedV1 = readReleasedRows("v1");
    Map<String, JsonNode> releasedV2 = readReleasedRows("v2");
    assertThat(releasedV1).hasSize(244);
    assertThat(releasedV2.get("k000").at("/row/unit").asText()).isEqualTo("#35");
    LocalCluster.attach(directory).readdress(false);
    RESTORED_NODE_IDS.forEach(this::backUpNode);

    try (TestCluster cluster = TestCluster.start(directory)) {
      HttpCaller app = cluster.createAppCaller(Site.A);
      assertThat(cluster.getStatus().phase()).isEqualTo(Phase.BACKFILL);
      assertThat(scanRows(app, "v1")).isEqualTo(releasedV1);
      assertThat(scanRows(app, "v2")).isEqualTo(releasedV2);
      if (restoresNodes) {
        assertRestoredNodesKeepTheirRows(cluster);
      }

      cluster.runCommand(
          0, "migrate amend " + Installation.resolvePath("examples/split-address.yaml"));
      assertThat(cluster.runCommand(0, "migrate status").output())
          .contains("postal-address, version 5");
      Map<String, JsonNode> amendedV1 = scanRows(app, "v1");
      Map<String, JsonNode> amendedV2 = scanRows(app, "v2");
      releasedV1.forEach(
          (key, released) -> {
            assertThat(amendedV1.get(key).get("row")).isEqualTo(released.get("row"));
            assertCorrected(releasedV2.get(key), amendedV2.get(key));
          });
      app.writeRow(
              "PATCH",
              "k000",
              "v2",
              "{'unit':null}",
              "If-Match",
              releasedV2.get("k000").get("version").asText())
          .assertError(412, "VERSION_MISMATCH");

      cluster.runCommand(0, "migrate throttle 0");
      cluster.runCommand(0, "migrate resume");
      assertThat(cluster.runCommand(0, "migrate verify").output()).contains("clean", "244 rows");
      cluster.runCommand(0, "migrate advance --to contract --force");
      cluster.waitUntil(status -> status.migration().finished());
      assertThat(scanRows(cluster.createAppCaller(Site.B), "v2")).isEqualTo(amendedV2);
    }
  }

  @ParameterizedTest
  @EnumSource(value = Phase.class, names = "BASELINE", mode = EnumSource.Mode.EXCLUDE)
  void moveOfTheLastReleaseFinishesWithEveryRow(Phase phase) throws IOException {
    extractArchive("0.4.0-" + phase);
    Map<String, JsonNode> released = readReleasedRows("v2");
    assertThat(released).hasSize(phase == Phase.EXPAND ? 240 : 242);
    LocalCluster.attach(directory).readdress(false);

    try (TestCluster cluster = TestCluster.start(directory)) {
      assertThat(cluster.getStatus().phase()).isEqualTo(phase);
      Site primary = phase.compareTo(Phase.SITE_CUTOVER) < 0 ? Site.A : Site.B;
      assertThat(scanRows(cluster.createAppCaller(primary), "v2")).isEqualTo(released);

      if (phase == Phase.BACKFILL) {
        cluster.runCommand(0, "migrate throttle 0");
        cluster.runCommand(0, "migrate resume");
      } else if (phase == Phase.SITE_CUTOVER) {
        cluster.runCommand(0, "migrate enable-old-shape");
        cluster.runCommand(0, "migrate rollback --force");
        assertThat(scanRows(cluster.createAppCaller(Site.A), "v2")).isEqualTo(released);
      }
      if (phase != Phase.CONTRACT) {
        cluster.runCommand(0, "migrate advance --to contract --force");
      }
      cluster.waitUntil(status -> status.migration().finished());
      assertThat(scanRows(cluster.createAppCaller(Site.B), "v2")).isEqualTo(released);
    }
  }

  @Test
  void oldShapeOfAnEarlierReleaseCanBeDisabledAndCleanedUp() throws IOException {
    extractArchive("0.3.0");
    LocalCluster.attach(directory).readdress(false);

    try (TestCluster cluster = TestCluster.start(directory)) {
      HttpCaller app = cluster.createAppCaller(Site.A);
      Map<String, JsonNode> rows = scanRows(app, "v2");
      assertThat(rows.get("k").at("/row/mass").asInt()).isEqualTo(750);

      cluster.runCommand(0, "migrate disable-old-shape --force");
      assertThat(cluster.runCommand(0, "migrate status").output()).contains("enable-old-shape");
      app.writeRow("PATCH", "k", "v2", "{'mass':1}").assertError(410, "SHAPE_RETIRED");
      cluster.runCommand(1, "migrate cleanup --yes");
      cluster.runCommand(0, "migrate enable-old-shape");
      assertThat(scanRows(app, "v2")).isEqualTo(rows);

      cluster.runCommand(0, "migrate rollback --to baseline --force");
      cluster.runCommand(0, "migrate discard --force");
      cluster.runCommand(1, "migrate cleanup");
      cluster.runCommand(0, "migrate cleanup --yes");
      assertThat(cluster.runCommand(0, "migrate history").output())
          .contains("clean up table shipments");
      assertThat(scanRows(app, "v2").get("k").get("row")).isEqualTo(rows.get("k").get("row"));
    }
  }

  /** Their files equal those of nodes that stopped just after their first start. */
  private void assertRestoredNodesKeepTheirRows(TestCluster cluster) throws IOException {
    RESTORED_NODE_IDS.forEach(cluster.nodes()::killNode);
    for (int nodeId : RESTORED_NODE_IDS) {
      restoreNode(nodeId);
      Files.delete(cluster.getDirectory().getLogFile(nodeId));
    }
    cluster.runCommand(0, "cluster start");
    for (int nodeId : RESTORED_NODE_IDS) {
      assertThat(waitForLogLine(cluster, nodeId, "the rows of shard 0"))
          .doesNotContain("replacing the rows");
    }
  }

  /** Returns the node's log once it contains {@code text}. */
  private static String waitForLogLine(TestCluster cluster, int nodeId, String text) {
    return Awaitility.await()
        .atMost(TestCluster.TIMEOUT)
        .until(
            () -> Files.readString(cluster.getDirectory().getLogFile(nodeId)),
            log -> log.contains(text));
  }

  private void backUpNode(int nodeId) {
    FileTrees.copyTree(
        ClusterDirectory.open(directory).resolveDataDirectory(nodeId), resolveBackup(nodeId));
  }

  private void restoreNode(int nodeId) {
    Path data = ClusterDirectory.open(directory).resolveDataDirectory(nodeId);
    for (String name : List.of("log", "rows", "state")) {
      FileTrees.deleteTree(data.resolve(name));
      FileTrees.copyTree(resolveBackup(nodeId).resolve(name), data.resolve(name));
    }
  }

  private Path resolveBackup(int nodeId) {
    return directory.resolve("backup-" + nodeId);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.1.0-mixed", "0.2.0-mixed"})
  void outdatedRowsFromBeforeTheUpgradeAreReplacedAndNeverServed(String archive)
      throws IOException {
    extractArchive(archive);
    LocalCluster.attach(directory).readdress(false);
    backUpNode(MIXED_NODE_ID);

    try (TestCluster cluster = TestCluster.start(directory)) {
      assertOutdatedRowsAreReplaced(cluster);

      cluster.nodes().killNode(MIXED_NODE_ID);
      restoreNode(MIXED_NODE_ID);
      Files.delete(cluster.getDirectory().getLogFile(MIXED_NODE_ID));
      cluster.runCommand(0, "cluster start");
      assertOutdatedRowsAreReplaced(cluster);
    }
  }

  private static void assertOutdatedRowsAreReplaced(TestCluster cluster) {
    assertThat(scanRows(cluster.createAppCaller(Site.A), "v1").values())
        .extracting(row -> row.at("/row/status").asText())
        .hasSize(240)
        .containsOnly("new");
    waitForLogLine(cluster, MIXED_NODE_ID, "replacing the rows of shard 0");
    waitForLogLine(cluster, MIXED_NODE_ID, "replacing the rows of shard 1");
  }

  @Test
  void discardIsRefusedWhileAnEarlierAmendmentHidesAWrittenValue() throws IOException {
    extractArchive("0.2.0");
    LocalCluster.attach(directory).readdress(false);

    try (TestCluster cluster = TestCluster.start(directory)) {
      assertThat(cluster.runCommand(1, "migrate discard --force").errors())
          .contains("outdated value", "unreadable-row");
      assertThatThrownBy(
              () ->
                  new OperatorClient(cluster.getDirectory())
                      .execute(new Command.Discard(true, null), TestCluster.TIMEOUT, _ -> {}))
          .hasMessageContainingAll("outdated value", "unreadable-row");
      assertThat(cluster.runCommand(0, "migrate rows --failed --table shipments").output())
          .contains("unreadable-row");

      HttpCaller app = cluster.createAppCaller(Site.A);
      app.writeRow("PUT", "unreadable-row", "v1", "{'weight':12}").assertOk();
      cluster.runCommand(0, "migrate discard --force");

      assertThat(Maps.transformValues(scanRows(app, "v1"), row -> row.at("/row/weight").asInt()))
          .isEqualTo(Map.of("readable-row", 750, "unreadable-row", 12));
    }
  }

  private static void assertCorrected(JsonNode released, JsonNode amended) {
    ObjectNode expected = released.get("row").deepCopy();
    if (expected.path("unit").asText().equals("#35")) {
      expected.put("street", expected.get("street").asText() + " #35").putNull("unit");
    }
    assertThat(amended.get("row")).isEqualTo(expected);
    assertThat(amended.get("version").asLong()).isGreaterThan(released.get("version").asLong());
  }

  private static Map<String, JsonNode> scanRows(HttpCaller app, String shape) {
    Map<String, JsonNode> rows = new TreeMap<>();
    String path = HttpCaller.ROWS_PATH + "?shape=" + shape;
    for (String cursor = ""; cursor != null; ) {
      JsonNode page = app.sendGet(cursor.isEmpty() ? path : path + "&cursor=" + cursor).assertOk();
      rows.putAll(indexByKey(page.get("rows")));
      cursor = page.get("next_cursor").textValue();
    }
    return rows;
  }

  private Map<String, JsonNode> readReleasedRows(String shape) throws IOException {
    return indexByKey(Json.MAPPER.readTree(directory.resolve("rows-" + shape + ".json").toFile()));
  }

  private static Map<String, JsonNode> indexByKey(JsonNode rows) {
    return Maps.uniqueIndex(rows, row -> row.get("key").asText());
  }

  private void extractArchive(String release) throws IOException {
    Path archiveFile = Path.of("src/test/resources/upgrade/cluster-" + release + ".zip");
    try (FileSystem archive = FileSystems.newFileSystem(archiveFile);
        Stream<Path> entries = Files.walk(archive.getPath("/"))) {
      for (Path entry : entries.filter(Files::isRegularFile).toList()) {
        Path file = directory.resolve(entry.toString().substring(1));
        Files.createDirectories(file.getParent());
        Files.copy(entry, file);
      }
    }
  }
}
