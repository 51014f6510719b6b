package io.twoshape.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import io.twoshape.cli.Installation;
import io.twoshape.cli.support.AcknowledgedRows;
import io.twoshape.cli.support.CommandRun;
import io.twoshape.cli.support.HttpCaller;
import io.twoshape.cli.support.TestCluster;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.runtime.Peer;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.orchestrator.api.Status;
import io.twoshape.rpc.emulation.LinkConditions;
import io.twoshape.server.Json;
import io.twoshape.server.config.ClusterConfig;
import io.twoshape.server.config.NodeEntry;
import io.twoshape.server.operator.ControlRecovery;
import io.twoshape.server.operator.NodeHttpClient;
import io.twoshape.server.operator.OperatorClient;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class NodeFailureIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private TestCluster cluster;
  private HttpCaller app;
  private AcknowledgedRows rows;

  @BeforeEach
  void startCluster() {
    cluster = TestCluster.start(directory);
    app = cluster.createAppCaller(Site.B);
    rows = new AcknowledgedRows(app);
    rows.insertRows(200);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void migrationFinishesAfterItsLeadersAreKilledAndTheClusterRestarts() {
    cluster.runCommand(
        0, "migrate start " + Installation.resolvePath("examples/split-address.yaml"));
    rows.runUnderLoad(
        () -> {
          cluster.runCommand(0, "migrate throttle 4");
          cluster.runCommand(0, "migrate advance --to backfill");
          var advance =
              CompletableFuture.runAsync(
                  () -> cluster.runCommand(0, "migrate advance --to site-cutover"),
                  Thread::startVirtualThread);
          cluster.waitUntil(status -> !status.goal().isEmpty());
          Status before = cluster.getStatus();
          assertThat(before.work().backfill().state()).isEqualTo(Status.Progress.State.RUNNING);
          cluster.nodes().killNode(before.shards().getFirst().status().leaderId());
          cluster.nodes().killNode(before.controlLeaderId());
          assertThat(cluster.getStatus().work().rowsPerSecondMax()).isEqualTo(4);
          cluster.runCommand(0, "migrate throttle 0");
          advance.join();
        });
    cluster.runCommand(0, "cluster stop");
    assertThat(cluster.runCommand(1, "migrate status").errors()).contains("cluster start");
    cluster.nodes().startStoppedNodes();
    cluster.runCommand(0, "migrate advance --force");
    cluster.waitUntil(status -> status.migration().finished());
    rows.assertReadable("v2");
  }

  @Test
  void aBackfillWithoutWritesResumesFromItsCursorAfterARestart() {
    cluster.runCommand(
        0, "migrate start " + Installation.resolvePath("examples/split-address.yaml"));
    cluster.runCommand(0, "migrate throttle 8");
    cluster.runCommand(0, "migrate advance --to backfill");
    cluster.waitUntil(status -> status.work().backfill().completedCount() >= 100);
    cluster.runCommand(0, "migrate pause");

    cluster.nodes().stop();
    cluster.nodes().startStoppedNodes();
    cluster.waitUntil(status -> status.work().backfill().completedCount() > 0);
    cluster.runCommand(0, "migrate throttle 0");
    cluster.runCommand(0, "migrate resume");

    cluster.waitUntil(status -> status.work().backfill().state() == Status.Progress.State.DONE);
    assertThat(cluster.getStatus().work().backfill().completedCount())
        .as("rows scanned up to the checkpoint, plus those since the restart")
        .isEqualTo(200);
    rows.assertReadable("v2");
  }

  @Test
  void commandsReachTheSuccessorOfAFrozenControlLeader() {
    OperatorClient operator = new OperatorClient(cluster.getDirectory());
    int frozenId = operator.getLeaderId();
    cluster.getFaults().freezeNode(frozenId);
    operator.execute(new Command.Throttle(7), TestCluster.TIMEOUT, _ -> {});
    assertThat(operator.getLeaderId()).isNotEqualTo(frozenId);
    cluster.runCommand(0, "migrate throttle 9");
    cluster.getFaults().resumeNode(frozenId);
    cluster.nodes().awaitReady(TestCluster.TIMEOUT);
    assertThat(operator.getStatus().work().rowsPerSecondMax()).isEqualTo(9);
    assertThat(operator.getStatusSummary().work().rowsPerSecondMax()).isEqualTo(9);
  }

  @Test
  void emptyAndOldDisksCatchUpAndThenFormAQuorum() {
    List<Integer> storeIds = cluster.getStoreIds(Site.A);
    cluster.getFaults().saveDisk(storeIds.get(0));
    rows.insertRows(50);
    rows.runUnderLoad(
        () -> {
          cluster.getFaults().restoreDisk(storeIds.get(0));
          cluster.nodes().startStoppedNodes();
          cluster.getFaults().wipeDisk(storeIds.get(1));
          cluster.nodes().startStoppedNodes();
          cluster.nodes().killNode(storeIds.get(2));
        });
    rows.assertReadable("v1");
  }

  @Test
  void shardAndControlLogResumeWithOneDeadAndOneRestartedReplica() {
    List<Integer> controlIds =
        cluster.getDirectory().getConfig().selectNodes(NodeInfo.Role.CONTROL).stream()
            .filter(node -> node.site() == Site.A)
            .map(NodeEntry::id)
            .toList();
    for (List<Integer> nodeIds : List.of(controlIds, cluster.getStoreIds(Site.A))) {
      cluster.nodes().killNode(nodeIds.get(0));
      cluster.runCommand(0, "node stop --id " + nodeIds.get(1));
      cluster.nodes().startNode(nodeIds.get(1));
    }

    cluster.runCommand(0, "migrate throttle 7");
    rows.insertRows(20);
    rows.assertReadable("v1");
  }

  @Test
  void oldDiskInTheSameBootWaitsForADeadReplica() {
    List<Integer> storeIds = cluster.getStoreIds(Site.A);
    cluster.getFaults().saveDisk(storeIds.get(1));
    cluster.nodes().stopNode(storeIds.get(2));
    rows.insertRows(20);
    cluster.nodes().killNode(storeIds.get(0));
    cluster.getFaults().restoreDisk(storeIds.get(1));
    storeIds.subList(1, 3).forEach(cluster.nodes()::startNode);

    cluster.waitUntil(status -> status.problems().toString().contains("trust-disk"));
    app.sendGet(HttpCaller.ROWS_PATH + "/row-0?shape=default").assertError(503, "UNAVAILABLE");
    cluster.nodes().startStoppedNodes();
    rows.assertReadable("v1");
  }

  @Test
  void trustDiskResumesAShardWithOneDeadAndOneRebootedReplica() {
    List<Integer> storeIds = cluster.getStoreIds(Site.A);
    cluster.nodes().killNode(storeIds.get(0));
    cluster.getFaults().restartNode(storeIds.get(1));
    cluster.waitUntil(status -> status.problems().toString().contains("trust-disk"));
    cluster
        .createCaller(storeIds.get(1), Peer.Role.APP)
        .sendGet("/readyz")
        .assertError(503, "UNAVAILABLE");
    HttpCaller.Reply refused = app.sendGet(HttpCaller.ROWS_PATH + "/row-0?shape=default");
    refused.assertError(503, "UNAVAILABLE");
    assertThat(refused.headers().firstValue("Retry-After")).isPresent();

    cluster.runCommand(0, "node trust-disk --id " + storeIds.get(1));
    rows.insertRows(20);
    rows.assertReadable("v1");
  }

  @Test
  void controlLogIsRecoveredAfterTheLossOfAStandbyThatHoldsTheVoters() {
    cluster.runCommand(
        0, "migrate start " + Installation.resolvePath("examples/split-address.yaml"));
    cluster.runCommand(0, "migrate advance --to site-cutover --allow-saturated");
    ClusterConfig config = cluster.getDirectory().getConfig();
    List<Integer> survivorIds =
        config.selectNodes(NodeInfo.Role.CONTROL).stream()
            .filter(node -> node.site() == Site.A)
            .map(NodeEntry::id)
            .toList();
    List<Long> terms = readShardTerms(Site.A);
    // Without a control quorum at site a, the voters stay at site b after the rollback.
    survivorIds.subList(0, 2).forEach(cluster.nodes()::killNode);
    cluster.runCommand(0, "migrate rollback --allow-saturated");
    String recover = "cluster recover-control --lost-site b";
    assertThat(cluster.runCommand(1, recover).errors()).contains("of site b still run");
    assertThatThrownBy(
            () ->
                new NodeHttpClient(cluster.getDirectory())
                    .sendRequest(
                        config.getNode(survivorIds.getLast()),
                        "POST",
                        ControlRecovery.PATH,
                        Map.of("lost_site", "b"),
                        Object.class))
        .hasMessageContaining("of site b still run");

    config.nodes().stream()
        .filter(node -> node.site() == Site.B)
        .forEach(node -> cluster.nodes().killNode(node.id()));
    assertThat(cluster.runCommand(1, recover).errors()).contains("only 1 of the 3 control nodes");
    survivorIds.subList(0, 2).forEach(cluster.nodes()::startNode);
    survivorIds.forEach(cluster.nodes()::awaitListening);
    assertThat(cluster.runCommand(1, recover).errors()).contains("pass --yes");
    cluster.runCommand(0, recover + " --yes");

    assertThat(cluster.runCommand(1, recover).errors()).contains("needs no recovery");
    CommandRun detach =
        CommandRun.runTwoshape(cluster.getDirectory().getPath(), "migrate detach --yes");
    if (detach.exitStatus() != 0) {
      // Only a leader that was elected too late to reach site b justifies a refusal.
      assertThat(detach.errors()).contains("--accept-loss");
      assertThat(readShardTerms(Site.A)).as(detach.errors()).isNotEqualTo(terms);
      cluster.runCommand(0, "migrate detach --accept-loss --yes");
    }
    cluster.runCommand(0, "migrate rollback --to baseline --force");
  }

  private List<Long> readShardTerms(Site site) {
    return await()
        .atMost(TestCluster.TIMEOUT)
        .until(
            () ->
                cluster.getStatus().shards().stream()
                    .filter(shard -> shard.site() == site && shard.status() != null)
                    .map(shard -> shard.status().term())
                    .toList(),
            terms -> terms.size() == TestCluster.SHARD_COUNT);
  }

  @Test
  void aNodeLearnsOfACutThatEndedDuringItsStart() throws Exception {
    int nodeId = cluster.getStoreIds(Site.A).getFirst();
    List<Integer> otherIds =
        cluster.getDirectory().getConfig().nodes().stream()
            .map(NodeEntry::id)
            .filter(id -> id != nodeId)
            .toList();
    cluster.nodes().killNode(nodeId);
    // A named pipe suspends the start in its first read of the conditions, before the node listens.
    Path linkFile = directory.resolve("link.json");
    Files.delete(linkFile);
    assertThat(new ProcessBuilder("mkfifo", linkFile.toString()).start().waitFor()).isZero();

    cluster.nodes().startNode(nodeId);
    try (OutputStream pipe =
        assertTimeoutPreemptively(TestCluster.TIMEOUT, () -> Files.newOutputStream(linkFile))) {
      cluster.nodes().setLinkConditions(LinkConditions.NONE);
      Json.MAPPER.writeValue(
          pipe, new LinkConditions(0, 0, 0, LinkConditions.Cut.between(List.of(nodeId), otherIds)));
    }

    cluster.nodes().awaitReady(TestCluster.TIMEOUT);
  }

  @Test
  void aNodeIsReplacedUnderLoad() {
    List<Integer> storeIds = cluster.getStoreIds(Site.A);
    rows.runUnderLoad(
        () -> {
          cluster.runCommand(1, "node remove --id " + storeIds.get(0));
          cluster.runCommand(0, "node add --site a");
          cluster.runCommand(0, "node remove --id " + storeIds.get(0));
          cluster.nodes().awaitReady(TestCluster.TIMEOUT);
          cluster.nodes().killNode(storeIds.get(1));
        });
    assertThat(cluster.getStatus().nodes())
        .extracting(health -> health.node().id())
        .contains(13)
        .doesNotContain(storeIds.get(0));
    rows.assertReadable("v1");
  }
}
