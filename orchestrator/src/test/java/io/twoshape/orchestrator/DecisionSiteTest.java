package io.twoshape.orchestrator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.orchestrator.api.CommandRequest;
import io.twoshape.orchestrator.api.CutoverTrace;
import io.twoshape.orchestrator.api.DecisionSite;
import io.twoshape.orchestrator.api.HistoryEntry;
import io.twoshape.orchestrator.log.Change;
import io.twoshape.orchestrator.log.ControlLog;
import io.twoshape.orchestrator.log.Goal;
import io.twoshape.raft.GroupStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Where the control voters are before, during and after a cutover, and the gates on its rollback.
 */
class DecisionSiteTest {
  private static final Command.Advance CUTOVER =
      new Command.Advance(Phase.SITE_CUTOVER, false).withDecisionSite(DecisionSite.TARGET);
  private static final Command.Rollback ROLLBACK = new Command.Rollback(Phase.READ_FLIP, false);

  private final ControlCluster cluster = new ControlCluster(5);
  private final ScriptedStore store = cluster.store;

  @BeforeEach
  void enterReadFlip() {
    cluster.migrateTo(Phase.READ_FLIP);
  }

  @ParameterizedTest
  @NullSource
  @EnumSource
  void sourceDecidesIfTheDriverCannotDelegate(DecisionSite option) {
    CommandRequest request = cluster.startCommand(CUTOVER.withDecisionSite(option));
    cluster.waitUntil(() -> cluster.getEpoch().sealed());

    GroupStatus group = cluster.getLeader().node.getGroupStatus();
    assertThat(group.changingMembership()).isFalse();
    assertThat(group.membership().voters()).containsExactlyInAnyOrder(1, 2, 3);
    cluster.assertDone(request);
    assertThat(listDecisionSites()).containsExactly(DecisionSite.SOURCE);
  }

  /** Releases before 0.5.0 moved the voters to the target first, and stored that in the goal. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void goalOfAnEarlierReleaseWithMovedVotersFinishes(boolean sealed) {
    CommandRequest request = cluster.startCommand(CUTOVER);
    cluster.waitUntil(() -> cluster.getEpoch().sealed());
    cluster.members.subList(3, 6).forEach(member -> member.process.crash());
    cluster.assertDone(request);
    Epoch epoch = cluster.getEpoch();
    Command.Rollback rollback = ROLLBACK.withDecisionSite(DecisionSite.TARGET);
    List<Change> changes =
        new ArrayList<>(
            List.of(
                new Change.GoalChange(
                    new Goal("old", "alice", rollback, sealed, false, 0, false, 0, Site.A, 1))));
    if (sealed) {
      changes.add(new Change.EpochChange(Transitions.findNextSeal(epoch).orElseThrow(), false));
    }
    ControlCluster.Member leader = cluster.getLeader();
    leader
        .process
        .getLoop()
        .execute(() -> leader.group.propose(ControlLog.encodeEntry(epoch.number(), changes)));
    cluster.waitUntil(() -> !cluster.getStatus().goal().isEmpty());

    cluster.members.forEach(member -> member.process.crash());
    cluster.members.forEach(cluster::restartMember);

    cluster.waitUntil(() -> store.countWritableShards(Site.A) == ScriptedStore.SHARD_COUNT);
    cluster.awaitVoters(1, 2, 3);
    assertThat(cluster.getEpoch().number()).isEqualTo(epoch.number() + (sealed ? 4 : 2));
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

    assertThat(listDecisionSites()).containsExactly(DecisionSite.SOURCE, DecisionSite.SOURCE);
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

  private List<DecisionSite> listDecisionSites() {
    return cluster.getLeader().node.getHistory().stream()
        .map(HistoryEntry::cutover)
        .filter(Objects::nonNull)
        .map(CutoverTrace::decidedAt)
        .toList();
  }
}
