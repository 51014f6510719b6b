package io.twoshape.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.simulator.cluster.SimNode;
import io.twoshape.simulator.workload.Submission;
import io.twoshape.store.state.ShardChange;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RestartLoopScheduleTest extends ScriptedCluster {
  @Test
  void restartedLeaderReturnsAfterOneVerification() {
    advanceTo(Phase.READ_FLIP);
    SimNode leader = waitForLeader(Site.A, 0);
    leader.losePower();
    runMillis(1000);
    int markCount = listChanges(0, ShardChange.BeginVerification.class).size();
    Runnable release = holdPool(Site.B, EventLoop.Pool.BACKGROUND);

    cluster.restartNode(leader);
    runMillis(8000);
    release.run();
    waitUntil(() -> leader.equals(waitForLeader(Site.A, 0)));
    runMillis(2000);

    assertThat(listChanges(0, ShardChange.BeginVerification.class)).hasSize(markCount + 1);
  }

  /** The first node of a site is a preferred leader, and the last is not. */
  @ParameterizedTest
  @CsvSource({"A, 2, 0, 15", "A, 0, 600, 30", "B, 0, 600, 30"})
  void nodeThatRestartsFasterThanAVerificationBlocksNoCutover(
      Site site, int nodeIndex, int downMillis, int restartCount) {
    advanceTo(Phase.READ_FLIP);
    SimNode node = getStoreNodes(site).get(nodeIndex);
    List<SimNode> slowNodes = getStoreNodes(Site.B);
    slowNodes.forEach(
        slow ->
            slow.getProcess()
                .getLoop()
                .setOffloadLatency(EventLoop.Pool.BACKGROUND, Duration.ofSeconds(1)));
    Runnable restart =
        () -> {
          node.losePower();
          runMillis(downMillis);
          cluster.restartNode(node);
          runMillis(2000);
        };
    restart.run();
    Submission cutover = submitAdvance(Phase.SITE_CUTOVER);

    for (int index = 0; index < restartCount; index++) {
      restart.run();
    }

    slowNodes.forEach(
        slow ->
            slow.getProcess()
                .getLoop()
                .setOffloadLatency(EventLoop.Pool.BACKGROUND, SETTINGS.offloadLatencyMax()));
    assertThat(cutover.isFinished()).as("%s", cutover).isTrue();
  }
}
