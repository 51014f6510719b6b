package io.twoshape.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.twoshape.checker.CheckOptions;
import io.twoshape.checker.HistoryChecker;
import io.twoshape.checker.history.Event;
import io.twoshape.checker.history.HistoryHeader;
import io.twoshape.checker.history.LostBranch;
import io.twoshape.checker.history.Outcome;
import io.twoshape.checker.report.CheckReport;
import io.twoshape.cli.Installation;
import io.twoshape.cli.support.AcknowledgedRows;
import io.twoshape.cli.support.HttpCaller;
import io.twoshape.cli.support.RecordedLoad;
import io.twoshape.cli.support.TestCluster;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.EpochSummary;
import io.twoshape.core.epoch.Phase;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.orchestrator.api.DecisionSite;
import io.twoshape.orchestrator.api.Status;
import io.twoshape.rpc.emulation.LinkConditions;
import io.twoshape.server.Json;
import io.twoshape.server.config.NodeEntry;
import io.twoshape.server.operator.NodeHttpClient;
import io.twoshape.server.operator.OperatorClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code cluster promote} on real processes, under a load whose history the checker judges. */
class PromotionIT {
  private static final Pattern SHARD_LINE =
      Pattern.compile("(?m)^\\d+ +(\\d+) +(\\d+) .*? {2,}(nothing.*|writes with.*)$");
  private static final Path PLAN = Installation.resolvePath("examples/split-address.yaml");

  @TempDir Path directory;
  private TestCluster cluster;
  private RecordedLoad load;

  @BeforeEach
  void startCluster() {
    cluster = TestCluster.start(directory);
  }

  @AfterEach
  void stopCluster() {
    if (load != null) {
      load.close();
    }
    cluster.close();
  }

  @Test
  void oldSiteReopensAfterTheLossOfTheNewOneInSiteCutoverAndAgainInContract() throws IOException {
    load = new RecordedLoad(directory, Site.B);
    runStep(Event.Step.Kind.ADVANCE, "migrate start " + PLAN);
    runStep(Event.Step.Kind.ADVANCE, "migrate advance --to site-cutover --allow-saturated");
    load.awaitWrites(Site.B);
    String promote = "cluster promote --lost-site b";
    assertThat(cluster.runCommand(1, promote + " --accept-loss --yes").errors())
        .contains("of site b still run");
    EpochSummary before = getEpoch();
    stopSiteAfterUnreplicatedWrites(Site.B);

    String preview = cluster.runCommand(0, promote + " --dry-run").output();
    assertThat(cluster.runCommand(1, promote + " --yes").errors()).contains("needs --accept-loss");
    assertThat(cluster.runCommand(1, promote + " --accept-loss").errors()).contains("pass --yes");
    assertThat(cluster.runCommand(0, promote + " --cancel").output()).contains("Resumed 0 shards");
    LostBranch branch = promote(Site.B, before);

    assertThat(parseShards(preview)).isEqualTo(branch.shards());
    assertThat(getEpoch().phase()).isEqualTo(Phase.SITE_CUTOVER);
    assertThat(cluster.runCommand(1, promote + " --accept-loss --yes").errors())
        .contains("needs no promotion");

    startSite(Site.B);
    cluster.waitUntil(
        status -> status.problems().stream().anyMatch(text -> text.startsWith("site b is fenced")));
    load.awaitWrites(Site.A);
    String exported = cluster.runCommand(0, "export --lost-site b --shape v1").output();

    runStep(Event.Step.Kind.ROLLBACK, "migrate rollback --to baseline --force");
    emptySite(Site.B);
    runStep(Event.Step.Kind.ADVANCE, "migrate start " + PLAN);
    runStep(Event.Step.Kind.ADVANCE, "migrate advance --to site-cutover --allow-saturated");
    load.awaitWrites(Site.B);

    load.switchToNewShape();
    runStep(Event.Step.Kind.ADVANCE, "migrate advance --to contract --force --yes");
    EpochSummary contracted = getEpoch();
    stopSiteAfterUnreplicatedWrites(Site.B);
    LostBranch contractBranch = promote(Site.B, contracted);
    assertThat(getEpoch().phase()).isEqualTo(Phase.CONTRACT);
    assertThat(cluster.runCommand(2, "export --shape v1").errors()).contains("v1 is not readable");

    List<Event> history = load.finishHistory();
    assertThat(checkHistory(branch.removeFrom(history)).isPassed())
        .as("without the losses named in contract")
        .isFalse();
    List<Event> events = contractBranch.removeFrom(history);
    assertThat(branch.listLostWrites(events)).isNotEmpty();
    assertExportHasLostWrites(exported, branch.listLostWrites(events), branch.removeFrom(events));
    assertThat(checkHistory(events).isPassed()).as("without the named losses").isFalse();
    assertThat(checkHistory(branch.removeFrom(events)).violations()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"expand", "dual-shape", "backfill"})
  void newSiteOpensAfterTheLossOfTheOldOneAndFinishesTheMigration(String phase) throws IOException {
    load = new RecordedLoad(directory, Site.B);
    runStep(Event.Step.Kind.ADVANCE, "migrate start " + PLAN);
    runStep(Event.Step.Kind.ADVANCE, "migrate advance --to " + phase);
    cluster.waitUntil(status -> status.work().copy().state() == Status.Progress.State.DONE);
    load.awaitWrites(Site.A);
    EpochSummary before = getEpoch();
    stopSite(Site.A);
    LostBranch branch = promote(Site.A, before);

    // The lost site has a control majority, and cannot hear of the promotion yet.
    setLinkCut(true);
    startSite(Site.A);
    HttpCaller deposed = cluster.createAppCaller(Site.A);
    Awaitility.await()
        .atMost(TestCluster.TIMEOUT)
        .until(() -> readUnreadyReason(deposed).contains("may have been promoted"));
    setLinkCut(false);
    Awaitility.await()
        .atMost(TestCluster.TIMEOUT)
        .until(() -> readUnreadyReason(deposed).contains("is fenced"));
    load.awaitWrites(Site.B);

    assertThat(checkHistory(branch.removeFrom(load.finishHistory())).violations()).isEmpty();
    cluster.runCommand(0, "migrate advance --to contract --force --yes");
    assertThat(cluster.createAppCaller(Site.B).readRow("key-1", "v2").get("city").asText())
        .isEqualTo("Portland");
  }

  @Test
  void targetOpensAfterTheLossOfASealedSource() throws IOException {
    load = new RecordedLoad(directory, Site.B);
    runStep(Event.Step.Kind.ADVANCE, "migrate start " + PLAN);
    runStep(Event.Step.Kind.ADVANCE, "migrate advance --to read-flip");
    EpochSummary before = getEpoch();
    // The seal then lasts for several round trips of this length.
    cluster.nodes().setLinkConditions(new LinkConditions(200_000, 0, 0, List.of()));
    var advance =
        new Command.Advance(Phase.SITE_CUTOVER, true, true, false)
            .withDecisionSite(DecisionSite.SOURCE);
    var request = OperatorClient.createRequest(advance, before.number(), Duration.ZERO, null);
    NodeEntry leader =
        cluster
            .getDirectory()
            .getConfig()
            .getNode(new OperatorClient(cluster.getDirectory()).getLeaderId());
    var _ =
        new NodeHttpClient(cluster.getDirectory())
            .sendRequest(leader, "POST", "/v1/commands", request, Object.class);
    HttpCaller target = cluster.createAppCaller(Site.B);
    Awaitility.await()
        .atMost(TestCluster.TIMEOUT)
        .pollInterval(Duration.ofMillis(5))
        .until(() -> target.sendGet("/v1/epoch").body().get("epoch").asLong() > before.number());
    stopSite(Site.A);

    LostBranch branch = promote(Site.A, before);

    assertThat(checkHistory(branch.removeFrom(load.finishHistory())).violations()).isEmpty();
    cluster.runCommand(0, "migrate rollback --to baseline --force");
    assertThat(getEpoch().primarySite()).isEqualTo(Site.B);
  }

  @Test
  void restartedPrimaryServesOnTheWordOfTheOperator() {
    cluster.runCommand(0, "migrate start " + PLAN);
    AcknowledgedRows rows = new AcknowledgedRows(cluster.createAppCaller(Site.A));
    rows.insertRows(5);
    List.of(Site.values()).forEach(this::stopSite);
    startSite(Site.A);
    cluster.waitUntil(
        status ->
            status.problems().stream().anyMatch(text -> text.contains("confirm-primary --site a")));

    cluster.runCommand(0, "cluster confirm-primary --site a --yes");

    rows.insertRows(5);
    rows.assertReadable("v2");
  }

  /** Returns the losses that the command has printed. */
  private LostBranch promote(Site lostSite, EpochSummary before) {
    long sentMicros = load.getTimeMicros();
    String output =
        cluster
            .runCommand(0, "cluster promote --accept-loss --yes --lost-site " + lostSite)
            .output();
    Epoch promoted = new OperatorClient(cluster.getDirectory()).getEpochRecord();
    load.addEvent(
        new Event.Step(
            Event.Step.Kind.OTHER,
            sentMicros,
            load.getTimeMicros(),
            true,
            before,
            promoted.summarize()));
    load.awaitWrites(lostSite.getOther());
    return new LostBranch(
        lostSite, before.number(), promoted, parseShards(output), load::computeShard, sentMicros);
  }

  private static List<LostBranch.SurvivingShard> parseShards(String output) {
    List<LostBranch.SurvivingShard> shards =
        SHARD_LINE
            .matcher(output)
            .results()
            .map(
                line ->
                    new LostBranch.SurvivingShard(
                        Long.parseLong(line.group(1)),
                        Long.parseLong(line.group(2)),
                        !line.group(3).equals("nothing")))
            .toList();
    assertThat(shards).as(output).hasSize(TestCluster.SHARD_COUNT);
    return shards;
  }

  /** A write that was still unanswered at the loss may be a row's last one. */
  private static void assertExportHasLostWrites(
      String exported, List<Event.Write> lostWrites, List<Event> surviving) throws IOException {
    Set<Object> permitted = new HashSet<>();
    Map<String, Event.Write> lastLostByKey = new HashMap<>();
    lostWrites.stream()
        .sorted(
            Comparator.comparingLong(write -> ((Outcome.Acknowledged) write.outcome()).version()))
        .forEach(write -> lastLostByKey.put(write.mutation().key(), write));
    lastLostByKey
        .values()
        .forEach(write -> permitted.add(write.mutation().columns().get("status")));
    for (Event event : surviving) {
      if (event instanceof Event.Write write && write.outcome() instanceof Outcome.Unanswered) {
        permitted.add(write.mutation().columns().get("status"));
      }
    }
    Map<String, Object> statusesByKey = new HashMap<>();
    for (String line : exported.lines().toList()) {
      JsonNode row = Json.MAPPER.readTree(line);
      statusesByKey.put(row.elements().next().asText(), row.get("status").asText());
    }
    assertThat(statusesByKey.keySet()).containsAll(lastLostByKey.keySet());
    assertThat(statusesByKey.values()).isSubsetOf(permitted);
  }

  private static CheckReport checkHistory(List<Event> events) throws IOException {
    HistoryHeader header =
        new HistoryHeader(
            Files.readString(Installation.resolvePath("examples/shipments.yaml")),
            List.of(Files.readString(PLAN)),
            0);
    CheckReport report =
        HistoryChecker.checkEvents(
            header, events, CheckOptions.DEFAULT.withPauseLimit(Duration.ofDays(1)));
    assertThat(report.undecidedReasons()).isEmpty();
    return report;
  }

  private void runStep(Event.Step.Kind kind, String command) {
    EpochSummary before = getEpoch();
    long sentMicros = load.getTimeMicros();
    cluster.runCommand(0, command);
    load.addEvent(
        new Event.Step(kind, sentMicros, load.getTimeMicros(), false, before, getEpoch()));
  }

  private EpochSummary getEpoch() {
    return new OperatorClient(cluster.getDirectory()).getEpochRecord().summarize();
  }

  private List<Integer> listNodeIds(Site site) {
    return cluster.getDirectory().getConfig().nodes().stream()
        .filter(node -> node.site() == site)
        .map(NodeEntry::id)
        .toList();
  }

  private void setLinkCut(boolean cut) {
    cluster
        .nodes()
        .setLinkConditions(
            cut
                ? new LinkConditions(
                    0, 0, 0, LinkConditions.Cut.between(listNodeIds(Site.A), listNodeIds(Site.B)))
                : LinkConditions.NONE);
  }

  private void stopSite(Site site) {
    listNodeIds(site).forEach(cluster.nodes()::killNode);
  }

  private void stopSiteAfterUnreplicatedWrites(Site site) {
    setLinkCut(true);
    load.awaitWrites(site);
    stopSite(site);
    setLinkCut(false);
  }

  private void startSite(Site site) {
    listNodeIds(site).forEach(cluster.nodes()::startNode);
    listNodeIds(site).forEach(cluster.nodes()::awaitListening);
  }

  private void emptySite(Site site) throws IOException {
    List<Integer> nodeIds = cluster.getStoreIds(site);
    nodeIds.forEach(cluster.nodes()::killNode);
    for (int nodeId : nodeIds) {
      Files.move(
          cluster.getDirectory().resolveDataDirectory(nodeId), directory.resolve("lost-" + nodeId));
    }
    nodeIds.forEach(cluster.nodes()::startNode);
  }

  private static String readUnreadyReason(HttpCaller caller) {
    return caller.sendGet("/readyz").body().toString();
  }
}
