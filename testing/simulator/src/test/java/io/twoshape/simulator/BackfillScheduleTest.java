package io.twoshape.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.row.VersionedRow;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.orchestrator.api.CommandResult;
import io.twoshape.protocol.ShardMap;
import io.twoshape.simruntime.Envelope;
import io.twoshape.simruntime.MessageFilter;
import io.twoshape.simulator.cluster.Group;
import io.twoshape.simulator.cluster.SimNode;
import io.twoshape.simulator.workload.Shipments;
import io.twoshape.simulator.workload.Submission;
import io.twoshape.store.maintenance.MaintenanceMessage;
import io.twoshape.store.state.RewriteResult;
import io.twoshape.store.state.ShardChange;
import io.twoshape.store.storage.TableStorage;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackfillScheduleTest extends ScriptedCluster {
  private static final String FIRST_KEY = findKey(0);
  private static final String OLD_ADDRESS = "1 Main St, Springfield, IL 62704";
  private static final String NEW_ADDRESS = "2 Elm St, Portland, OR 97201";
  private static final Command.Start FAULTY_START =
      new Command.Start(
          "plan", Shipments.createStart(0).planText().replace("postal-address", "faulty"));

  @Test
  void visitsEachKeyOnceWithBatchSizeOne() {
    advanceTo(Phase.READ_FLIP);
    assertEveryRowWasRewrittenOnce(ROW_COUNT);
  }

  @Test
  void rowCountsSurviveARestart() {
    startSlowBackfill();
    getStoreNodes(Site.A).forEach(node -> node.findReplica(0).group().requestCheckpoint());
    runMillis(500);

    getStoreNodes(Site.A).forEach(SimNode::losePower);
    getStoreNodes(Site.A).forEach(cluster::restartNode);
    advanceTo(Phase.READ_FLIP);

    assertEveryRowWasRewrittenOnce(ROW_COUNT);
  }

  @Test
  void endsAlthoughInsertsOutrunIt() {
    startSlowBackfill();
    Submission readFlip = submitAdvance(Phase.READ_FLIP);
    for (int serial = 1000; serial < 2000 && !readFlip.isFinished(); serial++) {
      writeRow(createPut("z" + serial, "address", OLD_ADDRESS));
      runMillis(20);
    }
    assertThat(readFlip.getLastResult()).isInstanceOf(CommandResult.Done.class);
  }

  @Test
  void failedScanIsNotTheEndOfTheTable() {
    advanceTo(Phase.DUAL_SHAPE);
    SimNode leader = waitForLeader(Site.A, 0);
    leader.getStores().failScanAfter(10);
    Submission readFlip = submitAdvance(Phase.READ_FLIP);
    waitUntil(() -> !leader.getProcess().isAlive());
    assertThat(listChanges(0, ShardChange.FinishRewrite.class)).isEmpty();
    cluster.restartNode(leader);
    harness.awaitSuccess(readFlip);
    assertThat(harness.scanTable("v2")).hasSize(ROW_COUNT);
  }

  @Test
  void rowDeletedAfterACrashPastTheCheckpointStaysDeleted() {
    writeRow(createPut(FIRST_KEY, "address", OLD_ADDRESS));
    String deletedKey =
        harness.scanTable("v1").stream()
            .map(VersionedRow::key)
            .filter(key -> ShardMap.computeShard(key, 2) == 0)
            .toList()
            .get(10);
    startSlowBackfill();
    SimNode node = waitForLeader(Site.A, 0);
    node.findReplica(0).group().requestCheckpoint();
    runMillis(20);
    BooleanSupplier copied =
        () ->
            node.getStores().dumpShard(0).stream().allMatch(store -> store.containsKey(deletedKey));
    assertThat(copied.getAsBoolean()).isFalse();
    pollUntil(copied);
    node.getStores().flushStores();
    node.getProcess().crash();
    writeRow(createDelete(deletedKey));
    cluster.restartNode(node);
    advanceTo(Phase.READ_FLIP);
    assertThat(getTable(node).get(deletedKey)).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stepThatScannedBeforeADeleteDoesNotRestoreTheRow(boolean reinserted) {
    Runnable releaseStep = holdFirstStep();
    writeRow(createDelete(FIRST_KEY));
    if (reinserted) {
      writeRow(createPut(FIRST_KEY, "address", NEW_ADDRESS));
    }
    releaseStep.run();
    advanceTo(Phase.READ_FLIP);
    assertThat(getLastRewrite(0).lostRaceCount()).isOne();
    assertThat(harness.scanTable("v2"))
        .filteredOn(row -> row.key().equals(FIRST_KEY))
        .extracting(row -> row.columns().get("city"))
        .isEqualTo(reinserted ? List.of("Portland") : List.of());
  }

  @Test
  void statusOnlyWriteThatWinsTheRaceConvertsItsRow() {
    Runnable releaseStep = holdFirstStep();
    writeRow(createPatch(FIRST_KEY, "status", "shipped"));
    releaseStep.run();
    advanceTo(Phase.READ_FLIP);
    assertThat(getLastRewrite(0).lostRaceCount()).isOne();
    assertThat(readRow("v2", FIRST_KEY).columns().toMap())
        .containsEntry("status", "shipped")
        .containsEntry("city", "Springfield");
  }

  @Test
  void secondAttemptTrustsNoEarlierCursorOrDerivedValue() {
    harness.runCommand(FAULTY_START);
    writeRow(createPut(findKey(1), "address", OLD_ADDRESS));
    writeRow(createPut(FIRST_KEY, "address", OLD_ADDRESS));
    startSlowBackfill();
    rollBackTo(Phase.BASELINE);
    writeRow(createPatch(FIRST_KEY, "address", NEW_ADDRESS));
    advanceTo(Phase.READ_FLIP);
    assertEveryRowWasRewrittenOnce(ROW_COUNT + 2);
    assertThat(readRow("v2", findKey(1)).columns().get("city")).isEqualTo("Springfield");
    assertThat(readRow("v2", FIRST_KEY).columns().get("city")).isEqualTo("Portland");
  }

  @Test
  void throwingTranslatorNamesTheRowAndStopsNoNode() {
    writeRow(createPut(FIRST_KEY, "address", FaultyTranslator.FAILING_ADDRESS));
    harness.runCommand(FAULTY_START);
    Submission readFlip = submitAdvance(Phase.READ_FLIP);
    waitUntil(readFlip::isFinished);
    assertThat(((CommandResult.Refused) readFlip.getLastResult()).reason())
        .contains("row " + FIRST_KEY)
        .doesNotContain(FaultyTranslator.FAILING_ADDRESS);
    rollBackTo(Phase.BASELINE);
    assertThat(readRow("v1", FIRST_KEY).columns().get("address"))
        .isEqualTo(FaultyTranslator.FAILING_ADDRESS);
  }

  @Test
  void verificationNamesAReplicaThatDiffers() {
    writeRow(createPut(FIRST_KEY, "address", OLD_ADDRESS));
    advanceTo(Phase.READ_FLIP);
    SimNode standby = getStoreNodes(Site.B).getLast();
    TableStorage table = getTable(standby);
    byte[] record = table.get(FIRST_KEY);
    table.write(FIRST_KEY, null);
    harness.changes.allowMismatches();
    Submission verify = harness.submitCommand(new Command.Verify());
    waitUntil(verify::isFinished);
    assertThat(((CommandResult.Refused) verify.getLastResult()).reason())
        .contains("[" + standby.getId() + "]");
    cluster.getNodes(NodeInfo.Role.CONTROL).forEach(SimNode::losePower);
    cluster.getNodes().forEach(cluster::restartNode);
    Submission cutover = submitAdvance(Phase.SITE_CUTOVER);
    waitUntil(cutover::isFinished);
    assertThat(((CommandResult.Refused) cutover.getLastResult()).reason()).contains("mismatch");
    table.write(FIRST_KEY, record);
    harness.runCommand(new Command.Verify());
  }

  @Test
  void resultsOfAnEarlierTermFinishNoLaterBackfill() {
    advanceTo(Phase.DUAL_SHAPE);
    runMillis(3000);
    Group group = new Group(Site.A, 0);
    SimNode first = waitForLeader(group);
    MessageFilter results =
        network.hold(
            message ->
                message.to() == first.getId()
                    && message.decodeMessage() instanceof MaintenanceMessage.Progress progress
                    && progress.rewritten());
    advanceTo(Phase.BACKFILL);
    waitUntil(() -> results.getHeld().stream().map(Envelope::from).distinct().count() == 6);
    MessageFilter isolation = network.drop(message -> message.from() == first.getId());
    waitUntil(() -> cluster.findLeader(group) != null && !first.equals(cluster.findLeader(group)));
    isolation.remove();
    results.remove();
    waitUntil(() -> first.equals(cluster.findLeader(group)));
    rollBackTo(Phase.BASELINE);
    Runnable releaseStep = holdFirstStep();
    int finishedCount = listChanges(0, ShardChange.FinishRewrite.class).size();
    results.release();
    runMillis(1000);
    assertThat(listChanges(0, ShardChange.FinishRewrite.class)).hasSize(finishedCount);
    releaseStep.run();
  }

  @Test
  void nothingIsPurgedWhileOneShardLacksContract() {
    advanceTo(Phase.SITE_CUTOVER);
    MessageFilter orders = holdContractFrom(waitForLeader(Site.B, 1));
    submitAdvance(Phase.CONTRACT);
    waitUntil(() -> getShardEpoch(Site.B, 0).phase() == Phase.CONTRACT);
    waitForLeader(Group.CONTROL).losePower();
    runMillis(3000);
    assertThat(listChanges(0, ShardChange.BeginRewrite.class)).as("the backfill alone").hasSize(1);
    orders.release();
  }

  /** Lets the first step of shard 0 take its snapshot of the first row, and returns its release. */
  private Runnable holdFirstStep() {
    writeRow(createPut(FIRST_KEY, "address", OLD_ADDRESS));
    advanceTo(Phase.DUAL_SHAPE);
    Runnable release = holdPool(Site.A, EventLoop.Pool.BACKGROUND);
    advanceTo(Phase.BACKFILL);
    runMillis(1000);
    return release;
  }

  private void assertEveryRowWasRewrittenOnce(int rowCount) {
    assertThat(getLastRewrite(0).scannedCount() + getLastRewrite(1).scannedCount())
        .isEqualTo(rowCount);
    assertThat(getLastRewrite(0).rewrittenCount() + getLastRewrite(1).rewrittenCount())
        .isEqualTo(rowCount);
  }

  private RewriteResult getLastRewrite(int shard) {
    return listChanges(shard, ShardChange.FinishRewrite.class).getLast().result();
  }
}
