package io.twoshape.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twoshape.cli.Installation;
import io.twoshape.cli.support.CommandRun;
import io.twoshape.cli.support.TestCluster;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.runtime.Peer;
import io.twoshape.orchestrator.api.Status;
import io.twoshape.rpc.emulation.LinkConditions;
import io.twoshape.server.disk.FileTrees;
import io.twoshape.server.launcher.LocalCluster;
import io.twoshape.server.launcher.LocalClusterOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class ClusterCopyIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path root;

  @Test
  void aReaddressedCopyRunsBesideItsOriginal() throws IOException {
    Path copyPath = root.resolve("staging");
    LocalClusterOptions options =
        new LocalClusterOptions(
            2,
            3,
            1,
            3,
            Installation.resolvePath("examples/shipments.yaml"),
            LinkConditions.NONE,
            TestCluster.SETTINGS,
            true);
    try (TestCluster original =
        new TestCluster(LocalCluster.start(root.resolve("production"), options))) {
      original.runCommand(0, "import --generate 50");
      original.nodes().stop();
      FileTrees.copyTree(original.getDirectory().getPath(), copyPath);
      original.nodes().startStoppedNodes();
      // As in a copy of a running cluster, cluster.json names the original's processes.
      Files.copy(
          root.resolve("production/cluster.json"),
          copyPath.resolve("cluster.json"),
          StandardCopyOption.REPLACE_EXISTING);

      LocalCluster.attach(copyPath).stop();
      assertThat(original.nodes().isRunning(1)).isTrue();
      CommandRun.runTwoshape(copyPath, "cluster readdress").assertExitStatus(0);

      try (TestCluster copy = new TestCluster(LocalCluster.start(copyPath, options))) {
        Path row =
            Files.writeString(
                root.resolve("row.jsonl"), "{\"id\":\"staging-only\",\"status\":\"booked\"}\n");
        copy.runCommand(0, "import " + row);

        assertThat(copy.runCommand(0, "export --shape v1").output().lines()).hasSize(51);
        assertThat(original.runCommand(0, "export --shape v1").output().lines()).hasSize(50);
        List<NodeInfo> addresses = copy.getDirectory().getConfig().getNodeInfos();
        copy.waitUntil(
            status ->
                status.nodes().stream().map(Status.NodeHealth::node).toList().equals(addresses));
        assertThat(copy.getDirectory().getCredentials().readToken(Peer.Role.APP))
            .isNotEqualTo(original.getDirectory().getCredentials().readToken(Peer.Role.APP));
        assertThatThrownBy(() -> copy.nodes().readdress(true)).hasMessageContaining("is running");
      }
    }
  }
}
