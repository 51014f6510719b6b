package io.twoshape.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.cli.Installation;
import io.twoshape.cli.support.AcknowledgedRows;
import io.twoshape.cli.support.TestCluster;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.server.operator.OperatorClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Cutovers that the target's control nodes decide. */
class DelegationIT {
  private static final String CUTOVER = "migrate advance --to site-cutover --decide-at target";
  private static final String ROLLBACK = "migrate rollback --to read-flip --decide-at target";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private TestCluster cluster;
  private AcknowledgedRows rows;

  @BeforeEach
  void reachReadFlip() {
    cluster = TestCluster.start(directory);
    rows = new AcknowledgedRows(cluster.createAppCaller(Site.B));
    rows.insertRows(20);
    cluster.runCommand(
        0, "migrate start " + Installation.resolvePath("examples/split-address.yaml"));
    cluster.runCommand(0, "migrate advance --to read-flip");
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void targetDecidesWithAControlNodeDownAtEachSite() {
    cluster.nodes().killNode(listControlIds(Site.A).getLast());
    cluster.nodes().killNode(listControlIds(Site.B).getFirst());

    rows.runUnderLoad(
        () -> List.of(CUTOVER, ROLLBACK, CUTOVER).forEach(line -> cluster.runCommand(0, line)));

    // A busy machine can make a stream lag, and that attempt is then decided at its source.
    assertThat(cluster.runCommand(0, "migrate history --json").output())
        .contains("\"decided_at\" : \"target\"");
    assertThat(cluster.getStatus().primarySite()).isEqualTo(Site.B);
    rows.assertReadable("v2");
  }

  /** The kill follows the delegation, before or after the decision. */
  @Test
  void cutoverFinishesAfterItsDeciderIsKilled() {
    long startEpoch = cluster.getStatus().epoch();

    rows.runUnderLoad(
        () -> {
          var cutover =
              CompletableFuture.runAsync(
                  () -> cluster.runCommand(0, CUTOVER), Thread::startVirtualThread);
          OperatorClient operator = new OperatorClient(cluster.getDirectory());
          Awaitility.await()
              .atMost(TestCluster.TIMEOUT)
              .pollInterval(Duration.ofMillis(1))
              .until(() -> operator.getStatusSummary().epoch() > startEpoch);
          listControlIds(Site.B).forEach(cluster.nodes()::killNode);
          cluster.nodes().startStoppedNodes();
          cutover.join();
          cluster.runCommand(0, ROLLBACK);
        });

    assertThat(cluster.getStatus().primarySite()).isEqualTo(Site.A);
    rows.assertReadable("v1");
  }

  private List<Integer> listControlIds(Site site) {
    return cluster.getDirectory().getConfig().listBootstrapIds(NodeInfo.Role.CONTROL, site);
  }
}
