package io.twoshape.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.raft.consensus.FetchMessage;
import io.twoshape.simruntime.MessageFilter;
import io.twoshape.simulator.cluster.Group;
import io.twoshape.simulator.cluster.SimNode;
import io.twoshape.simulator.workload.Submission;
import io.twoshape.store.replication.StreamChannel;
import io.twoshape.store.replication.StreamMessage;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Outages with several times more changes than the log's segments hold, within the disk budget. */
class OutageScheduleTest extends ScriptedCluster {
  private static final String OLD_ADDRESS = "2 Elm St, Portland, OR 97201";
  private static final String SNAPSHOT_PATH = "raft: store snapshot installed";

  @BeforeEach
  void startStream() {
    advanceTo(Phase.READ_FLIP);
    writeBacklog();
    pollUntil(() -> getStatus().lagMillis() == 0);
  }

  @Test
  void partitionWithPowerLossesAtThePrimaryCopiesNoShardAgain() {
    network.setSiteLinkCut(true);
    for (SimNode node : getStoreNodes(Site.A)) {
      writeBacklog();
      node.losePower();
      restartAndRecover(node);
    }
    runMillis(5000);
    getStoreNodes(Site.A).forEach(SimNode::losePower);
    getStoreNodes(Site.A).forEach(cluster::restartNode);
    harness.confirmPrimary(Site.A);
    writeBacklog();

    healAndExpectNoCopy();
  }

  @Test
  void partitionInWhichEveryPrimaryReplicaIsRebuiltCopiesNoShardAgain() {
    network.setSiteLinkCut(true);
    for (SimNode node : getStoreNodes(Site.A)) {
      writeBacklog();
      node.replaceDisk(world.createDisk());
      restartAndRecover(node);
    }
    assertThat(countSnapshots()).isGreaterThanOrEqualTo(3);

    healAndExpectNoCopy();
  }

  @Test
  void partitionInWhichEveryPrimaryNodeIsDrainedCopiesNoShardAgain() {
    network.setSiteLinkCut(true);
    writeLargeRows(14);
    runMillis(3000);
    MessageFilter fetches =
        network.hold(message -> message.protocol().equals(FetchMessage.PROTOCOL));
    List<SimNode> oldNodes = getStoreNodes(Site.A);
    oldNodes.forEach(
        _ ->
            harness.runCommand(
                new Command.AddNode(cluster.startNewNode(NodeInfo.Role.STORE, Site.A).getInfo())));
    List<Submission> drains =
        oldNodes.stream()
            .map(node -> harness.submitCommand(new Command.DrainNode(node.getId())))
            .toList();

    // The backlog takes longer to fetch than the snapshots to install.
    for (int round = 0; round < 300 && !drains.stream().allMatch(Submission::isFinished); round++) {
      runMillis(400);
      fetches.releaseMatching(_ -> true);
    }
    drains.forEach(harness::awaitSuccess);
    oldNodes.forEach(SimNode::losePower);
    fetches.release();

    healAndExpectNoCopy();
  }

  @Test
  void nodeThatWasDownWhileItsLeaderWasReplacedOnlyCatchesUp() {
    SimNode drained = waitForLeader(Site.A, 0);
    SimNode stopped = getStoreNodes(Site.A).getLast();
    stopped.losePower();
    writeLargeRows(6);
    SimNode added = cluster.startNewNode(NodeInfo.Role.STORE, Site.A);
    harness.runCommand(new Command.AddNode(added.getInfo()));
    Submission drain = harness.submitCommand(new Command.DrainNode(drained.getId()));
    waitUntil(() -> added.equals(cluster.findLeader(new Group(Site.A, 0))));
    runMillis(1000);
    long snapshotCount = countSnapshots();

    restartAndRecover(stopped);
    harness.awaitSuccess(drain);

    assertThat(countSnapshots()).as("snapshots after the return").isEqualTo(snapshotCount);
  }

  @Test
  void erasureWaitsForANodeThatIsDownAndThenCoversEveryFile() {
    advanceTo(Phase.SITE_CUTOVER);
    runMillis(3000);
    long snapshotCount = countSnapshots();
    SimNode stopped = getStoreNodes(Site.B).getLast();
    stopped.losePower();
    writeRow(createPut(findKey(0), "address", OLD_ADDRESS));
    writeBacklog();
    harness.finishMigrations(1);
    runMillis(3000);
    SimNode leader = waitForLeader(Site.B, 0);
    assertThat(leader.getDisk().listFilesContaining(OLD_ADDRESS)).isNotEmpty();
    assertThat(listNodesAwaitingErasure()).contains(leader.getId());

    cluster.restartNode(stopped);
    runMillis(10_000);

    assertThat(countSnapshots()).isEqualTo(snapshotCount);
    assertThat(listNodesAwaitingErasure()).isEmpty();
    assertThat(cluster.getNodes(NodeInfo.Role.STORE))
        .allSatisfy(node -> assertThat(node.getDisk().listFilesContaining(OLD_ADDRESS)).isEmpty());
  }

  @Test
  void coveredOutageTimeFallsDuringAPartitionAndRecovers() {
    network.setSiteLinkCut(true);
    for (int i = 0; i < 5; i++) {
      writeBacklog();
      runMillis(3000);
    }
    long remainingSeconds = getStatus().coveredOutageSeconds();

    network.heal();
    pollUntil(() -> getStatus().lagMillis() == 0);
    runMillis(1000);

    assertThat(remainingSeconds).isBetween(1L, getStatus().coveredOutageSeconds() / 2);
  }

  @Test
  void overloadedStandbyIsNotSentTheWholeBacklogInEveryRoundTrip() {
    network.setSiteLinkCut(true);
    for (int i = 0; i < 5; i++) {
      writeBacklog();
    }
    getStoreNodes(Site.B).forEach(node -> node.getStores().setOverloaded(true));
    List<byte[]> sentChanges = new ArrayList<>();
    network.observe(
        envelope -> {
          if (envelope.decodeMessage() instanceof StreamChannel.Frame frame) {
            for (StreamMessage message : frame.messages()) {
              if (message instanceof StreamMessage.Batch batch) {
                sentChanges.addAll(batch.changes());
              }
            }
          }
        });

    network.heal();
    runMillis(3000);
    getStoreNodes(Site.B).forEach(node -> node.getStores().setOverloaded(false));

    // The backlog has 400 changes, and 100 round trips have passed.
    assertThat(sentChanges.size()).isBetween(400, 400 * 10);
    healAndExpectNoCopy();
  }

  @Test
  void catchUpWithNoSharedRateFollowsTheWritesAndOvertakesThem() {
    setSharedCatchUpRate(0);
    network.setSiteLinkCut(true);
    writeLargeRows(20);
    runMillis(2000);

    network.heal();
    runMillis(3000);
    assertThat(countUnconfirmedChanges()).isGreaterThan(10);
    writeLargeRows(80);
    runMillis(500);

    assertThat(countUnconfirmedChanges()).isZero();
    setSharedCatchUpRate(1e9);
    healAndExpectNoCopy();
  }

  private void setSharedCatchUpRate(double bytesPerSecond) {
    for (SimNode node : getStoreNodes(Site.A)) {
      node.getRaftHost().getCatchUpLimiter().setSharedRate(() -> bytesPerSecond);
    }
  }

  private void writeLargeRows(int rowCount) {
    for (int i = 0; i < rowCount; i++) {
      writeRow(createPut(findKey(0), "notes", "x".repeat(50_000)));
      runMillis(100);
    }
  }

  private long countUnconfirmedChanges() {
    return waitForLeader(Site.A, 0).findReplica(0).state().getPosition()
        - waitForLeader(Site.B, 0).findReplica(0).state().getPosition();
  }

  /** Writes about twice the size of the log's segments. */
  private void writeBacklog() {
    for (int i = 0; i < 40; i++) {
      writeRow(createPut(findKey(i % 2), "notes", "x".repeat(4000)));
    }
  }

  private void restartAndRecover(SimNode node) {
    cluster.restartNode(node);
    runMillis(3000);
    assertThat(node.findStatus(new Group(Site.A, 0)).recovering()).isFalse();
  }

  private List<Integer> listNodesAwaitingErasure() {
    return getStatus().nodes().stream()
        .filter(health -> health.disk() != null && health.disk().erasureWaiting())
        .map(health -> health.node().id())
        .toList();
  }

  private long countSnapshots() {
    return harness.coverage.getCounts().getOrDefault(SNAPSHOT_PATH, 0L);
  }

  private void healAndExpectNoCopy() {
    network.heal();
    advanceTo(Phase.SITE_CUTOVER);

    assertThat(harness.coverage.getCounts()).doesNotContainKey("store: repeated site copy");
  }
}
