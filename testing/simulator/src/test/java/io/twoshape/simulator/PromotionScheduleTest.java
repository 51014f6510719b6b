package io.twoshape.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.ShardCopy;
import io.twoshape.core.driver.SiteCopy;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.VersionedRow;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.orchestrator.api.CommandRefusedException;
import io.twoshape.orchestrator.api.DecisionSite;
import io.twoshape.orchestrator.promotion.ControlCopy;
import io.twoshape.orchestrator.promotion.PromotionPlan;
import io.twoshape.orchestrator.promotion.PromotionPlan.Loss;
import io.twoshape.orchestrator.promotion.PromotionPlanner;
import io.twoshape.protocol.Result;
import io.twoshape.raft.log.LogPosition;
import io.twoshape.simruntime.MessageFilter;
import io.twoshape.simulator.cluster.Group;
import io.twoshape.simulator.cluster.SimNode;
import io.twoshape.simulator.workload.AppClient;
import io.twoshape.simulator.workload.Shipments;
import io.twoshape.simulator.workload.Submission;
import io.twoshape.store.control.ControlMessage;
import io.twoshape.store.replication.StreamChannel;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The operator promotes one site after the loss of the other. */
class PromotionScheduleTest extends ScriptedCluster {
  private static final long JSON_INTEGER_MAX = (1L << 53) - 1;
  private static final String KEY = findKey(0);

  @ParameterizedTest
  @EnumSource(value = Phase.class, mode = EnumSource.Mode.EXCLUDE, names = "BASELINE")
  void migrationContinuesAtTheSurvivorInItsPhase(Phase phase) {
    reachPhase(phase);
    Site lostSite = getEpoch().primarySite();
    startLoad();
    runMillis(500);
    network.setSiteLinkCut(true);
    runMillis(300);
    stopSite(lostSite);
    network.heal();

    long startNanos = world.nanoTime();
    PromotionPlan plan = promote(lostSite);
    Result.Written written =
        writeNewRow(plan.promoted().tables().getFirst().getWritableShapes().getFirst().name());

    assertThat(Duration.ofNanos(world.nanoTime() - startNanos)).isLessThan(Duration.ofSeconds(10));
    assertThat(harness.history.recordLosses(plan)).as("lost writes").isPositive();
    assertThat(plan.promoted().phase()).isEqualTo(phase);
    assertThat(written.site()).isEqualTo(lostSite.getOther());
    assertThat(List.of(written.version(), written.epoch())).allMatch(n -> n <= JSON_INTEGER_MAX);
    returnAndEmpty(lostSite);
  }

  @Test
  void standbyThatOutlastsARollbackIsPromotedAtBaseline() {
    reachPhase(Phase.CONTRACT);
    waitUntil(() -> !Transitions.isPurging(getEpoch()));
    harness.runCommand(Shipments.createStart(harness.plans, 1));
    rollBackTo(Phase.BASELINE);
    awaitCopy();
    stopSite(Site.B);

    harness.history.recordLosses(promote(Site.B));

    assertThat(getEpoch().phase()).isEqualTo(Phase.BASELINE);
    assertThat(writeNewRow("v2").site()).isEqualTo(Site.A);
    returnAndEmpty(Site.B);
    harness.finishMigrations(2);
  }

  @Test
  void survivorRollsBackAndMovesToTheEmptiedSite() {
    reachPhase(Phase.SITE_CUTOVER);
    stopSite(Site.B);
    harness.history.recordLosses(promote(Site.B));

    rollBackTo(Phase.BASELINE);
    assertThat(getEpoch().primarySite()).isEqualTo(Site.A);
    returnAndEmpty(Site.B);
    advanceTo(Phase.SITE_CUTOVER);

    assertThat(writeNewRow("v1").site()).isEqualTo(Site.B);
  }

  @Test
  void eachSiteCanBePromotedInTurn() {
    reachPhase(Phase.CONTRACT);
    stopSite(Site.B);
    harness.history.recordLosses(promote(Site.B));
    long firstVersion = writeNewRow("v2").version();
    returnAndEmpty(Site.B);
    harness.runCommand(
        new Command.Start(
            "plan", harness.plans.getLast().replace("target_site: a", "target_site: b")));
    awaitCopy();

    stopSite(Site.A);
    harness.history.recordLosses(promote(Site.A));

    assertThat(writeNewRow("v2").version()).isGreaterThan(firstVersion);
    assertThat(getEpoch().promotions().ids()).containsExactly(2, 5);
    returnAndEmpty(Site.A);
    harness.finishMigrations(2);
  }

  @ParameterizedTest
  @CsvSource({"SOURCE, A", "TARGET, A", "TARGET, B"})
  void cutoverThatIsStuckAfterItsDrainLosesNothing(DecisionSite decisionSite, Site lostSite) {
    reachPhase(Phase.READ_FLIP);
    startLoad();
    decideAt = decisionSite;
    submitAdvance(Phase.SITE_CUTOVER);
    waitUntil(() -> getShardEpoch(Site.B, 0).sealed() && getShardEpoch(Site.B, 1).sealed());
    stopSite(lostSite);
    runMillis(5000);

    PromotionPlan plan = promote(lostSite);

    assertThat(harness.history.recordLosses(plan)).as("lost writes").isZero();
    assertThat(listLosses(plan)).doesNotContain(Loss.AFTER_POSITION);
    assertThat(getEpoch().phase())
        .isEqualTo(lostSite == Site.A ? Phase.SITE_CUTOVER : Phase.READ_FLIP);
    returnAndEmpty(lostSite);
    assertThat(writeNewRow("v1").site()).isEqualTo(lostSite.getOther());
  }

  @Test
  void lostSiteThatRestartsWithItsControlMajorityServesNothing() {
    reachPhase(Phase.DUAL_SHAPE);
    stopSite(Site.A);
    harness.history.recordLosses(promote(Site.A));
    network.setSiteLinkCut(true);

    cluster.getNodes(Site.A).forEach(cluster::restartNode);
    runMillis(10_000);
    CompletableFuture<Result> write = startWrite(client, createPut(KEY, "status", "late"));
    waitUntil(write::isDone);

    assertThat(cluster.getNodes(NodeInfo.Role.CONTROL, Site.A))
        .anyMatch(node -> node.findControl().getStatus() != null);
    assertThat(write.join()).isInstanceOf(Result.Refused.class);
    network.heal();
    returnAndEmpty(Site.A);
  }

  @Test
  void siteThatWasOnlyCutOffIsFencedAndKeepsItsWrites() {
    reachPhase(Phase.DUAL_SHAPE);
    network.setSiteLinkCut(true);
    runMillis(2000);
    PromotionPlan plan = promote(Site.A);
    Result.Written lost = writeRow(createPut(KEY, "status", "lost"));
    assertThat(lost.site()).isEqualTo(Site.A);

    network.heal();
    new SimPromotion(harness, Site.A).awaitFence();
    assertThat(harness.history.recordLosses(plan)).isOne();
    assertThat(writeNewRow("v1").site()).isEqualTo(Site.B);
    // Neither a purge nor a restart removes the fence or the rows.
    harness.finishMigrations(1);
    network.setSiteLinkCut(true);
    stopSite(Site.A);
    cluster.getNodes(Site.A).forEach(cluster::restartNode);
    assertThat(new SimPromotion(harness, Site.B).readCopy().promotions())
        .isEqualTo(plan.promoted().promotions());
    network.heal();
    runMillis(10_000);

    assertThat(scanFencedShard(Site.A))
        .anyMatch(row -> row.key().equals(KEY) && row.version() == lost.version());
    assertThat(getStatus().problems()).anyMatch(problem -> problem.startsWith("site a is fenced"));
    returnAndEmpty(Site.A);
  }

  @Test
  void lostAmendmentMarksNoRowAsLost() {
    reachPhase(Phase.DUAL_SHAPE);
    network.setSiteLinkCut(true);
    writeRow(createPut(KEY, "status", "lost"));
    harness.runCommand(new Command.Amend("plan", harness.plans.getFirst()));
    stopSite(Site.A);
    network.heal();
    harness.history.recordLosses(promote(Site.A));

    SimPromotion promotion = new SimPromotion(harness, Site.A);
    cluster.getNodes(Site.A).forEach(cluster::restartNode);
    promotion.awaitFence();
    runMillis(5000);

    ShardCopy survivor = promotion.readCopy().shards().getFirst();
    ShardCopy lost = new SimPromotion(harness, Site.B).readCopy().shards().getFirst();
    assertThat(scanFencedShard(Site.A))
        .hasSizeGreaterThan(1)
        .filteredOn(row -> !survivor.hasInherited(lost, row.version()))
        .extracting(VersionedRow::key)
        .containsExactly(KEY);
    returnAndEmpty(Site.A);
  }

  @Test
  void retryOfAWriteThatTheSurvivorLacksHasAnUnknownOutcome() {
    reachPhase(Phase.DUAL_SHAPE);
    writeRow(createPut(KEY, "status", "old"));
    MessageFilter replies = network.drop(message -> message.to() == client.getProcess().getId());
    AppClient.WriteCall kept = client.write("v1", createPut(KEY, "status", "kept"), _ -> {});
    runMillis(300);
    network.setSiteLinkCut(true);
    AppClient.WriteCall lost = client.write("v1", createPut(findKey(1), "status", "lost"), _ -> {});
    waitUntil(() -> kept.isResumable() && lost.isResumable());
    stopSite(Site.A);
    network.heal();
    replies.remove();
    PromotionPlan plan = promote(Site.A);

    Result keptResult = harness.awaitCallback(kept::resume);
    Result lostResult = harness.awaitCallback(lost::resume);

    assertThat(keptResult)
        .isInstanceOfSatisfying(
            Result.Written.class, written -> assertThat(written.site()).isEqualTo(Site.A));
    assertThat(((Result.Refused) lostResult).message()).contains("older than a promotion");
    assertThat(harness.history.recordLosses(plan)).isZero();
    returnAndEmpty(Site.A);
  }

  @Test
  void cancelledPromotionLetsTheStandbyCatchUp() {
    reachPhase(Phase.READ_FLIP);
    SimPromotion promotion = new SimPromotion(harness, Site.A);
    int id = promotion.previewPromotion().getPromotionId();
    promotion.prepareShards(id);
    long position = promotion.readCopy().shards().getFirst().position();
    writeRow(createPut(KEY, "status", "new"));
    runMillis(2000);
    assertThat(promotion.readCopy().shards().getFirst().position()).isEqualTo(position);
    assertThat(getStatus().problems())
        .anyMatch(problem -> problem.contains("has stopped for a promotion"));

    promotion.cancelPreparation();

    advanceTo(Phase.SITE_CUTOVER);
    assertThat(readRow("v1", KEY).columns().get("status")).isEqualTo("new");
  }

  @Test
  void preparedSiteDoesNotConfirmARestartedPrimary() {
    reachPhase(Phase.DUAL_SHAPE);
    stopSite(Site.A);
    SimPromotion promotion = new SimPromotion(harness, Site.A);
    int id = promotion.previewPromotion().getPromotionId();
    promotion.prepareShards(id);

    cluster.getNodes(Site.A).forEach(cluster::restartNode);
    runMillis(10_000);

    assertThat(getStoreNodes(Site.A)).noneMatch(node -> node.findStore().isSiteConfirmed());
    assertThat(getStatus().problems())
        .anyMatch(problem -> problem.contains("may have been promoted"));
    Submission rollback = harness.submitCommand(new Command.Rollback(Phase.BASELINE, true));
    runMillis(5000);
    assertThat(getEpoch().replicating()).isTrue();
    promotion.cancelPreparation();
    harness.awaitSuccess(rollback);
  }

  @Test
  void conflictingPromotionsStopBothSitesUntilAnotherOne() {
    reachPhase(Phase.DUAL_SHAPE);
    stopSite(Site.A);
    harness.history.recordLosses(promote(Site.A));
    writeNewRow("v1");
    network.setSiteLinkCut(true);
    cluster.getNodes(Site.A).forEach(cluster::restartNode);
    promote(Site.B);

    network.heal();
    runMillis(5000);

    for (Site site : Site.values()) {
      assertThat(new SimPromotion(harness, site).readCopy().shards()).noneMatch(ShardCopy::serving);
    }
    assertThat(getStatus().problems())
        .anyMatch(problem -> problem.contains("each site was promoted"));
    stopSite(Site.A);
    PromotionPlan plan = promote(Site.A);
    harness.history.recordLosses(plan);
    assertThat(listLosses(plan)).containsOnly(Loss.OTHER_PROMOTION);
    assertThat(getEpoch().promotions().ids()).containsExactly(2, 3, 5);
    assertThat(readRow("v1", KEY).columns().get("status")).isEqualTo("new");
    returnAndEmpty(Site.A);
  }

  @Test
  void commandThatIsRepeatedAfterItsCommitOpensTheRemainingShards() {
    reachPhase(Phase.DUAL_SHAPE);
    stopSite(Site.A);
    MessageFilter orders = holdMessagesTo(waitForLeader(Site.B, 1), ControlMessage.PROTOCOL);
    SimPromotion promotion = new SimPromotion(harness, Site.A);
    int id = promotion.previewPromotion().getPromotionId();
    promotion.prepareShards(id);
    long position = promotion.readCopy().shards().getFirst().position();
    harness.history.recordLosses(promotion.commitPromotion(id));
    waitUntil(() -> getShardEpoch(Site.B, 0).primarySite() == Site.B);
    assertThat(getShardEpoch(Site.B, 1).primarySite()).isEqualTo(Site.A);

    int nextId = promotion.previewPromotion().getPromotionId();
    promotion.prepareShards(nextId);
    orders.remove();
    harness.history.recordLosses(promotion.commitPromotion(nextId));
    promotion.awaitOpenShards();

    // The export of the lost site omits only the rows that the first promotion inherited.
    ShardCopy shard = promotion.readCopy().shards().getFirst();
    assertThat(shard.hasInherited(shard, position)).isTrue();
    assertThat(shard.hasInherited(shard, position + 1)).isFalse();
    writeNewRow("v1");
    returnAndEmpty(Site.A);
  }

  @Test
  void handoverThatOnlyTheDeciderHasIsCompleted() {
    reachPhase(Phase.READ_FLIP);
    decideAt = DecisionSite.TARGET;
    MessageFilter orders =
        network.drop(
            message ->
                message.protocol().equals(ControlMessage.PROTOCOL)
                    && getStoreNodes(Site.B).stream().anyMatch(node -> node.getId() == message.to())
                    && getShardEpoch(Site.B, 0).sealed()
                    && getShardEpoch(Site.B, 1).sealed());
    submitAdvance(Phase.SITE_CUTOVER);
    waitUntil(() -> getEpoch().primarySite() == Site.B);
    stopSite(Site.A);
    runMillis(2000);
    assertThat(getShardEpoch(Site.B, 0).sealed()).isTrue();

    PromotionPlan preview = new SimPromotion(harness, Site.A).previewPromotion();

    assertThat(preview.base()).isEqualTo(getEpoch());
    assertThat(listLosses(preview)).containsOnly(Loss.NONE);
    orders.remove();
    harness.history.recordLosses(promote(Site.A));
    returnAndEmpty(Site.A);
  }

  @Test
  void contractThatOneShardHasReachesTheOther() {
    reachPhase(Phase.SITE_CUTOVER);
    MessageFilter stream = holdContractFromStandby();
    harness.awaitSuccess(submitAdvance(Phase.CONTRACT));
    waitUntil(() -> getShardEpoch(Site.A, 0).phase() == Phase.CONTRACT);
    stopSite(Site.B);
    assertThat(getShardEpoch(Site.A, 1).phase()).isEqualTo(Phase.SITE_CUTOVER);

    harness.history.recordLosses(promote(Site.B));

    assertThat(getShardEpoch(Site.A, 1).phase()).isEqualTo(Phase.CONTRACT);
    stream.remove();
    returnAndEmpty(Site.B);
  }

  @Test
  void stepThatNoSurvivingShardHasIsReportedAndLost() {
    reachPhase(Phase.EXPAND);
    MessageFilter stream =
        network.drop(message -> message.protocol().equals(StreamChannel.PROTOCOL));
    advanceTo(Phase.DUAL_SHAPE);
    runMillis(500);
    stopSite(Site.A);
    stream.remove();

    PromotionPlan plan = promote(Site.A);

    harness.history.recordLosses(plan);
    assertThat(plan.losesSteps()).isTrue();
    assertThat(getEpoch().phase()).isEqualTo(Phase.EXPAND);
    returnAndEmpty(Site.A);
  }

  @Test
  void refusesAnIncompleteCopy() {
    assertRefused("is detached");
    MessageFilter copies = holdMessagesTo(waitForLeader(Site.B, 1), StreamChannel.PROTOCOL);
    advanceTo(Phase.EXPAND);
    waitUntil(() -> getShardEpoch(Site.B, 0).number() > 0);

    assertRefused("shard 1 has not received its site copy");
    copies.remove();
  }

  @Test
  void refusesADetachedCopyAndOneOfAnEarlierMove() {
    reachPhase(Phase.DUAL_SHAPE);
    rollBackTo(Phase.BASELINE);
    writeRow(createPut(findKey(1), "status", "new"));
    assertRefused("is detached");

    MessageFilter copies = holdMessagesTo(waitForLeader(Site.B, 1), StreamChannel.PROTOCOL);
    advanceTo(Phase.EXPAND);
    waitUntil(() -> getShardEpoch(Site.B, 0).number() == getEpoch().number());

    assertRefused("shard 1 holds the copy of an earlier move");
    copies.remove();
  }

  @Test
  void eitherTheCancellationOrTheCommitSucceeds() {
    reachPhase(Phase.DUAL_SHAPE);
    stopSite(Site.A);
    SimPromotion promotion = new SimPromotion(harness, Site.A);
    int cancelledId = promotion.previewPromotion().getPromotionId();
    promotion.prepareShards(cancelledId);
    promotion.cancelPreparation();
    int id = promotion.previewPromotion().getPromotionId();
    promotion.prepareShards(id);

    assertThatThrownBy(() -> promotion.commitPromotion(cancelledId))
        .hasMessageContaining("cancelled");
    promotion.createPreparer().forbidCancellation(id);
    assertThatThrownBy(promotion::cancelPreparation).hasMessageContaining("cannot be cancelled");
    promotion.prepareShards(promotion.previewPromotion().getPromotionId());
    assertThatThrownBy(promotion::cancelPreparation).hasMessageContaining("cannot be cancelled");

    harness.history.recordLosses(promote(Site.A));
    returnAndEmpty(Site.A);
  }

  @Test
  void repeatedCommandRebuildsAControlLogWhoseOnlyCopyWasLost() {
    reachPhase(Phase.DUAL_SHAPE);
    stopSite(Site.A);
    harness.history.recordLosses(promote(Site.A));
    SimNode voter = waitForLeader(Group.CONTROL);
    voter.losePower();
    runMillis(3000);
    assertThat(cluster.getNodes(NodeInfo.Role.CONTROL, Site.B))
        .filteredOn(node -> !node.equals(voter))
        .allMatch(node -> node.findControl().getEpoch().number() == 0);

    harness.history.recordLosses(promote(Site.A));

    advanceTo(Phase.READ_FLIP);
    voter.replaceDisk(world.createDisk());
    cluster.restartNode(voter);
    returnAndEmpty(Site.A);
  }

  @Test
  void refusesADetachedCopyAfterARestart() {
    reachPhase(Phase.DUAL_SHAPE);
    List<SimNode> controlNodes = cluster.getNodes(NodeInfo.Role.CONTROL, Site.B);
    controlNodes.forEach(SimNode::losePower);
    harness.runCommand(new Command.Detach(true));
    runMillis(1000);
    List.of(Site.values()).forEach(this::stopSite);
    cluster.getNodes(Site.B).forEach(cluster::restartNode);
    runMillis(200);
    new SimPromotion(harness, Site.A).readCopy();

    assertRefused("is detached");
  }

  @Test
  void refusesAnEarlierMoveOfAReleaseWithoutCopyIds() {
    reachPhase(Phase.DUAL_SHAPE);
    SiteCopy copy = new SimPromotion(harness, Site.A).readCopy();
    rollBackTo(Phase.BASELINE);
    advanceTo(Phase.EXPAND);
    Epoch logged = removeCopyId(getEpoch());
    var released =
        new SiteCopy(
            copy.shards(),
            copy.epochs().stream().map(PromotionScheduleTest::removeCopyId).toList(),
            copy.promotions());
    var control = new ControlCopy(new LogPosition(1, 1), false, 1, logged, logged, "");

    assertThatThrownBy(new PromotionPlanner(Site.B, released, List.of(control))::planNewPromotion)
        .hasMessageContaining("holds the copy of an earlier move");
  }

  private static Epoch removeCopyId(Epoch epoch) {
    return new Epoch(
        epoch.number(),
        epoch.phase(),
        epoch.primarySite(),
        epoch.primarySince(),
        epoch.sealed(),
        epoch.replicating(),
        epoch.phaseAfterHandover(),
        epoch.tables());
  }

  @Test
  void refusesAFencedSite() {
    reachPhase(Phase.DUAL_SHAPE);
    stopSite(Site.A);
    harness.history.recordLosses(promote(Site.A));
    cluster.getNodes(Site.A).forEach(cluster::restartNode);
    new SimPromotion(harness, Site.A).awaitFence();

    assertThatThrownBy(new SimPromotion(harness, Site.B)::previewPromotion)
        .hasMessageContaining("site b was promoted after it");
    assertRefused("needs no promotion");
    returnAndEmpty(Site.A);
  }

  private MessageFilter holdContractFromStandby() {
    int leaderId = waitForLeader(Site.A, 1).getId();
    return network.hold(
        message ->
            message.to() == leaderId
                && message.protocol().equals(StreamChannel.PROTOCOL)
                && getEpoch().phase() == Phase.CONTRACT);
  }

  private void assertRefused(String expectedReason) {
    runMillis(200);
    assertThatThrownBy(new SimPromotion(harness, Site.A)::previewPromotion)
        .isInstanceOf(CommandRefusedException.class)
        .hasMessageContaining(expectedReason);
  }

  private void reachPhase(Phase phase) {
    advanceTo(phase);
    awaitCopy();
  }

  private void awaitCopy() {
    Site standby = getEpoch().primarySite().getOther();
    waitUntil(
        () ->
            getShardEpoch(standby, 0).equals(getEpoch())
                && getShardEpoch(standby, 1).equals(getEpoch()));
    runMillis(1000);
  }

  private void stopSite(Site site) {
    cluster.getNodes(site).forEach(SimNode::losePower);
  }

  private PromotionPlan promote(Site lostSite) {
    return new SimPromotion(harness, lostSite).runPromotion();
  }

  private void returnAndEmpty(Site lostSite) {
    SimPromotion promotion = new SimPromotion(harness, lostSite);
    cluster.getNodes(lostSite).forEach(cluster::restartNode);
    promotion.awaitFence();
    runMillis(2000);
    promotion.emptyLostSite();
  }

  /** Uses the running client. Its first write may belong to a session that the promotion closed. */
  private Result.Written writeNewRow(String shape) {
    Mutation put = createPut(KEY, "status", "new");
    Result first = harness.awaitCallback(onResult -> client.write(shape, put, onResult));
    return (Result.Written)
        (first instanceof Result.Written
            ? first
            : harness.<Result>awaitCallback(onResult -> client.write(shape, put, onResult)));
  }

  private List<VersionedRow> scanFencedShard(Site site) {
    SimNode leader = waitForLeader(site, 0);
    Result result =
        harness.awaitCallback(
            onResult ->
                leader
                    .getProcess()
                    .getLoop()
                    .execute(
                        () ->
                            leader
                                .findStore()
                                .getPromotionEndpoint()
                                .scanFencedShard(0, Shipments.TABLE, "v1", "", onResult)));
    return ((Result.Page) result).rows();
  }

  private static List<Loss> listLosses(PromotionPlan plan) {
    return plan.shards().stream().map(PromotionPlan.ShardLoss::loss).toList();
  }
}
