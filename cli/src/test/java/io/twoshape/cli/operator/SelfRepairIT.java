package io.twoshape.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.cli.Installation;
import io.twoshape.cli.support.AcknowledgedRows;
import io.twoshape.cli.support.CommandRun;
import io.twoshape.cli.support.TestCluster;
import io.twoshape.core.cluster.Site;
import io.twoshape.orchestrator.api.Status;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Each test damages or moves the replicas of one node, and then makes the result serve reads. */
class SelfRepairIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private TestCluster cluster;
  private AcknowledgedRows rows;
  private int nodeId;
  private int peerId;

  @BeforeEach
  void startCluster() {
    cluster =
        TestCluster.start(
            directory, TestCluster.SETTINGS.withSetting("dead_node_timeout_ms", 5000));
    nodeId = cluster.getStoreIds(Site.A).get(0);
    peerId = cluster.getStoreIds(Site.A).get(1);
    rows = new AcknowledgedRows(cluster.createAppCaller(Site.B));
    rows.insertRows(200);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void replicasMoveOffADrainedNodeAndAreRebuiltAfterANodeDies() {
    rows.runUnderLoad(
        () -> {
          cluster.runCommand(0, "node add --site a");
          cluster.runCommand(0, "node drain --id " + nodeId);
          assertThat(getHealth(cluster.getStatus(), nodeId).replicaCount()).isZero();
          Awaitility.await()
              .atMost(TestCluster.TIMEOUT)
              .untilAsserted(
                  () ->
                      assertThat(resolveData("rows"))
                          .isDirectoryNotContaining(file -> !file.endsWith("disk-probe")));

          String undo = "node drain --id " + nodeId + " --undo";
          assertThat(cluster.runCommand(0, undo).output()).startsWith(undo);
          assertThat(cluster.runCommand(1, undo).errors()).contains("is not drained");
          waitUntilNodeLeads();

          cluster.nodes().killNode(peerId);
          cluster.waitUntil(
              status ->
                  getHealth(status, peerId).replicaCount() == 0
                      && status.shards().stream()
                          .allMatch(shard -> shard.healthyReplicaCount() == 3));
          cluster.runCommand(0, "node remove --id " + peerId);
          cluster.nodes().killNode(nodeId);
        });

    rows.assertReadable("v1");
  }

  @Test
  void aCorruptLogIsRepairedFromPeers() throws IOException {
    cluster.nodes().killNode(nodeId);
    corruptFiles("log", "raft-log-\\d+", 4096);

    rows.runUnderLoad(cluster.nodes()::startStoppedNodes);

    assertNodeServesAllRows("v1");
  }

  @Test
  void corruptManifestsAreRepairedFromPeers() throws IOException {
    completeBackfill();
    cluster.nodes().killNode(nodeId);
    corruptFiles("state", "shard-[01]\\.manifest", 16);
    corruptFiles("rows", ".*\\.runs", 16);

    rows.runUnderLoad(cluster.nodes()::startStoppedNodes);

    assertNodeServesAllRows("v2");
  }

  @Test
  void aCorruptDataBlockRestartsTheNodeOnceAndEveryShardIsRepaired() throws IOException {
    completeBackfill();
    cluster.nodes().killNode(nodeId);
    corruptFiles("rows", ".*\\.run", 64);
    cluster.nodes().startNode(nodeId);
    Path logFile = cluster.getDirectory().getLogFile(nodeId);
    Awaitility.await()
        .atMost(TestCluster.TIMEOUT)
        .until(
            () -> {
              rows.assertReadable("v2");
              return Files.readString(logFile).matches("(?s).*restarting the node.* listens on .*");
            });
    assertThat(logFile).content().contains("checksum mismatch");

    rows.runUnderLoad(this::waitUntilNodeLeads);

    assertNodeServesAllRows("v2");
  }

  @Test
  void aWriteFailureUnderLoadStopsOnlyThatNode() {
    cluster.nodes().killNode(nodeId);
    CompletableFuture<CommandRun> node =
        CompletableFuture.supplyAsync(
            () -> cluster.runCommand(1, "node run --id " + nodeId), Thread::startVirtualThread);
    Awaitility.await().atMost(TestCluster.TIMEOUT).until(() -> cluster.nodes().isRunning(nodeId));
    waitUntilNodeLeads();
    long pid = cluster.nodes().findProcess(nodeId).orElseThrow().pid();

    rows.runUnderLoad(
        () -> {
          // A file size limit fails writes as a full disk does, and needs no privilege.
          CommandRun.runProcess(new ProcessBuilder("prlimit", "--fsize=0", "--pid=" + pid))
              .assertExitStatus(0);
          assertThat(node.join().errors()).contains("node stopped after an I/O failure");
        });
    rows.insertRows(20);

    cluster.nodes().startStoppedNodes();

    assertNodeServesAllRows("v1");
  }

  /** A backfill ends in a checkpoint, after which the rows are read from files. */
  private void completeBackfill() {
    cluster.runCommand(
        0, "migrate start " + Installation.resolvePath("examples/split-address.yaml"));
    cluster.runCommand(0, "migrate advance --to read-flip");
  }

  private void corruptFiles(String subdirectory, String namePattern, int offset)
      throws IOException {
    try (Stream<Path> files = Files.walk(resolveData(subdirectory))) {
      List<Path> matchingFiles =
          files.filter(file -> file.getFileName().toString().matches(namePattern)).toList();
      assertThat(matchingFiles).isNotEmpty();
      for (Path file : matchingFiles) {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
          channel.write(StandardCharsets.US_ASCII.encode("corrupted"), offset);
        }
      }
    }
  }

  private void assertNodeServesAllRows(String shape) {
    waitUntilNodeLeads();
    cluster.nodes().killNode(peerId);
    rows.insertRows(20);
    rows.assertReadable(shape);
  }

  private void waitUntilNodeLeads() {
    cluster.waitUntil(status -> getHealth(status, nodeId).leaderCount() > 0);
    cluster.nodes().awaitReady(TestCluster.TIMEOUT);
  }

  private Path resolveData(String subdirectory) {
    return cluster.getDirectory().resolveDataDirectory(nodeId).resolve(subdirectory);
  }

  private static Status.NodeHealth getHealth(Status status, int nodeId) {
    return status.nodes().stream()
        .filter(health -> health.node().id() == nodeId)
        .findFirst()
        .orElseThrow();
  }
}
