package io.twoshape.simulator;

import io.twoshape.contract.DatabaseFixture;
import io.twoshape.contract.DriverContract;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.DatabaseDriver;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.row.VersionedRow;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.runtime.Network;
import io.twoshape.core.runtime.Peer;
import io.twoshape.core.schema.ShapeDefinitions;
import io.twoshape.core.schema.Table;
import io.twoshape.plan.SchemaFile;
import io.twoshape.protocol.ClientMessage;
import io.twoshape.protocol.Operation;
import io.twoshape.protocol.Result;
import io.twoshape.protocol.SessionId;
import io.twoshape.protocol.ShardMap;
import io.twoshape.raft.MultiRaft;
import io.twoshape.raft.RaftHost;
import io.twoshape.simruntime.SimDisk;
import io.twoshape.simruntime.SimProcess;
import io.twoshape.simruntime.SimWorld;
import io.twoshape.simulator.cluster.ClusterSettings;
import io.twoshape.simulator.storage.SimStores;
import io.twoshape.store.StoreNode;
import io.twoshape.storedriver.StoreDriver;
import io.twoshape.storedriver.placement.Placement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/** The row store's real nodes and driver, in simulated time. */
final class StoreContractTest extends DriverContract {
  StoreContractTest() {
    super(new StoreFixture());
  }

  private static final class StoreFixture implements DatabaseFixture {
    private static final ClusterSettings SETTINGS = ScriptedCluster.createSettings(1);
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    private final SimWorld world = new SimWorld(1);
    private final List<SimProcess> processes = new ArrayList<>();
    private final Map<Integer, DatabaseDriver> driversByIndex = new HashMap<>();
    private final List<ClientMessage> replies = new ArrayList<>();
    private final SimProcess client = world.startClient(Site.A, Peer.Role.APP, "app");
    private final ShardMap map;
    private long callId;

    StoreFixture() {
      List<NodeInfo> nodes =
          IntStream.rangeClosed(1, 8)
              .mapToObj(
                  id ->
                      new NodeInfo(
                          id,
                          id <= 2 ? NodeInfo.Role.CONTROL : NodeInfo.Role.STORE,
                          id % 2 == 1 ? Site.A : Site.B,
                          "node-" + id,
                          7000,
                          8000))
              .toList();
      map = ShardMap.createInitial(nodes, 1, 3);
      for (NodeInfo node : nodes) {
        SimProcess process = world.startNode(node.id(), node.site());
        processes.add(process);
        process.getLoop().execute(() -> openNode(node, process.getLoop(), process.getNetwork()));
      }
      client.getNetwork().register(ClientMessage.PROTOCOL, (_, message) -> replies.add(message));
      runFor(TIMEOUT);
    }

    @Override
    public List<Table> listInitialTables() {
      return SchemaFile.parse(
          "schema.yaml",
          "{table: items, shape: v1, key: {name: id, type: text}, columns: [{name: note, type: text}]}");
    }

    @Override
    public <T> T callDriver(int nodeIndex, Function<DatabaseDriver, T> action) {
      CompletableFuture<T> result =
          CompletableFuture.supplyAsync(
              () -> action.apply(driversByIndex.get(nodeIndex)),
              processes.get(nodeIndex).getLoop()::execute);
      world.runUntil(result::isDone, TIMEOUT);
      return result.join();
    }

    @Override
    public void runFor(Duration duration) {
      world.runFor(duration);
    }

    @Override
    public boolean tryInsert(Site site, Epoch epoch, String key) {
      Operation write =
          new Operation.Write(
              new SessionId(client.getLoop().currentTimeMillis(), callId),
              1,
              1,
              List.of(ScriptedCluster.createPut(key, "note", "text")));
      return sendRequest(site, epoch, write, Result.Written.class).isPresent();
    }

    @Override
    public Optional<List<String>> tryListKeys(Site site, Epoch epoch) {
      return sendRequest(site, epoch, new Operation.Scan("", 10, false), Result.Page.class)
          .map(page -> page.rows().stream().map(VersionedRow::key).toList());
    }

    @Override
    public Runnable blockInstallation() {
      return world
              .getNetwork()
              .hold(message -> isAtSite(Site.A, message.to()) != isAtSite(Site.A, message.from()))
          ::release;
    }

    @Override
    public Runnable blockStream() {
      return world
              .getNetwork()
              .hold(message -> isAtSite(Site.A, message.from()) && isAtSite(Site.B, message.to()))
          ::release;
    }

    @Override
    public void close() {}

    private void openNode(NodeInfo node, EventLoop loop, Network network) {
      if (node.role() == NodeInfo.Role.CONTROL) {
        StoreDriver driver =
            StoreDriver.create(loop, network, new StoreDriver.Settings(TIMEOUT, TIMEOUT));
        driver.getClusterManager().orElseThrow().installMembership(Placement.createMembership(map));
        driversByIndex.put(node.id() - 1, driver);
        return;
      }
      SimDisk disk = world.createDisk();
      RaftHost raft =
          MultiRaft.open(node.id(), SETTINGS.raft(), loop, network, disk.getDirectory("log"));
      var _ =
          new StoreNode(
              new StoreNode.Config(node, map, true, SETTINGS.store()),
              loop,
              network,
              disk.getDirectory("state"),
              raft,
              new SimStores(disk.getDirectory("rows"), loop));
    }

    /** Asks every replica at {@code site}, since any may lead. */
    private <T extends Result> Optional<T> sendRequest(
        Site site, Epoch epoch, Operation operation, Class<T> successType) {
      var request =
          new ClientMessage.Request(
              ++callId,
              0,
              epoch.number(),
              "items",
              "v1",
              ShapeDefinitions.UNBOUND,
              operation,
              null,
              0);
      replies.clear();
      client
          .getLoop()
          .execute(
              () ->
                  map.getReplicas(site, 0)
                      .forEach(
                          id -> client.getNetwork().send(id, ClientMessage.PROTOCOL, request)));
      runFor(TIMEOUT);
      return replies.stream()
          .map(reply -> ((ClientMessage.Reply) reply).result())
          .filter(successType::isInstance)
          .map(successType::cast)
          .findFirst();
    }

    private boolean isAtSite(Site site, int nodeId) {
      return map.getReplicas(site, 0).contains(nodeId);
    }
  }
}
