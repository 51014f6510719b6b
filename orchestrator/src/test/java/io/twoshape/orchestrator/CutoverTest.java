package io.twoshape.orchestrator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.ShardStatus;
import io.twoshape.core.driver.WorkOrder;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.orchestrator.api.CommandRequest;
import io.twoshape.orchestrator.api.DecisionSite;
import io.twoshape.orchestrator.api.Status;
import io.twoshape.simruntime.MessageFilter;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The scripted store fails any test in which both sites are writable. */
class CutoverTest {

  private static final Duration PAUSE_MAX = Duration.ofSeconds(2);

  enum CrashPoint {
    SEAL_COMMITTED,
    PARTLY_SEALED,
    PARTLY_DRAINED,
    HANDOVER_COMMITTED,
    PARTLY_OPENED,
    ABORT_COMMITTED,
    PARTLY_REOPENED
  }

  private final ControlCluster cluster = new ControlCluster(2);
  private final ScriptedStore store = cluster.store;
  private final Command.Advance cutoverCommand = new Command.Advance(Phase.SITE_CUTOVER, true);
  private final Command.Rollback rollbackCommand = new Command.Rollback(Phase.READ_FLIP, true);
  private long sealNumber;

  @BeforeEach
  void enterReadFlip() {
    cluster.migrateTo(Phase.READ_FLIP);
    sealNumber = cluster.getEpoch().number() + 1;
  }

  @Test
  void cutoversRepeatedlyWithOneVerification() {

    for (int index = 0; index < 21; index++) {
      cluster.runCommand(index % 2 == 0 ? cutoverCommand : rollbackCommand);
    }

    assertThat(cluster.getStatus().switches()).isEqualTo(new Status.Cutovers(21, 0, 0));
    assertThat(
            store.workOrders.stream()
                .map(WorkOrder::verificationId)
                .filter(id -> id != 0)
                .distinct())
        .hasSize(1);
    cluster.awaitVoters(4, 5, 6);
  }

  @Test
  void refusedSealIsAbortedWithItsReasonBeforeTheDrainTimeout() {
    store.getShard(Site.B, 1).stallsAt = Epoch::sealed;
    store.sealRefusal = Optional.of("the catalogs differ");

    cluster.assertRefused(
        new CommandRequest("id", "alice", CommandRequest.ANY_EPOCH, cutoverCommand, 0, 25_000),
        "the catalogs differ");
  }

  @ParameterizedTest
  @EnumSource(names = {"PARTLY_OPENED", "PARTLY_REOPENED"})
  void nextSealWaitsForThePauseBoundAfterALateOpening(CrashPoint point) {
    cluster.startCommand(cutoverCommand);
    runToCrashPoint(point);
    cluster.world.runFor(Duration.ofSeconds(3));
    store.releaseShards();
    if (point == CrashPoint.PARTLY_OPENED) {
      cluster.runCommand(cutoverCommand);
      cluster.startCommand(rollbackCommand);
    }

    cluster.world.runFor(PAUSE_MAX.minusMillis(200));

    assertThat(cluster.getEpoch().number()).isEqualTo(sealNumber + 1);
    cluster.world.runFor(Duration.ofSeconds(1));
    assertThat(cluster.getEpoch().number()).isEqualTo(sealNumber + 3);
  }

  @ParameterizedTest
  @EnumSource
  void leaderCrashLeavesOneWritableSiteAndTheGoalResumes(CrashPoint point) {
    CommandRequest request = cluster.startCommand(cutoverCommand);
    runToCrashPoint(point);
    ControlCluster.Member leader = cluster.getLeader();

    leader.process.crashSilently();
    store.releaseShards();

    boolean decided = point == CrashPoint.HANDOVER_COMMITTED || point == CrashPoint.PARTLY_OPENED;
    awaitOpenSite(decided ? Site.B : Site.A);
    cluster.assertDone(request);
    assertThat(cluster.getStatus().switches())
        .isEqualTo(new Status.Cutovers(1, decided ? 0 : 1, 0));
  }

  @Test
  void frozenLeaderCannotDecideAfterItsSuccessorHasAborted() {
    CommandRequest request = cluster.startCommand(cutoverCommand);
    runToCrashPoint(CrashPoint.SEAL_COMMITTED);
    ControlCluster.Member leader = cluster.getLeader();
    leader.process.pause();
    cluster.waitUntil(() -> store.shards.stream().allMatch(shard -> shard.epoch.sealed()));
    store.shards.forEach(shard -> leader.driver.deliverStatus(store.createStatus(shard)));
    awaitOpenSite(Site.A);

    leader.process.resume();

    cluster.assertDone(request);
    assertThat(cluster.getStatus().switches()).isEqualTo(new Status.Cutovers(1, 1, 0));
  }

  @Test
  void abortLosesToAHandoverThatCommitsAfterTheDeadline() {
    CommandRequest request = cluster.startCommand(cutoverCommand);
    store.getShard(Site.B, 1).stallsAt = Epoch::sealed;
    runToCrashPoint(CrashPoint.SEAL_COMMITTED);
    cluster.world.runFor(ControlCluster.SETTINGS.drainTimeout().minusMillis(50));
    MessageFilter held = cluster.world.getNetwork().hold(_ -> true);
    store.releaseShards();
    cluster.world.runFor(Duration.ofMillis(70));

    held.release();

    cluster.assertDone(request);
    assertThat(cluster.getEpoch().number()).isEqualTo(sealNumber + 1);
    assertThat(cluster.getStatus().switches()).isEqualTo(new Status.Cutovers(1, 0, 0));
  }

  @Test
  void proofFromAnEarlierSealIsIgnored() {
    cluster.startCommand(cutoverCommand);
    runToCrashPoint(CrashPoint.PARTLY_DRAINED);
    ShardStatus oldProof = store.createStatus(store.getShard(Site.B, 0));
    awaitOpenSite(Site.A);
    store.releaseShards();
    store.getShard(Site.B, 0).stallsAt = Epoch::sealed;
    cluster.waitUntil(() -> cluster.getEpoch().sealed());

    cluster.getLeader().driver.deliverStatus(oldProof);

    cluster.waitUntil(() -> !cluster.getEpoch().sealed());
    assertThat(cluster.getStatus().switches()).isEqualTo(new Status.Cutovers(0, 2, 0));
  }

  @Test
  void pauseAndThrottleDoNotDelayTheDrain() {
    cluster.runCommand(new Command.Pause());
    cluster.startCommand(cutoverCommand);
    runToCrashPoint(CrashPoint.SEAL_COMMITTED);

    cluster.runCommand(new Command.Throttle(1));

    awaitOpenSite(Site.B);
  }

  @Test
  void lagHoldsTheCutoverBackWithNoBackgroundWork() {
    store.getShard(Site.A, 6).lagMillis = 20_000;
    CommandRequest request =
        cluster.assertBlocked(cutoverCommand, "replication-lag: shard 6 lags by 20000 ms");
    assertThat(cluster.getStatus().lagMillis()).isEqualTo(20_000);
    assertThat(store.workOrders.getLast())
        .extracting(WorkOrder::rewriteId, WorkOrder::verificationId)
        .containsOnly(0L);

    store.getShard(Site.A, 6).lagMillis = 30;

    cluster.assertDone(request);
    assertThat(cluster.getStatus().switches()).isEqualTo(new Status.Cutovers(1, 0, 1));
  }

  @Test
  void saturationBlocksAForcedCutoverUntilItEnds() {
    store.requestDelay = Duration.ofSeconds(3);
    CommandRequest request =
        cluster.assertBlocked(cutoverCommand, "saturation: shard 0 is led by node");
    assertThat(cluster.getEpoch().number()).isLessThan(sealNumber);

    store.requestDelay = Duration.ofMillis(20);

    cluster.assertDone(request);
  }

  @Test
  void operatorCanCutoverAwayFromASaturatedSite() {
    cluster.runCommand(cutoverCommand);
    store.requestDelay = Duration.ofSeconds(3);

    cluster.runCommand(new Command.Rollback(null, false, true, rollbackCommand.decideAt()));

    assertThat(cluster.getEpoch().primarySite()).isEqualTo(Site.A);
  }

  @Test
  void cutLinkStopsTheCutoverBeforeAnySeal() {
    store.linkCut = true;

    CommandRequest request =
        cluster.assertBlocked(cutoverCommand, "quorum: shard 0 has no reporting leader at site b");

    assertThat(cluster.getStatus().lagMillis()).isEqualTo(Status.UNKNOWN);
    cluster.runCommand(new Command.Cancel());
    cluster.assertRefused(request, "cancelled by alice");
    store.linkCut = false;
    cluster.runForSeconds(2);
    assertThat(cluster.getEpoch().number()).isLessThan(sealNumber);
  }

  @Test
  void blockedReversePathAndAbortsDelayCutoversInBothDirections() {
    for (Command.Goal command : List.of(cutoverCommand, rollbackCommand, cutoverCommand)) {
      store.reversePathBlocked = true;
      CommandRequest request = cluster.assertBlocked(command, "reverse-path");
      store.getShard(cluster.getEpoch().primarySite().getOther(), 0).stallsAt = Epoch::sealed;
      store.reversePathBlocked = false;
      long abortNumber = cluster.getEpoch().number() + 2;
      cluster.waitUntil(() -> cluster.getEpoch().number() == abortNumber);
      store.releaseShards();
      cluster.assertDone(request);
    }

    assertThat(cluster.getStatus().switches()).isEqualTo(new Status.Cutovers(3, 3, 0));
  }

  @Test
  void rollbackCannotSupersedeAPendingDecision() {
    cluster.startCommand(cutoverCommand);
    runToCrashPoint(CrashPoint.PARTLY_OPENED);

    CommandRequest rollback = cluster.assertBlocked(rollbackCommand, "epoch-active");

    assertThat(cluster.getLeader().node.getGroupStatus().membership().voters())
        .containsExactlyInAnyOrderElementsOf(List.of(1, 2, 3));
    store.releaseShards();
    cluster.assertDone(rollback);
    assertThat(store.committedEpochs.get(sealNumber + 2).sealed()).isTrue();
  }

  @Test
  void cutoverBackWaitsForTheVotersAndThenAbortsAcrossACutLink() {
    CommandRequest request = cluster.startCommand(cutoverCommand);
    runToCrashPoint(CrashPoint.SEAL_COMMITTED);
    cluster.world.getNetwork().setSiteLinkCut(true);
    cluster.assertDone(request);
    cluster.assertBlocked(rollbackCommand.withDecisionSite(DecisionSite.SOURCE), "control-voters");

    cluster.world.getNetwork().setSiteLinkCut(false);
    cluster.waitUntil(() -> cluster.getEpoch().sealed());
    cluster.setLinkCut(true);
    sealNumber = cluster.getEpoch().number();

    awaitOpenSite(Site.B);
  }

  @Test
  void deadControlNodeAtEachSiteBlocksNoCutover() {
    cluster.runForSeconds(1);
    cluster.members.get(2).process.crash();
    cluster.members.get(5).process.crash();

    for (Command.Goal command : List.of(cutoverCommand, rollbackCommand, cutoverCommand)) {
      cluster.runCommand(command);
    }

    cluster.awaitVoters(4, 5, 6);
  }

  private void awaitOpenSite(Site site) {
    cluster.world.runUntil(
        () ->
            IntStream.range(0, ScriptedStore.SHARD_COUNT)
                .allMatch(index -> store.getShard(site, index).epoch.number() == sealNumber + 1),
        PAUSE_MAX);
    assertThat(store.countWritableShards(site)).isEqualTo(ScriptedStore.SHARD_COUNT);
  }

  private void runToCrashPoint(CrashPoint point) {
    switch (point) {
      case SEAL_COMMITTED -> cluster.waitUntil(() -> cluster.getEpoch().sealed());
      case PARTLY_SEALED -> runUntilPartlyInstalled(Site.A, sealNumber);
      case PARTLY_DRAINED -> runUntilPartlyInstalled(Site.B, sealNumber);
      case HANDOVER_COMMITTED -> cluster.waitUntil(() -> cluster.getEpoch().number() > sealNumber);
      case PARTLY_OPENED -> runUntilPartlyInstalled(Site.B, sealNumber + 1);
      case ABORT_COMMITTED -> {
        runToCrashPoint(CrashPoint.PARTLY_DRAINED);
        cluster.waitUntil(() -> !cluster.getEpoch().sealed());
      }
      case PARTLY_REOPENED -> {
        runToCrashPoint(CrashPoint.PARTLY_DRAINED);
        runUntilPartlyInstalled(Site.A, sealNumber + 1);
      }
    }
  }

  private void runUntilPartlyInstalled(Site site, long epochNumber) {
    store.getShard(site, 1).stallsAt = epoch -> epoch.number() == epochNumber;
    cluster.waitUntil(() -> store.getShard(site, 0).epoch.number() == epochNumber);
  }
}
