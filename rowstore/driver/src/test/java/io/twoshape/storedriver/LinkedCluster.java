package io.twoshape.storedriver;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.DiskStatus;
import io.twoshape.core.driver.LatencyCounts;
import io.twoshape.core.driver.ShapeUsage;
import io.twoshape.core.driver.ShardStatus;
import io.twoshape.core.driver.TrafficTotals;
import io.twoshape.core.driver.WorkOrder;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.runtime.Disk;
import io.twoshape.core.schema.Table;
import io.twoshape.plan.Plan;
import io.twoshape.plan.SchemaFile;
import io.twoshape.protocol.ShardMap;
import io.twoshape.raft.GroupStatus;
import io.twoshape.raft.Membership;
import io.twoshape.simruntime.SimProcess;
import io.twoshape.simruntime.SimWorld;
import io.twoshape.store.control.ControlLink;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Real drivers and links on the simulated network, around store nodes that commit epochs at once.
 */
final class LinkedCluster {
  static final Table TABLE =
      Plan.parse("plan.yaml", "{name: move, table: orders, from: v1, target_site: b}")
          .attach(
              SchemaFile.parse(
                      "schema.yaml",
                      "{table: orders, shape: v1, key: {name: id, type: text}, columns: [{name: status, type: text}]}")
                  .getFirst(),
              1);

  final class FakeNode implements ControlLink.Node {
    final NodeInfo info;
    final SimProcess process;
    final Map<Integer, Long> termsByShard = new TreeMap<>();
    final Map<String, Long> lastUseNanosByClient = new TreeMap<>();
    ControlLink link;
    long epochNumber;
    Epoch shardEpoch = Epoch.INITIAL;
    WorkOrder work = WorkOrder.NONE;
    ShardMap knownMap = map;

    FakeNode(NodeInfo info) {
      this.info = info;
      process = world.startNode(info.id(), info.site());
      process
          .getLoop()
          .execute(
              () ->
                  link = new ControlLink(info, map, process.getLoop(), process.getNetwork(), this));
    }

    @Override
    public void onEpoch(Epoch epoch) {
      assertThat(epoch.number()).isGreaterThan(epochNumber);
      epochNumber = epoch.number();
      link.reportNow();
    }

    @Override
    public void onWork(WorkOrder order) {
      assertThat(order.epoch()).isLessThanOrEqualTo(epochNumber);
      work = order;
    }

    @Override
    public void onShardMap(ShardMap newMap) {
      knownMap = newMap;
    }

    @Override
    public List<ShardStatus> getLeaderStatuses() {
      var replication =
          new ShardStatus.Replication(ShardStatus.Replication.State.STREAMING, 30, true, 0);
      var progress =
          new ShardStatus.Work(
              0,
              0,
              0,
              ShardStatus.Rewrite.NONE,
              ShardStatus.Verification.NONE,
              ShardStatus.Loss.NONE,
              "");
      return termsByShard.entrySet().stream()
          .map(
              entry ->
                  new ShardStatus(
                      info.site(),
                      entry.getKey(),
                      info.id(),
                      entry.getValue(),
                      epochNumber,
                      0,
                      replication,
                      progress))
          .toList();
    }

    @Override
    public Epoch findNewestLeaderEpoch() {
      return shardEpoch;
    }

    @Override
    public List<GroupStatus> getGroupStatuses() {
      return termsByShard.keySet().stream()
          .map(
              shard -> {
                List<Integer> replicas = map.getReplicas(info.site(), shard);
                return new GroupStatus(
                    shard,
                    1,
                    info.id(),
                    0,
                    0,
                    new Membership(replicas, List.of()),
                    false,
                    replicas,
                    false,
                    List.of(),
                    false);
              })
          .toList();
    }

    @Override
    public List<ShapeUsage> getShapeUsage() {
      return lastUseNanosByClient.entrySet().stream()
          .map(
              entry ->
                  new ShapeUsage(
                      entry.getKey(),
                      "orders",
                      "v1",
                      TimeUnit.NANOSECONDS.toMillis(world.nanoTime() - entry.getValue()),
                      1,
                      0,
                      0))
          .toList();
    }

    @Override
    public long sampleRequestsPerSecond(int shard) {
      return 0;
    }

    @Override
    public DiskStatus getDiskStatus() {
      return new DiskStatus(Disk.Space.UNLIMITED, 0, 0, 0, false);
    }

    @Override
    public boolean isWarmingUp() {
      return false;
    }

    @Override
    public boolean isDiskTrusted() {
      return false;
    }

    @Override
    public boolean isDiskHung() {
      return false;
    }

    @Override
    public void probeDisk() {}

    @Override
    public long getWriteBacklogNanos() {
      return 0;
    }

    @Override
    public TrafficTotals getTraffic() {
      return new TrafficTotals(
          List.of(new TrafficTotals.ShapeTraffic("orders", "v1", 2, 1, 0)),
          LatencyCounts.EMPTY,
          LatencyCounts.EMPTY);
    }
  }

  record Control(SimProcess process, StoreShardDriver driver) {
    void execute(Consumer<StoreShardDriver> action) {
      process.getLoop().execute(() -> action.accept(driver));
    }
  }

  final SimWorld world = new SimWorld(5);
  final ShardMap map;
  final Map<Integer, FakeNode> nodes = new TreeMap<>();
  final Control leader;
  final Control follower;

  /** Control nodes are 1 and 2. Store nodes count from 10, site A first. */
  LinkedCluster(int storeNodeCount, int shardCount) {
    world.getNetwork().setRoundTrips(Duration.ofMillis(1), Duration.ofMillis(30));
    List<NodeInfo> infos = new ArrayList<>();
    for (int index = 0; index < storeNodeCount; index++) {
      infos.add(
          new NodeInfo(
              10 + index,
              NodeInfo.Role.STORE,
              2 * index < storeNodeCount ? Site.A : Site.B,
              "store",
              index,
              0));
    }
    IntStream.of(1, 2)
        .forEach(
            id -> infos.add(new NodeInfo(id, NodeInfo.Role.CONTROL, Site.A, "control", id, 0)));
    map = ShardMap.createInitial(infos, shardCount, 3);
    infos.subList(0, storeNodeCount).forEach(info -> nodes.put(info.id(), new FakeNode(info)));
    for (Site site : Site.values()) {
      IntStream.range(0, shardCount)
          .forEach(
              shard ->
                  nodes.get(map.getReplicas(site, shard).getFirst()).termsByShard.put(shard, 1L));
    }
    leader = startControl(1);
    follower = startControl(2);
    leader.execute(driver -> driver.startTerm(1, _ -> {}));
    runForMillis(500);
  }

  static Epoch createEpoch(long number, boolean sealed) {
    return new Epoch(
        number, Phase.READ_FLIP, Site.A, 0, sealed, true, Phase.READ_FLIP, List.of(TABLE));
  }

  void runForMillis(long millis) {
    world.runFor(Duration.ofMillis(millis));
  }

  FakeNode restartNode(int nodeId) {
    nodes.get(nodeId).process.crash();
    return nodes.compute(nodeId, (_, previous) -> new FakeNode(previous.info));
  }

  private Control startControl(int nodeId) {
    SimProcess process = world.startNode(nodeId, Site.A);
    Control control =
        new Control(process, new StoreShardDriver(process.getLoop(), process.getNetwork()));
    control.execute(
        driver -> {
          driver.publishShardMap(map);
          driver.installEpoch(createEpoch(1, false));
        });
    return control;
  }
}
