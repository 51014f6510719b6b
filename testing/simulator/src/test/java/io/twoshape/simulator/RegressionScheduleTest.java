package io.twoshape.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.runtime.ChunkSink;
import io.twoshape.core.runtime.ChunkSource;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.runtime.Protocol;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.simruntime.MessageFilter;
import io.twoshape.simruntime.SimEventLoop;
import io.twoshape.simulator.cluster.Group;
import io.twoshape.simulator.cluster.SimNode;
import io.twoshape.simulator.invariant.StoredRowChecks;
import io.twoshape.simulator.workload.Shipments;
import io.twoshape.simulator.workload.Submission;
import io.twoshape.store.control.ControlMessage;
import io.twoshape.store.maintenance.MaintenanceMessage;
import io.twoshape.store.replication.ReceivedCopy;
import io.twoshape.store.replication.StreamChannel;
import io.twoshape.store.state.ShardState;
import io.twoshape.store.storage.CopyCompression;
import io.twoshape.store.storage.CopyKind;
import io.twoshape.store.storage.ShardCopies;
import io.twoshape.store.storage.TableView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/**
 * Schedules that random seeds have found. They are scripted, because any code change moves a seed's
 * schedule.
 */
class RegressionScheduleTest extends ScriptedCluster {
  @Test
  void viewOpenedDuringARewriteStepHasEachRowOnce() {
    advanceTo(Phase.DUAL_SHAPE);
    SimNode node = waitForLeader(Site.A, 0);
    List<String> expectedKeys = listKeys(node);
    Submission readFlip = submitAdvance(Phase.READ_FLIP);
    waitUntil(() -> readFlip.isFinished() || !listKeys(node).equals(expectedKeys));
    assertThat(listKeys(node)).isEqualTo(expectedKeys);
  }

  @Test
  void replicaThatReplaysOverLaterWritesIsNoMismatch() {
    advanceTo(Phase.READ_FLIP);
    Runnable releaseDigests = holdPool(Site.A, EventLoop.Pool.BACKGROUND);
    Submission verify = harness.submitCommand(new Command.Verify());
    runMillis(500);
    writeRow(createPut(findKey(0), "status", "after the mark"));
    runMillis(200);
    SimNode follower = getStoreNodes(Site.B).getLast();
    follower.getStores().flushStores();
    follower.getProcess().crash();
    cluster.restartNode(follower);
    runMillis(1000);
    releaseDigests.run();
    harness.awaitSuccess(verify);
  }

  @Test
  void cancelledVerificationReleasesItsSnapshots() {
    advanceTo(Phase.READ_FLIP);
    SimNode node = waitForLeader(Site.B, 0);
    MessageFilter permits = holdMessagesTo(node, MaintenanceMessage.PROTOCOL);
    runMillis(2000);
    harness.submitCommand(new Command.Verify());
    runMillis(500);
    assertThat(node.getStores().getOpenSnapshotCount()).isPositive();
    harness.runCommand(new Command.Cancel());
    waitUntil(() -> node.getStores().getOpenSnapshotCount() == 0);
    permits.remove();
  }

  @Test
  void crashDuringARemovalLeavesNoRows() {
    SimNode node = getStoreNodes(Site.A).getLast();
    SimEventLoop loop = node.getProcess().getLoop();
    world.addInvariant(
        () -> {
          if (node.findReplica(0) == null) {
            loop.holdPool(EventLoop.Pool.STORAGE);
          }
        });
    drainOntoNewNode(node);
    runMillis(100);
    assertThat(node.getStores().listNames()).isNotEmpty();
    node.getProcess().crash();
    cluster.restartNode(node);
    runMillis(5000);
    assertThat(node.getStores().listNames()).isEmpty();
  }

  @Test
  void replicaReturnsOnlyOnceItsOldStoresAreClosed() {
    SimNode node = getStoreNodes(Site.A).getLast();
    TableView runningScan = getTable(node).openView();
    SimNode added = drainOntoNewNode(node);
    harness.runCommand(new Command.UndoDrain(node.getInfo().id()));
    Submission drain = harness.submitCommand(new Command.DrainNode(added.getId()));
    runMillis(2000);
    assertThat(node.findReplica(0)).isNull();
    runningScan.close();
    harness.awaitSuccess(drain);
    assertThat(node.findReplica(0)).isNotNull();
  }

  @Test
  void purgeIsNotFinishedWhileAnAbandonedCopyRemains() {
    advanceTo(Phase.SITE_CUTOVER);
    ChunkSink abandoned = stageUnfinishedCopy(getStoreNodes(Site.B).getLast());
    advanceTo(Phase.CONTRACT);
    runMillis(3000);
    assertThat(getStatus().migration().finished()).isFalse();
    abandoned.abort();
  }

  @Test
  void purgeIsNotFinishedWhileAStandbyThatAwaitedACopyHasItsOldFiles() {
    advanceTo(Phase.SITE_CUTOVER);
    runMillis(3000);
    harness.runCommand(new Command.Pause());
    MessageFilter stream =
        network.drop(message -> message.protocol().equals(StreamChannel.PROTOCOL));
    String notes = "x".repeat(30_000);
    for (long bytes = 0; bytes <= 2 * SETTINGS.raft().archiveBytesMax(); bytes += notes.length()) {
      writeRow(createPut(findKey(0), "notes", notes));
    }
    stream.remove();
    TableView oldFiles = getTable(getStoreNodes(Site.A).getLast()).openView();
    advanceTo(Phase.CONTRACT);
    runMillis(1000);

    harness.runCommand(new Command.Resume());
    runMillis(5000);
    boolean finishedEarly = getStatus().migration().finished();
    oldFiles.close();

    assertThat(harness.coverage.getCounts()).containsKey("store: repeated site copy");
    assertThat(finishedEarly).isFalse();
  }

  @Test
  void purgeIsNotFinishedWhileASpareFileHoldsTheOldColumn() {
    advanceTo(Phase.SITE_CUTOVER);
    runMillis(3000);
    Runnable releaseDeletions = holdPool(Site.B, EventLoop.Pool.COMPACTION);
    world.schedule(Duration.ofSeconds(5), releaseDeletions);

    harness.finishMigrations(1);

    StoredRowChecks.requirePurged(cluster, getEpoch(), Shipments.RETIRED_TEXTS.getFirst());
  }

  @Test
  void copyThatArrivesDuringARemovalIsDeleted() {
    SimNode node = getStoreNodes(Site.A).getLast();
    ChunkSink lateCopy = stageUnfinishedCopy(node);
    drainOntoNewNode(node);
    runMillis(100);
    lateCopy.finish(() -> {});
    runMillis(100);
    assertThat(node.getStores().listNames()).isEmpty();
  }

  @Test
  void addedNodeRestartsWithoutItsMapWhileControlIsDown() {
    SimNode added = drainOntoNewNode(getStoreNodes(Site.A).getLast());
    cluster.getNodes(NodeInfo.Role.CONTROL).forEach(SimNode::losePower);
    added.getProcess().crash();
    added.getDisk().getDirectory("state").delete("cluster.map");
    cluster.restartNode(added);
    runMillis(3000);
    cluster.getNodes().forEach(cluster::restartNode);
    runMillis(3000);
    assertThat(added.findReplica(0).group().getStatus().recovering()).isFalse();
  }

  @Test
  void leaderWithAnOldMapDoesNotBringADrainedNodeBack() {
    SimNode drained = getStoreNodes(Site.A).getLast();
    SimNode preferred = waitForLeader(Site.A, 0);
    drainOntoNewNode(drained);
    MessageFilter maps = holdMessagesTo(preferred, ControlMessage.PROTOCOL);
    preferred.replaceDisk(world.createDisk());
    cluster.restartNode(preferred);
    Group group = new Group(Site.A, 0);
    waitUntil(() -> preferred.equals(cluster.findLeader(group)));
    runMillis(500);
    assertThat(preferred.findStatus(group).membership().contains(drained.getId())).isFalse();
    maps.release();
  }

  @Test
  void nodeCanBeSwitchedOffAsSoonAsNoGroupReportsIt() {
    SimNode node = getStoreNodes(Site.A).getLast();
    harness.runCommand(
        new Command.AddNode(cluster.startNewNode(NodeInfo.Role.STORE, Site.A).getInfo()));
    harness.submitCommand(new Command.RemoveNode(node.getId()));
    waitUntil(
        () ->
            cluster.listGroups(node).stream()
                .noneMatch(
                    group ->
                        cluster
                            .findLeader(group)
                            .findStatus(group)
                            .membership()
                            .contains(node.getId())));
    cluster.retireNode(node);
    getStoreNodes(Site.A).forEach(SimNode::losePower);
    getStoreNodes(Site.A).forEach(cluster::restartNode);
    assertThat(harness.scanTable("v1")).hasSize(ROW_COUNT);
  }

  @Test
  void cancelDoesNotOvertakeAnEarlierStart() {
    SimEventLoop loop = waitForLeader(Group.CONTROL).getProcess().getLoop();
    loop.holdPool(EventLoop.Pool.BACKGROUND);
    Runnable releasePreflight = holdPool(Site.A, EventLoop.Pool.BACKGROUND);
    Submission start = harness.submitCommand(Shipments.createStart(0));
    runMillis(10);
    Submission cancel = harness.submitCommand(new Command.Cancel());
    runMillis(100);
    loop.releasePool(EventLoop.Pool.BACKGROUND);
    harness.awaitSuccess(cancel);
    waitUntil(start::isFinished);
    assertThat(getEpoch().phase()).isEqualTo(Phase.BASELINE);
    releasePreflight.run();
  }

  @Test
  void siteCopySurvivesAMembershipChangeAndOneEmptyDisk() {
    SimNode leader = waitForLeader(Site.B, 0);
    int stalledId = getStoreNodes(Site.B).getLast().getId();
    MessageFilter relay =
        network.drop(
            message ->
                message.to() == stalledId
                    && message.protocol().trafficClass() == Protocol.TrafficClass.BULK);
    advanceTo(Phase.EXPAND);
    waitUntil(() -> relay.getMatchCount() > 0);
    runMillis(100);
    drainOntoNewNode(getStoreNodes(Site.B).get(1));
    assertThat(getShardEpoch(Site.B, 0).number()).isZero();
    waitUntil(() -> getShardEpoch(Site.B, 0).number() > 0);
    leader.replaceDisk(world.createDisk());
    relay.remove();
  }

  /** Writes every chunk of a copy of shard 0 to {@code node}, and returns the unfinished sink. */
  private ChunkSink stageUnfinishedCopy(SimNode node) {
    ShardState state = node.findReplica(0).state();
    ShardCopies copies = state.getStorage().getCopies();
    ChunkSource source =
        copies.exportTables(CopyKind.SITE_COPY, state::getPosition, () -> CopyCompression.NONE);
    copies.beginImport(CopyKind.SITE_COPY, ReceivedCopy.createBase(state.createImage()));
    ChunkSink sink = copies.stageSiteCopy(0, () -> {});
    for (Optional<byte[]> chunk = harness.awaitCallback(source::readNext);
        chunk.isPresent();
        chunk = harness.awaitCallback(source::readNext)) {
      sink.write(chunk.get(), () -> {});
      runMillis(10);
    }
    source.close();
    return sink;
  }

  private SimNode drainOntoNewNode(SimNode node) {
    SimNode added = cluster.startNewNode(NodeInfo.Role.STORE, node.getInfo().site());
    harness.runCommand(new Command.AddNode(added.getInfo()));
    harness.runCommand(new Command.DrainNode(node.getId()));
    waitUntil(() -> node.findReplica(0) == null && node.findReplica(1) == null);
    return added;
  }

  private List<String> listKeys(SimNode node) {
    List<String> keys = new ArrayList<>();
    try (TableView view = getTable(node).openView()) {
      view.scan(new byte[0], (key, _) -> keys.add(key.decodeUtf8()));
    }
    return keys;
  }
}
