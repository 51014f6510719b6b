package io.twoshape.storedriver;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.ShapeUsage;
import io.twoshape.core.driver.TrafficTotals;
import io.twoshape.core.driver.WorkOrder;
import io.twoshape.core.driver.WorkPriority;
import io.twoshape.protocol.ShardMap;
import io.twoshape.simruntime.MessageFilter;
import io.twoshape.simruntime.SimNetwork;
import io.twoshape.simruntime.Traffic;
import io.twoshape.store.control.ControlMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ControlProtocolTest {
  private final LinkedCluster cluster = new LinkedCluster(6, 6);
  private final SimNetwork network = cluster.world.getNetwork();
  private final StoreShardDriver leader = cluster.leader.driver();

  @Test
  void lostSealAndLostProofAreResentBeforeTheNextHeartbeat() {
    cluster.runForMillis(20);
    MessageFilter orders = network.drop(envelope -> envelope.to() == 13);
    MessageFilter reports = network.drop(envelope -> envelope.from() == 13);
    cluster.leader.execute(driver -> driver.installEpoch(LinkedCluster.createEpoch(2, true)));
    cluster.runForMillis(30);
    orders.remove();
    cluster.runForMillis(70);
    assertThat(List.of(orders.getMatchCount(), reports.getMatchCount())).containsOnly(1);
    reports.remove();

    cluster.runForMillis(70);

    assertThat(leader.getStatus(Site.B, 0).epoch()).isEqualTo(2);
  }

  @Test
  void nodeThatMissedAnEpochLearnsItFromAPeerWhileControlIsDown() {
    network.isolate(11);
    cluster.leader.execute(driver -> driver.installEpoch(LinkedCluster.createEpoch(2, false)));
    cluster.runForMillis(500);
    cluster.leader.process().crash();
    cluster.follower.process().crash();
    assertThat(cluster.nodes.get(11).epochNumber).isEqualTo(1);

    network.heal();
    cluster.runForMillis(1500);

    assertThat(cluster.nodes.get(11).epochNumber).isEqualTo(2);
  }

  @Test
  void sealIsPushedToANodeOnlyOnceItLeadsAShard() {
    LinkedCluster.FakeNode node = cluster.nodes.get(10);
    node.termsByShard.clear();
    cluster.runForMillis(270);
    cluster.leader.execute(driver -> driver.installEpoch(LinkedCluster.createEpoch(2, true)));
    cluster.runForMillis(100);
    assertThat(List.of(node.epochNumber, cluster.nodes.get(11).epochNumber))
        .containsExactly(1L, 2L);

    node.termsByShard.put(0, 2L);
    node.process.getLoop().execute(node.link::reportNow);
    cluster.runForMillis(5);

    assertThat(node.epochNumber).isEqualTo(2);
  }

  @Test
  void ordersAndReportsOfAnEarlierControlTermAreIgnored() {
    MessageFilter oldTerm =
        network.hold(
            envelope ->
                switch (envelope.decodeMessage()) {
                  case ControlMessage.Order order -> order.term() == 1;
                  case ControlMessage.Report report -> report.orderTerm() == 1;
                  default -> false;
                });
    cluster.leader.execute(driver -> driver.assignWork(createWork(1)));
    cluster.runForMillis(300);
    cluster.nodes.get(10).termsByShard.clear();
    cluster.leader.execute(StoreShardDriver::endTerm);
    cluster.follower.execute(driver -> driver.startTerm(2, _ -> {}));
    cluster.runForMillis(100);
    cluster.leader.execute(
        driver -> {
          driver.startTerm(3, _ -> {});
          driver.assignWork(createWork(3));
        });
    cluster.runForMillis(100);

    oldTerm.release();
    cluster.follower.execute(driver -> driver.assignWork(createWork(2)));
    cluster.runForMillis(100);

    assertThat(cluster.nodes.values()).allMatch(node -> node.work.rewriteId() == 3);
    assertThat(leader.getStatus(Site.A, 0)).isNull();
  }

  @Test
  void statusOfAnEarlierShardTermOrReportIsIgnored() {
    MessageFilter delayed =
        network.hold(
            envelope ->
                envelope.decodeMessage() instanceof ControlMessage.Report report
                    && report.epoch() == 1);
    cluster.nodes.get(11).termsByShard.put(0, 2L);
    cluster.runForMillis(300);
    cluster.nodes.get(10).termsByShard.put(0, 3L);
    cluster.leader.execute(driver -> driver.installEpoch(LinkedCluster.createEpoch(2, false)));
    cluster.runForMillis(50);

    delayed.release();
    cluster.runForMillis(50);

    assertThat(leader.getStatus(Site.A, 0).term()).isEqualTo(3);
    assertThat(leader.getStatus(Site.A, 1).epoch()).isEqualTo(2);
  }

  @Test
  void followerAnswersAFetchWhileTheLeaderIsDown() {
    cluster.leader.process().crash();
    cluster.follower.execute(driver -> driver.installEpoch(LinkedCluster.createEpoch(2, false)));
    LinkedCluster.FakeNode node = cluster.nodes.get(10);

    node.process.getLoop().execute(node.link::fetchEpoch);
    cluster.runForMillis(20);

    assertThat(node.epochNumber).isEqualTo(2);
  }

  @Test
  void restartedNodeRegainsTheEpochTheWorkAndTheMap() {
    ShardMap map = cluster.map;
    cluster.leader.execute(
        driver -> {
          driver.assignWork(createWork(7));
          driver.publishShardMap(new ShardMap(2, map.nodes(), map.replicasA(), map.replicasB()));
        });
    cluster.runForMillis(500);
    assertThat(cluster.nodes.values()).allMatch(node -> node.knownMap.version() == 2);

    LinkedCluster.FakeNode node = cluster.restartNode(14);
    cluster.runForMillis(100);

    assertThat(List.of(node.epochNumber, node.work.rewriteId(), node.knownMap.version()))
        .containsExactly(1L, 7L, 2L);
  }

  @Test
  void mapTravelsAsADeltaUnlessTheBaseDiffers() {
    ShardMap base = cluster.map;
    List<NodeInfo> nodes = new ArrayList<>(base.nodes().subList(0, 7));
    nodes.add(new NodeInfo(3, NodeInfo.Role.CONTROL, Site.B, "control", 3, 0));
    ShardMap second = new ShardMap(2, nodes, base.replicasA().reversed(), base.replicasB());
    MessageFilter wholeMaps =
        network.drop(envelope -> envelope.decodeMessage() instanceof ControlMessage.Committed);
    cluster.leader.execute(driver -> driver.publishShardMap(second));
    cluster.runForMillis(400);
    assertThat(cluster.nodes.values()).allMatch(node -> node.knownMap.equals(second));
    wholeMaps.remove();

    ShardMap third = new ShardMap(3, nodes, base.replicasA(), base.replicasB());
    cluster.leader.execute(
        driver -> {
          driver.publishShardMap(new ShardMap(2, nodes, base.replicasA(), base.replicasB()));
          driver.publishShardMap(third);
        });
    cluster.runForMillis(400);

    assertThat(cluster.nodes.values()).allMatch(node -> node.knownMap.equals(third));
  }

  @Test
  void refreshNeedsStatusesTakenAfterIt() {
    MessageFilter earlier = network.hold(envelope -> envelope.from() == 15);
    cluster.runForMillis(300);
    cluster.nodes.get(15).process.pause();
    AtomicBoolean refreshed = new AtomicBoolean();
    cluster.leader.execute(
        driver -> driver.refreshStatuses(Set.of(Site.values()), () -> refreshed.set(true)));
    cluster.runForMillis(50);
    earlier.release();
    cluster.runForMillis(100);
    assertThat(refreshed).isFalse();

    cluster.nodes.get(15).process.resume();
    cluster.runForMillis(100);

    assertThat(refreshed).isTrue();
  }

  @Test
  void preparationWaitsForLiveNodesButNotForADeadOne() {
    cluster.nodes.get(10).process.crash();
    MessageFilter lost = network.drop(envelope -> envelope.to() == 14);
    AtomicBoolean prepared = new AtomicBoolean();
    cluster.leader.execute(
        driver -> driver.prepareTable(LinkedCluster.TABLE, () -> prepared.set(true)));
    cluster.runForMillis(3_000);
    assertThat(prepared).isFalse();

    lost.remove();
    cluster.runForMillis(400);

    assertThat(prepared).isTrue();
  }

  @Test
  void missingUsageDataIsNotQuiet() {
    cluster.runForMillis(20_000);
    assertThat(getIdleSeconds()).isEqualTo(20);

    network.isolate(10);
    cluster.runForMillis(5_000);
    assertThat(leader.isLive(10)).isFalse();
    assertThat(getIdleSeconds()).isZero();

    cluster.nodes.get(11).termsByShard.putAll(Map.of(0, 2L, 3, 2L));
    cluster.runForMillis(3_700);
    assertThat(getIdleSeconds()).isEqualTo(3);

    cluster.restartNode(12).termsByShard.putAll(Map.of(2, 2L, 5, 2L));
    network.heal();
    cluster.runForMillis(1_500);
    assertThat(getIdleSeconds()).isEqualTo(1);
  }

  @Test
  void oneStragglerAmongManyAppServersEndsTheQuietAtOnce() {
    LinkedCluster.FakeNode node = cluster.nodes.get(10);
    IntStream.range(0, 4000).forEach(index -> node.lastUseNanosByClient.put("app-" + index, 0L));
    cluster.nodes.get(11).lastUseNanosByClient.put("app-7", 0L);
    cluster.runForMillis(5_000);
    assertThat(getIdleSeconds()).isEqualTo(5);

    node.lastUseNanosByClient.put("app-7", cluster.world.nanoTime());
    cluster.runForMillis(300);

    assertThat(getIdleSeconds()).isZero();
    assertThat(leader.getShapeUsage())
        .hasSize(4000)
        .filteredOn(usage -> usage.idleMillis() < 1000)
        .singleElement()
        .extracting(ShapeUsage::clientName, ShapeUsage::readCount)
        .containsExactly("app-7", 2L);
    assertThat(leader.getTraffic().shapes())
        .containsExactly(new TrafficTotals.ShapeTraffic("orders", "v1", 12, 6, 0));
  }

  @Test
  void translatorConflictsNameLiveNodesOnly() {
    network.isolate(10);
    cluster.runForMillis(2_000);

    assertThat(leader.findTranslatorConflicts(Map.of("postal-address", 2))).isEmpty();
    assertThat(leader.findTranslatorConflicts(Map.of("postal-address", 999)))
        .hasSize(5)
        .noneMatch(conflict -> conflict.startsWith("node 10"));
  }

  @Test
  void trafficGrowsNoFasterThanNodesPlusShards() {
    List<Long> small = measureTraffic(250, 1024);
    List<Long> large = measureTraffic(1000, 4096);

    // Varints of larger ids take a little more room.
    assertThat(large)
        .zipSatisfy(
            small,
            (largeCount, smallCount) ->
                assertThat((double) largeCount).isPositive().isLessThan(4.2 * smallCount));
  }

  /**
   * Returns messages and bytes for an idle second, an epoch change and a cutover; then connections.
   */
  private static List<Long> measureTraffic(int nodeCount, int shardCount) {
    LinkedCluster measured = new LinkedCluster(nodeCount, shardCount);
    List<String> clientNames = IntStream.range(0, 400).mapToObj(index -> "app-" + index).toList();
    measured
        .nodes
        .values()
        .forEach(node -> clientNames.forEach(name -> node.lastUseNanosByClient.put(name, 0L)));
    measured.runForMillis(20);
    Consumer<Consumer<StoreShardDriver>> runOrder =
        order -> {
          measured.leader.execute(order);
          measured.runForMillis(50);
        };
    List<Runnable> activities =
        List.of(
            () -> measured.runForMillis(1000),
            () ->
                runOrder.accept(driver -> driver.installEpoch(LinkedCluster.createEpoch(2, false))),
            () -> {
              runOrder.accept(driver -> driver.refreshStatuses(Set.of(Site.values()), () -> {}));
              runOrder.accept(driver -> driver.installEpoch(LinkedCluster.createEpoch(3, true)));
              runOrder.accept(
                  driver -> driver.installEpoch(LinkedCluster.createEpoch(3, true).handOver()));
            });
    Traffic traffic = measured.world.getNetwork().getTraffic(ControlMessage.PROTOCOL.id());
    List<Long> counts = new ArrayList<>();
    for (Runnable activity : activities) {
      long messageCount = traffic.getMessageCount();
      long byteCount = traffic.getByteCount();
      activity.run();
      counts.addAll(
          List.of(traffic.getMessageCount() - messageCount, traffic.getByteCount() - byteCount));
    }
    counts.add(traffic.getConnectionCount());
    return counts;
  }

  private long getIdleSeconds() {
    return leader.getIdleTime("orders", "v1").toSeconds();
  }

  private static WorkOrder createWork(long rewriteId) {
    return new WorkOrder(1, 1, rewriteId, 0, false, 0, WorkPriority.LATENCY, 0, rewriteId);
  }
}
