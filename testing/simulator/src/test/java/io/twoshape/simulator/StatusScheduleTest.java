package io.twoshape.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.orchestrator.api.Status;
import io.twoshape.protocol.Result;
import io.twoshape.simruntime.MessageFilter;
import io.twoshape.simulator.cluster.Group;
import io.twoshape.simulator.cluster.SimNode;
import io.twoshape.simulator.workload.Submission;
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
  void summaryHasTheValuesOfTheStatus() {
    startSlowBackfill();
    submitAdvance(Phase.READ_FLIP);
    runMillis(100);
    Status status = getStatus();

    assertThat(status.goal()).isNotEmpty();
    assertThat(waitForLeader(Group.CONTROL).findControl().getStatusSummary())
        .usingRecursiveComparison()
        .isEqualTo(status);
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

  @Test
  void linkThatOnlyQueuesMessagesIsNotReportedAsBroken() {
    advanceTo(Phase.READ_FLIP);
    List<Integer> primaryIds = getStoreNodes(Site.A).stream().map(SimNode::getId).toList();
    List<Integer> standbyIds = getStoreNodes(Site.B).stream().map(SimNode::getId).toList();
    MessageFilter queue =
        network.hold(
            message -> standbyIds.contains(message.from()) && primaryIds.contains(message.to()));
    runMillis(2000);

    List<String> problems = getStatus().problems();
    queue.release();
    assertThat(problems).noneMatch(problem -> problem.contains("is broken"));
    assertThat(problems).anyMatch(problem -> problem.contains("is down or congested"));
  }

  @Test
  void restartAfterTheErasureReportsNoWaitingErasure() {
    harness.finishMigrations(1);
    harness.checkFinalState();
    getStoreNodes(Site.A).forEach(SimNode::losePower);
    harness.<Result>awaitCallback(
        onResult -> client.write("v2", createPut(findKey(0), "status", "new"), onResult));

    getStoreNodes(Site.B).forEach(SimNode::losePower);
    getStoreNodes(Site.B).forEach(cluster::restartNode);
    runMillis(3000);

    assertThat(getStatus().nodes())
        .as("nodes with a waiting erasure")
        .noneMatch(health -> health.disk() != null && health.disk().erasureWaiting());
  }

  @Test
  void newControlLeaderAdvisesNoReplacementOfRunningNodes() {
    advanceTo(Phase.READ_FLIP);
    Submission cutover = submitAdvance(Phase.SITE_CUTOVER);
    waitUntil(() -> getEpoch().primarySite() == Site.B);

    for (int millis = 0; millis < 2000; millis += 2) {
      runMillis(2);
      assertThat(getStatus().problems()).noneMatch(problem -> problem.contains("node add"));
    }
    assertThat(cutover.isFinished()).isTrue();

    getStoreNodes(Site.A).forEach(SimNode::losePower);
    runMillis(2000);
    assertThat(getStatus().problems()).anyMatch(problem -> problem.contains("node add"));
  }
}
