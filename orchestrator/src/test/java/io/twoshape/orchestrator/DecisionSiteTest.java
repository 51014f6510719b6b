package io.twoshape.orchestrator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.MirrorReport;
import io.twoshape.core.driver.MirrorStatistics;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.orchestrator.api.CommandRequest;
import io.twoshape.orchestrator.api.CutoverTimeline;
import io.twoshape.orchestrator.api.DecisionSite;
import io.twoshape.orchestrator.api.HistoryEntry;
import io.twoshape.raft.GroupStatus;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Where the control voters are before, during and after a cutover, and the gates on its rollback.
 */
class DecisionSiteTest {
  private static final Command.Advance CUTOVER =
      new Command.Advance(Phase.SITE_CUTOVER, false).withDecisionSite(DecisionSite.TARGET);
  private static final Command.Rollback ROLLBACK = new Command.Rollback(Phase.READ_FLIP, false);

  enum Interruption {
    CANCEL,
    PAUSE,
    REPLACEMENT,
    CLOSED_GATE
  }

  private final ControlCluster cluster = new ControlCluster(5);
  private final ScriptedStore store = cluster.store;

  @BeforeEach
  void enterReadFlip() {
    cluster.migrateTo(Phase.READ_FLIP);
  }

  @ParameterizedTest
  @CsvSource({"0, , SOURCE", "200, TARGET, TARGET", "0, SOURCE, SOURCE"})
  void sourceDecidesUnlessTheOperatorChoosesTheTarget(
      long lagMillis, DecisionSite option, DecisionSite expectedSite) {
    store.getShard(Site.A, 5).lagMillis = lagMillis;
    CommandRequest request = cluster.startCommand(CUTOVER.withDecisionSite(option));
    cluster.waitUntil(() -> cluster.getEpoch().sealed());

    GroupStatus group = cluster.getLeader().node.getGroupStatus();
    assertThat(group.changingMembership()).isFalse();
    assertThat(group.membership().voters())
        .containsExactlyInAnyOrderElementsOf(
            expectedSite == DecisionSite.SOURCE ? List.of(1, 2, 3) : List.of(4, 5, 6));
    cluster.assertDone(request);
    assertThat(listDecisionSites()).containsExactly(expectedSite);
  }

  @Test
  void mirroringEndsBeforeTheMoveAndIsNotRepeatedAfterIt() {
    var latencies = new MirrorStatistics.Latencies(100, 0, 0, null, 0);
    store.mirrorReports =
        List.of(new MirrorReport("app", new MirrorStatistics(1, latencies, latencies, 0, false)));
    CommandRequest request = cluster.startCommand(CUTOVER);
    cluster.waitUntil(() -> store.mirroring);
    cluster.waitUntil(this::isMoveUnderway);
    assertThat(store.mirroring).isFalse();
    store.mirrorReports = null;

    cluster.assertDone(request);
    assertThat(listDecisionSites()).containsExactly(DecisionSite.TARGET);
  }

  @Test
  void moveDoesNotRestartTheCutoverInterval() {
    cluster.startCommand(CUTOVER);
    cluster.awaitVoters(4, 5, 6);
    cluster.world.runFor(Duration.ofMillis(200));

    assertThat(cluster.getEpoch().primarySite()).isEqualTo(Site.B);
  }

  static Stream<Arguments> listInterruptions() {
    return Stream.of(Interruption.values())
        .flatMap(kind -> Stream.of(Arguments.of(kind, false), Arguments.of(kind, true)));
  }

  @ParameterizedTest
  @MethodSource("listInterruptions")
  void votersReturnIfNoSealFollows(Interruption interruption, boolean leaderCrashes) {
    cluster.startCommand(CUTOVER);
    cluster.waitUntil(this::isMoveUnderway);
    long moveStartNanos = cluster.world.nanoTime();
    store.reversePathBlocked = true;
    cluster.awaitVoters(4, 5, 6);
    switch (interruption) {
      case CANCEL -> cluster.runCommand(new Command.Cancel());
      case PAUSE -> cluster.runCommand(new Command.Pause());
      case REPLACEMENT -> cluster.runCommand(new Command.Rollback(Phase.BACKFILL, false));
      case CLOSED_GATE -> cluster.runForSeconds(3);
    }
    if (leaderCrashes) {
      cluster.getLeader().process.crash();
    }

    cluster.awaitVoters(1, 2, 3);

    assertThat(Duration.ofNanos(cluster.world.nanoTime() - moveStartNanos))
        .isLessThan(Duration.ofSeconds(interruption == Interruption.CLOSED_GATE ? 6 : 3));
    assertThat(listDecisionSites()).isEmpty();
  }

  @Test
  void moveThatTimedOutIsNotRepeated() {
    CommandRequest request = cluster.startCommand(CUTOVER);
    cluster.waitUntil(this::isMoveUnderway);
    store.reversePathBlocked = true;
    cluster.runForSeconds(7);
    store.reversePathBlocked = false;

    cluster.assertDone(request);
    assertThat(listDecisionSites()).containsExactly(DecisionSite.SOURCE);
  }

  @Test
  void abortedCutoverIsRetriedAtTheSource() {
    store.getShard(Site.B, 3).stallsAt = Epoch::sealed;
    CommandRequest request = cluster.startCommand(CUTOVER.withDecisionSite(DecisionSite.TARGET));
    cluster.waitUntil(() -> cluster.getEpoch().sealed());
    cluster.world.runFor(Duration.ofMillis(520));
    assertThat(cluster.getEpoch().sealed()).isFalse();
    store.releaseShards();

    cluster.assertDone(request);
    assertThat(listDecisionSites()).containsExactly(DecisionSite.TARGET, DecisionSite.SOURCE);
  }

  @ParameterizedTest
  @EnumSource
  void cutoverWaitsForAControlQuorumAtTheTarget(DecisionSite site) {
    List<ControlCluster.Member> majority = cluster.members.subList(3, 5);
    majority.forEach(member -> member.process.crash());
    cluster.runForSeconds(1);
    CommandRequest request =
        cluster.assertBlocked(
            CUTOVER.withDecisionSite(site),
            "control-quorum: site b has no control quorum: node 4 is down");

    majority.forEach(cluster::restartMember);
    cluster.assertDone(request);
  }

  @ParameterizedTest
  @EnumSource
  void cutoverWaitsForATargetThatAcceptsNewConnections(DecisionSite site) {
    store.expiredCertificateNodeIds = Set.of(4, 5);
    cluster.runForSeconds(4);
    CommandRequest request =
        cluster.assertBlocked(
            CUTOVER.withDecisionSite(site),
            "control-quorum: site b has no control quorum: node 4 has accepted no new connection");

    store.expiredCertificateNodeIds = Set.of(4);
    cluster.assertDone(request);
  }

  @Test
  void noCertificateIsBlamedWhileAPendingHandoverSuspendsTheProbes() {
    cluster.runCommand(CUTOVER);
    store.getShard(Site.A, 1).stallsAt = epoch -> epoch.primarySite() == Site.A;

    cluster.assertRefused(
        new CommandRequest("id", "alice", CommandRequest.ANY_EPOCH, ROLLBACK, 0, 10_000),
        "still pending");

    assertThat(cluster.getStatus().nextStep().gates())
        .filteredOn(gate -> gate.name().equals("control-quorum"))
        .singleElement()
        .asString()
        .doesNotContain("certificate");
  }

  @Test
  void returningNodesAreNotBlamedForTheProbesThatTheyMissed() {
    List<ControlCluster.Member> majority = cluster.members.subList(3, 5);
    majority.forEach(member -> member.process.crash());
    cluster.runForSeconds(6);
    majority.forEach(cluster::restartMember);

    for (int millis = 0; millis < 2000; millis += 10) {
      assertThat(cluster.getStatus().nextStep().gates())
          .noneMatch(gate -> gate.reason().contains("certificate"));
      cluster.world.runFor(Duration.ofMillis(10));
    }
  }

  @Test
  void rollbackDecidesAtItsSourceIfItsTargetHasNoControlQuorum() {
    cluster.runCommand(CUTOVER);
    cluster.members.subList(0, 3).forEach(member -> member.process.crash());

    cluster.runCommand(ROLLBACK.withDecisionSite(DecisionSite.TARGET));

    assertThat(listDecisionSites()).containsExactly(DecisionSite.TARGET, DecisionSite.SOURCE);
  }

  @Test
  void rollbackDecidesAtItsTargetIfTheVotersCouldNotFollowTheCutover() {
    CommandRequest request = cluster.startCommand(CUTOVER.withDecisionSite(DecisionSite.SOURCE));
    cluster.waitUntil(() -> cluster.getEpoch().sealed());
    cluster.members.subList(3, 6).forEach(member -> member.process.crash());
    cluster.assertDone(request);
    store.getShard(Site.B, 0).lagMillis = 200;

    cluster.runCommand(ROLLBACK);

    assertThat(listDecisionSites()).containsExactly(DecisionSite.SOURCE, DecisionSite.TARGET);
  }

  @ParameterizedTest
  @EnumSource
  void overloadBlocksARollbackOnlyAtItsTarget(DecisionSite site) {
    cluster.runCommand(CUTOVER.withDecisionSite(site));
    store.requestDelay = Duration.ofSeconds(3);
    store.saturatedSites = Set.of(Site.A);
    CommandRequest request = cluster.assertBlocked(ROLLBACK, "saturation");

    store.saturatedSites = Set.of(Site.B);
    store.getShard(Site.B, 2).lagMillis = 900;
    List.of(22, 23).forEach(nodeId -> store.deathNanosByNode.put(nodeId, cluster.world.nanoTime()));

    cluster.assertDone(request);
  }

  @ParameterizedTest
  @EnumSource
  void rollbackWaitsForABriefBacklogThatBeganWithTheMirroring(DecisionSite site) {
    cluster.runCommand(CUTOVER.withDecisionSite(site));
    cluster.world.runFor(Duration.ofSeconds(3));
    long epochNumber = cluster.getEpoch().number();
    store.mirrorReports = null;
    CommandRequest request = cluster.startCommand(ROLLBACK);
    cluster.world.runFor(Duration.ofMillis(500));
    store.saturatedSites = Set.of(Site.B);
    store.requestDelay = Duration.ofMillis(400);

    cluster.world.runFor(Duration.ofMillis(1500));
    assertThat(cluster.getEpoch().number()).isEqualTo(epochNumber);

    cluster.world.runFor(Duration.ofMillis(1500));
    assertThat(cluster.getEpoch().primarySite()).as("once the backlog lasts").isEqualTo(Site.A);
    cluster.assertDone(request);
  }

  private boolean isMoveUnderway() {
    return cluster.members.stream()
        .anyMatch(member -> member.node.getGroupStatus().membership().voters().size() > 3);
  }

  private List<DecisionSite> listDecisionSites() {
    return cluster.getLeader().node.getHistory().stream()
        .map(HistoryEntry::cutover)
        .filter(Objects::nonNull)
        .map(CutoverTimeline::decidedAt)
        .toList();
  }
}
