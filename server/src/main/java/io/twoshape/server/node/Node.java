package io.twoshape.server.node;

import io.netty.handler.codec.http.HttpMethod;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.runtime.BootMemory;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.runtime.Network;
import io.twoshape.core.runtime.Peer;
import io.twoshape.raft.MultiRaft;
import io.twoshape.raft.RaftSettings;
import io.twoshape.rpc.loop.NettyEventLoop;
import io.twoshape.rpc.relay.RelayingNetwork;
import io.twoshape.rpc.security.NodeCredentials;
import io.twoshape.rpc.transport.NettyNetwork;
import io.twoshape.server.affinity.CoreLayout;
import io.twoshape.server.affinity.ThreadPriorities;
import io.twoshape.server.config.ClusterConfig;
import io.twoshape.server.config.ClusterDirectory;
import io.twoshape.server.config.NodeEntry;
import io.twoshape.server.disk.BootMemoryDirectory;
import io.twoshape.server.disk.DataDirectory;
import io.twoshape.server.disk.FileDisk;
import io.twoshape.server.driver.DriverProvider;
import io.twoshape.server.http.EpochView;
import io.twoshape.server.http.HttpExchange;
import io.twoshape.server.http.HttpRoutes;
import io.twoshape.server.http.HttpServer;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A running node. It has no shutdown path: everything that it has acknowledged is durable, so the
 * process simply ends, and every start exercises crash recovery.
 */
public final class Node {
  private record Health(int id, NodeInfo.Role role, Site site) {}

  private static final Logger LOG = LoggerFactory.getLogger(Node.class);

  private static final int IO_THREAD_COUNT_MIN = 2;

  /** More would outrun the protocol loop. */
  private static final int IO_THREAD_COUNT_MAX = 4;

  private final NodeRuntime runtime;
  private final NodeService service;

  private Node(NodeRuntime runtime, DriverProvider provider) {
    this.runtime = runtime;
    service =
        runtime.self().role() == NodeInfo.Role.CONTROL
            ? new ControlService(runtime, provider)
            : provider.createStoreService(runtime);
  }

  /** Starts node {@code nodeId} in this process, and returns once it listens. */
  public static void start(ClusterDirectory directory, int nodeId) {
    NodeRuntime runtime = openRuntime(directory, nodeId);
    DriverProvider provider = DriverProvider.loadProvider(runtime.config());
    Node node = new Node(runtime, provider);
    runtime.loop().execute(runtime.transport()::startAccepting);
    runtime.loop().execute(runtime.raft()::startBootstrap);
    node.startHttpServer();
    // A change since the first load could not be delivered over HTTP.
    runtime.links().loadConditions();
    NodeEntry self = runtime.self();
    provider.startWarmUp(runtime, node.service, node::pinThreads);
    LOG.info(
        "{} node {} of site {} listens on {}:{} and {}",
        self.role(),
        nodeId,
        self.site(),
        self.host(),
        self.port(),
        self.httpUrl());
  }

  private static NodeRuntime openRuntime(ClusterDirectory directory, int nodeId) {
    ClusterConfig config = directory.getConfig();
    NodeEntry self = config.getNode(nodeId);
    NodeCredentials credentials =
        directory.getCredentials().loadNodeCredentials(config, self.host());
    DataDirectory data =
        DataDirectory.open(
            directory.resolveDataDirectory(nodeId),
            config.clusterId(),
            nodeId,
            config.getNodeInfos());
    ThreadPriorities priorities = new ThreadPriorities(config.countColocatedNodes(self));
    NettyEventLoop loop =
        new NettyEventLoop("node", FatalErrors::haltNode, priorities::configurePoolThread);
    NettyNetwork transport =
        NettyNetwork.listen(loop, createIoLoops(self, loop), self.toNodeInfo(), credentials);
    LinkEmulation links = new LinkEmulation(directory);
    links.addNetwork(transport);
    Network network = loop.call(() -> new RelayingNetwork(nodeId, loop, transport));

    boolean bootstrap = data.hasMarker(DataDirectory.Marker.BOOTSTRAP);
    // This marker goes before the node sends anything, so no later copy of its disk has it.
    boolean trustDisk = data.consumeMarker(DataDirectory.Marker.TRUST_DISK);
    LOG.info(
        "starting node {} of cluster {}: founding={}, trustDisk={}",
        nodeId,
        config.clusterId(),
        bootstrap,
        trustDisk);
    RaftSettings raftSettings = config.settings().toRaftSettings(trustDisk);
    Network raftNetwork =
        self.role() == NodeInfo.Role.CONTROL
            ? new SignedNetwork(nodeId, directory.getCredentials().deriveControlKey(), network)
            : network;
    BootMemory bootMemory =
        BootMemoryDirectory.DEFAULT.openMemory(
            config.clusterId(), nodeId, directory.resolveDataDirectory(nodeId));
    MultiRaft raft =
        loop.call(
            () -> {
              transport.configureNodes(config.getNodeInfos());
              return MultiRaft.open(
                  nodeId,
                  raftSettings,
                  loop,
                  raftNetwork,
                  new FileDisk(data.createSubdirectory("log")),
                  bootMemory);
            });
    loop.execute(
        () -> raft.getFileTransfer().limitRate(1024L * config.settings().transferKibPerSecond()));
    loop.execute(
        () ->
            raft.guardBootstrap(
                IntStream.rangeClosed(1, config.foundingNodeCount()).boxed().toList(),
                () ->
                    loop.offload(
                        EventLoop.Pool.STORAGE,
                        () -> data.consumeMarker(DataDirectory.Marker.BOOTSTRAP),
                        _ -> {})));
    return new NodeRuntime(
        directory,
        config,
        self,
        credentials,
        data,
        bootstrap,
        loop,
        transport,
        network,
        raft,
        links);
  }

  /** Sockets cost more CPU than the protocol, so a node with cores to spare gives them threads. */
  private static List<NettyEventLoop> createIoLoops(NodeEntry self, NettyEventLoop loop) {
    int processorCount = Runtime.getRuntime().availableProcessors();
    return self.role() == NodeInfo.Role.STORE && processorCount >= 2 * IO_THREAD_COUNT_MIN
        ? createLoops(
            "io", Math.clamp(processorCount / 3, IO_THREAD_COUNT_MIN, IO_THREAD_COUNT_MAX))
        : List.of(loop);
  }

  private static List<NettyEventLoop> createLoops(String name, int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> new NettyEventLoop(name + "-" + index, FatalErrors::haltNode))
        .toList();
  }

  /** Follows the warm-up, whose compilations need every core. */
  private void pinThreads() {
    CoreLayout.findLayout(runtime.config(), runtime.self().host())
        .ifPresent(
            layout -> {
              // A thread that the loop started later would inherit the loop's core.
              runtime.loop().startPoolThreads();
              layout.pinNodeThreads(runtime.self().toNodeInfo());
            });
  }

  private void startHttpServer() {
    NodeEntry self = runtime.self();
    HttpRoutes routes = new HttpRoutes();
    service.addRoutes(routes, this::fetchEpoch);
    runtime.links().addRoutes(routes);
    routes.add(
        HttpMethod.GET,
        "/v1/epoch",
        Peer.Role.APP,
        exchange -> fetchEpoch(epoch -> EpochView.sendEpoch(exchange, epoch)));
    routes.add(HttpMethod.GET, "/healthz", null, exchange -> sendHealth(exchange, Optional::empty));
    routes.add(
        HttpMethod.GET, "/readyz", null, exchange -> sendHealth(exchange, this::findUnreadyReason));
    int threadCount =
        self.role() == NodeInfo.Role.STORE ? runtime.config().settings().httpThreads() : 1;

    new HttpServer(routes, runtime.credentials(), this::fetchEpoch)
        .listen(self.host(), self.httpPort(), createLoops("http", threadCount));
  }

  private Optional<String> findUnreadyReason() {
    return runtime.raft().isDiskHung()
        ? Optional.of("the disk has not completed an fsync for seconds")
        : service.findUnreadyReason();
  }

  private void fetchEpoch(Consumer<Epoch> onEpoch) {
    runtime.loop().execute(() -> onEpoch.accept(service.getEpoch()));
  }

  // Answering from the node's loop shows that the loop is not stuck.
  private void sendHealth(HttpExchange exchange, Supplier<Optional<String>> findProblem) {
    NodeEntry self = runtime.self();
    runtime
        .loop()
        .execute(
            () ->
                findProblem
                    .get()
                    .ifPresentOrElse(
                        problem -> exchange.sendError(ErrorCode.UNAVAILABLE, problem),
                        () -> exchange.sendJson(new Health(self.id(), self.role(), self.site()))));
  }
}
