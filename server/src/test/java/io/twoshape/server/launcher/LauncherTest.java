package io.twoshape.server.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.server.config.ClusterConfig;
import io.twoshape.server.config.ClusterDirectory;
import io.twoshape.server.config.ClusterInitializer;
import io.twoshape.server.config.DatabaseConfig;
import io.twoshape.server.config.MemoryBudget;
import io.twoshape.server.config.NodeSettings;
import io.twoshape.server.config.Topology;
import io.twoshape.server.disk.FileLocks;
import io.twoshape.server.disk.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LauncherTest {
  @TempDir Path path;

  @Test
  void stopIgnoresAProcessThatReusesANodesPid() throws Exception {
    NodeInfo node = new PortAllocator(path).allocateNode(1, NodeInfo.Role.STORE, Site.A);
    ClusterDirectory directory = createDirectory(path, node, 1);
    Process unrelated = new ProcessBuilder("sleep", "60").start();
    try {
      directory.recordProcess(1, unrelated.pid());
      LocalCluster.attach(path).stop();
      assertThat(unrelated.waitFor(Duration.ofMillis(200))).isFalse();
    } finally {
      unrelated.destroyForcibly();
    }
  }

  /** The test takes the part of a concurrent command, which is starting node 1. */
  @Test
  void startWaitsForAConcurrentStartAndKeepsItsProcess() throws Exception {
    NodeInfo node = new PortAllocator(path).allocateNode(1, NodeInfo.Role.STORE, Site.A);
    ClusterDirectory directory = createDirectory(path, node, 1);
    String identity = NodeCommandLine.formatIdentity(directory.getConfig(), 1);
    Process firstProcess = new ProcessBuilder("sh", "-c", "read line", identity, "1").start();
    LocalCluster cluster = LocalCluster.attach(path);
    FutureTask<Void> secondStart = new FutureTask<>(() -> cluster.startNode(1), null);
    try {
      FileLocks.runLocked(
          path,
          NodeProcesses.START_LOCK_FILE,
          () -> {
            Thread thread = Thread.ofPlatform().start(secondStart);
            while (thread.isAlive() && thread.getState() != Thread.State.BLOCKED) {
              Thread.onSpinWait();
            }
            directory.recordProcess(1, firstProcess.pid());
          });
      secondStart.get();

      assertThat(cluster.findProcess(1)).contains(firstProcess.toHandle());
    } finally {
      firstProcess.destroyForcibly();
      cluster.stop();
    }
  }

  @Test
  void controlNodeStartsWithAHeapThatGrowsWithTheCluster() {
    assertThat(computeControlHeapMib(1)).isEqualTo(134);
    assertThat(computeControlHeapMib(50)).isEqualTo(330);
  }

  private long computeControlHeapMib(int shardCount) {
    Path clusterPath = FileTrees.createPrivateDirectory(path.resolve("shards-" + shardCount));
    NodeInfo node = new PortAllocator(clusterPath).allocateNode(1, NodeInfo.Role.CONTROL, Site.A);
    ClusterConfig config = createDirectory(clusterPath, node, shardCount).getConfig();
    return NodeCommandLine.computeInitialHeapBytes(
            config, config.getNode(1), MemoryBudget.divideCap(config.settings()))
        >> 20;
  }

  private static ClusterDirectory createDirectory(Path path, NodeInfo node, int shardCount) {
    return ClusterInitializer.createDirectory(
        path,
        new Topology(
            DatabaseConfig.createDefault(shardCount, 3, Path.of("../examples/shipments.yaml")),
            List.of(node),
            NodeSettings.DEFAULT,
            false),
        true);
  }

  @Test
  void clustersThatAreNotRunningGetDistinctPorts() {
    List<Integer> ports =
        IntStream.range(0, 200)
            .parallel()
            .mapToObj(
                i ->
                    new PortAllocator(
                            FileTrees.createPrivateDirectory(path.resolve("cluster-" + i)))
                        .allocateNode(1, NodeInfo.Role.STORE, Site.A)
                        .port())
            .toList();
    assertThat(ports).doesNotHaveDuplicates();
  }

  @Test
  void portsOutsideTheMachinesEphemeralRangeComeFirst() throws IOException {
    Path rangeFile = Files.writeString(path.resolve("range"), "16390\t61000\n");

    List<Integer> starts =
        PortAllocator.listBlockStarts(PortAllocator.EphemeralRange.readRange(rangeFile));

    Predicate<Integer> isOutsideRange = start -> start + 15 < 16_390 || start > 61_000;
    assertThat(starts.stream().takeWhile(isOutsideRange))
        .contains(10_000, 16_368, 61_008, 65_520)
        .containsExactlyElementsOf(starts.stream().filter(isOutsideRange).toList());
    assertThat(starts).contains(16_384, 60_992);
  }
}
