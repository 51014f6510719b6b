package io.twoshape.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.expectedfailure.ExpectedFailure;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.simruntime.MessageFilter;
import io.twoshape.simulator.cluster.SimNode;
import io.twoshape.simulator.workload.Submission;
import io.twoshape.store.replication.StreamChannel;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Schedules that give the stalls seen on real machines (journal/unexplained-pauses.md). */
class PauseCausesScheduleTest extends ScriptedCluster {
  private static final long CUT_MILLIS = 2500;
  private static final long RECOVERY_MILLIS_MAX = 500;

  private Duration requestInterval = Duration.ofMillis(10);

  @Test
  void streamIsRelayedWhenOnlyItsReplicationConnectionFails() {
    advanceTo(Phase.SITE_CUTOVER);
    runMillis(3000);
    startLoad();
    int senderId = waitForLeader(Site.B, 0).getId();
    int receiverId = waitForLeader(Site.A, 0).getId();
    MessageFilter frames =
        network.drop(
            message ->
                message.from() == senderId
                    && message.to() == receiverId
                    && message.protocol().trafficClass() == StreamChannel.PROTOCOL.trafficClass());
    runMillis(1000);

    Submission rollback = harness.submitCommand(new Command.Rollback(Phase.READ_FLIP, true));
    runMillis(10_000);

    frames.remove();
    assertThat(rollback.isFinished()).as("%s", rollback).isTrue();
  }

  @Test
  void writesResumeSoonAfterTheLinkHeals() {
    cutLinkAtDecision(List.of());

    assertWritesCompleteWithin(CUT_MILLIS + RECOVERY_MILLIS_MAX);
  }

  @Test
  void writesResumeSoonAfterTheLinkHealsWithoutADirectRoute() {
    cutLinkAtDecision(getStoreNodes(Site.B));

    assertWritesCompleteWithin(CUT_MILLIS + RECOVERY_MILLIS_MAX);
  }

  @Test
  @ExpectedFailure("simulated microseconds")
  void largeBacklogResumesSoonAfterTheLinkHealsWithoutADirectRoute() {
    requestInterval = Duration.ofMillis(3);
    cutLinkAtDecision(getStoreNodes(Site.B));

    assertWritesCompleteWithin(CUT_MILLIS + RECOVERY_MILLIS_MAX);
  }

  @Test
  @ExpectedFailure("simulated microseconds")
  void powerLossAndPartitionAtTheTargetKeepTheBound() {
    runToDecision();
    SimNode leader = waitForLeader(Site.B, 0);
    SimNode follower =
        getStoreNodes(Site.B).stream()
            .filter(node -> !node.equals(leader))
            .findFirst()
            .orElseThrow();

    follower.losePower();
    cluster.restartNode(follower);
    network.isolate(leader.getId());
    runMillis(CUT_MILLIS);
    network.heal();

    assertWritesCompleteWithin(2000);
  }

  /** Applying expand compiles the plan, unless the background pool has already compiled it. */
  @Test
  void nodeThatMissedExpandCompilesThePlanOffTheEventLoop() {
    SimNode node = getStoreNodes(Site.A).getLast();
    node.losePower();
    advanceTo(Phase.EXPAND);

    cluster.restartNode(node);
    node.getProcess().getLoop().holdPool(EventLoop.Pool.BACKGROUND);
    runMillis(3000);

    node.getProcess().getLoop().releasePool(EventLoop.Pool.BACKGROUND);
    assertThat(node.findReplica(0).state().getCommittedEpoch().number())
        .as("the applied epoch while the background pool is held")
        .isLessThan(getEpoch().number());
  }

  private void runToDecision() {
    advanceTo(Phase.READ_FLIP);
    load.addClient(client, requestInterval);
    submitAdvance(Phase.SITE_CUTOVER);
    waitUntil(() -> getEpoch().primarySite() == Site.B);
  }

  /** The client cannot reach {@code unreachableNodes} even after the link has healed. */
  private void cutLinkAtDecision(List<SimNode> unreachableNodes) {
    runToDecision();
    network.setSiteLinkCut(true);
    network.partition(
        List.of(client.getProcess().getId()),
        unreachableNodes.stream().map(SimNode::getId).toList());
    runMillis(CUT_MILLIS);
    network.setSiteLinkCut(false);
  }
}
