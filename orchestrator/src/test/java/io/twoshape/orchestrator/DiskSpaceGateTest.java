package io.twoshape.orchestrator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.Gate;
import io.twoshape.core.epoch.Phase;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.orchestrator.api.CommandResult;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Shard 0 holds 10 GB, and the others nothing. */
class DiskSpaceGateTest {
  private static final long GIGABYTE = 1_000_000_000;

  private final ControlCluster cluster = new ControlCluster(3);

  @BeforeEach
  void fillShard() {
    cluster.store.getShard(Site.A, 0).estimatedBytes = 10 * GIGABYTE;
    cluster.runForSeconds(2);
  }

  @ParameterizedTest
  @CsvSource({"A, , 15", "A, B, 15", "B, B, 25"})
  void closesBelowTheSpaceThatTheNodeNeeds(Site nodeSite, Site targetSite, long neededGigabytes) {
    Command.Start start = ControlCluster.createPlan(1, targetSite);
    int nodeId = setFreeBytes(nodeSite, neededGigabytes * GIGABYTE);
    assertThat(previewGate(start).open()).isTrue();

    setFreeBytes(nodeSite, (neededGigabytes - 1) * GIGABYTE);

    Gate gate = previewGate(start);
    assertThat(gate.open()).isFalse();
    assertThat(gate.reason())
        .contains(
            "node %d needs about %d.0 GB and has %d.0 GB"
                .formatted(nodeId, neededGigabytes, neededGigabytes - 1));
  }

  @Test
  void schemaOnlyPlanNeedsNoSpaceAtADetachedSite() {
    setFreeBytes(Site.B, 0);

    assertThat(previewGate(ControlCluster.createPlan(1, null)).open()).isTrue();
  }

  @Test
  void allowLowDiskOpensTheGate() {
    setFreeBytes(Site.A, 0);
    Command.Start start = ControlCluster.createPlan(1, Site.B);

    cluster.runCommand(new Command.Start(start.fileName(), start.planText(), true));

    assertThat(cluster.getStatus().phase()).isEqualTo(Phase.EXPAND);
  }

  private int setFreeBytes(Site site, long freeBytes) {
    int nodeId = cluster.store.map.getReplicas(site, 0).getFirst();
    cluster.store.freeBytesByNode.put(nodeId, freeBytes);
    return nodeId;
  }

  private Gate previewGate(Command.Start start) {
    List<CommandResult> results = new ArrayList<>();
    cluster.getLeader().node.previewCommand(start, results::add);
    cluster.runForSeconds(1);
    return ((CommandResult.DryRun) results.getFirst())
        .steps().getFirst().gates().stream()
            .filter(gate -> gate.name().equals("disk-space"))
            .findAny()
            .orElseThrow();
  }
}
