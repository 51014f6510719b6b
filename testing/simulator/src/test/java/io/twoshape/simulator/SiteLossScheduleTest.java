package io.twoshape.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.protocol.Result;
import io.twoshape.simruntime.MessageFilter;
import io.twoshape.simruntime.SimDisk;
import io.twoshape.simulator.cluster.Group;
import io.twoshape.simulator.cluster.SimNode;
import io.twoshape.store.replication.StreamChannel;
import io.twoshape.store.replication.StreamMessage;
import io.twoshape.store.state.ShardChange;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every node of a group or a site restarts, on its own disk, an old one or an empty one. */
class SiteLossScheduleTest extends ScriptedCluster {
  private static final String KEY = findKey(0);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reprovisionedPrimaryAnswersNothingUntilItsDisksReturn(boolean withControlNodes) {
    writeRow(createPut(KEY, "status", "booked"));
    advanceTo(Phase.READ_FLIP);
    List<SimNode> nodes = withControlNodes ? cluster.getNodes(Site.A) : getStoreNodes(Site.A);
    Map<SimNode, SimDisk> disks = cluster.copyDisks(nodes);

    reprovisionNodes(nodes);
    runMillis(5000);
    assertThat(cluster.findLeader(new Group(Site.A, 0))).isNull();
    assertThat(findUnreadyReason(Site.A)).contains("shard 0 has empty disks on most of its nodes");
    if (withControlNodes) {
      assertThat(cluster.findLeader(Group.CONTROL)).isNull();
    } else {
      assertThat(getStatus().problems()).anyMatch(problem -> problem.contains("have empty disks"));
    }

    cluster.restoreDisks(disks);
    assertStatus("booked");
  }

  @ParameterizedTest
  @CsvSource({"BASELINE, 3", "READ_FLIP, 3", "SITE_CUTOVER, 3", "READ_FLIP, 2", "SITE_CUTOVER, 2"})
  void standbyOnEmptyDisksIsRecreated(Phase phase, int emptyDiskCount) {
    startLoad();
    if (phase != Phase.BASELINE) {
      advanceTo(phase);
    }
    writeRow(createPut(KEY, "status", "booked"));
    List<SimNode> nodes = getStoreNodes(getEpoch().primarySite().getOther());
    nodes.forEach(SimNode::losePower);
    reprovisionNodes(nodes.subList(0, emptyDiskCount));
    nodes.forEach(cluster::restartNode);

    moveToStandby();
    assertStatus("booked");
    assertThat(waitForLeader(getEpoch().primarySite(), 0).findReplica(0).group().getIncarnation())
        .isEqualTo(1);
  }

  @Test
  void standbyWhoseLogActivatesACopyThatNoReplicaHasIsRecreated() {
    Map<SimNode, SimDisk> disksBeforeCopy = cluster.copyDisks(getStoreNodes(Site.B));
    writeRow(createPut(KEY, "status", "booked"));
    advanceTo(Phase.READ_FLIP);

    disksBeforeCopy.forEach(
        (node, backup) -> {
          node.losePower();
          node.getDisk().restoreFile("shard-0.manifest", backup);
        });
    getStoreNodes(Site.B).forEach(cluster::restartNode);

    moveToStandby();
    assertStatus("booked");
    assertThat(waitForLeader(Site.B, 0).findReplica(0).group().getIncarnation()).isPositive();
  }

  @Test
  void standbyOnOldDisksWithLowerTermsIsCopiedAgain() {
    advanceTo(Phase.READ_FLIP);
    runMillis(2000);
    Map<SimNode, SimDisk> disks = cluster.copyDisks(getStoreNodes(Site.B));
    Runnable restoreHistories =
        harness.raft.saveHistories(cluster.listGroups(getStoreNodes(Site.B).getFirst()));
    for (int i = 0; i < 4; i++) {
      cluster.restoreDisks(cluster.copyDisks(getStoreNodes(Site.B)));
      writeRow(createPut(KEY, "status", "value-" + i));
      runMillis(2000);
    }

    restoreHistories.run();
    cluster.restoreDisks(disks);
    moveToStandby();
    assertStatus("value-3");
  }

  @Test
  void standbyOnDisksFromItsTimeAsPrimaryServesNothingAndIsRecreated() {
    advanceTo(Phase.READ_FLIP);
    writeRow(createPut(KEY, "status", "booked"));
    Map<SimNode, SimDisk> disks = cluster.copyDisks(getStoreNodes(Site.A));
    moveToStandby();
    awaitResult(
        startWrite(harness.startClient(Site.B), createPut(KEY, "status", "delivered")),
        Result.Written.class);

    cluster.restoreDisks(disks);
    waitForLeader(Site.A, 0);
    assertStatus("delivered");
    moveToStandby();
    assertStatus("delivered");
  }

  @Test
  void diskOfAnEarlierIncarnationIsReplacedAtThePrimary() {
    startLoad();
    advanceTo(Phase.READ_FLIP);
    runMillis(5000);
    SimNode node = getStoreNodes(Site.B).getFirst();
    Map<SimNode, SimDisk> disks = cluster.copyDisks(List.of(node));
    reprovisionNodes(getStoreNodes(Site.B));
    moveToStandby();
    writeRow(createPut(KEY, "status", "booked"));

    cluster.restoreDisks(disks);
    pollUntil(() -> node.equals(cluster.findLeader(new Group(Site.B, 0))));
    assertThat(node.findReplica(0).group().getIncarnation()).isEqualTo(1);
    assertStatus("booked");
  }

  @Test
  void delayedPermitLeavesANewPrimaryIntact() {
    advanceTo(Phase.READ_FLIP);
    runMillis(2000);
    List<SimNode> nodes = getStoreNodes(Site.B);
    MessageFilter permits =
        network.hold(
            envelope ->
                envelope.decodeMessage() instanceof StreamChannel.Frame frame
                    && frame.messages().stream()
                        .anyMatch(
                            message ->
                                message instanceof StreamMessage.BootstrapPermit permit
                                    && permit.shard() == 0
                                    && permit.incarnation() == 1));
    // The paused leader of shard 0 could refill the others after they have reported the loss.
    nodes.getFirst().getProcess().pause();
    reprovisionNodes(nodes.subList(1, 3));
    waitUntil(() -> !listChanges(0, ShardChange.RecreateStandby.class).isEmpty());
    nodes.getFirst().getProcess().resume();
    moveToStandby();
    writeRow(createPut(KEY, "status", "booked"));

    permits.remove();
    runMillis(1000);
    assertStatus("booked");
  }

  @Test
  void restartedPrimaryWithoutControlServesOnceItHearsTheStandby() {
    advanceTo(Phase.SITE_CUTOVER);
    writeRow(createPut(KEY, "status", "booked"));
    // After a reboot, the shards would need a control leader or the operator.
    cluster.getNodes().forEach(node -> node.getProcess().crash());
    getStoreNodes(Site.B).forEach(node -> cluster.restartNode(node, false));
    CompletableFuture<Result> write = startWrite(client, createPut(KEY, "status", "delivered"));
    runMillis(2000);
    assertThat(write).isNotDone();
    assertThat(findUnreadyReason(Site.B))
        .contains("no epoch has arrived from the control leader or the other site");

    getStoreNodes(Site.A).forEach(cluster::restartNode);
    awaitResult(write, Result.Written.class);
    assertServesNewClient(Site.B);
  }

  @Test
  void restartedDetachedPrimaryServesWithoutControlOnlyOnTrustedDisks() {
    harness.finishMigrations(1);
    harness.runCommand(new Command.Detach());
    restartOnlyStoresOf(Site.B);
    runMillis(5000);
    assertThat(findUnreadyReason(Site.B))
        .contains("no epoch has arrived from the control leader or the other site");

    getStoreNodes(Site.B).forEach(SimNode::trustDisk);
    restartOnlyStoresOf(Site.B);

    assertServesNewClient(Site.B);
  }

  @Test
  void nodeRestartedWithoutControlOrStandbyGetsTheEpochFromItsPeers() {
    advanceTo(Phase.READ_FLIP);
    cluster.getNodes(NodeInfo.Role.CONTROL).forEach(SimNode::losePower);
    getStoreNodes(Site.B).forEach(SimNode::losePower);
    cluster.restoreDisks(cluster.copyDisks(getStoreNodes(Site.A).subList(0, 1)));
    assertServesNewClient(Site.A);
  }

  private void assertServesNewClient(Site site) {
    assertThat(harness.scanTable("v2")).isNotEmpty();
    pollUntil(
        () ->
            getStoreNodes(site).stream()
                .allMatch(node -> node.findStore().findUnreadyReason().isEmpty()));
  }

  private void restartOnlyStoresOf(Site site) {
    cluster.getNodes().forEach(SimNode::losePower);
    getStoreNodes(site).forEach(cluster::restartNode);
  }

  private Optional<String> findUnreadyReason(Site site) {
    return getStoreNodes(site).getFirst().findStore().findUnreadyReason();
  }

  private void assertStatus(String expected) {
    assertThat(readRow("v1", KEY).columns().get("status")).isEqualTo(expected);
  }

  private void moveToStandby() {
    if (getEpoch().primarySite() == Site.A) {
      advanceTo(Phase.SITE_CUTOVER);
    } else {
      rollBackTo(Phase.READ_FLIP);
    }
  }

  private void reprovisionNodes(List<SimNode> nodes) {
    nodes.forEach(SimNode::reprovision);
    nodes.forEach(cluster::restartNode);
  }
}
