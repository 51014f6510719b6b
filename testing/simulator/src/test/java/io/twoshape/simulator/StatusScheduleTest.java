package io.twoshape.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.orchestrator.api.Status;
import io.twoshape.simulator.cluster.SimNode;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The status stays true under faults. */
class StatusScheduleTest extends ScriptedCluster {
  @Test
  void shardsThatAreDownKeepTheirLastCounts() {
    startSlowBackfill();
    Status.BackgroundWork expected = getStatus().work();

    getStoreNodes(Site.A).forEach(SimNode::losePower);
    runMillis(3000);

    assertThat(getStatus().work().rowCount()).isPositive().isEqualTo(expected.rowCount());
    assertThat(getStatus().work().backfill().completedCount())
        .isGreaterThanOrEqualTo(expected.backfill().completedCount());
  }

  @Test
  void backfillProgressSurvivesARestartOfTheSite() {
    startSlowBackfill();
    harness.runCommand(new Command.Pause());
    runMillis(1000);
    long expectedCount = getStatus().work().backfill().completedCount();
    getStoreNodes(Site.A)
        .forEach(
            node ->
                List.of(0, 1)
                    .forEach(
                        shard ->
                            node.getProcess()
                                .getLoop()
                                .execute(node.findReplica(shard).group()::requestCheckpoint)));
    runMillis(1000);

    getStoreNodes(Site.A).forEach(SimNode::losePower);
    getStoreNodes(Site.A).forEach(cluster::restartNode);
    runMillis(3000);

    long count = getStatus().work().backfill().completedCount();
    harness.runCommand(new Command.Resume());
    assertThat(count).as("rows reported as backfilled").isGreaterThanOrEqualTo(expectedCount);
  }
}
