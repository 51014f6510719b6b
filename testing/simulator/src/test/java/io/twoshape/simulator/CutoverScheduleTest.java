package io.twoshape.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.EpochSummary;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.orchestrator.api.DecisionSite;
import io.twoshape.protocol.Result;
import io.twoshape.simruntime.MessageFilter;
import io.twoshape.simulator.cluster.Group;
import io.twoshape.simulator.cluster.SimNode;
import io.twoshape.simulator.workload.AppClient;
import io.twoshape.simulator.workload.Submission;
import io.twoshape.store.control.ControlMessage;
import io.twoshape.store.replication.StreamChannel;
import io.twoshape.store.state.ShardChange;
import io.twoshape.store.state.ShardState;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test runs with both decision sites. */
@ParameterizedClass
@EnumSource(DecisionSite.class)
class CutoverScheduleTest extends ScriptedCluster {
  private static final String KEY = findKey(0);

  /** The moments of a cutover. At those that name a shard, the other shard has not got as far. */
  enum Step {
    SEAL_COMMITTED,
    ONE_SOURCE_SEALED,
    ONE_TARGET_DRAINED,
    HANDOVER_COMMITTED,
    ONE_SOURCE_DEMOTED,
    ONE_TARGET_OPENED,
    ABORT_COMMITTED,
    ONE_SOURCE_REOPENED
  }

  enum NodeFault {
    KILL,
    FREEZE,
    /** Loses requests, but is too short to cause an election. */
    BRIEF_ISOLATION,
    NO_INPUT_FROM_PEERS
  }

  private long sealNumber;

  CutoverScheduleTest(DecisionSite decideAt) {
    this.decideAt = decideAt;
  }

  @BeforeEach
  void reachReadFlip() {
    advanceTo(Phase.READ_FLIP);
    writeRow(createPut(KEY, "status", "old"));
    runMillis(500);
    sealNumber = getEpoch().number() + 1;
  }

  static Stream<Arguments> listCrashes() {
    return Stream.of(Step.values())
        .flatMap(step -> Stream.of(Arguments.of(step, false), Arguments.of(step, true)));
  }

  @ParameterizedTest
  @MethodSource("listCrashes")
  void cutoverFinishesWithoutRepairAfterPowerLoss(Step step, boolean everyNode) {
    // It knows the old routes, but has no session yet, which the load's backlog could evict.
    AppClient writer = harness.startClient(Site.A);
    CompletableFuture<Result> read = new CompletableFuture<>();
    writer.read("v1", KEY, read::complete);
    awaitResult(read, Result.Found.class);
    startLoad();
    Submission cutover = runCutoverTo(step);
    (everyNode ? cluster.getNodes() : List.of(waitForLeader(Group.CONTROL)))
        .forEach(SimNode::losePower);
    runMillis(1000);
    cluster.getNodes().forEach(cluster::restartNode);
    harness.awaitSuccess(cutover);
    CompletableFuture<Result> write = startWrite(writer, createPut(KEY, "status", "new"));
    assertThat(awaitResult(write, Result.Written.class).site()).isEqualTo(Site.B);
  }

  @ParameterizedTest
  @EnumSource
  void noWritePausesOverTwoSecondsWithAMinorityOfEveryGroupFrozen(Step step) {
    startLoad();
    runMillis(300);
    Submission cutover = runCutoverTo(step);
    List<SimNode> leaders =
        List.of(
            waitForLeader(getDecidingGroup()), waitForLeader(Site.A, 0), waitForLeader(Site.B, 0));
    leaders.forEach(node -> node.getProcess().pause());
    harness.awaitSuccess(cutover);
    assertWritesCompleteWithin(2000);
  }

  static Stream<Arguments> listSingleFaults() {
    return Stream.of(Group.CONTROL, new Group(Site.A, 0), new Group(Site.B, 0))
        .flatMap(group -> Stream.of(NodeFault.values()).map(fault -> Arguments.of(group, fault)));
  }

  @ParameterizedTest
  @MethodSource("listSingleFaults")
  void noWritePausesOverOneSecondWhenOneLeaderFails(Group group, NodeFault fault) {
    startLoad();
    runMillis(300);
    Submission cutover = runCutoverTo(Step.SEAL_COMMITTED);
    SimNode leader = waitForLeader(group.equals(Group.CONTROL) ? getDecidingGroup() : group);

    switch (fault) {
      case KILL -> leader.getProcess().crash();
      case FREEZE -> leader.getProcess().pause();
      case BRIEF_ISOLATION -> {
        network.isolate(leader.getId());
        world.schedule(Duration.ofMillis(100), network::heal);
      }
      case NO_INPUT_FROM_PEERS ->
          cluster.getNodes().forEach(peer -> network.cutOneWay(peer.getId(), leader.getId()));
    }
    runMillis(1500);

    assertWritesCompleteWithin(1000);
    network.heal();
    harness.awaitSuccess(cutover);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writeStalledAcrossTheSealIsPresentAtTheTarget(boolean leaderCrashes) {
    Runnable releaseLogs = holdPool(Site.A, EventLoop.Pool.LOG);
    CompletableFuture<Result> write = startWrite(client, createPut(KEY, "status", "stalled"));
    Submission cutover = runCutoverTo(Step.SEAL_COMMITTED);
    runMillis(200);
    assertThat(write).isNotDone();
    if (leaderCrashes) {
      waitForLeader(Site.A, 0).losePower();
    }
    releaseLogs.run();
    harness.awaitSuccess(cutover);
    long version = awaitResult(write, Result.Written.class).version();
    assertThat(readRow("v2", KEY).version()).isEqualTo(version);
  }

  @Test
  void pauseAndThrottleDoNotSlowTheDrain() {
    startLoad();
    harness.runCommand(new Command.Throttle(1));
    harness.runCommand(new Command.Pause());
    runCutoverTo(Step.SEAL_COMMITTED);
    world.runFor(SETTINGS.siteRoundTrip().multipliedBy(2));
    assertThat(getEpoch().primarySite()).isEqualTo(Site.B);
    harness.runCommand(new Command.Resume());
  }

  @Test
  void drainProofOfAnAbortedAttemptDoesNotDecideTheNext() {
    SimNode target = waitForLeader(Site.B, 0);
    runCutoverTo(Step.SEAL_COMMITTED);
    MessageFilter proofs =
        network.hold(
            message ->
                message.from() == target.getId()
                    && message.protocol().equals(ControlMessage.PROTOCOL));
    waitUntil(() -> getEpoch().number() > sealNumber);
    assertThat(getShardEpoch(Site.B, 0).number()).isEqualTo(sealNumber);
    proofs.remove();
    waitUntil(() -> getEpoch().sealed());
    MessageFilter stream = holdMessagesTo(target, StreamChannel.PROTOCOL);
    proofs.release();
    waitUntil(() -> !getEpoch().sealed());
    assertThat(getEpoch().primarySite()).isEqualTo(Site.A);
    stream.release();
  }

  @Test
  void rollbackWaitsForATargetShardThatHasNotOpened() {
    startLoad();
    runCutoverTo(Step.ONE_TARGET_DRAINED);
    MessageFilter decision = holdMessagesTo(waitForLeader(Site.B, 1), ControlMessage.PROTOCOL);
    waitUntil(() -> getShardEpoch(Site.B, 0).number() > sealNumber);
    Submission rollback =
        harness.submitCommand(
            new Command.Rollback(Phase.READ_FLIP, true).withDecisionSite(decideAt));
    runMillis(3000);
    assertThat(getShardEpoch(Site.B, 1).sealed()).isTrue();
    assertThat(getEpoch().number()).isEqualTo(sealNumber + 1);
    assertThat(writeRow(createPut(KEY, "status", "at b")).site()).isEqualTo(Site.B);
    decision.release();
    harness.awaitSuccess(rollback);
    assertThat(readRow("v1", KEY).columns().get("status")).isEqualTo("at b");
  }

  @Test
  void firstWriteAtTheTargetReachesTheSourceThroughTheReverseStream() {
    ShardState source = waitForLeader(Site.A, 0).findReplica(0).state();
    advanceTo(Phase.SITE_CUTOVER);
    waitUntil(() -> source.getCommittedEpoch().number() == sealNumber + 1);
    int sealPosition =
        harness
                .changes
                .getChanges(0)
                .indexOf(listChanges(0, ShardChange.InstallEpoch.class).getLast())
            + 1;
    Result.Written first = writeRow(createPut(KEY, "status", "first at b"));
    // Only the start of the new timeline is between them.
    assertThat(first.version()).isEqualTo(sealPosition + 2);
    rollBackTo(Phase.READ_FLIP);
    assertThat(readRow("v1", KEY).version()).isEqualTo(first.version());
    assertThat(harness.coverage.getCounts()).doesNotContainKey("store: repeated site copy");
  }

  @Test
  void immediateCutoverBackAbortsAcrossACutLink() {
    advanceTo(Phase.SITE_CUTOVER);
    harness.submitCommand(new Command.Rollback(Phase.READ_FLIP, true).withDecisionSite(decideAt));
    waitUntil(() -> getShardEpoch(Site.B, 0).sealed());
    network.setSiteLinkCut(true);
    runMillis(1000);
    if (decideAt == DecisionSite.TARGET) {
      // The target has aborted within the same bound, but the abort must cross the link.
      assertThat(getEpoch().summarize())
          .isEqualTo(new EpochSummary(sealNumber + 3, Phase.SITE_CUTOVER, Site.B, false));
      assertThat(getShardEpoch(Site.B, 0).sealed()).isTrue();
      assertThat(getShardEpoch(Site.A, 0).primarySite()).isEqualTo(Site.B);
      network.setSiteLinkCut(false);
      runMillis(300);
    }
    assertThat(getShardEpoch(Site.B, 0).summarize())
        .isEqualTo(new EpochSummary(sealNumber + 3, Phase.SITE_CUTOVER, Site.B, false));
  }

  /**
   * Cuts the link on each side of the window that has no writable site, and never heals it. Only
   * the moments of the cuts depend on the decision site.
   */
  @ParameterizedTest
  @EnumSource
  void immediateCutoverBackLeavesOneSiteWritableAcrossACutLink(Site expectedSite) {
    advanceTo(Phase.SITE_CUTOVER);
    AppClient writer = harness.startClient(expectedSite);
    awaitResult(startWrite(writer, createPut(KEY, "status", "before")), Result.Written.class);
    harness.submitCommand(new Command.Rollback(Phase.READ_FLIP, true).withDecisionSite(decideAt));
    waitUntil(() -> getEpoch().sealed());
    if (decideAt != DecisionSite.TARGET) {
      waitUntil(() -> hasAllShardsAt(Site.A, sealNumber + (expectedSite == Site.A ? 3 : 2)));
    } else if (expectedSite == Site.A) {
      waitUntil(() -> hasAllShardsAt(Site.A, sealNumber + 2));
    }

    network.setSiteLinkCut(true);
    List<CompletableFuture<Result>> writes =
        Stream.of(0, 1)
            .map(shard -> startWrite(writer, createPut(findKey(shard), "status", "after")))
            .toList();
    runMillis(1000);

    assertThat(getEpoch().number()).isEqualTo(sealNumber + 3);
    assertThat(getEpoch().primarySite()).isEqualTo(expectedSite);
    assertThat(writes)
        .allMatch(CompletableFuture::isDone)
        .extracting(write -> ((Result.Written) write.join()).site())
        .containsOnly(expectedSite);
  }

  private Submission runCutoverTo(Step step) {
    Submission cutover = submitAdvance(Phase.SITE_CUTOVER);
    waitUntil(() -> getEpoch().sealed());
    assertThat(waitForLeader(Group.CONTROL).getInfo().site()).isEqualTo(Site.A);
    if (decideAt == DecisionSite.TARGET) {
      waitUntil(
          () ->
              listControlNodes(Site.B).stream()
                  .anyMatch(node -> node.findControl().getDeciderEpoch().sealed()));
    }
    boolean aborting = step == Step.ABORT_COMMITTED || step == Step.ONE_SOURCE_REOPENED;
    int stalledTargetId = waitForLeader(Site.B, 1).getId();
    MessageFilter stream =
        network.drop(
            message ->
                aborting
                    && message.to() == stalledTargetId
                    && message.protocol().equals(StreamChannel.PROTOCOL));
    waitUntil(
        () ->
            switch (step) {
              case SEAL_COMMITTED -> true;
              case ONE_SOURCE_SEALED -> hasShardAt(Site.A, sealNumber);
              case ONE_TARGET_DRAINED -> hasShardAt(Site.B, sealNumber);
              case HANDOVER_COMMITTED, ABORT_COMMITTED -> getEpoch().number() > sealNumber;
              case ONE_SOURCE_DEMOTED, ONE_SOURCE_REOPENED -> hasShardAt(Site.A, sealNumber + 1);
              case ONE_TARGET_OPENED -> hasShardAt(Site.B, sealNumber + 1);
            });
    stream.remove();
    assertThat(!getEpoch().sealed() && getEpoch().primarySite() == Site.A)
        .as("aborted")
        .isEqualTo(aborting);
    return cutover;
  }

  private Group getDecidingGroup() {
    return decideAt == DecisionSite.TARGET ? Group.createDecider(Site.B) : Group.CONTROL;
  }

  private boolean hasAllShardsAt(Site site, long epochNumber) {
    return Stream.of(0, 1).allMatch(shard -> getShardEpoch(site, shard).number() == epochNumber);
  }

  private boolean hasShardAt(Site site, long epochNumber) {
    return getShardEpoch(site, 0).number() == epochNumber
        || getShardEpoch(site, 1).number() == epochNumber;
  }
}
