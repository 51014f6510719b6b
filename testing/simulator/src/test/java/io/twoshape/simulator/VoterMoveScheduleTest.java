package io.twoshape.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.orchestrator.api.CutoverTrace;
import io.twoshape.orchestrator.api.CutoverTrace.Event;
import io.twoshape.orchestrator.api.DecisionSite;
import io.twoshape.orchestrator.api.HistoryEntry;
import io.twoshape.protocol.Result;
import io.twoshape.simulator.cluster.Group;
import io.twoshape.simulator.cluster.SimNode;
import io.twoshape.simulator.invariant.VoterInvariants;
import io.twoshape.simulator.workload.Submission;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Link cuts and site outages around the move of the control voters, and the timeline of a cutover.
 */
class VoterMoveScheduleTest extends ScriptedCluster {
  private static final String KEY = findKey(0);

  enum Step {
    MOVE_STARTED,
    SIX_VOTERS,
    LEADER_AT_TARGET,
    VOTERS_AT_TARGET,
    SEAL_COMMITTED,
    SOURCE_SEALED,
    HANDOVER_COMMITTED
  }

  enum Outage {
    LINK_CUT,
    TARGET_POWER_LOSS,
    SOURCE_POWER_LOSS
  }

  @BeforeEach
  void reachReadFlip() {
    advanceTo(Phase.READ_FLIP);
    writeRow(createPut(KEY, "status", "old"));
    runMillis(500);
  }

  @ParameterizedTest
  @CsvSource({
    "SEAL_COMMITTED, LINK_CUT",
    "SEAL_COMMITTED, TARGET_POWER_LOSS",
    "SOURCE_SEALED, LINK_CUT",
    "SOURCE_SEALED, TARGET_POWER_LOSS"
  })
  void sealedSourceThatDecidesReopensDuringAnOutage(Step step, Outage outage) {
    Submission cutover = runCutoverAtSourceTo(step);
    startOutage(outage);
    runMillis(1000);

    assertThat(getShardEpoch(Site.A, 0).sealed()).isFalse();
    assertWritable(Site.A);
    assertCutoverFinishesAfterRepair(cutover);
  }

  static Stream<Arguments> listOutagesDuringTheMove() {
    return EnumSet.range(Step.MOVE_STARTED, Step.VOTERS_AT_TARGET).stream()
        .flatMap(step -> Stream.of(Outage.values()).map(outage -> Arguments.of(step, outage)));
  }

  @ParameterizedTest
  @MethodSource("listOutagesDuringTheMove")
  void moveFollowsTheHandoverAndSurvivesAnOutage(Step step, Outage outage) {
    Submission cutover = runCutoverAtSourceTo(step);
    assertThat(getEpoch().primarySite()).isEqualTo(Site.B);
    startOutage(outage);
    runMillis(3000);

    if (outage != Outage.TARGET_POWER_LOSS) {
      assertWritable(Site.B);
    }
    assertCutoverFinishesAfterRepair(cutover);
  }

  @Test
  void cutoverSucceedsOnlyAfterTheMoveUnderANewLeader() {
    Submission cutover = runCutoverAtSourceTo(Step.HANDOVER_COMMITTED);
    waitForLeader(Group.CONTROL).losePower();
    harness.awaitSuccess(cutover);

    startOutage(Outage.SOURCE_POWER_LOSS);
    runMillis(3000);

    assertThat(cluster.findLeader(Group.CONTROL))
        .as("the control leader without the old site")
        .isNotNull();
  }

  /** A cancellation is refused once the handover has committed. */
  static Stream<Arguments> listCommandsDuringTheMove() {
    return EnumSet.range(Step.MOVE_STARTED, Step.VOTERS_AT_TARGET).stream()
        .flatMap(
            step ->
                Stream.of(
                    Arguments.of(step, new Command.Pause(), Site.B),
                    Arguments.of(step, new Command.Rollback(Phase.READ_FLIP, false), Site.A)));
  }

  @ParameterizedTest
  @MethodSource("listCommandsDuringTheMove")
  void moveEndsAtThePrimaryAfterACommandWhoseLeaderLosesPower(
      Step step, Command command, Site expectedPrimary) {
    runCutoverAtSourceTo(step);
    harness.runCommand(command);
    waitForLeader(Group.CONTROL).losePower();
    runMillis(3000);

    assertThat(VoterInvariants.findMisplacedVoters(cluster)).isEmpty();
    assertWritable(expectedPrimary);
    harness.runCommand(new Command.Resume());
  }

  @ParameterizedTest
  @EnumSource
  void timelineShowsWhichHopsCrossTheLink(DecisionSite site) {
    decideAt = site;
    advanceTo(Phase.SITE_CUTOVER);

    CutoverTrace timeline = listTimelines().getFirst();
    double roundTripMillis = (double) SETTINGS.siteRoundTrip().toMillis();
    assertThat(timeline.decidedAt()).isEqualTo(site);

    assertThat(timeline.linkRoundTripMillis())
        .isBetween(0.9 * roundTripMillis, 1.5 * roundTripMillis);
    assertThat(timeline.hops()).extracting(CutoverTrace.Hop::elapsedMillis).isSorted();
    assertThat(timeline.hops())
        .extracting(CutoverTrace.Hop::event)
        .containsExactlyInAnyOrderElementsOf(
            EnumSet.complementOf(EnumSet.of(Event.SEAL_INHERITED)));
    assertThat(
            timeline
                .computeMillisBetween(
                    site == DecisionSite.SOURCE ? Event.SEAL_COMMITTED : Event.FIRST_SHARD_SEALED,
                    Event.LAST_SHARD_DRAINED)
                .orElseThrow())
        .isBetween(0.9 * roundTripMillis, 2 * roundTripMillis);
    assertThat(
            timeline
                    .computeMillisBetween(Event.LAST_SHARD_DRAINED, Event.LAST_SHARD_OPENED)
                    .orElseThrow()
                < roundTripMillis / 2)
        .isEqualTo(site == DecisionSite.TARGET);
  }

  @ParameterizedTest
  @EnumSource
  void linkCutLeavesNoWritableSiteOnlyWithinOneRoundTrip(DecisionSite site) {
    int stepMillis = 2;
    List<Integer> delaysMillis =
        IntStream.iterate(0, delay -> delay <= 60, delay -> delay + stepMillis)
            .filter(delay -> !hasOpenSiteAfterLinkCut(site, delay))
            .boxed()
            .toList();

    System.out.printf(
        "decided at the %s, cuts at %s ms after the seal leave no writable site%n",
        site, delaysMillis);
    assertThat(delaysMillis).doesNotContain(0, 60);
    assertThat((long) delaysMillis.size() * stepMillis)
        .isLessThan(SETTINGS.siteRoundTrip().toMillis());
  }

  @ParameterizedTest
  @EnumSource
  void everyAttemptHasATimelineAfterAChangeOfLeader(DecisionSite site) {
    decideAt = site;
    Submission cutover = submitAdvance(Phase.SITE_CUTOVER);
    waitUntil(() -> hasReached(Step.SOURCE_SEALED));
    waitForLeader(Group.CONTROL).losePower();
    harness.awaitSuccess(cutover);

    // A decider hands over without the control leader, so no second attempt follows.
    assertThat(listTimelines())
        .extracting(timeline -> timeline.hops().getFirst().event())
        .isEqualTo(
            site == DecisionSite.TARGET
                ? List.of(Event.SEAL_INHERITED)
                : List.of(Event.SEAL_INHERITED, Event.PREFLIGHT_STARTED));
  }

  private static boolean hasOpenSiteAfterLinkCut(DecisionSite decisionSite, int delayMillis) {
    VoterMoveScheduleTest fixture = new VoterMoveScheduleTest();
    fixture.decideAt = decisionSite;
    fixture.submitAdvance(Phase.SITE_CUTOVER);
    fixture.waitUntil(() -> fixture.getEpoch().sealed());
    if (decisionSite == DecisionSite.TARGET) {
      fixture.waitUntil(
          () ->
              fixture.listControlNodes(Site.B).stream()
                  .anyMatch(node -> node.findControl().getDeciderEpoch().sealed()));
    }
    fixture.runMillis(delayMillis);
    fixture.network.setSiteLinkCut(true);
    fixture.runMillis(1000);
    return Stream.of(Site.values())
        .anyMatch(
            site ->
                IntStream.range(0, SETTINGS.shardCount())
                    .mapToObj(shard -> fixture.getShardEpoch(site, shard))
                    .allMatch(epoch -> epoch.primarySite() == site && !epoch.sealed()));
  }

  private Submission runCutoverAtSourceTo(Step step) {
    decideAt = DecisionSite.SOURCE;
    Submission cutover = submitAdvance(Phase.SITE_CUTOVER);
    waitUntil(() -> hasReached(step));
    return cutover;
  }

  private void startOutage(Outage outage) {
    switch (outage) {
      case LINK_CUT -> network.setSiteLinkCut(true);
      case TARGET_POWER_LOSS -> cluster.getNodes(Site.B).forEach(SimNode::losePower);
      case SOURCE_POWER_LOSS -> cluster.getNodes(Site.A).forEach(SimNode::losePower);
    }
  }

  private void assertCutoverFinishesAfterRepair(Submission cutover) {
    network.heal();
    cluster.getNodes().forEach(cluster::restartNode);
    harness.awaitSuccess(cutover);
    assertWritable(Site.B);
    waitUntil(() -> VoterInvariants.findMisplacedVoters(cluster).isEmpty());
  }

  private List<CutoverTrace> listTimelines() {
    return waitForLeader(Group.CONTROL).findControl().getHistory().stream()
        .map(HistoryEntry::cutover)
        .filter(Objects::nonNull)
        .toList();
  }

  private void assertWritable(Site site) {
    CompletableFuture<Result> write =
        startWrite(harness.startClient(site), createPut(KEY, "status", "at " + site));
    assertThat(awaitResult(write, Result.Written.class).site()).isEqualTo(site);
  }

  private boolean hasReached(Step step) {
    SimNode leader = cluster.findLeader(Group.CONTROL);
    if (leader == null) {
      return false;
    }
    int voterCount = leader.findControl().getGroupStatus().membership().voters().size();
    boolean leaderAtTarget = leader.getInfo().site() == Site.B;
    return switch (step) {
      case MOVE_STARTED -> leader.findControl().getGroupStatus().changingMembership();
      case SIX_VOTERS -> voterCount == 6;
      case LEADER_AT_TARGET -> leaderAtTarget;
      case VOTERS_AT_TARGET -> leaderAtTarget && voterCount == 3;
      case SEAL_COMMITTED -> getEpoch().sealed();
      case SOURCE_SEALED -> getShardEpoch(Site.A, 0).sealed();
      case HANDOVER_COMMITTED -> getEpoch().primarySite() == Site.B;
    };
  }
}
