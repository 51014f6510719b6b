package io.twoshape.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.epoch.Phase;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.simulator.cluster.SimNode;
import io.twoshape.store.state.ShardChange;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HungDiskScheduleTest extends ScriptedCluster {
  /**
   * Without load, nothing else writes to the log. The nodes are a leader and a follower of each
   * role and site.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4, 6, 7, 10, 12})
  void idleClusterFinishesItsMigrationWhileOneDiskHangs(int nodeId) {
    startSlowBackfill();
    SimNode node = cluster.getNodes().get(nodeId - 1);
    node.hangDisk();

    harness.finishMigrations(1);
    pollUntil(
        () ->
            getStatus().nodes().stream()
                .anyMatch(health -> health.node().id() == nodeId && !health.live()));
    node.resumeDisk();
  }

  /** The nodes are followers at the primary and the standby site, and still apply the log. */
  @ParameterizedTest
  @ValueSource(ints = {6, 12})
  void skippedReplicaIsVerifiedAgainOnlyAfterItsDiskResumes(int nodeId) {
    advanceTo(Phase.READ_FLIP);
    SimNode node = cluster.getNodes().get(nodeId - 1);
    node.hangDisk();
    writeRow(createPut(findKey(0), "status", "new"));
    runMillis(5000);
    harness.runCommand(new Command.Verify());

    runMillis(15_000);
    assertThat(listSkippedNodeIdsByRound()).containsExactly(List.of(), List.of(nodeId));

    node.resumeDisk();
    runMillis(5000);
    assertThat(listSkippedNodeIdsByRound()).containsExactly(List.of(), List.of(nodeId), List.of());
  }

  private List<List<Integer>> listSkippedNodeIdsByRound() {
    return listChanges(0, ShardChange.FinishVerification.class).stream()
        .map(finish -> finish.result().skippedNodeIds())
        .toList();
  }
}
