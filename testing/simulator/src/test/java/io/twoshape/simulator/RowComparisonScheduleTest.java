package io.twoshape.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.expectedfailure.ExpectedFailure;
import io.twoshape.simruntime.MessageFilter;
import io.twoshape.simulator.cluster.Group;
import io.twoshape.simulator.cluster.SimNode;
import io.twoshape.store.maintenance.MaintenanceMessage;
import io.twoshape.store.storage.TableStorage;
import io.twoshape.store.upgrade.RowComparison;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every replica starts with unverified rows, as after an upgrade. */
class RowComparisonScheduleTest extends ScriptedCluster {
  enum MissingWrites {
    UPDATE(0),
    INSERT(1),
    DELETE(2),
    INSERT_AND_DELETE(1, 2);

    @SuppressWarnings("ImmutableEnumChecker")
    final List<Integer> keyIndexes;

    MissingWrites(Integer... keyIndexes) {
      this.keyIndexes = List.of(keyIndexes);
    }
  }

  private static final List<String> KEYS = listKeys(0, "a", 0, 3);

  private List<byte[]> oldRecords;

  @BeforeEach
  void changeRows() {
    advanceTo(Phase.DUAL_SHAPE);
    writeRow(createPut(KEYS.get(0), "status", "old"));
    writeRow(createPut(KEYS.get(2), "status", "old"));
    oldRecords = KEYS.stream().map(getTable(waitForLeader(Site.A, 0))::get).toList();
    writeRow(createPut(KEYS.get(0), "status", "new"));
    writeRow(createPut(KEYS.get(1), "status", "new"));
    writeRow(createDelete(KEYS.get(2)));
    runMillis(3000);
  }

  @ParameterizedTest
  @EnumSource
  void outdatedLeaderServesNothing(MissingWrites missing) {
    revertWrites(waitForLeader(Site.A, 0), missing);

    restartStoreNodes();

    assertRowsAreCurrent();
  }

  @ParameterizedTest
  @EnumSource
  void oneCurrentReplicaRepairsTwoThatAgree(Site site) {
    getStoreNodes(site).subList(0, 2).forEach(node -> revertWrites(node, MissingWrites.UPDATE));

    restartStoreNodes();

    assertRowsAreCurrent();
  }

  @Test
  void majorityWithDiscardedRowsSurvivesAPowerLossBeforeItsSnapshots() {
    List<SimNode> outdated = getStoreNodes(Site.A).subList(1, 3);
    outdated.forEach(node -> revertWrites(node, MissingWrites.UPDATE));
    MessageFilter snapshots =
        network.drop(
            message -> message.protocol().id() == LargeShardCluster.FILE_TRANSFER_PROTOCOL_ID);
    restartAndHoldScans().run();
    runMillis(2000);

    outdated.forEach(SimNode::losePower);
    outdated.forEach(cluster::restartNode);
    runMillis(2000);
    assertThat(outdated)
        .allMatch(node -> node.findReplica(0).state().getStorage().hasDiscardedRows());
    snapshots.remove();

    assertRowsAreCurrent();
  }

  @ParameterizedTest
  @CsvSource({"0, 2", "1, 0"})
  void comparisonEndsWhileAMinorityIsDown(int outdatedIndex, int stoppedIndex) {
    revertWrites(getStoreNodes(Site.A).get(outdatedIndex), MissingWrites.DELETE);
    Runnable releaseScans = restartAndHoldScans();

    getStoreNodes(Site.A).get(stoppedIndex).losePower();
    releaseScans.run();

    assertRowsAreCurrent();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20, 40, 60, 100, 400})
  void rowsStayUnverifiedAcrossACheckpointAndAPowerLoss(int delayMillis) {
    revertWrites(waitForLeader(Site.A, 0), MissingWrites.UPDATE);
    restartAndHoldScans().run();
    runMillis(delayMillis);

    getStoreNodes(Site.A).forEach(SimNode::losePower);
    getStoreNodes(Site.A).forEach(cluster::restartNode);

    assertRowsAreCurrent();
  }

  @Test
  void snapshotOfUnverifiedRowsIsUnverified() {
    revertWrites(waitForLeader(Site.A, 0), MissingWrites.UPDATE);
    Runnable releaseScans = restartAndHoldScans();
    SimNode emptied = getStoreNodes(Site.A).getLast();

    emptied.findReplica(0).state().discardRows();
    runMillis(100);
    emptied.losePower();
    cluster.restartNode(emptied);
    runMillis(3000);

    assertThat(getTable(emptied).get(KEYS.getFirst())).isEqualTo(oldRecords.getFirst());
    releaseScans.run();
    assertRowsAreCurrent();
  }

  @Test
  void equalReplicasKeepTheirRowsInTheMiddleOfABackfill() {
    startSlowBackfill();
    restartAndHoldScans().run();

    waitUntil(
        () -> {
          List<SimNode> nodes = cluster.getNodes(NodeInfo.Role.STORE);
          assertThat(nodes).allMatch(node -> node.findReplica(0).state().isReadable());
          return nodes.stream().noneMatch(node -> getComparison(node).hasUnverifiedRows());
        });

    assertRowsAreCurrent();
  }

  @Test
  void wrongCountsOfAnOutdatedLeaderDoNotSelectItsRows() {
    SimNode leader = waitForLeader(Site.A, 0);
    revertWrites(leader, MissingWrites.INSERT_AND_DELETE);
    revertWrites(leader, MissingWrites.UPDATE);
    insertRowAgain();

    restartStoreNodes();

    assertRowsAreCurrent();
    correctRowCount();
  }

  /** The same files result if two replicas have missed the insert of the row that differs. */
  @Test
  @ExpectedFailure("record of the deleted row")
  void deletedRowStaysDeletedIfOnlyTheOutdatedReplicaHasTheLoggedCount() {
    revertWrites(waitForLeader(Site.A, 0), MissingWrites.INSERT_AND_DELETE);
    insertRowAgain();

    restartStoreNodes();
    runMillis(10_000);

    byte[] actual = getTable(waitForLeader(Site.A, 0)).get(KEYS.get(2));
    // The fixture's final checks need the rows that the clients have written.
    getStoreNodes(Site.A).forEach(node -> getTable(node).write(KEYS.get(2), null));
    correctRowCount();
    assertThat(actual).as("record of the deleted row").isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void absentFollowerIsComparedWhileItsLeaderServes(boolean outdated) {
    SimNode leader = waitForLeader(Site.A, 0);
    SimNode follower = getStoreNodes(Site.A).getLast();
    if (outdated) {
      revertWrites(follower, MissingWrites.UPDATE);
    }
    MessageFilter requests = stopWithUnverifiedRows(List.of(follower));
    startLoad();
    runMillis(500);
    cluster.restartNode(follower);
    Runnable releaseScans = holdPool(Site.A, EventLoop.Pool.BACKGROUND);
    requests.remove();
    waitUntil(() -> follower.findReplica(0) != null && getComparison(follower).isRunning());

    runMillis(3000);
    assertWritesCompleteWithin(1000);
    TableStorage table = getTable(follower);
    releaseScans.run();
    waitUntil(() -> !getComparison(follower).hasUnverifiedRows());

    assertThat(getTable(follower) != table).as("rows replaced").isEqualTo(outdated);
    assertThat(getTable(follower).get(KEYS.getFirst()))
        .isEqualTo(getTable(leader).get(KEYS.getFirst()));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void nodeRestoredAfterTheUpgradeServesNothingOutdatedAsLeader(int restoredCount) {
    List<SimNode> restored = getStoreNodes(Site.A).subList(0, restoredCount);
    MessageFilter requests = restoreOutdatedNodes(restored);

    waitUntil(() -> restored.contains(cluster.findLeader(new Group(Site.A, 0))));
    assertThat(getTable(waitForLeader(Site.A, 0)).get(KEYS.getFirst()))
        .isEqualTo(oldRecords.getFirst());

    assertRowsAreCurrent();
    requests.remove();
  }

  @Test
  @ExpectedFailure("verified records of the restored majority")
  void restoredMajorityStaysUnverifiedIfTheCurrentReplicaFailsBeforeItsComparison() {
    List<SimNode> restored = getStoreNodes(Site.A).subList(1, 3);
    SimNode current = waitForLeader(Site.A, 0);
    byte[] currentRecord = getTable(current).get(KEYS.getFirst());
    MessageFilter requests = restoreOutdatedNodes(restored);
    runMillis(3000);

    current.losePower();
    requests.remove();
    runMillis(5000);

    // A client's read would also fail the fixture's final checks, which need equal replicas.
    List<SimNode> verified =
        restored.stream().filter(node -> !getComparison(node).hasUnverifiedRows()).toList();
    List<byte[]> records =
        verified.stream().map(node -> getTable(node).get(KEYS.getFirst())).toList();
    verified.forEach(node -> getTable(node).write(KEYS.getFirst(), currentRecord));
    assertThat(records)
        .as("verified records of the restored majority")
        .doesNotContain(oldRecords.getFirst());
  }

  /** They first hear only each other, as if the group had not run without them. */
  private MessageFilter restoreOutdatedNodes(List<SimNode> nodes) {
    nodes.forEach(node -> revertWrites(node, MissingWrites.UPDATE));
    MessageFilter requests = stopWithUnverifiedRows(nodes);
    List<Integer> nodeIds = nodes.stream().map(SimNode::getId).toList();
    MessageFilter partition =
        network.drop(message -> nodeIds.contains(message.from()) != nodeIds.contains(message.to()));
    nodes.forEach(cluster::restartNode);
    runMillis(3000);
    partition.remove();
    return requests;
  }

  /** Returns the filter that drops their requests for a comparison. */
  private MessageFilter stopWithUnverifiedRows(List<SimNode> nodes) {
    for (SimNode node : nodes) {
      getComparison(node).onRowsReplaced(true);
      node.findReplica(0).group().requestCheckpoint();
    }
    MessageFilter requests =
        network.drop(
            message ->
                message.protocol().equals(MaintenanceMessage.PROTOCOL)
                    && message.decodeMessage() instanceof MaintenanceMessage.ComparisonRequest);
    runMillis(300);
    nodes.forEach(SimNode::losePower);
    return requests;
  }

  /** A leader that lacks the row counts it a second time. */
  private void insertRowAgain() {
    writeRow(createPut(KEYS.get(1), "status", "new"));
    runMillis(3000);
  }

  /** Inserts a row without counting it, because the fixture's final checks need the right count. */
  private void correctRowCount() {
    runMillis(3000);
    getTable(waitForLeader(Site.A, 0)).write(KEYS.get(2), oldRecords.get(2));
    writeRow(createPut(KEYS.get(2), "status", "new"));
  }

  private void revertWrites(SimNode node, MissingWrites missing) {
    missing.keyIndexes.forEach(
        index -> getTable(node).write(KEYS.get(index), oldRecords.get(index)));
  }

  private void restartStoreNodes() {
    List<SimNode> nodes = cluster.getNodes(NodeInfo.Role.STORE);
    nodes.stream()
        .flatMap(node -> node.findStore().getReplicas().stream())
        .forEach(
            replica -> {
              replica.getComparison().onRowsReplaced(true);
              replica.getContext().group().requestCheckpoint();
            });
    runMillis(300);
    nodes.forEach(SimNode::losePower);
    nodes.forEach(cluster::restartNode);
  }

  private Runnable restartAndHoldScans() {
    restartStoreNodes();
    Runnable releaseScans = holdPool(Site.A, EventLoop.Pool.BACKGROUND);
    runMillis(4000);
    assertThat(getStoreNodes(Site.A)).allMatch(node -> getComparison(node).isRunning());
    return releaseScans;
  }

  private void assertRowsAreCurrent() {
    assertThat(harness.scanTable("v1"))
        .filteredOn(row -> KEYS.contains(row.key()))
        .extracting(row -> row.columns().get("status"))
        .containsExactly("new", "new");
  }

  private static RowComparison getComparison(SimNode node) {
    return node.findStore().getReplicas().iterator().next().getComparison();
  }
}
