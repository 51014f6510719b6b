package io.twoshape.orchestrator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.DatabaseProbe;
import io.twoshape.core.driver.DatabaseProbe.Database;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.orchestrator.access.AccessMonitor;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.orchestrator.api.DecisionSite;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** When leadership moves, and who uses the databases, under broken routes. */
final class AccessMonitorTest {
  private final ControlCluster cluster = new ControlCluster(1);
  private final Set<Integer> probingIds = new HashSet<>();
  private final Set<Integer> confirmingIds = new HashSet<>();
  private final Set<Database> probedDatabases = new HashSet<>();
  private final List<Database> busyDatabases = new ArrayList<>();
  private BiPredicate<Integer, Site> isRouteBroken = (_, _) -> false;
  private int slowProbeNodeId;
  private int leaderId;
  private long term;

  @BeforeEach
  void startMonitors() {
    cluster.migrateTo(Phase.READ_FLIP);
    cluster.members.forEach(member -> member.process.getLoop().execute(() -> startMonitor(member)));
    cluster.runForSeconds(5);
    leaderId = cluster.getLeader().info.id();
    term = getTerm();
  }

  @Test
  void nobodyUsesADatabaseWhileTheLeaderReachesThemAll() {
    cluster.runForSeconds(30);
    assertThat(probingIds).isEmpty();
    assertThat(confirmingIds).isEmpty();
  }

  @Test
  void busyDatabasesThatAnswerInTurnAreNotProbed() {
    for (int shard = 0; shard < ScriptedStore.SHARD_COUNT; shard++) {
      for (Site site : Site.values()) {
        busyDatabases.add(new Database(site, shard));
      }
    }
    while (!busyDatabases.isEmpty()) {
      cluster.world.runFor(Duration.ofMillis(200));
      busyDatabases.removeFirst();
    }
    assertThat(probingIds).isEmpty();
  }

  @Test
  void firstRoundProbesOnlySomeOfTheBusyDatabases() {
    for (int shard = 0; shard < ScriptedStore.SHARD_COUNT; shard++) {
      busyDatabases.add(new Database(Site.A, shard));
    }
    cluster.runForSeconds(1);
    assertThat(probedDatabases).isNotEmpty().hasSizeLessThan(busyDatabases.size());
    cluster.runForSeconds(2);
    assertThat(probedDatabases).containsAll(busyDatabases);
  }

  @Test
  void leadershipMovesOnceToTheOnlyVoterWithRoutes() {
    int connectedId = leaderId % 3 + 1;
    isRouteBroken = (nodeId, _) -> nodeId != connectedId;
    cluster.runForSeconds(3);
    assertThat(cluster.getLeader().info.id()).isEqualTo(connectedId);
    cluster.runForSeconds(90);
    assertThat(getTerm()).isEqualTo(term + 1);
  }

  @Test
  void voterThatReachesOnlyThePrimaryReplacesOneThatReachesOnlyTheStandby() {
    isRouteBroken = (nodeId, site) -> (nodeId == leaderId) == (site == Site.A);
    cluster.runForSeconds(90);
    assertThat(cluster.getLeader().info.id()).isNotEqualTo(leaderId);
    assertThat(getTerm()).isEqualTo(term + 1);
  }

  @Test
  void leaderStaysIfNoVoterHasRoutesAndLearnersConfirmThePrimary() {
    isRouteBroken = (nodeId, _) -> nodeId <= 3;
    cluster.runForSeconds(90);
    assertThat(getTerm()).isEqualTo(term);
    assertThat(confirmingIds).containsExactlyInAnyOrder(4, 5, 6);
  }

  @Test
  void leaderStaysIfADatabaseReturnsBetweenTwoProbes() {
    isRouteBroken = (_, site) -> site == Site.A && probingIds.size() < 2;
    cluster.runForSeconds(30);
    assertThat(probingIds).hasSizeGreaterThan(1);
    assertThat(getTerm()).isEqualTo(term);
  }

  @Test
  void leaderStaysIfItsDatabasesAnswerItWhileItsProbesTimeOut() {
    busyDatabases.add(new Database(Site.A, 0));
    slowProbeNodeId = leaderId;
    cluster.waitUntil(() -> !probingIds.isEmpty());
    busyDatabases.set(0, new Database(Site.A, 1));
    cluster.runForSeconds(1);
    assertThat(probingIds).containsExactly(leaderId);
    assertThat(getTerm()).isEqualTo(term);
  }

  @Test
  void nodesWithoutALeaderDelayTheirConfirmationsAfterASeal() {
    cluster.store.getShard(Site.B, 1).stallsAt = Epoch::sealed;
    var _ =
        cluster.startCommand(
            new Command.Advance(Phase.SITE_CUTOVER, false).withDecisionSite(DecisionSite.SOURCE));
    cluster.waitUntil(
        () -> cluster.members.stream().allMatch(member -> member.node.getEpoch().sealed()));
    cluster.members.subList(0, 2).forEach(member -> member.process.crash());
    cluster.runForSeconds(2);
    assertThat(confirmingIds).isEmpty();
    cluster.runForSeconds(3);
    assertThat(confirmingIds).containsExactlyInAnyOrder(3, 4, 5, 6);
  }

  @Test
  void transfersAreBoundedIfEveryLeaderLosesItsRoutes() {
    isRouteBroken = (nodeId, _) -> cluster.members.get(nodeId - 1).node.getLeaderId() == nodeId;
    cluster.runForSeconds(25);
    assertThat(getTerm()).isEqualTo(term + 2);
  }

  @Test
  void everyNodeWithoutALeaderConfirmsThePrimary() {
    cluster.members.subList(0, 2).forEach(member -> member.process.crash());
    cluster.runForSeconds(5);
    assertThat(confirmingIds).containsExactlyInAnyOrder(3, 4, 5, 6);
  }

  private long getTerm() {
    return cluster.getLeader().node.getGroupStatus().term();
  }

  private void startMonitor(ControlCluster.Member member) {
    int nodeId = member.info.id();
    AccessMonitor.start(
        nodeId,
        member.process.getLoop(),
        member.process.getNetwork(),
        member.node,
        (site, shard) ->
            isRouteBroken.test(nodeId, site) || busyDatabases.contains(new Database(site, shard))
                ? null
                : member.driver.getStatus(site, shard),
        new DatabaseProbe() {
          @Override
          public void findUnreachable(
              List<Database> databases, Duration timeout, Consumer<List<Database>> onUnreachable) {
            probingIds.add(nodeId);
            probedDatabases.addAll(databases);
            List<Database> unreachable =
                databases.stream()
                    .filter(
                        each ->
                            nodeId == slowProbeNodeId || isRouteBroken.test(nodeId, each.site()))
                    .toList();
            member
                .process
                .getLoop()
                .schedule(
                    unreachable.isEmpty() ? Duration.ofMillis(10) : timeout,
                    () -> onUnreachable.accept(unreachable));
          }

          @Override
          public void confirmPrimary(int shard, Epoch knownEpoch) {
            confirmingIds.add(nodeId);
          }
        });
  }
}
