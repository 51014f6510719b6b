package io.twoshape.orchestrator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.FailedRows;
import io.twoshape.core.driver.ShapeUsage;
import io.twoshape.core.driver.ShardStatus;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.schema.Shape;
import io.twoshape.core.schema.Table;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.orchestrator.api.CommandRequest;
import io.twoshape.orchestrator.api.CommandResult;
import io.twoshape.orchestrator.api.Status;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class MigrationTest {
  private static final Command.Advance ADVANCE = new Command.Advance(null, false);
  private static final Command.Advance FORCED_ADVANCE = new Command.Advance(null, true);
  private static final Command.Advance FINISH = new Command.Advance(Phase.CONTRACT, false);

  private final ControlCluster cluster = new ControlCluster(1);
  private final ScriptedStore store = cluster.store;

  @Test
  void migratesToSiteBAndThenBackToSiteA() {
    cluster.migrateTo(Phase.CONTRACT);
    cluster.runCommand(new Command.Detach());

    Status status = cluster.getStatus();
    assertThat(status.primarySite()).isEqualTo(Site.B);
    assertThat(status.replicating()).isFalse();
    assertThat(status.migration().finished()).isTrue();
    assertThat(status.work().lostRaceCount()).isEqualTo(ScriptedStore.SHARD_COUNT);
    assertThat(status.work().unparsedCount()).isEqualTo(2L * ScriptedStore.SHARD_COUNT);

    cluster.runCommand(ControlCluster.createPlan(2, Site.A));
    cluster.runCommand(FINISH);
    cluster.awaitPurge();

    assertThat(store.countWritableShards(Site.A)).isEqualTo(ScriptedStore.SHARD_COUNT);
    assertThat(getTable().shape().name()).isEqualTo("v3");
    assertThat(getTable().retiredShapes()).containsExactly("v1", "v2");
  }

  @Test
  void verificationAfterTheMigrationReportsNoCountOfUnparsedRows() {
    cluster.migrateTo(Phase.CONTRACT);
    cluster.awaitPurge();

    cluster.runCommand(new Command.Verify());

    assertThat(cluster.getStatus().work().unparsedCount()).isEqualTo(Status.UNKNOWN);
  }

  @Test
  void schemaOnlyPlanNeitherReplicatesNorSeals() {
    cluster.runCommand(ControlCluster.createPlan(1, null));
    cluster.runCommand(FINISH);
    cluster.awaitPurge();

    assertThat(store.committedEpochs.values())
        .noneMatch(epoch -> epoch.sealed() || epoch.replicating());
    assertThat(getTable().shape().name()).isEqualTo("v2");
  }

  @Test
  void siteOnlyPlanContractsUnderTrafficAndKeepsTheShape() {
    store.idleTime = Duration.ZERO;
    Command.Start move =
        new Command.Start("move.yaml", "{name: move, table: orders, from: v1, target_site: b}");
    cluster.runCommand(move);
    cluster.runCommand(FINISH);
    cluster.awaitPurge();

    assertThat(cluster.getEpoch().primarySite()).isEqualTo(Site.B);
    assertThat(getTable().retiredShapes()).isEmpty();
    cluster.assertRefused(move, "already primary");
  }

  @ParameterizedTest
  @EnumSource(from = "EXPAND", to = "SITE_CUTOVER")
  void rollsBackAFinishedPhaseAndMigratesAgain(Phase phase) {
    cluster.migrateTo(phase);
    cluster.runForSeconds(1);

    cluster.runCommand(new Command.Rollback(Phase.BASELINE, false));

    assertThat(store.countWritableShards(Site.A)).isEqualTo(ScriptedStore.SHARD_COUNT);
    assertThat(getTable().getWritableShapes()).extracting(Shape::name).containsExactly("v1");
    assertThat(getTable().getReadableShapes()).extracting(Shape::name).containsExactly("v1", "v2");

    // The shards still hold the first attempt's results, which must not open the gate.
    store.workHeld = true;
    cluster.migrateTo(Phase.BACKFILL);
    CommandRequest request = cluster.assertBlocked(FINISH, "backfill");
    store.workHeld = false;
    cluster.assertDone(request);
  }

  @ParameterizedTest
  @EnumSource(from = "BASELINE", to = "BACKFILL")
  void rollbackSupersedesOnePendingEpoch(Phase phase) {
    cluster.migrateTo(phase);
    long activeNumber = cluster.getEpoch().number();
    store.getShard(Site.A, 3).stallsAt = epoch -> epoch.number() > activeNumber;
    Command.Goal forward = phase == Phase.BASELINE ? ControlCluster.createPlan(1, Site.B) : ADVANCE;
    CommandRequest stuck = cluster.startCommand(forward);
    cluster.waitUntil(() -> cluster.getEpoch().phase() != phase);

    cluster.startCommand(new Command.Rollback(null, false));
    cluster.waitUntil(() -> cluster.getEpoch().phase() == phase);

    cluster.assertRefused(stuck, "replaced by 'migrate rollback");
    CommandRequest again = cluster.assertBlocked(forward, "epoch-active");
    store.releaseShards();
    cluster.assertDone(again);
  }

  @Test
  void mismatchKeepsTheGateClosedAcrossRestartsUntilACleanVerification() {
    store.getShard(Site.A, 2).mismatch = "digests differ";
    cluster.migrateTo(Phase.BACKFILL);
    cluster.assertRefused(ADVANCE, "shard 2: digests differ");

    store.getShard(Site.A, 2).mismatch = "";
    store.getShard(Site.A, 2).verification = ShardStatus.Verification.NONE;
    cluster.members.forEach(cluster::restartMember);

    cluster.assertRefused(FORCED_ADVANCE, "shard 2: digests differ");
    assertThat(cluster.getStatus().problems())
        .singleElement()
        .asString()
        .contains("digests differ");
    cluster.runCommand(new Command.Verify());
    cluster.runCommand(ADVANCE);
  }

  @ParameterizedTest
  @EnumSource(names = {"READ_FLIP", "SITE_CUTOVER"})
  void laterMismatchBlocksCutoverAndContract(Phase phase) {
    cluster.migrateTo(phase);
    store.getShard(cluster.getEpoch().primarySite(), 0).mismatch = "shapes disagree";

    cluster.assertRefused(new Command.Verify(), "shapes disagree");

    cluster.assertRefused(FORCED_ADVANCE, "shapes disagree");
    assertThat(cluster.getEpoch().phase()).isEqualTo(phase);
  }

  @Test
  void untranslatableRowsAreNamedUntilTheyAreRepaired() {
    store.getShard(Site.A, 1).untranslatable =
        FailedRows.NONE.addRow("k7", "not a number").addRow("k8", "too long");
    store.getShard(Site.A, 5).untranslatable = FailedRows.NONE.addRow("k2", "too long");
    cluster.migrateTo(Phase.BACKFILL);
    cluster.assertRefused(ADVANCE, "cannot translate 3 rows (k7, k8, k2); row k7: not a number");
    assertThat(cluster.getStatus().work().failedCount()).isEqualTo(3);

    store.getShard(Site.A, 1).untranslatable = FailedRows.NONE;
    cluster.assertRefused(new Command.Verify(), "cannot translate 1 row (k2)");

    store.getShard(Site.A, 5).untranslatable = FailedRows.NONE;
    cluster.runCommand(new Command.Verify());

    cluster.runCommand(ADVANCE);
  }

  @Test
  void verifyIsRefusedWhileARowStopsThePurge() {
    cluster.migrateTo(Phase.SITE_CUTOVER);
    store.getShard(Site.B, 1).untranslatable = FailedRows.NONE.addRow("k7", "row k7: too long");
    cluster.runCommand(ADVANCE);
    cluster.assertBlocked(new Command.Detach(), "purge");

    cluster.assertRefused(new Command.Verify(), "stopped in shard 1: row k7");
  }

  @Test
  void lossyRowsRefuseContractAtOnceUnlessTheLossIsAccepted() {
    store.idleTime = Duration.ZERO;
    cluster.migrateTo(Phase.SITE_CUTOVER);
    store.getShard(Site.B, 1).lossyCount = 2;
    store.getShard(Site.B, 6).lossyCount = 1;

    cluster.assertRefused(ADVANCE, "lossless: 3 rows");
    cluster.assertRefused(FORCED_ADVANCE, "lossless: 3 rows");
    assertThat(cluster.getStatus().work().lossyCount()).isEqualTo(3);
    cluster.assertBlocked(new Command.Advance(null, false, false, true), "shape-quiet");
    assertThat(store.workOrders.getLast().lossFenceId()).isZero();

    cluster.runCommand(new Command.Advance(null, true, false, true));
    assertThat(cluster.getEpoch().phase()).isEqualTo(Phase.CONTRACT);
  }

  @Test
  void contractWaitsForTheFenceAndCountsTheRowsWrittenBeforeIt() {
    cluster.migrateTo(Phase.SITE_CUTOVER);
    store.fencesHeld = true;
    cluster.assertBlocked(FORCED_ADVANCE, "lossless: waiting for every shard");
    cluster.runCommand(new Command.Cancel());

    store.getShard(Site.B, 1).lossyCount = 1;
    store.fencesHeld = false;

    cluster.assertRefused(FORCED_ADVANCE, "lossless: 1 row");
  }

  @Test
  void newLeaderKeepsTheLossFenceWhileItsGatesReopen() {
    cluster.migrateTo(Phase.SITE_CUTOVER);
    store.fencesHeld = true;
    store.idleTime = Duration.ofHours(1);
    var _ = cluster.startAttachedCommand(ADVANCE);
    cluster.waitUntil(() -> store.workOrders.getLast().lossFenceId() != 0);
    long fenceId = store.workOrders.getLast().lossFenceId();

    cluster.restartMember(cluster.getLeader());
    store.idleTime = Duration.ZERO;
    cluster.runForSeconds(3);
    assertThat(store.workOrders.getLast().lossFenceId()).isEqualTo(fenceId);

    cluster.runForSeconds(10);
    assertThat(store.workOrders.getLast().lossFenceId()).isZero();
  }

  @Test
  void lossFenceOutlastsAnotherGateThatClosesBriefly() {
    cluster.migrateTo(Phase.SITE_CUTOVER);
    store.fencesHeld = true;
    CommandRequest request = cluster.startAttachedCommand(ADVANCE);
    cluster.waitUntil(() -> store.workOrders.getLast().lossFenceId() != 0);
    long fenceId = store.workOrders.getLast().lossFenceId();

    for (int round = 0; round < 5; round++) {
      store.idleTime = Duration.ZERO;
      cluster.runForSeconds(3);
      store.idleTime = Duration.ofDays(1);
      var _ = cluster.startRequest(request);
      cluster.runForSeconds(1);
      assertThat(store.workOrders.getLast().lossFenceId()).isEqualTo(fenceId);
    }

    store.idleTime = Duration.ZERO;
    cluster.runForSeconds(6);
    var _ = cluster.startRequest(request);
    cluster.runForSeconds(6);
    assertThat(store.workOrders.getLast().lossFenceId()).isZero();
    assertThat(cluster.submitRequest(request)).isInstanceOf(CommandResult.Waiting.class);
  }

  @Test
  void contractWaitsForAShardThatHasNotCountedItsLossyRows() {
    cluster.migrateTo(Phase.SITE_CUTOVER);
    store.getShard(Site.B, 1).countedVerificationId = 0;

    cluster.assertBlocked(FORCED_ADVANCE, "lossless: 7 of 8 shards");
  }

  @Test
  void trafficBlocksContractAndRollbackUnlessForced() {
    store.idleTime = Duration.ofSeconds(9);
    store.shapeUsage =
        List.of(
            new ShapeUsage("billing-7", "orders", "v1", 9_000, 1, 0, 0),
            new ShapeUsage("stopped-1", "orders", "v1", 60_000, 1, 0, 0),
            new ShapeUsage("other-1", "invoices", "v1", 0, 1, 0, 0));
    cluster.migrateTo(Phase.DUAL_SHAPE);
    cluster.assertBlocked(new Command.Rollback(null, false), "shape-quiet: shape v2");
    cluster.runCommand(new Command.Rollback(null, true));

    cluster.runCommand(new Command.Advance(Phase.SITE_CUTOVER, false));
    cluster.assertBlocked(ADVANCE, "shape-quiet: shape v1");
    assertThat(cluster.getStatus().blocker()).contains("used by billing-7 (");
    cluster.runCommand(FORCED_ADVANCE);
  }

  @Test
  void expandWaitsForTranslatorVersions() {
    store.translatorConflicts = List.of("node 12 has an older translator");
    CommandRequest request =
        cluster.assertBlocked(ControlCluster.createPlan(1, Site.B), "translators: node 12");

    store.translatorConflicts = List.of();

    cluster.assertDone(request);
  }

  @Test
  void purgeStartsOnlyOnceContractIsActive() {
    cluster.migrateTo(Phase.SITE_CUTOVER);
    cluster.awaitVoters(4, 5, 6);
    store.getShard(Site.B, 5).stallsAt = epoch -> epoch.phase() == Phase.CONTRACT;
    int orderCount = store.workOrders.size();
    CommandRequest contract = cluster.startAttachedCommand(ADVANCE);
    cluster.waitUntil(() -> store.getShard(Site.B, 0).epoch.phase() == Phase.CONTRACT);

    cluster.assertRefused(new Command.Rollback(null, true), "contract cannot be rolled back");
    cluster.restartMember(cluster.getLeader());
    cluster.runForSeconds(2);
    assertThat(store.workOrders.stream().skip(orderCount))
        .isNotEmpty()
        .allMatch(order -> order.rewriteId() == 0);

    store.releaseShards();
    cluster.waitUntil(() -> store.workOrders.getLast().rewriteId() != 0);
    cluster.restartMember(cluster.getLeader());
    cluster.assertDone(contract);
    cluster.awaitPurge();
  }

  @Test
  void migrationEndsOnlyOnceThePurgeHasReachedTheStandby() {
    store.getShard(Site.A, 4).stallsAt = epoch -> epoch.phase() == Phase.CONTRACT;
    cluster.migrateTo(Phase.CONTRACT);
    cluster.assertBlocked(new Command.Detach(), "purge");
    CommandRequest next =
        cluster.assertBlocked(
            ControlCluster.createPlan(2, null), "purge: 7 of 8 shards are purged at the standby");

    store.releaseShards();

    cluster.assertDone(next);
    assertThat(getTable().migration().attempt()).isEqualTo(cluster.getEpoch().number());
  }

  @Test
  void detachWaitsForThePurgeThroughAShortLinkCut() {
    cluster.migrateTo(Phase.SITE_CUTOVER);
    cluster.awaitVoters(4, 5, 6);
    store.linkCut = true;
    cluster.runCommand(ADVANCE);
    cluster.runForSeconds(2);
    silenceSiteA();
    CommandRequest detach = cluster.assertBlocked(new Command.Detach(), "purge");

    store.linkCut = false;
    store.deathNanosByNode.clear();

    cluster.assertDone(detach);
    assertThat(cluster.getStatus().migration().finished()).isTrue();
  }

  @Test
  void detachLetsThePurgeEndWithSiteASwitchedOff() {
    cluster.migrateTo(Phase.SITE_CUTOVER);
    cluster.awaitVoters(4, 5, 6);
    cluster.members.subList(0, 3).forEach(member -> member.process.crash());
    store.linkCut = true;
    silenceSiteA();
    cluster.runCommand(ADVANCE);
    cluster.runForSeconds(2);
    assertThat(cluster.getStatus().migration().finished()).isFalse();

    cluster.runCommand(new Command.Detach());

    cluster.awaitPurge();
    assertThat(cluster.getStatus().problems()).isEmpty();
  }

  @Test
  void discardPurgesTheRetainedShape() {
    cluster.migrateTo(Phase.DUAL_SHAPE);
    cluster.runCommand(new Command.Rollback(Phase.BASELINE, false));
    store.idleTime = Duration.ZERO;
    cluster.assertBlocked(new Command.Discard(false), "shape-quiet: shape v2");

    cluster.runCommand(new Command.Discard(true));
    cluster.awaitPurge();

    assertThat(getTable().migration()).isNull();
    assertThat(getTable().getReadableShapes()).extracting(Shape::name).containsExactly("v1");
    assertThat(store.getShard(Site.A, 0).rewrite.done()).isTrue();
  }

  private Table getTable() {
    return cluster.getEpoch().findTable("orders");
  }

  private void silenceSiteA() {
    store
        .map
        .getNodeIds(NodeInfo.Role.STORE, Site.A)
        .forEach(nodeId -> store.deathNanosByNode.put(nodeId, cluster.world.nanoTime()));
  }
}
