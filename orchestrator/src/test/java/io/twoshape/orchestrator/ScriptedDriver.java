package io.twoshape.orchestrator;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.DiskStatus;
import io.twoshape.core.driver.MirrorReport;
import io.twoshape.core.driver.ShapeUsage;
import io.twoshape.core.driver.ShardDriver;
import io.twoshape.core.driver.ShardStatus;
import io.twoshape.core.driver.TrafficTotals;
import io.twoshape.core.driver.WorkOrder;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.runtime.Disk;
import io.twoshape.core.runtime.NodeDirectory;
import io.twoshape.core.schema.Table;
import io.twoshape.protocol.ShardMap;
import io.twoshape.simruntime.SimProcess;
import io.twoshape.simruntime.SimWorld;
import io.twoshape.store.control.ReplicaRecovery;
import io.twoshape.store.control.ReplicaSet;
import io.twoshape.storedriver.NodeDriver;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One control node's driver for a {@link ScriptedStore}. */
final class ScriptedDriver implements ShardDriver, NodeDriver, NodeDirectory {
  boolean areClientsRecovering;

  private final ScriptedStore store;
  private final SimWorld world;
  private final SimProcess process;
  private long term;
  private int lastPreparationId;
  private Consumer<ShardStatus> onStatus = _ -> {};
  private Set<Site> refreshedSites = Set.of();
  private Runnable onRefreshed = () -> {};

  ScriptedDriver(ScriptedStore store, SimWorld world, SimProcess process) {
    this.store = store;
    this.world = world;
    this.process = process;
    store.stepListeners.add(
        () -> {
          if (term != 0 && process.isAlive() && !process.isPaused()) {
            process.getLoop().execute(this::deliverStatuses);
          }
        });
  }

  void deliverStatus(ShardStatus status) {
    process.getLoop().execute(() -> onStatus.accept(status));
  }

  @Override
  public void startTerm(long term, Consumer<ShardStatus> onStatus) {
    this.term = term;
    this.onStatus = onStatus;
    store.controlTerm = Math.max(store.controlTerm, term);
  }

  @Override
  public void endTerm() {
    term = 0;
    onStatus = _ -> {};
    onRefreshed = () -> {};
  }

  @Override
  public void installEpoch(Epoch epoch) {
    store.recordEpoch(epoch);
  }

  @Override
  public Optional<String> findSealRefusal() {
    return store.sealRefusal;
  }

  @Override
  public boolean isAbortOrderedAfterSeal() {
    return true;
  }

  @Override
  public void assignWork(WorkOrder order) {
    if (term == store.controlTerm) {
      store.workOrders.add(order);
    }
  }

  @Override
  public @Nullable ShardStatus getStatus(Site site, int shard) {
    return isReachable(site) ? store.createStatus(store.getShard(site, shard)) : null;
  }

  @Override
  public void refreshStatuses(Set<Site> sites, Runnable onRefreshed) {
    refreshedSites = sites;
    this.onRefreshed = onRefreshed;
  }

  @Override
  public boolean areClientsRecovering() {
    return areClientsRecovering;
  }

  @Override
  public Duration getLinkRoundTrip() {
    return Duration.ofMillis(30);
  }

  @Override
  public void updateNodes(List<NodeInfo> nodes) {}

  @Override
  public void probeConnection(int nodeId, Runnable onConnected) {
    if (!store.expiredCertificateNodeIds.contains(nodeId)) {
      process.getNetwork().probeConnection(nodeId, onConnected);
    }
  }

  @Override
  public void prepareTable(Table table, Runnable onPrepared) {
    long requestTerm = term;
    int preparationId = ++lastPreparationId;
    process
        .getLoop()
        .schedule(
            store.preparationDelay,
            () -> {
              if (term == requestTerm && preparationId == lastPreparationId) {
                onPrepared.run();
              }
            });
  }

  @Override
  public Duration getIdleTime(String table, String shape) {
    return store.idleTime;
  }

  @Override
  public List<ShapeUsage> getShapeUsage() {
    return store.shapeUsage;
  }

  @Override
  public void restoreShapeUsage(List<ShapeUsage> usages) {}

  @Override
  public boolean isReplicated(ShardStatus status) {
    ShardStatus standby = getStatus(status.site().getOther(), status.shard());
    return standby != null && standby.position() >= status.position();
  }

  @Override
  public Optional<Mirroring> startMirroring(Duration latencyMax) {
    store.mirroring = true;
    return Optional.of(
        new Mirroring() {
          @Override
          public @Nullable List<MirrorReport> listReports() {
            return store.mirrorReports;
          }

          @Override
          public void stop() {
            store.mirroring = false;
          }
        });
  }

  @Override
  public TrafficTotals getTraffic() {
    return TrafficTotals.EMPTY;
  }

  @Override
  public List<String> findTranslatorConflicts(Map<String, Integer> requiredVersions) {
    return store.translatorConflicts;
  }

  @Override
  public void publishShardMap(ShardMap map) {
    if (map.version() > store.map.version()) {
      store.map = map;
    }
  }

  @Override
  public @Nullable DiskStatus findDiskStatus(int nodeId) {
    long totalBytes = Disk.Space.UNLIMITED.totalBytes();
    Disk.Space space =
        new Disk.Space(store.freeBytesByNode.getOrDefault(nodeId, totalBytes), totalBytes);
    return isLive(nodeId) ? new DiskStatus(space, 0, 0, 0, false) : null;
  }

  @Override
  public boolean isLive(int nodeId) {
    return !store.deathNanosByNode.containsKey(nodeId);
  }

  @Override
  public Duration getHeartbeatAge(int nodeId) {
    return Duration.ofNanos(
        world.nanoTime() - store.deathNanosByNode.getOrDefault(nodeId, world.nanoTime()));
  }

  @Override
  public @Nullable ReplicaSet getReplicaSet(Site site, int shard) {
    List<Integer> voters = store.getShard(site, shard).voters;
    return isReachable(site)
        ? new ReplicaSet(voters, List.of(), voters.stream().filter(this::isLive).toList())
        : null;
  }

  @Override
  public boolean isWarmingUp(int nodeId) {
    return false;
  }

  @Override
  public Duration getRequestDelay(int nodeId) {
    return store.saturatedSites.stream()
            .anyMatch(site -> store.map.getNodeIds(NodeInfo.Role.STORE, site).contains(nodeId))
        ? store.requestDelay
        : Duration.ZERO;
  }

  @Override
  public long getRequestsPerSecond(Site site, int shard) {
    return store.requestRates.applyAsLong(shard);
  }

  @Override
  public List<ReplicaRecovery> getRecoveries(int nodeId) {
    return isLive(nodeId) && !store.deathNanosByNode.isEmpty()
        ? List.of(new ReplicaRecovery(0, List.copyOf(store.deathNanosByNode.keySet()), false))
        : List.of();
  }

  private boolean isReachable(Site site) {
    return (!store.linkCut || site == process.getSite()) && !store.silentSites.contains(site);
  }

  private void deliverStatuses() {
    store.shards.stream()
        .filter(shard -> isReachable(shard.site))
        .forEach(shard -> onStatus.accept(store.createStatus(shard)));
    if (refreshedSites.stream()
        .allMatch(site -> isReachable(site) && !store.hungSites.contains(site))) {
      Runnable callback = onRefreshed;
      onRefreshed = () -> {};
      callback.run();
    }
  }
}
