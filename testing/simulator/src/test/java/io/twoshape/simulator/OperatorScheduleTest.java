package io.twoshape.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.ShapeUsage;
import io.twoshape.core.driver.WorkPriority;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.simruntime.MessageFilter;
import io.twoshape.simulator.cluster.Group;
import io.twoshape.simulator.cluster.SimNode;
import io.twoshape.store.control.ControlMessage;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What the status shows an operator stays true across restarts. */
class OperatorScheduleTest extends ScriptedCluster {
  private static final String KEY = findKey(0);

  @Test
  void rollbackAfterAPauseRunsTheSiteCopyThatItNeeds() {
    advanceTo(Phase.SITE_CUTOVER);
    harness.runCommand(new Command.Pause());
    getStoreNodes(Site.A).forEach(SimNode::reprovision);
    getStoreNodes(Site.A).forEach(cluster::restartNode);

    rollBackTo(Phase.READ_FLIP);

    assertThat(getEpoch().primarySite()).isEqualTo(Site.A);
    harness.runCommand(new Command.Resume());
  }

  @Test
  void restartedNodeRewritesNoRowUntilItHasTheThrottle() {
    startSlowBackfill();
    SimNode follower = getStoreNodes(Site.A).getLast();
    MessageFilter orders = holdMessagesTo(follower, ControlMessage.PROTOCOL);

    follower.getProcess().crash();
    cluster.restartNode(follower);
    runMillis(1000);

    assertThat(getTable(waitForLeader(Site.A, 0)).hasPendingRewrite()).isTrue();
    assertThat(getTable(follower).hasPendingRewrite()).isTrue();
    orders.release();
  }

  @Test
  void statusReportsWorkStarvedByASlowDiskUntilSpeedHasPriority() {
    load.addClient(harness.startClient(Site.A), Duration.ofMillis(10));
    runMillis(5000);
    advanceTo(Phase.DUAL_SHAPE);
    Runnable releaseSteps = holdPool(Site.A, EventLoop.Pool.BACKGROUND);
    advanceTo(Phase.BACKFILL);
    for (SimNode node : getStoreNodes(Site.A)) {
      node.getProcess().getLoop().setOffloadLatency(EventLoop.Pool.LOG, Duration.ofMillis(80));
    }
    runMillis(7000);
    assertThat(getStatus().work().throttleReason()).contains("starved on node", "disk");

    harness.runCommand(new Command.Prioritize(WorkPriority.SPEED));
    runMillis(2000);

    assertThat(getStatus().work().throttleReason()).isEmpty();
    releaseSteps.run();
  }

  @Test
  void shapeUsageSurvivesRestartsAndCountsEachRequestOnce() {
    advanceTo(Phase.DUAL_SHAPE);
    writeRow(createPut(KEY, "status", "old"));
    runMillis(3000);
    long expectedCount = countRequests("v1");
    assertThat(expectedCount).isGreaterThan(ROW_COUNT);

    for (List<SimNode> nodes :
        List.of(List.of(waitForLeader(Group.CONTROL)), getStoreNodes(Site.A), cluster.getNodes())) {
      nodes.forEach(SimNode::losePower);
      nodes.forEach(cluster::restartNode);
      runMillis(3000);
      assertThat(countRequests("v1")).isEqualTo(expectedCount);
      assertThat(findIdleMillis("v1")).isBetween(5900L, 6200L);

      readRow("v1", KEY);
      runMillis(3000);
      assertThat(countRequests("v1")).isEqualTo(++expectedCount);
    }
  }

  @Test
  void shapeUsageIsUpdatedAfterThePurge() {
    writeRow(createPut(KEY, "status", "old"));
    advanceTo(Phase.DUAL_SHAPE);
    readRow("v2", KEY);
    harness.finishMigrations(1);
    runMillis(5000);

    readRow("v2", KEY);
    runMillis(500);

    assertThat(countRequests("v2")).isEqualTo(2);
    assertThat(findIdleMillis("v2")).isLessThan(1000);
  }

  private long countRequests(String shape) {
    return streamUsage(shape).mapToLong(ShapeUsage::countRequests).sum();
  }

  private long findIdleMillis(String shape) {
    return streamUsage(shape).mapToLong(ShapeUsage::idleMillis).min().orElseThrow();
  }

  private Stream<ShapeUsage> streamUsage(String shape) {
    return getStatus().appServers().stream().filter(usage -> usage.shape().equals(shape));
  }
}
