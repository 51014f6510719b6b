package io.twoshape.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.expectedfailure.ExpectedFailure;
import io.twoshape.simulator.cluster.Group;
import io.twoshape.simulator.cluster.SimNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A rollback leaves a new primary site whose fsyncs are slow. */
class SlowDiskScheduleTest extends ScriptedCluster {
  @BeforeEach
  void reachSiteCutover() {
    advanceTo(Phase.SITE_CUTOVER);
    runMillis(3000);
  }

  @AfterEach
  void repairDisks() {
    setFsyncDelay(cluster.getNodes(Site.B), 0);
  }

  @ParameterizedTest
  @CsvSource({"600, false", "900, true", "2000, false", "2000, true", "3500, true"})
  void firstAttemptLeavesTheSite(long fsyncMillis, boolean hasRequests) {
    rollBackFromSlowDisks(cluster.getNodes(Site.B), fsyncMillis, hasRequests);

    assertThat(getEpoch().primarySite()).isEqualTo(Site.A);
    assertThat(getStatus().switches().abortedCount()).isZero();
  }

  /** The second term was the cutover's, so the move back takes one election. */
  @ParameterizedTest
  @ValueSource(longs = {900, 2000})
  void votersFollowInOneTerm(long fsyncMillis) {
    cluster.setSiteRoundTrip(Duration.ofNanos(200_000));

    rollBackFromSlowDisks(cluster.getNodes(NodeInfo.Role.CONTROL, Site.B), fsyncMillis, false);

    assertThat(waitForLeader(Group.CONTROL).findControl().getGroupStatus().term()).isEqualTo(3);
  }

  @Test
  void storeNodesWithFsyncsBelowOneSecondKeepTheBound() {
    rollBackFromSlowDisks(getStoreNodes(Site.B), 900, true);

    assertWritesCompleteWithin(2000);
  }

  @Test
  @ExpectedFailure("simulated microseconds")
  void slowStoreAndControlNodesKeepTheBound() {
    rollBackFromSlowDisks(cluster.getNodes(Site.B), 1100, true);

    assertWritesCompleteWithin(2000);
  }

  private void rollBackFromSlowDisks(List<SimNode> nodes, long fsyncMillis, boolean hasRequests) {
    if (hasRequests) {
      load.addClient(client, Duration.ofMillis(50));
    }
    setFsyncDelay(nodes, fsyncMillis);
    runMillis(5000);
    rollBackTo(Phase.READ_FLIP);
  }

  private static void setFsyncDelay(List<SimNode> nodes, long millis) {
    nodes.forEach(
        node ->
            node.getProcess()
                .getLoop()
                .setOffloadDelay(EventLoop.Pool.LOG, Duration.ofMillis(millis)));
  }
}
