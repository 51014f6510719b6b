package io.twoshape.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transition;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.core.schema.Migration;
import io.twoshape.core.schema.Table;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.plan.Plan;
import io.twoshape.protocol.Result;
import io.twoshape.simruntime.SimDisk;
import io.twoshape.simulator.cluster.SimNode;
import io.twoshape.simulator.workload.Shipments;
import io.twoshape.simulator.workload.Submission;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All store nodes of a site return on a backup. */
class RestoredSiteScheduleTest extends ScriptedCluster {
  private static final String KEY = findKey(0);

  @Test
  void standbyOnABackupFromBeforeTheMigrationServesNothing() {
    Map<SimNode, SimDisk> backup = cluster.copyDisks(getStoreNodes(Site.A));
    Runnable restoreHistories = saveRaftHistories(Site.A);
    advanceTo(Phase.SITE_CUTOVER);
    cluster.getNodes().forEach(SimNode::losePower);
    runMillis(1000);

    restoreHistories.run();
    cluster.restoreDisks(backup);
    runMillis(5000);
    assertThat(listAnnouncedEpochs(Site.A)).containsOnly(0L);

    getStoreNodes(Site.B).forEach(cluster::restartNode);
    waitUntil(() -> listAnnouncedEpochs(Site.A).stream().anyMatch(number -> number > 0));
    assertThat(listAnnouncedEpochs(Site.A)).isSubsetOf(0L, getEpoch().number());
  }

  @Test
  void nodeThatLeadsNoShardConfirmsNoEpochForTheOtherSite() {
    advanceTo(Phase.READ_FLIP);
    Map<SimNode, SimDisk> backup = cluster.copyDisks(getStoreNodes(Site.A));
    Runnable restoreHistories = saveRaftHistories(Site.A);
    advanceTo(Phase.SITE_CUTOVER);
    cluster.getNodes().forEach(SimNode::losePower);
    runMillis(1000);

    restoreHistories.run();
    cluster.restoreDisks(backup);
    cluster.restartNode(getStoreNodes(Site.B).getFirst());
    runMillis(5000);

    assertThat(listAnnouncedEpochs(Site.A)).containsOnly(0L);
  }

  @Test
  void primaryThatNeverHadAStandbyServesOnceItHearsTheOtherSite() {
    runMillis(2000);
    cluster.getNodes().forEach(node -> node.getProcess().crash());

    cluster.getNodes(NodeInfo.Role.STORE).forEach(node -> cluster.restartNode(node, false));

    writeRow(createPut(KEY, "status", "booked"));
  }

  /** The other site may have missed the replacement of these replicas. */
  @Test
  void rebootedPrimaryWithoutAControlLeaderServesOnTheOperatorsWord() {
    cluster.getNodes().forEach(SimNode::losePower);
    cluster.getNodes(NodeInfo.Role.STORE).forEach(cluster::restartNode);
    runMillis(10_000);
    assertThat(getStoreNodes(Site.A).getFirst().findStore().findUnreadyReason().orElseThrow())
        .contains("cluster confirm-primary");

    harness.confirmPrimary(Site.A);

    writeRow(createPut(KEY, "status", "booked"));
  }

  /** The restored primary stays behind the standby's position, or passes it. */
  @ParameterizedTest
  @ValueSource(ints = {1, 30})
  void noCutoverGoesToAStandbyThatDivergedFromARestoredPrimary(int writeCount) {
    advanceTo(Phase.SITE_CUTOVER);
    runMillis(3000);
    Map<SimNode, SimDisk> backup = cluster.copyDisks(getStoreNodes(Site.B));
    List<Runnable> restoreHistories =
        List.of(saveRaftHistories(Site.B), harness.changes.saveHistories());
    UnrecordedClient writer = new UnrecordedClient(harness, Site.B);
    String table = getEpoch().tables().getFirst().name();
    for (String key : listKeys(0, "discarded", 0, 10)) {
      Result result =
          harness.awaitCallback(
              onResult ->
                  writer.write(table, "v1", List.of(createPut(key, "status", "new")), onResult));
      assertThat(result).isInstanceOf(Result.Written.class);
    }
    runMillis(1000);
    long standbyPosition = getStandbyPosition();
    cluster.getNodes(NodeInfo.Role.STORE).forEach(SimNode::losePower);
    runMillis(1000);

    restoreHistories.forEach(Runnable::run);
    cluster.restoreDisks(backup);
    harness.confirmPrimary(Site.B);
    for (int index = 1; index <= writeCount; index++) {
      writeRow(createPut(KEY, "status", "value-" + index));
    }
    harness.changes.setUncheckedSite(Site.A);
    getStoreNodes(Site.A).forEach(cluster::restartNode);
    Submission rollback = harness.submitCommand(new Command.Rollback(Phase.READ_FLIP, true));
    runMillis(10_000);

    assertThat(getEpoch().primarySite()).isEqualTo(Site.B);
    assertThat(getStandbyPosition()).isEqualTo(standbyPosition);
    assertThat(getStatus().problems())
        .anyMatch(problem -> problem.startsWith("shard 0 has diverged"));

    getStoreNodes(Site.A).forEach(SimNode::reprovision);
    harness.changes.setUncheckedSite(null);
    getStoreNodes(Site.A).forEach(cluster::restartNode);
    harness.awaitSuccess(rollback);
    assertThat(readRow("v1", KEY).columns().get("status")).isEqualTo("value-" + writeCount);
  }

  @Test
  void primaryOnABackupFromBeforeTheBackfillTakesNoContract() {
    advanceTo(Phase.DUAL_SHAPE);
    runMillis(2000);
    long backupEpoch = getEpoch().number();
    // Stands for a migration that has gone on without moving the primary.
    Epoch contracted = getEpoch();
    while (contracted.phase() != Phase.CONTRACT) {
      contracted = Transitions.applyTransition(contracted, new Transition.Advance(false));
    }
    cluster.getNodes().stream()
        .filter(node -> !getStoreNodes(Site.A).contains(node))
        .forEach(SimNode::losePower);

    for (SimNode node : getStoreNodes(Site.A)) {
      node.findStore().onEpoch(contracted);
    }
    CompletableFuture<Result> write = startWrite(client, createPut(KEY, "status", "booked"));
    runMillis(1000);

    assertThat(write).isNotDone();
    assertThat(getShardEpoch(Site.A, 0).number()).isEqualTo(backupEpoch);
    assertThat(getStoreNodes(Site.A).getFirst().findStore().findUnreadyReason().orElseThrow())
        .contains("older than the last contract");
    getStoreNodes(Site.A).forEach(SimNode::losePower);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void primaryOnABackupOfAnEarlierAttemptTakesNoContract(boolean amended) {
    advanceTo(Phase.READ_FLIP);
    runMillis(2000);
    Epoch epoch = getEpoch();
    if (!amended) {
      while (epoch.phase() != Phase.BASELINE) {
        epoch = Transitions.applyTransition(epoch, new Transition.Rollback(false, true));
      }
      epoch = Transitions.applyTransition(epoch, new Transition.Discard(null));
      epoch = Transitions.applyTransition(epoch, new Transition.FinishPurge());
    }
    Table source = epoch.tables().getFirst();
    Table table =
        Plan.parse("plan", Shipments.PLANS.getFirst())
            .attach(
                amended ? source.withStage(Migration.Stage.RETAINED) : source, epoch.number() + 1);
    epoch =
        Transitions.applyTransition(
            epoch, amended ? new Transition.Amend(table) : new Transition.Expand(table, false));
    while (epoch.phase() != Phase.CONTRACT) {
      epoch = Transitions.applyTransition(epoch, new Transition.Advance(false));
    }
    if (amended) {
      epoch = Transitions.applyTransition(epoch, new Transition.FinishPurge());
    }
    SimNode leader = waitForLeader(Site.A, 0);

    cluster.getNodes().stream().filter(node -> !node.equals(leader)).forEach(SimNode::losePower);
    leader.findStore().onEpoch(epoch);
    Optional<String> reason = leader.findStore().findUnreadyReason();
    leader.losePower();

    assertThat(reason).as("the restored leader's unready reason").isPresent();
  }

  @Test
  void primaryOnABackupFromBeforeTheBackfillRepeatsIt() {
    advanceTo(Phase.DUAL_SHAPE);
    runMillis(2000);
    List<SimNode> storeNodes = cluster.getNodes(NodeInfo.Role.STORE);
    Map<SimNode, SimDisk> backup = cluster.copyDisks(storeNodes);
    List<Runnable> restoreHistories =
        List.of(
            saveRaftHistories(Site.A), saveRaftHistories(Site.B), harness.changes.saveHistories());
    advanceTo(Phase.READ_FLIP);
    storeNodes.forEach(SimNode::losePower);
    runMillis(1000);

    restoreHistories.forEach(Runnable::run);
    cluster.restoreDisks(backup);
    advanceTo(Phase.SITE_CUTOVER);

    assertThat(waitForLeader(Site.B, 0).findReplica(0).state().getRewrite().done())
        .as("backfilled before the cutover")
        .isTrue();
  }

  private long getStandbyPosition() {
    return waitForLeader(Site.A, 0).findReplica(0).state().getPosition();
  }

  private Runnable saveRaftHistories(Site site) {
    return harness.raft.saveHistories(cluster.listGroups(getStoreNodes(site).getFirst()));
  }

  /** A node serves no request while its announced epoch is 0. */
  private List<Long> listAnnouncedEpochs(Site site) {
    return getStoreNodes(site).stream()
        .map(node -> node.findStore().getAnnouncedEpoch().number())
        .toList();
  }
}
