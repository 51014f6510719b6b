package io.twoshape.store;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.driver.DiskStatus;
import io.twoshape.core.driver.ShapeUsage;
import io.twoshape.core.driver.ShardStatus;
import io.twoshape.core.driver.TrafficTotals;
import io.twoshape.core.driver.WorkOrder;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Promotions;
import io.twoshape.core.runtime.Disk;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.runtime.Network;
import io.twoshape.lsm.SortedStores;
import io.twoshape.protocol.ClientMessage;
import io.twoshape.protocol.ShardMap;
import io.twoshape.raft.GroupStatus;
import io.twoshape.raft.RaftHost;
import io.twoshape.store.control.ControlLink;
import io.twoshape.store.control.ControlMessage;
import io.twoshape.store.control.PromotionWatch;
import io.twoshape.store.maintenance.ReplicaWorkScheduler;
import io.twoshape.store.mirror.MirrorLease;
import io.twoshape.store.mirror.MirrorMessage;
import io.twoshape.store.pacing.CatchUpRate;
import io.twoshape.store.pacing.LatencyGovernor;
import io.twoshape.store.serving.TrafficMeter;
import io.twoshape.store.shard.EpochSource;
import io.twoshape.store.shard.MedianClock;
import io.twoshape.store.shard.SessionPressure;
import io.twoshape.store.shard.ShardContext;
import io.twoshape.store.shard.StoreSettings;
import io.twoshape.store.state.Catalog;
import io.twoshape.store.storage.HungDiskMonitor;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * A store node: its shard replicas, wired to clients, peers and the control log. Create and use it
 * on the event loop.
 */
public final class StoreNode implements ControlLink.Node, EpochSource {
  /**
   * How a node starts.
   *
   * @param initialMap used until a newer map is stored; one with version 0 places no replica
   * @param bootstrap whether the disk is one that was prepared for a new cluster
   */
  public record Config(
      NodeInfo self, ShardMap initialMap, boolean bootstrap, StoreSettings settings) {}

  /** Also the batching interval of the replication stream. */
  private static final Duration TICK_INTERVAL = Duration.ofMillis(20);

  private static final Duration REMOVAL_CHECK_INTERVAL = Duration.ofSeconds(1);

  private static final String UNCONFIRMED_MAP_REASON =
      "no control leader has confirmed that the replicas have not been replaced; start the control nodes, or run 'cluster confirm-primary' if these disks are not old copies";

  private final RaftHost raft;
  private final ShardMapFile mapFile;
  private final ControlLink controlLink;
  private final LocalReplicas replicas;
  private final LeadershipPacer leadershipPacer;
  private final TrafficMeter traffic;
  private final MedianClock clock;
  private final ClientEndpoint clients;
  private final StoreContext node;
  private final PromotionWatch promotions;
  private final PromotionEndpoint promotionEndpoint;

  private Epoch epoch = Epoch.INITIAL;
  private WorkOrder workOrder = WorkOrder.NONE;
  private boolean warmingUp;
  private boolean awaitingCurrentMap;
  private volatile long certificateExpiryMillis = Long.MAX_VALUE;

  public StoreNode(
      Config config,
      EventLoop loop,
      Network network,
      Disk disk,
      RaftHost raft,
      SortedStores stores) {
    this.raft = raft;
    // After a process crash, a power loss could still restore a manifest whose generations and log
    // entries are about to be deleted.
    disk.syncDirectory();
    mapFile = new ShardMapFile(disk, loop, config.initialMap);
    network.updateNodes(mapFile.getMap().nodes());
    clock = new MedianClock(config.self, loop, network, mapFile::getMap);
    controlLink = new ControlLink(config.self, mapFile.getMap(), loop, network, this);
    node =
        new StoreContext(
            config.self,
            config.settings,
            loop,
            network,
            raft,
            stores,
            new Catalog.Cache(),
            controlLink.getPlanPreloader(),
            clock,
            new SessionPressure(
                config.self,
                config.settings,
                loop,
                network,
                mapFile::getMap,
                this::sumSessionBytes),
            new LatencyGovernor(
                config.settings.speedThreadShare(), config.settings.backgroundTaskCount()),
            new MirrorLease(loop, network),
            this,
            this::getWorkOrder,
            mapFile::getMap,
            this::reportNow);
    raft.getCatchUpLimiter().setSharedRate(new CatchUpRate(node.governor()));

    replicas = new LocalReplicas(node, disk);
    leadershipPacer = new LeadershipPacer(node, replicas);
    promotions =
        new PromotionWatch(
            config.self,
            loop,
            network,
            raft,
            mapFile::getMap,
            () -> getReplicas().stream().map(ShardReplica::getContext).toList(),
            this::onPromotionsChanged);
    if (config.bootstrap || raft.isDiskTrusted()) {
      promotions.ruleOutRestore();
    }
    promotionEndpoint = new PromotionEndpoint(replicas, this, promotions, controlLink, loop);
    traffic = new TrafficMeter(node.loop());
    new ReplicaWorkScheduler(
            node.loop(),
            node.stores(),
            node.governor(),
            node.workOrders(),
            traffic::takeLatencySample,
            () -> getReplicas().stream().map(ShardReplica::getWorker))
        .scheduleTick();
    clients =
        new ClientEndpoint(
            node.self(),
            node.loop(),
            node.network(),
            node.settings(),
            node.raft(),
            node.epochs(),
            node.shardMaps(),
            replicas,
            traffic,
            node.mirrorLease());
    network.register(ClientMessage.PROTOCOL, clients::onMessage);
    network.register(RelayMessage.PROTOCOL, clients::onRelayMessage);
    network.register(MirrorMessage.PROTOCOL, clients::onMirrorMessage);
    if (mapFile.getMap().version() > 0) {
      openReplicas(config.bootstrap);
    }
    loop.scheduleRepeating(TICK_INTERVAL, this::tick);
    HungDiskMonitor diskMonitor =
        new HungDiskMonitor(
            loop, List.of(stores::probeDisk, disk::writeProbe), raft::setStateDiskHung);
    loop.scheduleRepeating(HungDiskMonitor.TICK_INTERVAL, diskMonitor::onTick);
    loop.scheduleRepeating(REMOVAL_CHECK_INTERVAL, replicas::removeUnassigned);
  }

  public MedianClock getClock() {
    return clock;
  }

  public Collection<ShardReplica> getReplicas() {
    return Collections.unmodifiableCollection(replicas.getAll());
  }

  @Override
  public void onEpoch(Epoch committed) {
    boolean firstEpoch = epoch.number() == 0;
    if (firstEpoch && committed.hasPurgedColumnSince(epoch)) {
      // A corrupt or restored log may have lost its erasure record, although every checkpoint is
      // past the purge.
      raft.repeatLogErasure();
    } else if (committed.hasPurgedColumnSince(epoch)) {
      // Earlier log entries hold the purged columns, even if their replicas have moved away.
      raft.eraseLogHistory();
    }

    epoch = committed;
    boolean wasConfirmed = promotions.isConfirmed();
    promotions.onEpoch(committed);
    var _ = controlLink.getPlanPreloader().tryPrepareEpoch(committed);
    replicas.listLeaders().forEach(ShardLeader::followControlEpoch);
    clients.onEpoch(committed);
    if (firstEpoch || wasConfirmed != promotions.isConfirmed()) {
      replicas.listLeaders().forEach(ShardLeader::releaseDeferredCalls);
    }
  }

  @Override
  public void onWithdrawal(Epoch abort) {
    replicas.listLeaders().forEach(leader -> leader.refuseSeal(abort));
  }

  @Override
  public Epoch findNewestLeaderEpoch() {
    return replicas.getAll().stream()
        .filter(replica -> replica.getLeader() != null)
        .map(replica -> replica.getContext().state().getCommittedEpoch())
        .max(Comparator.comparingLong(Epoch::number))
        .orElse(Epoch.INITIAL);
  }

  @Override
  public void onWork(WorkOrder order) {
    workOrder = order;
  }

  @Override
  public void onShardMap(ShardMap map) {
    boolean firstMap = mapFile.getMap().version() == 0;
    mapFile.replaceMap(map);
    if (firstMap) {
      openReplicas(false);
    } else {
      replicas.followShardMap(false);
    }
  }

  /** Needs a placement, which a node that was added later lacks if its map file is lost. */
  private void openReplicas(boolean bootstrap) {
    replicas.openStored(bootstrap);
    replicas.followShardMap(bootstrap);
    replicas.deleteOrphans();
  }

  @Override
  public List<ShardStatus> getLeaderStatuses() {
    return replicas.listLeaders().stream().map(ShardLeader::getStatus).toList();
  }

  @Override
  public long sampleRequestsPerSecond(int shard) {
    return Objects.requireNonNull(replicas.findLeader(shard)).sampleRequestsPerSecond();
  }

  @Override
  public List<GroupStatus> getGroupStatuses() {
    return replicas.getAll().stream()
        .map(replica -> replica.getContext().group().getStatus())
        .toList();
  }

  @Override
  public List<ShapeUsage> getShapeUsage() {
    return traffic.getShapeUsage();
  }

  @Override
  public boolean isCertificateExpired() {
    return getClock().getTimeMillis() >= certificateExpiryMillis;
  }

  public void setCertificateExpiryMillis(long expiryMillis) {
    certificateExpiryMillis = expiryMillis;
  }

  @Override
  public boolean isWarmingUp() {
    return warmingUp;
  }

  /** While {@code warmingUp}, a cutover waits for this node. */
  public void setWarmingUp(boolean warmingUp) {
    this.warmingUp = warmingUp;
  }

  /** While {@code deferred}, this node takes back no shard. It can still win an election. */
  public void setLeadershipDeferred(boolean deferred) {
    leadershipPacer.setAllDeferred(deferred);
  }

  @Override
  public boolean isBehind() {
    return leadershipPacer.isBehind();
  }

  @Override
  public boolean isDiskTrusted() {
    return raft.isDiskTrusted();
  }

  @Override
  public boolean isDiskHung() {
    return raft.isDiskHung();
  }

  @Override
  public void probeDisk() {
    raft.probeDisk();
  }

  @Override
  public long getWriteBacklogNanos() {
    return clients.getWriteBacklogNanos();
  }

  @Override
  public TrafficTotals getTraffic() {
    return traffic.getTotals();
  }

  @Override
  public DiskStatus getDiskStatus() {
    return raft.getDiskStatus();
  }

  @Override
  public Epoch getAnnouncedEpoch() {
    return epoch;
  }

  public WorkOrder getWorkOrder() {
    return workOrder;
  }

  public ShardMap getShardMap() {
    return mapFile.getMap();
  }

  @Override
  public void fetchEpoch() {
    controlLink.fetchEpoch();
  }

  /**
   * Lets restarted shards elect leaders, whose epochs a recovery of the control log needs. They
   * still serve nothing without a confirmed epoch.
   */
  public void prepareControlRecovery() {
    controlLink.prepareSurvey();
  }

  @Override
  public boolean allowsPrimaryElections() {
    return controlLink.allowsPrimaryElections();
  }

  @Override
  public void requireCurrentMap() {
    awaitingCurrentMap = !controlLink.isMapCurrent();
  }

  @Override
  public boolean isAwaitingCurrentMap() {
    return awaitingCurrentMap;
  }

  @Override
  public boolean isMapConfirmed() {
    return controlLink.isMapConfirmed();
  }

  @Override
  public void onPositionMessage(int senderId, ControlMessage.PositionMessage message) {
    ShardReplica replica = replicas.find(message.shard());
    if (replica != null) {
      replica.getTrustCheck().onMessage(senderId, message);
    }
  }

  public PromotionEndpoint getPromotionEndpoint() {
    return promotionEndpoint;
  }

  @Override
  public Promotions getKnownPromotions() {
    return promotions.getKnownPromotions();
  }

  @Override
  public boolean isSiteConfirmed() {
    return promotions.isConfirmed() && !awaitingCurrentMap;
  }

  @Override
  public boolean isSiteConfirmedFor(Epoch committed) {
    return isSiteConfirmed() && promotions.isConfirmedFor(committed);
  }

  @Override
  public void onControlEpoch(long number) {
    promotions.onControlEpoch(number);
  }

  @Override
  public void onSiteMessage(int senderId, ControlMessage.SiteMessage message) {
    promotions.onMessage(senderId, message);
  }

  private void onPromotionsChanged() {
    for (ShardLeader leader : replicas.listLeaders()) {
      leader.followControlEpoch();
      leader.releaseDeferredCalls();
    }
  }

  private void reportNow() {
    controlLink.reportNow();
  }

  /** Returns why this node cannot serve its share of requests yet, or empty if it can. */
  public Optional<String> findUnreadyReason() {
    for (ShardReplica replica : replicas.getAll()) {
      ShardContext shard = replica.getContext();
      GroupStatus group = shard.group().getStatus();
      if (!shard.state().isReadable() && shard.isPrimaryIn(shard.state().getCommittedEpoch())) {
        return Optional.of("shard " + shard.index() + " needs a removed translator, or a snapshot");
      }
      if (shard.isSuspended()) {
        return Optional.of(
            "shard "
                + shard.index()
                + (shard.state().getPromotion().isPrepared()
                    ? " has stopped for a promotion"
                    : " is fenced by a promotion; 'cluster status' has the remedy"));
      }
      if (group.lost()) {
        return Optional.of("shard " + shard.index() + " has empty disks on most of its nodes");
      }
      if (shard.group().isAbandoned()) {
        return Optional.of(
            "shard "
                + shard.index()
                + " has changes that a restore of its other replicas discarded; save this disk, and start the node on an empty one");
      }
      if (group.recovering() && replica.getTrustCheck().hasMissingChanges()) {
        return Optional.of(
            "the trusted disk is old: the running replicas of shard "
                + shard.index()
                + " lack committed changes; start its other nodes");
      }
      if (!isMapConfirmed()) {
        continue;
      }
      if (group.recovering() && group.awaitedMembers().isEmpty() && !replica.isTargetCurrent()) {
        return Optional.of(
            "shard " + shard.index() + " is recovering, and " + UNCONFIRMED_MAP_REASON);
      }
      if (group.recovering() || group.leaderId() == NodeInfo.NO_NODE) {
        return Optional.of(
            "shard "
                + shard.index()
                + (group.recovering()
                    ? " is recovering" + group.describeAwaitedMembers()
                    : " has no leader"));
      }
      if (group.appliedIndex() < group.commitIndex()) {
        return Optional.of("shard " + shard.index() + " is applying its log");
      }
      if (replica.getComparison().isRunning()) {
        return Optional.of(
            "shard " + shard.index() + " is comparing its rows with its peers after the upgrade");
      }
      if (shard.getEpochGap().hasMissedCutover()) {
        return Optional.of("shard " + shard.index() + " is older than the last cutover");
      }
      if (replica.getLeader() != null && shard.getEpochGap().hasMissedContract()) {
        return Optional.of(
            "shard "
                + shard.index()
                + " is older than the last contract; restore every node of both sites from the same backup");
      }
    }
    if (epoch.number() == 0) {
      return Optional.of("no epoch has arrived from the control leader or the other site");
    }
    if (awaitingCurrentMap && epoch.primarySite() == node.self().site()) {
      return Optional.of(UNCONFIRMED_MAP_REASON);
    }
    if (!isSiteConfirmed()
        && epoch.primarySite() == node.self().site()
        && !getReplicas().isEmpty()) {
      return Optional.of(
          "this site has restarted, and the other site may have been promoted, or become the primary after a backup of these disks; start that site, or run 'cluster confirm-primary' if neither is true");
    }
    if (epoch.sealed() && !controlLink.hasControlLeader()) {
      return Optional.of("a cutover is undecided, and no control leader has answered");
    }
    return Optional.empty();
  }

  private long sumSessionBytes() {
    return getReplicas().stream()
        .mapToLong(replica -> replica.getContext().state().getSessions().estimateBytes())
        .sum();
  }

  private void tick() {
    if (awaitingCurrentMap && controlLink.isMapCurrent()) {
      awaitingCurrentMap = false;
      onPromotionsChanged();
    }
    replicas.getAll().forEach(ShardReplica::tick);
    raft.setRequestBacklogNanos(node.network().getClientBacklogNanos());
    leadershipPacer.onTick();
  }
}
