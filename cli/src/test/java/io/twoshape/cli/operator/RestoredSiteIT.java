package io.twoshape.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twoshape.cli.Installation;
import io.twoshape.cli.support.HttpCaller;
import io.twoshape.cli.support.TestCluster;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.runtime.Peer;
import io.twoshape.rpc.emulation.LinkConditions;
import io.twoshape.server.disk.FileTrees;
import io.twoshape.server.launcher.LocalCluster;
import io.twoshape.server.launcher.LocalClusterOptions;
import io.twoshape.server.operator.OperatorClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The primary site, with its only control node, returns on a backup from before the last epoch. */
class RestoredSiteIT {
  private static final List<Integer> PRIMARY_IDS = List.of(1, 2, 3, 4);
  private static final List<Integer> STANDBY_IDS = List.of(5, 6, 7, 8);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void statusExplainsEachStopAndARecoveryAdoptsTheDiscardedEpoch() {
    var options =
        new LocalClusterOptions(
            1,
            3,
            1,
            3,
            Installation.resolvePath("examples/shipments.yaml"),
            LinkConditions.NONE,
            TestCluster.SETTINGS,
            true);
    try (TestCluster cluster = new TestCluster(LocalCluster.start(directory, options))) {
      cluster.runCommand(
          0, "migrate start " + Installation.resolvePath("examples/split-address.yaml"));
      restorePrimarySiteAfterAnAdvance(cluster);

      Awaitility.await()
          .atMost(TestCluster.TIMEOUT)
          .untilAsserted(() -> assertReasonIsShown(cluster));

      cluster.nodes().killNode(STANDBY_IDS.getFirst());
      cluster.getFaults().restartNode(PRIMARY_IDS.getFirst());
      cluster.waitUntil(status -> status.problems().toString().contains("recover-control"));
      STANDBY_IDS.forEach(cluster.nodes()::killNode);
      String recover = "cluster recover-control --lost-site b --yes";
      cluster.runCommand(0, recover);

      assertThat(cluster.getStatus().phase()).isEqualTo(Phase.DUAL_SHAPE);
      assertThat(cluster.runCommand(1, recover).errors()).contains("needs no recovery");
      assertThat(cluster.runCommand(1, "migrate detach --yes").errors()).contains("--accept-loss");
      cluster.runCommand(0, "migrate detach --yes --accept-loss");
      cluster.runCommand(0, "migrate rollback --to baseline --force");
    }
  }

  private static void assertReasonIsShown(TestCluster cluster) {
    String[] expected = {"nodes [5] have a later state", "start it on its newest disk"};
    assertThatThrownBy(
            () -> new OperatorClient(cluster.getDirectory(), Duration.ofMillis(200)).getStatus())
        .hasMessageContainingAll(expected);
    assertThat(
            cluster
                .createCaller(PRIMARY_IDS.getFirst(), Peer.Role.APP)
                .sendGet("/readyz")
                .body()
                .path("message")
                .asText())
        .contains(expected);
  }

  private void restorePrimarySiteAfterAnAdvance(TestCluster cluster) {
    PRIMARY_IDS.forEach(cluster.nodes()::killNode);
    for (int nodeId : PRIMARY_IDS) {
      FileTrees.copyTree(
          cluster.getDirectory().resolveDataDirectory(nodeId), resolveBackup(nodeId));
    }
    cluster.runCommand(0, "cluster start");
    cluster.runCommand(0, "migrate advance");
    long epoch = cluster.getStatus().epoch();
    for (int nodeId : cluster.getStoreIds(Site.B)) {
      HttpCaller caller = cluster.createCaller(nodeId, Peer.Role.APP);
      Awaitility.await()
          .atMost(TestCluster.TIMEOUT)
          .until(() -> caller.sendGet("/v1/epoch").body().path("epoch").asLong() == epoch);
    }
    PRIMARY_IDS.forEach(cluster.nodes()::killNode);
    for (int nodeId : PRIMARY_IDS) {
      Path data = cluster.getDirectory().resolveDataDirectory(nodeId);
      FileTrees.deleteTree(data);
      FileTrees.copyTree(resolveBackup(nodeId), data);
    }
    PRIMARY_IDS.forEach(cluster.nodes()::startNode);
    PRIMARY_IDS.forEach(cluster.nodes()::awaitListening);
  }

  private Path resolveBackup(int nodeId) {
    return directory.resolve("backup-" + nodeId);
  }
}
