package io.twoshape.orchestrator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.orchestrator.api.CommandRequest;
import io.twoshape.orchestrator.api.DecisionSite;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The control log survives the move of its voters to the other site. */
class VoterMoveFaultTest {
  private static final Command.Advance CUTOVER = new Command.Advance(Phase.SITE_CUTOVER, false);
  private static final Command.Rollback ROLLBACK = new Command.Rollback(Phase.READ_FLIP, false);

  @ParameterizedTest
  @EnumSource
  void oneFailurePerSiteAtAnyMomentOfTheMoveBlocksNoCommand(DecisionSite decideAt) {
    for (int step = 0; step < 27; step++) {
      ControlCluster cluster = startAtReadFlip();
      CommandRequest request = cluster.startCommand(CUTOVER.withDecisionSite(decideAt));
      ControlCluster.Member leader = cluster.getLeader();
      cluster.waitUntil(() -> leader.node.getGroupStatus().changingMembership());
      cluster.world.runFor(Duration.ofMillis(12L * step));

      cluster.members.get(step % 3).process.crashSilently();
      cluster.members.get(3 + step / 3 % 3).process.crashSilently();

      cluster.assertDone(request);
      cluster.runCommand(ROLLBACK.withDecisionSite(decideAt));
      cluster.awaitVoters(1, 2, 3);
    }
  }

  @Test
  void votersMoveAfterTheClientsHaveReturnedAndBeforeTheCommandEnds() {
    ControlCluster cluster = startAtReadFlip();
    ControlCluster.Member leader = cluster.getLeader();
    leader.driver.areClientsRecovering = true;
    CommandRequest request = cluster.startCommand(CUTOVER.withDecisionSite(DecisionSite.SOURCE));
    cluster.waitUntil(() -> leader.node.getEpoch().primarySite() == Site.B);
    cluster.runForSeconds(1);
    assertThat(leader.node.getGroupStatus().membership().voters()).containsExactly(1, 2, 3);
    leader.driver.areClientsRecovering = false;
    cluster.assertDone(request);
    assertThat(cluster.getLeader().node.getGroupStatus().membership().voters())
        .containsExactly(4, 5, 6);
  }

  @ParameterizedTest
  @ValueSource(ints = {280, 320, 600})
  void votersFollowThePrimaryOverALinkSlowerThanTheElectionTimeout(int roundTripMillis) {
    ControlCluster cluster = startAtReadFlip();
    cluster
        .world
        .getNetwork()
        .setRoundTrips(Duration.ofMillis(1), Duration.ofMillis(roundTripMillis));
    for (int index = 0; index < 3; index++) {
      cluster.runCommand(CUTOVER);
      cluster.awaitVoters(4, 5, 6);
      cluster.runCommand(ROLLBACK);
      cluster.awaitVoters(1, 2, 3);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void controlNodeThatHasNeverStartedStaysALearner(boolean replacesNode) {
    ControlCluster cluster = startAtReadFlip();
    cluster.runCommand(
        new Command.AddNode(ControlCluster.createNode(7, NodeInfo.Role.CONTROL, Site.B)));
    if (replacesNode) {
      cluster.runCommand(new Command.RemoveNode(6));
    }

    cluster.runCommand(CUTOVER);

    cluster.awaitVoters(replacesNode ? new Integer[] {4, 5} : new Integer[] {4, 5, 6});
    cluster.runCommand(ROLLBACK);
  }

  @Test
  void targetThatIsLostDuringTheSealLeavesTheSourceInControlByDefault() {
    ControlCluster cluster = startAtReadFlip();
    cluster.startCommand(CUTOVER);
    cluster.waitUntil(() -> cluster.getEpoch().sealed());

    cluster.setLinkCut(true);
    cluster.members.subList(3, 6).forEach(member -> member.process.crash());

    cluster.runCommand(new Command.Rollback(Phase.BASELINE, true));
    assertThat(cluster.store.countWritableShards(Site.A)).isEqualTo(ScriptedStore.SHARD_COUNT);
  }

  @Test
  void oldSiteCanBeLostAsSoonAsTheCutoverCommandHasSucceeded() {
    ControlCluster cluster = startAtReadFlip();
    cluster.runCommand(CUTOVER.withDecisionSite(DecisionSite.SOURCE));

    cluster.members.subList(0, 3).forEach(member -> member.process.crash());

    cluster.runCommand(new Command.Advance(Phase.CONTRACT, true));
  }

  @Test
  void noSealFollowsAControlQuorumThatWasLostJustBeforeTheCommand() {
    ControlCluster cluster = startAtReadFlip();
    cluster.runForSeconds(3);
    cluster.members.subList(3, 5).forEach(member -> member.process.crash());

    CommandRequest request =
        cluster.assertBlocked(
            new Command.Advance(Phase.SITE_CUTOVER, false, true, false), "control-quorum");

    cluster.members.subList(3, 5).forEach(cluster::restartMember);
    cluster.assertDone(request);
  }

  private static ControlCluster startAtReadFlip() {
    ControlCluster cluster = new ControlCluster(9);
    cluster.migrateTo(Phase.READ_FLIP);
    return cluster;
  }
}
