package io.twoshape.storenode.warmup;

import io.twoshape.client.routing.RequestRouter;
import io.twoshape.client.routing.RouterSettings;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.runtime.Disk;
import io.twoshape.core.runtime.Network;
import io.twoshape.core.runtime.Peer;
import io.twoshape.core.schema.Table;
import io.twoshape.lsm.LsmSettings;
import io.twoshape.lsm.LsmStores;
import io.twoshape.orchestrator.ControlNode;
import io.twoshape.orchestrator.ControlSettings;
import io.twoshape.protocol.ShardMap;
import io.twoshape.raft.MultiRaft;
import io.twoshape.raft.RaftHost;
import io.twoshape.raft.RaftSettings;
import io.twoshape.rpc.emulation.LinkConditions;
import io.twoshape.rpc.emulation.LinkEmulator;
import io.twoshape.rpc.loop.NettyEventLoop;
import io.twoshape.rpc.relay.RelayingNetwork;
import io.twoshape.rpc.security.NodeCredentials;
import io.twoshape.rpc.transport.NettyNetwork;
import io.twoshape.server.disk.FileTrees;
import io.twoshape.store.StoreNode;
import io.twoshape.store.shard.StoreSettings;
import io.twoshape.storedriver.StoreDriver;
import io.twoshape.storedriver.placement.Placement;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * Two sites of two control nodes and three store nodes, in one process. They use the production
 * transport and storage, since the JIT compiler specializes code for the classes and branches that
 * it has seen. The sockets are on loopback, with tokens that never leave this object.
 */
final class WarmUpCluster {
  /** The fewest to which a seal is delegated. */
  private static final int CONTROL_NODE_COUNT = 2;

  private static final int REPLICA_COUNT = 3;
  private static final int SHARD_COUNT = 3;
  private static final LsmSettings STORAGE_SETTINGS =
      LsmSettings.forMemory(6 << 20, 1 << 20).withMappedBytesMax(() -> 1 << 20);
  private static final RaftSettings RAFT_SETTINGS = RaftSettings.DEFAULTS.withLogSize(1 << 20, 8);
  private static final ControlSettings CONTROL_SETTINGS =
      new ControlSettings(
          Duration.ZERO,
          Duration.ofMinutes(1),
          Duration.ofMinutes(1),
          Duration.ZERO,
          Duration.ofHours(1));

  private final NettyEventLoop loop;
  private final Path directory;
  private final NodeCredentials credentials =
      new NodeCredentials("rehearsal", generateToken(), generateToken(), generateToken(), null);
  private final Map<NodeInfo, NettyNetwork> networks = new LinkedHashMap<>();
  private final List<ControlNode> controlNodes = new ArrayList<>();
  private final List<ScopedDisk> disks = new ArrayList<>();

  WarmUpCluster(NettyEventLoop loop, Path directory) {
    this.loop = loop;
    this.directory = directory;
  }

  /** Binds the nodes' ports. It blocks, so call it off the loop. */
  void bindPorts(NettyEventLoop ioLoop) {
    for (Site site : Site.values()) {
      IntStream.range(0, CONTROL_NODE_COUNT)
          .forEach(_ -> bindPort(NodeInfo.Role.CONTROL, site, loop));
      IntStream.range(0, REPLICA_COUNT).forEach(_ -> bindPort(NodeInfo.Role.STORE, site, ioLoop));
    }
  }

  void startNodes(List<Table> tables, LinkConditions link) {
    ShardMap map =
        ShardMap.createInitial(List.copyOf(networks.keySet()), SHARD_COUNT, REPLICA_COUNT);
    networks.forEach(
        (node, network) -> {
          network.updateNodes(map.nodes());
          if (!link.equals(LinkConditions.NONE)) {
            network.installShapers(new LinkEmulator(link));
          }
          startNode(node, new RelayingNetwork(node.id(), loop, network), map, tables);
          network.startAccepting();
        });
  }

  RequestRouter createRouter(int clientIndex) {
    return new RequestRouter(
        loop,
        NettyNetwork.createClient(
            loop,
            credentials.toClientCredentials(Peer.Role.APP),
            "client-" + clientIndex,
            clientIndex % 4 == 3 ? null : Site.A),
        List.copyOf(networks.keySet()),
        RouterSettings.DEFAULT);
  }

  List<ControlNode> getControlNodes() {
    return controlNodes;
  }

  /** Call it only after the loop has terminated. */
  void deleteData() {

    disks.forEach(ScopedDisk::closeFiles);
    FileTrees.deleteTree(directory);
  }

  private void bindPort(NodeInfo.Role role, Site site, NettyEventLoop ioLoop) {
    int id = networks.size() + 1;
    String host = "127.0.0.1";
    NettyNetwork network =
        NettyNetwork.listen(
            loop, List.of(ioLoop), new NodeInfo(id, role, site, host, 0, 0), credentials);
    networks.put(new NodeInfo(id, role, site, host, network.getPort(), 0), network);
  }

  private void startNode(NodeInfo node, Network network, ShardMap map, List<Table> tables) {
    RaftHost raft =
        MultiRaft.open(node.id(), RAFT_SETTINGS, loop, network, createDisk(node, "log"));
    Disk disk = createDisk(node, "state");
    if (node.role() == NodeInfo.Role.CONTROL) {
      StoreDriver driver =
          StoreDriver.create(
              loop,
              network,
              new StoreDriver.Settings(
                  CONTROL_SETTINGS.cutoverLagMax(), CONTROL_SETTINGS.deadNodeTimeout()));
      controlNodes.add(
          new ControlNode(
              new ControlNode.BootstrapConfig(Placement.createMembership(map), tables, true),
              CONTROL_SETTINGS,
              loop,
              disk,
              raft,
              network,
              driver));
    } else {
      var _ =
          new StoreNode(
              new StoreNode.Config(node, map, true, StoreSettings.DEFAULTS),
              loop,
              network,
              disk,
              raft,
              new LsmStores(createDisk(node, "rows"), loop, STORAGE_SETTINGS));
    }
  }

  private Disk createDisk(NodeInfo node, String name) {
    disks.add(new ScopedDisk(directory.resolve(name + "-" + node.id())));
    return disks.getLast();
  }

  private static String generateToken() {
    return UUID.randomUUID().toString();
  }
}
