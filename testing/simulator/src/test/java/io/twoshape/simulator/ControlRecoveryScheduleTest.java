package io.twoshape.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.orchestrator.ControlNode;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.orchestrator.api.DecisionSite;
import io.twoshape.simulator.cluster.Group;
import io.twoshape.simulator.cluster.SimNode;
import io.twoshape.simulator.workload.Submission;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The operator recovers a control log whose votes were lost with the standby site. */
class ControlRecoveryScheduleTest extends ScriptedCluster {
  @BeforeEach
  void reachReadFlip() {
    advanceTo(Phase.READ_FLIP);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sealedSourceReopensAfterTheLossOfATargetThatDecides(boolean controlNodesMissSeal) {
    decideAt = DecisionSite.SOURCE;
    Submission cutover = submitAdvance(Phase.SITE_CUTOVER);
    waitUntil(() -> getEpoch().sealed());
    runMillis(20);
    // Without a control quorum at site B, the voters stay at the target of the rollback.
    listControlNodes(Site.B).subList(controlNodesMissSeal ? 0 : 1, 3).forEach(SimNode::losePower);
    Runnable forgetLostEntries =
        controlNodesMissSeal ? harness.raft.saveHistories(List.of(Group.CONTROL)) : () -> {};
    harness.awaitSuccess(cutover);
    harness.submitCommand(new Command.Rollback(Phase.READ_FLIP, true));
    waitUntil(
        () ->
            getShardEpoch(Site.B, 0).sealed() && getShardEpoch(Site.B, 0).primarySite() == Site.B);
    network.setSiteLinkCut(true);
    loseSite(Site.A);
    network.heal();
    forgetLostEntries.run();
    restartControlNodes(Site.B);

    assertThat(readLogEnd(findLongestLog(Site.B)).epoch().equals(getEpoch()))
        .isNotEqualTo(controlNodesMissSeal);
    assertThat(forceRecovery(findLongestLog(Site.B))).isEmpty();

    writeRow(createPut(findKey(0), "status", "new"));
    assertThat(getEpoch().primarySite()).isEqualTo(Site.B);
    harness.runCommand(new Command.Detach(true));
    cluster.getNodes(Site.A).forEach(SimNode::reprovision);
  }

  @Test
  void recoveredLogAdoptsTheHandoverOfItsDecider() {
    decideAt = DecisionSite.TARGET;
    submitAdvance(Phase.SITE_CUTOVER);
    waitUntil(() -> getEpoch().primarySite() == Site.B);
    loseSite(Site.A);

    assertThat(readLogEnd(findLongestLog(Site.B)).epoch().sealed()).isTrue();
    assertThat(forceRecovery(findLongestLog(Site.B))).isEmpty();

    assertMigrationContinuesAt(Site.B);
    cluster.getNodes(Site.A).forEach(SimNode::reprovision);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newPrimaryContinuesAfterTheLossOfTheOldSiteWhileBothVote(boolean survivorsRestart) {
    loseOldSiteWhileBothVote();
    if (survivorsRestart) {
      restartControlNodes(Site.B);
    }
    assertThat(readLogEnd(findLongestLog(Site.B)).epoch().primarySite()).isEqualTo(Site.B);

    assertThat(forceRecovery(findLongestLog(Site.B))).isEmpty();

    assertMigrationContinuesAt(Site.B);
    cluster.getNodes(Site.A).forEach(cluster::restartNode);
    runMillis(3000);
    assertThat(listControlNodes(Site.A))
        .allMatch(node -> node.findControl().getEpoch().equals(getEpoch()));
  }

  /** A restarted sole voter waits 2 s for the lost site, so no request races its election. */
  @ParameterizedTest
  @CsvSource({
    "0, 1000, false",
    "300, 1000, false",
    "700, 1000, false",
    "0, 5000, false",
    "300, 5000, true",
    "700, 5000, true"
  })
  void powerLossDuringTheRecoveryLosesNoEntry(
      int delayMillis, int restartMillis, boolean electsLeader) {
    loseOldSiteWhileBothVote();
    assertThat(forceRecovery(findLongestLog(Site.B))).isEmpty();
    runMillis(delayMillis);

    listControlNodes(Site.B).forEach(SimNode::losePower);
    listControlNodes(Site.B).forEach(cluster::restartNode);
    runMillis(restartMillis);
    assertThat(cluster.findLeader(Group.CONTROL) != null)
        .as("has a leader")
        .isEqualTo(electsLeader);
    if (!electsLeader) {
      assertThat(forceRecovery(findLongestLog(Site.B))).isEmpty();
    }

    assertMigrationContinuesAt(Site.B);
  }

  @Test
  void leaderOfARestoredSiteAdoptsTheEpochThatItsShardsTookFromTheStandby() {
    rollBackTo(Phase.DUAL_SHAPE);
    runMillis(2000);
    var backup = cluster.copyDisks(cluster.getNodes(Site.A));
    List<Runnable> restoreHistories =
        List.of(
            harness.raft.saveHistories(
                List.of(Group.CONTROL, new Group(Site.A, 0), new Group(Site.A, 1))),
            harness.changes.saveHistories());
    advanceTo(Phase.BACKFILL);
    runMillis(2000);
    cluster.getNodes(Site.A).forEach(SimNode::losePower);
    listControlNodes(Site.B).forEach(SimNode::losePower);
    restoreHistories.forEach(Runnable::run);
    harness.changes.setUncheckedSite(Site.B);
    cluster.restoreDisks(backup);
    writeRow(createPut(findKey(0), "status", "new"));
    runMillis(5000);
    assertThat(getStatus().problems())
        .anyMatch(problem -> problem.contains("the control log lacks"));
    cluster.getNodes(Site.B).forEach(SimNode::losePower);

    assertThat(forceRecovery(waitForLeader(Group.CONTROL))).isEmpty();

    cluster.getNodes(Site.B).forEach(SimNode::reprovision);
    harness.changes.setUncheckedSite(null);
    cluster.getNodes(Site.B).forEach(cluster::restartNode);
    advanceTo(Phase.SITE_CUTOVER);
    assertThat(readRow("v1", findKey(0)).columns().get("status")).isEqualTo("new");
  }

  @Test
  void handoverThatOnlyTheShardsHaveIsLoggedAgain() {
    loseSiteBAfterMissedRollback(() -> {});

    assertThat(forceRecovery(findLongestLog(Site.A))).isEmpty();

    assertMigrationContinuesAt(Site.A);
    cluster.getNodes(Site.B).forEach(SimNode::reprovision);
  }

  /** The migration must then still move the site, or roll back to a cluster without a standby. */
  @ParameterizedTest
  @CsvSource({
    "BACKFILL, , false",
    "DUAL_SHAPE, , true",
    "BASELINE, , false",
    "BASELINE, BACKFILL, false",
    "BASELINE, READ_FLIP, true"
  })
  void recoveredLogAdoptsTheEpochsThatItMissed(
      Phase rollbackPhase, Phase advancePhase, boolean rollsBack) {
    loseSiteBAfterMissedRollback(
        () -> {
          rollBackTo(rollbackPhase);
          if (advancePhase != null) {
            advanceTo(advancePhase);
          }
        });
    Epoch expected = getEpoch();

    assertThat(forceRecovery(findLongestLog(Site.A))).isEmpty();

    assertThat(getStatus().epoch()).isEqualTo(expected.number());
    cluster.getNodes(Site.B).forEach(SimNode::reprovision);
    cluster.getNodes(Site.B).forEach(cluster::restartNode);
    if (rollsBack) {
      rollBackTo(Phase.BASELINE);
      assertThat(getEpoch().replicating()).isFalse();
    } else {
      advanceTo(Phase.SITE_CUTOVER);
      assertThat(getEpoch().primarySite()).isEqualTo(Site.B);
    }
  }

  @Test
  void recoveredLogAdoptsAContract() {
    decideAt = DecisionSite.SOURCE;
    Runnable forgetLostEntries = harness.raft.saveHistories(List.of(Group.CONTROL));
    submitAdvance(Phase.SITE_CUTOVER);
    waitUntil(() -> getEpoch().sealed());
    listControlNodes(Site.B).forEach(SimNode::losePower);
    advanceTo(Phase.CONTRACT);
    loseSite(Site.A);
    forgetLostEntries.run();
    restartControlNodes(Site.B);

    assertThat(forceRecovery(findLongestLog(Site.B))).isEmpty();

    assertThat(getStatus().phase()).isEqualTo(Phase.CONTRACT);
    harness.runCommand(new Command.Detach(true));
    cluster.getNodes(Site.A).forEach(SimNode::reprovision);
  }

  @Test
  void recoveryIsRefusedWhileTheLogHasALeader() {
    assertThat(forceRecovery(findLongestLog(Site.B)).orElseThrow())
        .contains("leads the control log");
    assertThat(forceRecovery(waitForLeader(Group.CONTROL)).orElseThrow())
        .contains("leads the control log");
  }

  private void loseSiteBAfterMissedRollback(Runnable laterCommands) {
    advanceTo(Phase.SITE_CUTOVER);
    runMillis(1000);
    listControlNodes(Site.A).forEach(SimNode::losePower);
    Runnable forgetLostEntries = harness.raft.saveHistories(List.of(Group.CONTROL));
    rollBackTo(Phase.READ_FLIP);
    laterCommands.run();
    loseSite(Site.B);
    forgetLostEntries.run();
    restartControlNodes(Site.A);
    assertThat(readLogEnd(findLongestLog(Site.A)).epoch().primarySite()).isEqualTo(Site.B);
  }

  private void loseOldSiteWhileBothVote() {
    SimNode leader = waitForLeader(Group.CONTROL);
    submitAdvance(Phase.SITE_CUTOVER);
    waitUntil(() -> listVoterIds(leader).size() == 6);
    loseSite(Site.A);
  }

  private void loseSite(Site site) {
    cluster.getNodes(site).forEach(SimNode::losePower);
    runMillis(2000);
    assertThat(cluster.findLeader(Group.CONTROL)).isNull();
  }

  private void restartControlNodes(Site site) {
    listControlNodes(site).forEach(SimNode::losePower);
    listControlNodes(site).forEach(cluster::restartNode);
    runMillis(2000);
  }

  private void assertMigrationContinuesAt(Site site) {
    writeRow(createPut(findKey(0), "status", "new"));
    // A shard leader that was elected after the loss cannot show that it has the standby's writes.
    harness.runCommand(new Command.Detach(true, true));
    rollBackTo(Phase.DUAL_SHAPE);

    assertThat(getEpoch().primarySite()).isEqualTo(site);
    SimNode leader = waitForLeader(Group.CONTROL);
    waitUntil(() -> listVoterIds(leader).containsAll(listControlIds(site)));
  }

  private Optional<String> forceRecovery(SimNode node) {
    Epoch newest = getShardEpoch(node.getInfo().site(), 0);
    var request = new ControlNode.RecoveryRequest(readLogEnd(node).position(), newest);
    return harness.awaitCallback(
        onResult ->
            node.getProcess()
                .getLoop()
                .execute(() -> node.findControl().forceRecovery(request, onResult)));
  }

  private SimNode findLongestLog(Site site) {
    return Collections.max(
        listControlNodes(site), Comparator.comparing(node -> readLogEnd(node).position()));
  }

  private ControlNode.LogEnd readLogEnd(SimNode node) {
    return harness.awaitCallback(
        onRead -> node.getProcess().getLoop().execute(() -> node.findControl().readLogEnd(onRead)));
  }

  private static List<Integer> listVoterIds(SimNode node) {
    return node.findStatus(Group.CONTROL).membership().voters();
  }
}
