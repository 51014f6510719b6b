package io.twoshape.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twoshape.cli.support.CommandRun;
import io.twoshape.cli.support.TestCluster;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.server.config.ClusterDirectory;
import io.twoshape.server.disk.DataDirectory;
import io.twoshape.server.launcher.LocalCluster;
import io.twoshape.server.launcher.PortAllocator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The nodes run in the master's bundle, so each change of the master replaces their cluster.json.
 */
class BundleIT {
  private final List<ProcessHandle> processes = new ArrayList<>();

  @AfterEach
  void killProcesses() {
    processes.forEach(ProcessHandle::destroyForcibly);
  }

  @Test
  void commandsFindCurrentAndRemovedNodesAfterTheBundleIsReplaced(@TempDir Path root)
      throws IOException {
    // The 8 nodes use exactly the block of 16 ports that the allocator leases.
    Path topology =
        Files.writeString(
            root.resolve("topology.yaml"),
            """
        shards: 1
        first_port: %d
        settings: {memory_mib: 512, jvm_options: "-Dtwoshape.rehearsal=false -XX:TieredStopAtLevel=1"}
        sites:
          a: {control: [localhost], store: [localhost, localhost, localhost]}
          b: {control: [localhost], store: [localhost, localhost, localhost]}
        """
                .formatted(
                    new PortAllocator(root).allocateNode(1, NodeInfo.Role.CONTROL, Site.A).port()));
    Path master = root.resolve("cluster");
    Path bundle = master.resolve("hosts/localhost");
    runCommand(master, "cluster init " + topology);
    LocalCluster cluster = LocalCluster.attach(bundle);
    List<Integer> nodeIds = List.of(2, 3, 4, 8);
    nodeIds.forEach(cluster::startNode);
    nodeIds.forEach(id -> processes.add(cluster.findProcess(id).orElseThrow()));
    nodeIds.forEach(cluster::awaitListening);
    ClusterDirectory masterDirectory = ClusterDirectory.open(master);
    int removedPort = masterDirectory.getConfig().getNode(8).httpPort();

    masterDirectory.removeNode(8);

    assertThat(runCommand(bundle, "node stop --id 2").output()).contains("Stopped node 2");
    assertThat(runCommand(bundle, "node start --id 3").output())
        .contains("process " + processes.get(1).pid());
    assertThatThrownBy(
            () -> DataDirectory.markTrusted(cluster.getDirectory().resolveDataDirectory(3)))
        .hasMessageContaining("in use");
    runCommand(bundle, "node trust-disk --id 3");
    assertThat(
            new NodeAllocator(masterDirectory)
                .allocateRemoteNode(NodeInfo.Role.STORE, Site.B, "localhost")
                .port())
        .isGreaterThan(removedPort);
    assertThat(runCommand(bundle, "node stop --id 8").output()).contains("Stopped node 8");
    assertThat(runCommand(bundle, "cluster stop").output()).contains("Stopped 1 of");
    Awaitility.await()
        .atMost(TestCluster.TIMEOUT)
        .until(() -> processes.stream().noneMatch(process -> process.info().command().isPresent()));
  }

  private static CommandRun runCommand(Path directory, String arguments) {
    return CommandRun.runTwoshape(directory, arguments).assertExitStatus(0);
  }
}
