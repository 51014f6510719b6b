package io.twoshape.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.twoshape.cli.Installation;
import io.twoshape.cli.support.CommandRun;
import io.twoshape.cli.support.HttpCaller;
import io.twoshape.cli.support.TestCluster;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.rpc.emulation.LinkConditions;
import io.twoshape.server.Json;
import io.twoshape.server.config.NodeEntry;
import io.twoshape.server.disk.UncheckedIo;
import io.twoshape.simruntime.StoredText;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class MigrationIT {
  private static final Path PLAN = Installation.resolvePath("examples/split-address.yaml");
  private static final String START = "migrate start " + PLAN;

  // No structured column holds this text: it spans the street and the city.
  private static final String OLD_COLUMN_TEXT = "Quarrystone Ave, Portland";
  private static final String ADDRESS = "410 " + OLD_COLUMN_TEXT + ", OR 97205";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private TestCluster cluster;
  private final Map<String, String> expectedStreets = new LinkedHashMap<>();

  @BeforeEach
  void startCluster() {
    cluster = TestCluster.start(directory);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void rowsOfEitherShapeReadBackInBothThroughEveryPhaseAndRollback() {
    writeRows(Phase.BASELINE);
    cluster.runCommand(0, START);
    checkPhase(Phase.EXPAND);
    for (Phase phase :
        List.of(Phase.DUAL_SHAPE, Phase.BACKFILL, Phase.READ_FLIP, Phase.SITE_CUTOVER)) {
      cluster.runCommand(0, "migrate advance");
      checkPhase(phase);
    }
    for (Phase phase :
        List.of(Phase.READ_FLIP, Phase.BACKFILL, Phase.DUAL_SHAPE, Phase.EXPAND, Phase.BASELINE)) {
      cluster.runCommand(0, "migrate rollback --force");
      checkPhase(phase);
    }
    assertThat(cluster.runCommand(0, "migrate status").output()).contains("Rolled back");
    cluster.runCommand(0, START);
    cluster.runCommand(0, "migrate advance --to site-cutover --decide-at source");
    checkPhase(Phase.SITE_CUTOVER);
    cluster.runCommand(0, "migrate rollback --decide-at target");
    assertThat(cluster.runCommand(0, "migrate history --json").output())
        .containsSubsequence(
            "--decide-at source",
            "\"decided_at\" : \"source\"",
            "--decide-at target",
            "\"decided_at\" : \"target\"",
            "last-shard-opened");
  }

  @Test
  void contractPurgesTheOldColumnAndDetachFreesSiteA() throws Exception {
    HttpCaller app = cluster.createAppCaller(Site.B);
    for (int i = 0; i < 20; i++) {
      app.writeRow("PUT", "row-" + i, "v1", "{'address':'" + ADDRESS + "'}").assertOk();
    }
    app.writeRow("PUT", "unparsed", "v1", "{'address':'behind the Quarrystone barn'}").assertOk();
    String stragglerPath = HttpCaller.formatWritePath("row-0", "v1", app.readEpoch("row-0"));
    String[] retryHeader = {"Idempotency-Key", app.generateIdempotencyKey()};
    JsonNode firstAnswer =
        app.writeRow("PUT", "retried", "v1", "{'id':'retried'}", retryHeader).assertOk();
    String history = cluster.runCommand(0, "migrate history").output();
    assertThat(cluster.runCommand(0, "plan check " + PLAN).output()).contains("Left unparsed: 1 ");
    assertThat(cluster.runCommand(0, "migrate history").output()).isEqualTo(history);
    cluster.runCommand(0, START);
    cluster.runCommand(0, "migrate advance --to site-cutover");
    assertThat(listRows("--unparsed")).containsOnlyKeys("unparsed");
    assertThat(cluster.runCommand(1, "migrate advance").errors())
        .contains("columns at both sites: address", "1 at the last verification", "--yes");
    assertThat(cluster.getStatus().phase()).isEqualTo(Phase.SITE_CUTOVER);

    // The end of the purge is an epoch, which could make the next write stale.
    cluster.runCommand(0, "migrate pause");
    cluster.runCommand(0, "migrate advance --yes");
    app.sendRequest("PUT", stragglerPath, "{'address':'late'}").assertError(409, "STALE_EPOCH");
    app.writeRow("PUT", "row-0", "v1", "{'address':'late'}").assertError(410, "SHAPE_RETIRED");
    app.sendGet(HttpCaller.ROWS_PATH + "/row-0?shape=v1").assertError(410, "SHAPE_RETIRED");
    assertThat(app.writeRow("PUT", "retried", "v1", "{'id':'retried'}", retryHeader).assertOk())
        .isEqualTo(firstAnswer);
    cluster.runCommand(0, "migrate resume");
    cluster.waitUntil(status -> status.migration().finished());
    for (NodeEntry node : cluster.getDirectory().getConfig().selectNodes(NodeInfo.Role.STORE)) {
      Awaitility.await()
          .atMost(TestCluster.TIMEOUT)
          .ignoreExceptions()
          .untilAsserted(
              () ->
                  assertThat(readDataFiles(node.id()))
                      .anyMatch(file -> StoredText.contains(file, "410 Quarrystone Ave"))
                      .noneMatch(file -> StoredText.contains(file, OLD_COLUMN_TEXT)));
    }

    Path nextPlan =
        Files.writeString(
            directory.resolve("next.yaml"),
            "{name: next, table: shipments, from: v2, to: v3, operations: [drop_column: {column: status}]}");
    assertThat(cluster.runCommand(0, "plan check " + nextPlan).output())
        .contains("Left unparsed: 0 ");

    cluster.runCommand(0, "migrate detach");
    List<NodeEntry> nodes = cluster.getDirectory().getConfig().nodes();
    nodes.stream()
        .filter(node -> node.site() == Site.A)
        .forEach(node -> cluster.nodes().killNode(node.id()));
    app.writeRow("PATCH", "row-0", "v2", "{'unit':'Apt 2'}").assertOk();
    assertThat(app.readRow("row-0", "v2").get("city").asText()).isEqualTo("Portland");
    assertThat(app.readRow("unparsed", "v2").get("address_unparsed").asText())
        .isEqualTo("behind the Quarrystone barn");
    assertThat(cluster.runCommand(0, "migrate history").output()).contains("contract", "detach");
    for (NodeEntry node : nodes) {
      assertThat(cluster.getDirectory().getLogFile(node.id()))
          .content()
          .contains("listens on")
          .doesNotContain("Quarrystone", "ERROR");
    }
  }

  @Test
  void keyedRetryGetsItsAnswerAfterItsShapeNameIsReused() throws Exception {
    HttpCaller app = cluster.createAppCaller(Site.A);
    String plan =
        "{name: rename, table: shipments, from: v1, to: v2, operations: [rename_column: {from: notes, to: %s}]}";
    Path planFile = directory.resolve("rename.yaml");
    String[] keyHeader = {"Idempotency-Key", app.generateIdempotencyKey()};
    cluster.runCommand(0, "migrate start " + Files.writeString(planFile, plan.formatted("remrak")));
    cluster.runCommand(0, "migrate advance");
    JsonNode firstAnswer = app.writeRow("PUT", "k", "v2", "{'remrak':'x'}", keyHeader).assertOk();

    cluster.runCommand(0, "migrate rollback --to baseline --force");
    cluster.runCommand(0, "migrate start " + Files.writeString(planFile, plan.formatted("remark")));
    cluster.runCommand(0, "migrate advance");
    assertThat(app.writeRow("PUT", "k", "v2", "{'remrak':'x'}", keyHeader).assertOk())
        .isEqualTo(firstAnswer);
    assertThat(
            app.writeRow("PUT", "k", "v2", "{'remrak':'y'}", keyHeader)
                .assertError(400, "BAD_REQUEST"))
        .contains("remrak");
    assertThat(app.readRow("k", "v2").get("remark").asText()).isEqualTo("x");
  }

  @Test
  void dryRunTimeoutAndIllegalCommandsChangeNoEpoch() {
    HttpCaller app = cluster.createAppCaller(Site.A);
    cluster.runCommand(1, "migrate advance");
    cluster.runCommand(0, START);
    app.writeRow("PUT", "one", "v1", "{'status':'new'}", "Twoshape-Client", "billing-7").assertOk();
    cluster.runCommand(0, "migrate pause");
    cluster.runCommand(0, "migrate throttle 500");
    cluster.runCommand(2, "migrate prioritize cost");
    cluster.runCommand(0, "migrate prioritize speed");
    cluster.runCommand(0, "migrate advance --to backfill");
    long epoch = cluster.getStatus().epoch();

    assertThat(cluster.runCommand(0, "migrate advance --to contract --dry-run").output())
        .contains("CLOSED", "read-flip", "contract");
    // The command suspends the pause, but no backfill runs without the standby.
    var cut = LinkConditions.Cut.between(cluster.getStoreIds(Site.A), cluster.getStoreIds(Site.B));
    cluster.nodes().setLinkConditions(new LinkConditions(0, 0, 0, cut));
    assertThat(cluster.runCommand(1, "migrate advance --timeout 1s").errors())
        .contains("timed out in phase backfill");
    cluster.nodes().setLinkConditions(LinkConditions.NONE);
    cluster.runCommand(1, "migrate detach");
    cluster.runCommand(1, "migrate discard --force");
    cluster.runCommand(2, "migrate advance --to nowhere");
    assertThat(cluster.runCommand(0, "migrate status").output())
        .contains("paused", "500 rows/s", "speed");
    var clients = cluster.runCommand(0, "migrate clients --shape v1");
    assertThat(clients.output()).contains("billing-7");
    assertThat(clients.errors()).contains("lower bounds");

    cluster.runCommand(0, "migrate resume");
    cluster.waitUntil(status -> status.blocker().isEmpty());
    cluster.runCommand(0, "migrate verify");
    assertThat(cluster.getStatus().epoch()).isEqualTo(epoch);
  }

  @Test
  void concurrentKilledAndDisconnectedCommandsTakeNoUnreportedStep() throws Exception {
    cluster.runCommand(0, START);
    cluster.runCommand(0, "migrate advance --to read-flip");
    List<Integer> exitStatuses = new ArrayList<>();
    for (Process rollback :
        List.of(startCommand("migrate rollback"), startCommand("migrate rollback"))) {
      exitStatuses.add(rollback.waitFor());
    }
    assertThat(exitStatuses).containsExactlyInAnyOrder(0, 1);
    assertThat(cluster.getStatus().phase()).isEqualTo(Phase.BACKFILL);

    cluster.getStoreIds(Site.B).forEach(cluster.getFaults()::freezeNode);
    Process cutover = startCommand("migrate advance --to site-cutover --timeout 15s");
    cluster.waitUntil(status -> !status.goal().isEmpty());
    List<Integer> controlIds =
        cluster.getDirectory().getConfig().listBootstrapIds(NodeInfo.Role.CONTROL, Site.A);
    controlIds.forEach(cluster.nodes()::killNode);
    cluster.getStoreIds(Site.B).forEach(cluster.getFaults()::resumeNode);
    assertThat(cutover.errorReader(StandardCharsets.UTF_8).readAllAsString())
        .contains("unknown outcome", "migrate cancel --request");
    assertThat(cutover.waitFor()).isEqualTo(1);
    controlIds.forEach(cluster.nodes()::startNode);
    cluster.waitUntil(status -> status.goal().isEmpty());
    assertThat(cluster.getStatus().primarySite()).isEqualTo(Site.A);

    HttpCaller app = cluster.createAppCaller(Site.A);
    app.sendGet(HttpCaller.ROWS_PATH + "/polled?shape=v1").assertError(404, "NOT_FOUND");
    Process contract = startCommand("migrate advance --to contract --yes");
    cluster.waitUntil(
        status -> {
          app.sendGet(HttpCaller.ROWS_PATH + "/polled?shape=v1");
          return status.blocker().contains("it was used by http:127.0.0.1");
        });
    contract.destroyForcibly().waitFor();
    cluster.waitUntil(status -> status.goal().isEmpty() && status.blocker().isEmpty());
    assertThat(cluster.getStatus().phase()).isEqualTo(Phase.SITE_CUTOVER);
  }

  @Test
  void confirmationsNameOnlyTheShapeThatIsDeleted() throws IOException {
    Path examples = Installation.resolvePath("examples");
    cluster.runCommand(0, "table create " + examples.resolve("customers.yaml"));
    String startSiteMove =
        "migrate start "
            + Files.writeString(
                directory.resolve("move.yaml"),
                "{name: move, table: customers, from: v1, target_site: b}");
    cluster.runCommand(0, startSiteMove);
    cluster.runCommand(0, "migrate rollback");
    assertThat(cluster.getStatus().migration()).isNull();
    assertThat(cluster.runCommand(1, "migrate discard").errors())
        .contains("no rolled-back migration");
    cluster.runCommand(0, "migrate start --dry-run " + examples.resolve("customers-v2.yaml"));

    cluster.runCommand(0, START);
    cluster.runCommand(0, "migrate rollback");
    cluster.runCommand(0, "migrate discard --force");
    assertThat(cluster.getStatus().migration()).isNull();

    cluster.runCommand(0, START);
    cluster.runCommand(0, "migrate rollback");
    cluster.runCommand(0, startSiteMove);
    assertThat(cluster.runCommand(0, "migrate advance --to contract --yes").errors())
        .contains("cannot be rolled back")
        .doesNotContain("retires");
    cluster.waitUntil(status -> status.migration().finished());
    assertThat(cluster.runCommand(1, "migrate discard").errors())
        .contains("discard shape v2 of table shipments", "--yes");
  }

  private Process startCommand(String arguments) throws IOException {
    return new ProcessBuilder(CommandRun.createCommandLine(directory, arguments)).start();
  }

  @Test
  void failedAndLossyRowsAreListedAndOnlyAcceptLossContracts() throws IOException {
    HttpCaller app = cluster.createAppCaller(Site.A);
    Map.of("exact", "420", "padded", "00420", "bad-1", "n/a", "bad-2", "none")
        .forEach(
            (key, code) -> app.writeRow("PUT", key, "v1", "{'status':'" + code + "'}").assertOk());
    Path plan =
        Files.writeString(
            directory.resolve("integer.yaml"),
            """
            {name: integer, table: shipments, from: v1, to: v2, operations: [transform: {
              columns: [status], into: [{name: status, type: integer}],
              up: {status: int(status)}, down: {status: string(status)}}]}
            """);
    assertThat(cluster.runCommand(1, "plan check " + plan).output())
        .contains("Lossy: 1 ", "Failed: 2 ", "--accept-loss");
    cluster.runCommand(1, "migrate rows --lossy");
    cluster.runCommand(0, "migrate start " + plan);
    cluster.runCommand(2, "migrate rows");
    cluster.runCommand(2, "migrate rows --lossy --failed");

    assertThat(cluster.runCommand(1, "migrate advance --to read-flip").errors())
        .contains("2 rows", "bad-1", "bad-2");
    assertThat(listRows("--failed")).containsOnlyKeys("bad-1", "bad-2");
    app.writeRow("PUT", "bad-1", "v1", "{'status':'1'}").assertOk();
    assertThat(cluster.runCommand(1, "migrate verify").errors()).contains("1 row (bad-2)");
    app.writeRow("PUT", "bad-2", "v1", "{'status':'2'}").assertOk();
    assertThat(cluster.runCommand(0, "migrate verify").output()).contains("skipped site b");

    app.writeRow("PUT", "late", "v1", "{'status':'007'}").assertOk();
    assertThat(cluster.runCommand(1, "migrate advance --to contract --force").errors())
        .contains("lossless: 2 rows");
    assertThat(listRows("--lossy"))
        .containsOnlyKeys("padded", "late")
        .extractingByKey("late")
        .asString()
        .contains("007");
    assertThat(cluster.runCommand(0, "migrate status").output()).containsPattern("Lossy +2 rows");
    cluster.runCommand(0, "migrate advance --force --accept-loss");
    assertThat(cluster.getStatus().phase()).isEqualTo(Phase.CONTRACT);
  }

  /** Returns the reasons that {@code migrate rows} prints, by key. */
  private Map<String, String> listRows(String option) {
    return cluster
        .runCommand(0, "migrate rows " + option)
        .output()
        .lines()
        .map(line -> UncheckedIo.call(() -> Json.MAPPER.readTree(line)))
        .collect(
            Collectors.toMap(row -> row.get("key").asText(), row -> row.get("reason").asText()));
  }

  private void checkPhase(Phase phase) {
    JsonNode status =
        UncheckedIo.call(
            () -> Json.MAPPER.readTree(cluster.runCommand(0, "migrate status --json").output()));
    assertThat(status.get("phase").asText()).isEqualTo(phase.toString());
    assertThat(status.get("primary_site").asText())
        .isEqualTo(phase == Phase.SITE_CUTOVER ? "b" : "a");
    writeRows(phase);
    for (Site site : Site.values()) {
      HttpCaller app = cluster.createAppCaller(site);
      expectedStreets.forEach(
          (key, street) -> {
            assertThat(app.readRow(key, "v1").get("address").asText())
                .isEqualTo(street + ", Portland, OR 97205");
            assertThat(app.readRow(key, "v2").get("street").asText()).isEqualTo(street);
          });
      assertThat(
              app.sendGet(HttpCaller.ROWS_PATH + "/old-1?shape=default")
                  .assertOk()
                  .get("shape")
                  .asText())
          .isEqualTo(phase.compareTo(Phase.READ_FLIP) >= 0 ? "v2" : "v1");
    }
  }

  private void writeRows(Phase phase) {
    int number = expectedStreets.size() + 1;
    String street = number + " Alder St";
    cluster
        .createAppCaller(Site.A)
        .writeRow("PUT", "old-" + number, "v1", "{'address':'" + street + ", Portland, OR 97205'}")
        .assertOk();
    expectedStreets.put("old-" + number, street);
    HttpCaller.Reply reply =
        cluster
            .createAppCaller(Site.B)
            .writeRow(
                "PUT",
                "new-" + number,
                "v2",
                "{'street':'"
                    + street
                    + "','city':'Portland','region':'OR','postal_code':'97205'}");
    if (phase.compareTo(Phase.DUAL_SHAPE) >= 0) {
      reply.assertOk();
      expectedStreets.put("new-" + number, street);
    } else {
      assertThat(reply.status()).isEqualTo(number == 1 ? 400 : 410);
    }
  }

  /** Returns the bytes of every file of a node. */
  private List<byte[]> readDataFiles(int nodeId) throws IOException {
    List<byte[]> contents = new ArrayList<>();
    try (Stream<Path> files = Files.walk(cluster.getDirectory().resolveDataDirectory(nodeId))) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        contents.add(Files.readAllBytes(file));
      }
    }
    return contents;
  }
}
