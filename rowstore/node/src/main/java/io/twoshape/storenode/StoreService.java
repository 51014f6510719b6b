package io.twoshape.storenode;

import io.netty.handler.codec.http.HttpMethod;
import io.twoshape.client.routing.RequestRouter;
import io.twoshape.client.routing.RouterSettings;
import io.twoshape.core.driver.ShardStatus;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.runtime.Disk;
import io.twoshape.core.runtime.Peer;
import io.twoshape.lsm.LsmSettings;
import io.twoshape.lsm.LsmStores;
import io.twoshape.lsm.RowCompression;
import io.twoshape.protocol.ShardMap;
import io.twoshape.rpc.loop.NettyEventLoop;
import io.twoshape.rpc.security.TlsIdentity;
import io.twoshape.rpc.transport.NettyNetwork;
import io.twoshape.server.config.MemoryBudget;
import io.twoshape.server.config.ProcessorBudget;
import io.twoshape.server.disk.FileDisk;
import io.twoshape.server.http.CommittedEpochSource;
import io.twoshape.server.http.HttpRoutes;
import io.twoshape.server.monitoring.MonitoringApi;
import io.twoshape.server.monitoring.ReplicaMetrics;
import io.twoshape.server.node.NodeRuntime;
import io.twoshape.server.node.NodeService;
import io.twoshape.server.operator.ControlRecovery;
import io.twoshape.store.StoreNode;
import io.twoshape.store.shard.StoreSettings;
import io.twoshape.storenode.gateway.Gateway;
import io.twoshape.storenode.promotion.PromotionRoutes;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** The shard replicas and the HTTP row API. */
final class StoreService implements NodeService {
  private final NodeRuntime runtime;

  private final StoreNode store;

  StoreService(NodeRuntime runtime, ShardMap initialMap) {
    this.runtime = runtime;

    MemoryBudget memory = MemoryBudget.divideCap(runtime.config().settings());
    Disk rowsDisk = new FileDisk(runtime.data().createSubdirectory("rows"));
    LsmSettings storage =
        LsmSettings.forMemory(memory.memtableBytes(), memory.indexBytes())
            .withCompression(
                RowCompression.valueOf(runtime.config().settings().rowCompression().name()))
            .withMappedBytesMax(memory::measureUncommittedHeapBytes);
    int processorCount = Runtime.getRuntime().availableProcessors();
    StoreNode.Config config =
        new StoreNode.Config(
            runtime.self().toNodeInfo(),
            initialMap,
            runtime.bootstrap(),
            StoreSettings.forHardware(
                memory.heapBytes(),
                processorCount,
                ProcessorBudget.computeOwnCoreCount(
                    processorCount, runtime.config().countColocatedNodes(runtime.self()))));
    store =
        runtime
            .loop()
            .call(
                () ->
                    new StoreNode(
                        config,
                        runtime.loop(),
                        runtime.network(),
                        runtime.openStateDisk(),
                        runtime.raft(),
                        new LsmStores(rowsDisk, runtime.loop(), storage)));
    TlsIdentity tls = runtime.credentials().tls();
    if (tls != null) {
      store.setCertificateExpiryMillis(tls.readExpiryMillis());
    }
  }

  @Override
  public Epoch getEpoch() {
    return store.getAnnouncedEpoch();
  }

  @Override
  public Optional<String> findUnreadyReason() {
    return store.findUnreadyReason();
  }

  @Override
  public void setWarmingUp(boolean warmingUp) {
    store.setWarmingUp(warmingUp);
  }

  @Override
  public void setLeadershipDeferred(boolean deferred) {
    store.setLeadershipDeferred(deferred);
  }

  @Override
  public void addRoutes(HttpRoutes routes, CommittedEpochSource epochs) {
    new MonitoringApi(runtime.directory(), runtime.self().id(), runtime.loop())
        .addMetricsRoute(
            routes,
            () ->
                List.of(
                    new ReplicaMetrics(
                        runtime.self().id(),
                        store.getAnnouncedEpoch().number(),
                        store.getGroupStatuses()),
                    new TrafficMetrics(store.getTraffic()),
                    new LogMetrics(store.getDiskStatus())));
    new Gateway(this::createRouter, epochs, store.getClock()::getTimeMillis).addRoutes(routes);
    new PromotionRoutes(store, runtime.loop()).addRoutes(routes);
    routes.add(
        HttpMethod.POST,
        ControlRecovery.PATH,
        Peer.Role.OPERATOR,
        exchange ->
            runtime
                .loop()
                .execute(
                    () -> {
                      store.prepareControlRecovery();
                      exchange.sendJson(createRecoveryReply());
                    }));
  }

  private ControlRecovery.StoreReply createRecoveryReply() {
    return new ControlRecovery.StoreReply(
        store.getLeaderStatuses().stream().map(ShardStatus::shard).toList(),
        Collections.max(
            List.of(store.getAnnouncedEpoch(), store.findNewestLeaderEpoch()),
            Comparator.comparingLong(Epoch::number)),
        store.findNewestLeaderEpoch());
  }

  private RequestRouter createRouter(NettyEventLoop httpLoop) {
    NettyNetwork network =
        NettyNetwork.createClient(
            httpLoop,
            runtime.credentials().toClientCredentials(Peer.Role.APP),
            "http-gateway-" + runtime.self().id(),
            runtime.self().site());
    runtime.links().addNetwork(network);
    return new RequestRouter(
        httpLoop, network, runtime.config().getNodeInfos(), RouterSettings.DEFAULT);
  }
}
