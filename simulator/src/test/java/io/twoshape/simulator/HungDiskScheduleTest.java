package io.twoshape.simulator;

import io.twoshape.simulator.cluster.SimNode;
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
}
