package io.twoshape.orchestrator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.orchestrator.api.CommandRequest;
import io.twoshape.orchestrator.api.HistoryEntry;
import io.twoshape.orchestrator.api.Status;
import io.twoshape.store.control.ControlMessage;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PlacementTest {
  private final ControlCluster cluster = new ControlCluster(4);
  private final ScriptedStore store = cluster.store;

  @Test
  void deadNodeIsReplacedAfterTheTimeoutAndRefilledWhenItReturns() {
    silenceNodes(12);
    cluster.runForSeconds(2);
    assertThat(store.map.version()).isEqualTo(1);

    cluster.runForSeconds(4);
    assertThat(countReplicas(11, 12, 13, 14)).containsExactly(8L, 0L, 8L, 8L);
    assertThat(cluster.getLeader().node.getHistory())
        .extracting(HistoryEntry::action)
        .contains("rebuild the replicas of nodes [12] elsewhere");

    store.deathNanosByNode.clear();
    cluster.runForSeconds(5);
    assertThat(countReplicas(11, 12, 13, 14)).containsOnly(6L);
    assertThat(
            store.map.replicasA().stream()
                .collect(Collectors.groupingBy(List::getFirst, Collectors.counting()))
                .values())
        .containsOnly(2L);
  }

  @Test
  void leaderOfAHotShardLeadsNoOtherAtEitherSiteUntilTheLoadIsEven() {
    store.requestRates = shard -> shard == 0 ? 30_000 : 5_000;
    cluster.runForSeconds(10);
    assertThat(countShardsLedWithShardZero()).containsExactly(1L, 1L);

    long mapVersion = store.map.version();
    store.requestRates = shard -> shard == 0 ? 26_000 : 5_000;
    cluster.runForSeconds(10);
    store.requestRates = _ -> ControlMessage.RATE_UNKNOWN;
    cluster.runForSeconds(10);
    assertThat(store.map.version()).isEqualTo(mapVersion);

    store.requestRates = _ -> 5_000;
    cluster.runForSeconds(10);
    assertThat(countShardsLedWithShardZero()).containsExactly(2L, 2L);
  }

  @Test
  void skewUnderLightLoadMovesNoLeader() {
    store.requestRates = shard -> shard == 0 ? 1_500 : 0;
    cluster.runForSeconds(10);

    assertThat(store.map.version()).isEqualTo(1);
  }

  @Test
  void shortBurstsMoveNoLeader() {
    for (int burst = 0; burst < 3; burst++) {
      store.requestRates = shard -> shard == 0 ? 30_000 : 5_000;
      cluster.runForSeconds(6);
      store.requestRates = _ -> 5_000;
      cluster.runForSeconds(1);
    }

    assertThat(store.map.version()).isEqualTo(1);
  }

  @Test
  void silenceOfHalfASiteReplacesNothing() {
    silenceNodes(21, 22);
    cluster.runForSeconds(10);

    // Node 22 reconnects a little later than the others.
    store.deathNanosByNode.remove(21);
    cluster.runForSeconds(2);

    assertThat(store.map.version()).isEqualTo(1);
  }

  @Test
  void removalWaitsUntilTheReplicasHaveMoved() {
    NodeInfo replacement = ControlCluster.createNode(15, NodeInfo.Role.STORE, Site.A);
    store.movesHeld = true;
    cluster.runCommand(new Command.AddNode(replacement));
    CommandRequest removal =
        cluster.assertBlocked(new Command.RemoveNode(11), "node 11 still holds 6 replicas");
    assertThat(countReplicas(15)).containsExactly(4L);

    store.movesHeld = false;

    cluster.assertDone(removal);
    cluster.runForSeconds(3);
    assertThat(store.map.getNodeIds(NodeInfo.Role.STORE, Site.A)).containsExactly(12, 13, 14, 15);
    assertThat(countReplicas(12, 13, 14, 15)).containsOnly(6L);
    assertThat(store.map.replicasA())
        .allSatisfy(replicas -> assertThat(replicas).hasSize(3).doesNotHaveDuplicates());
    cluster.assertRefused(
        new Command.AddNode(ControlCluster.createNode(11, NodeInfo.Role.STORE, Site.A)),
        "removed node");
  }

  @Test
  void repeatedRemovalSucceedsAndChangesNothing() {
    cluster.runCommand(new Command.RemoveNode(11));
    cluster.runForSeconds(3);
    long mapVersion = store.map.version();

    cluster.runCommand(new Command.RemoveNode(11));

    assertThat(store.map.version()).isEqualTo(mapVersion);
  }

  @Test
  void drainKeepsTheReplicationFactorAndCanBeUndone() {
    cluster.runCommand(new Command.DrainNode(11));
    assertThat(countReplicas(11)).containsExactly(0L);
    cluster.assertRefused(new Command.DrainNode(12), "site a needs at least 3 store nodes");
    cluster.assertRefused(
        new Command.AddNode(ControlCluster.createNode(11, NodeInfo.Role.STORE, Site.B)),
        "already exists");

    cluster.assertRefused(new Command.UndoDrain(12), "node 12 is not drained");
    cluster.runCommand(new Command.UndoDrain(11));

    cluster.runCommand(new Command.DrainNode(12));
  }

  @Test
  void controlLeaderIsReplacedByANewNode() {
    int leaderId = cluster.getLeader().info.id();
    NodeInfo replacement = ControlCluster.createNode(7, NodeInfo.Role.CONTROL, Site.A);
    cluster.runCommand(new Command.AddNode(replacement));
    cluster.addMember(replacement, false);

    cluster.runCommand(new Command.RemoveNode(leaderId));

    cluster.awaitVoters(Stream.of(1, 2, 3, 7).filter(id -> id != leaderId).toArray(Integer[]::new));
    assertThat(store.map.getNodeIds(NodeInfo.Role.CONTROL, Site.A))
        .contains(7)
        .doesNotContain(leaderId);
    cluster.migrateTo(Phase.SITE_CUTOVER);
  }

  @Test
  void controlVoterIsNotRemovedWhileItsReplacementIsDown() {
    NodeInfo replacement = ControlCluster.createNode(7, NodeInfo.Role.CONTROL, Site.A);
    cluster.runCommand(new Command.AddNode(replacement));
    CommandRequest removal = cluster.assertBlocked(new Command.RemoveNode(3), "node 3 still holds");

    cluster.addMember(replacement, false);

    cluster.assertDone(removal);
    cluster.awaitVoters(1, 2, 7);
  }

  @Test
  void statusExplainsAShardStoppedByADeadAndARecoveringMember() {
    cluster.migrateTo(Phase.EXPAND);
    silenceNodes(21);
    store.linkCut = true;

    assertThat(cluster.getStatus().problems().getFirst())
        .contains(
            "shard 0 at site b is stopped", "node 22 has restarted", "nodes [21]", "trust-disk");
  }

  private void silenceNodes(int... nodeIds) {
    IntStream.of(nodeIds).forEach(id -> store.deathNanosByNode.put(id, cluster.world.nanoTime()));
  }

  private List<Long> countReplicas(int... nodeIds) {
    return IntStream.of(nodeIds)
        .mapToObj(
            id -> store.map.replicasA().stream().filter(replicas -> replicas.contains(id)).count())
        .toList();
  }

  private List<Long> countShardsLedWithShardZero() {
    return Stream.of(store.map.replicasA(), store.map.replicasB())
        .map(
            placement ->
                placement.stream()
                    .filter(replicas -> replicas.getFirst().equals(placement.getFirst().getFirst()))
                    .count())
        .toList();
  }

  @Test
  void drainedControlNodeStaysLiveWithoutAVote() {
    cluster.runCommand(new Command.DrainNode(3));
    cluster.runForSeconds(2);

    cluster.awaitVoters(1, 2);
    assertThat(cluster.getStatus().nodes()).allMatch(Status.NodeHealth::live);
    assertThat(cluster.members.get(2).node.getLeaderId()).isPositive();
    cluster.runCommand(new Command.RemoveNode(3));
    assertThat(cluster.getLeader().node.getGroupStatus().membership().contains(3)).isFalse();
  }
}
