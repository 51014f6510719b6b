package io.twoshape.storedriver;

import io.twoshape.core.cluster.BrokenLink;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.DelegationDriver;
import io.twoshape.core.driver.DiskStatus;
import io.twoshape.core.driver.ShapeUsage;
import io.twoshape.core.driver.ShardDriver;
import io.twoshape.core.driver.ShardStatus;
import io.twoshape.core.driver.TrafficTotals;
import io.twoshape.core.driver.WorkOrder;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.runtime.Network;
import io.twoshape.core.runtime.Peer;
import io.twoshape.core.schema.Table;
import io.twoshape.protocol.ShardMap;
import io.twoshape.store.control.ControlMessage;
import io.twoshape.store.control.ControlMessage.Committed;
import io.twoshape.store.control.ControlMessage.Fetch;
import io.twoshape.store.control.ControlMessage.Heartbeat;
import io.twoshape.store.control.ControlMessage.Report;
import io.twoshape.store.control.ControlMessage.ShardReport;
import io.twoshape.store.control.MapDelta;
import io.twoshape.store.control.PublishedEpoch;
import io.twoshape.store.control.ReplicaRecovery;
import io.twoshape.store.control.ReplicaSet;
import io.twoshape.store.mirror.MirrorMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A control node's end of the control protocol. */
public final class StoreShardDriver implements ShardDriver, NodeDriver {
  private record Term(long number, OrderPublisher orders, ReportTable reports, UsageTable usage) {}

  private final EventLoop loop;
  private final Network network;
  private final MapHistory mapHistory = new MapHistory();
  private final EpochConflicts conflicts = new EpochConflicts();
  private final StoreDelegationDriver delegation;
  private ShardMap map = new ShardMap(0, List.of(), List.of(), List.of());
  private List<NodeInfo> storeNodes = List.of();
  private PublishedEpoch published = PublishedEpoch.INITIAL;
  private @Nullable Term term;
  private @Nullable ShardMap receivedMap;
  private @Nullable TablePreparation preparation;
  private @Nullable MirrorPoller mirroring;

  public StoreShardDriver(EventLoop loop, Network network) {
    this.loop = loop;
    this.network = network;
    delegation = new StoreDelegationDriver(loop, network, () -> map, conflicts);
    network.register(ControlMessage.PROTOCOL, this::onMessage);
    network.register(MirrorMessage.PROTOCOL, this::onMirrorMessage);
  }

  @Override
  public void startTerm(long number, Consumer<ShardStatus> onStatus) {
    term =
        new Term(
            number,
            new OrderPublisher(number, loop, network),
            new ReportTable(loop, onStatus),
            new UsageTable(loop));
    term.orders().setStoreNodes(storeNodes, map.version());
    term.orders().setEpoch(published);
  }

  @Override
  public void endTerm() {
    if (mirroring != null) {
      mirroring.stop();
      mirroring = null;
    }
    getTerm().orders().close();
    delegation.endTerm();
    term = null;
    preparation = null;
  }

  @Override
  public void installEpoch(Epoch epoch) {
    published = published.advanceTo(epoch);
    conflicts.setEpoch(epoch);
    delegation.onEpochInstalled(epoch);
    if (term != null) {
      term.orders().setEpoch(published);
    } else {
      // A successor must abort a seal without first paying for a handshake with each node.
      storeNodes.forEach(node -> network.connect(node.id(), ControlMessage.PROTOCOL));
    }
  }

  @Override
  public void publishShardMap(ShardMap map) {
    this.map = map;
    mapHistory.addMap(map);
    storeNodes = map.nodes().stream().filter(node -> node.role() == NodeInfo.Role.STORE).toList();
    network.updateNodes(map.nodes());
    if (term != null) {
      term.orders().setStoreNodes(storeNodes, map.version());
    }
  }

  @Override
  public boolean isAbortOrderedAfterSeal() {
    return true;
  }

  @Override
  public Optional<DelegationDriver> getDelegation() {
    return Optional.of(delegation);
  }

  @Override
  public void assignWork(WorkOrder order) {
    getTerm().orders().setWork(order);
  }

  @Override
  public @Nullable ShardStatus getStatus(Site site, int shard) {
    return getReports().findRecentReport(site, shard).map(ShardReport::status).orElse(null);
  }

  @Override
  public @Nullable ReplicaSet getReplicaSet(Site site, int shard) {
    return getReports().findRecentReport(site, shard).map(ShardReport::replicas).orElse(null);
  }

  @Override
  public long getRequestsPerSecond(Site site, int shard) {
    return getReports()
        .findRecentReport(site, shard)
        .map(ShardReport::requestsPerSecond)
        .orElse(ControlMessage.RATE_UNKNOWN);
  }

  @Override
  public void refreshStatuses(Set<Site> sites, Runnable onRefreshed) {
    getReports()
        .awaitRefresh(getTerm().orders().requestRefresh(), sites, map.getShardCount(), onRefreshed);
  }

  @Override
  public Duration getLinkRoundTrip() {
    return getReports().getLinkRoundTrip();
  }

  @Override
  public void prepareTable(Table table, Runnable onPrepared) {
    var request = new ControlMessage.Prepare(loop.getRandom().nextLong(), table);
    preparation = new TablePreparation(request, storeNodes, network, getReports(), onPrepared);
  }

  @Override
  public Duration getIdleTime(String table, String shape) {
    List<Duration> leaderSilences = new ArrayList<>();
    for (int shard = 0; shard < map.getShardCount(); shard++) {
      ShardStatus status = getStatus(published.epoch().primarySite(), shard);
      if (status == null) {
        return Duration.ZERO;
      }
      leaderSilences.add(getHeartbeatAge(status.leaderId()));
    }
    Duration idle = getTerm().usage().getIdleTime(table, shape);
    // A node that has been silent since a leader change may have served unreported requests until
    // then.
    Duration stable = getReports().getTimeSinceLeaderChange(published.epoch().primarySite());
    if (stable.compareTo(idle) < 0
        && storeNodes.stream()
            .anyMatch(node -> getHeartbeatAge(node.id()).compareTo(stable) >= 0)) {
      idle = stable;
    }
    Duration quiet = idle.minus(Collections.max(leaderSilences));
    return quiet.isNegative() ? Duration.ZERO : quiet;
  }

  @Override
  public List<ShapeUsage> getShapeUsage() {
    return getTerm().usage().listUsers();
  }

  @Override
  public void restoreShapeUsage(List<ShapeUsage> usages) {
    usages.forEach(getTerm().usage()::restoreUser);
  }

  @Override
  public boolean isReplicated(ShardStatus status) {
    ShardStatus standby = getStatus(status.site().getOther(), status.shard());
    return standby != null && standby.position() >= status.position();
  }

  @Override
  public Optional<Mirroring> startMirroring(Duration latencyMax) {
    mirroring =
        new MirrorPoller(
            loop,
            network,
            () -> storeNodes.stream().filter(node -> !getReports().isOverdue(node.id())).toList(),
            published.epoch().primarySite(),
            latencyMax);
    return Optional.of(mirroring);
  }

  @Override
  public TrafficTotals getTraffic() {
    return storeNodes.stream()
        .flatMap(node -> getReports().findHeartbeat(node.id()).stream())
        .map(Heartbeat::traffic)
        .reduce(TrafficTotals.EMPTY, TrafficTotals::add);
  }

  @Override
  public List<String> findTranslatorConflicts(Map<String, Integer> requiredVersions) {
    List<String> conflicts = new ArrayList<>();
    for (NodeInfo node : storeNodes) {
      if (getReports().isOverdue(node.id())) {
        continue;
      }
      Heartbeat heartbeat = getReports().findHeartbeat(node.id()).orElse(null);
      if (heartbeat == null) {
        conflicts.add("node " + node.id() + " has not reported its translators");
      } else if (!requiredVersions.entrySet().stream()
          .allMatch(
              required ->
                  heartbeat
                      .translatorVersions()
                      .getOrDefault(required.getKey(), List.of())
                      .contains(required.getValue()))) {
        conflicts.add(
            "node "
                + node.id()
                + " has translator versions "
                + heartbeat.translatorVersions()
                + ", and the plan needs "
                + requiredVersions);
      }
    }
    return conflicts;
  }

  @Override
  public @Nullable DiskStatus findDiskStatus(int nodeId) {
    return getReports()
        .findHeartbeat(nodeId)
        .filter(_ -> isLive(nodeId))
        .map(Heartbeat::disk)
        .orElse(null);
  }

  @Override
  public boolean isLive(int nodeId) {
    return getReports().findHeartbeat(nodeId).isPresent() && !getReports().isOverdue(nodeId);
  }

  @Override
  public Duration getHeartbeatAge(int nodeId) {
    return getReports().getHeartbeatAge(nodeId);
  }

  @Override
  public Duration getRequestDelay(int nodeId) {
    return Duration.ofMillis(
        getReports().findHeartbeat(nodeId).map(Heartbeat::requestDelayMillis).orElse(0L));
  }

  @Override
  public boolean isCertificateExpired(int nodeId) {
    return isLive(nodeId) && getReports().findHeartbeat(nodeId).orElseThrow().certificateExpired();
  }

  @Override
  public boolean isSiteUnconfirmed(int nodeId) {
    return isLive(nodeId) && getReports().findHeartbeat(nodeId).orElseThrow().siteUnconfirmed();
  }

  @Override
  public boolean isBehind(int nodeId) {
    return isLive(nodeId) && getReports().findHeartbeat(nodeId).orElseThrow().behind();
  }

  @Override
  public boolean isWarmingUp(int nodeId) {
    return isLive(nodeId) && getReports().findHeartbeat(nodeId).orElseThrow().warmingUp();
  }

  @Override
  public List<ReplicaRecovery> getRecoveries(int nodeId) {
    return isLive(nodeId)
        ? getReports().findHeartbeat(nodeId).orElseThrow().recoveries()
        : List.of();
  }

  @Override
  public List<BrokenLink> listBrokenLinks() {
    List<BrokenLink> links = new ArrayList<>(network.listBrokenLinks());
    storeNodes.stream()
        .filter(node -> isLive(node.id()))
        .flatMap(node -> getReports().findHeartbeat(node.id()).stream())
        .forEach(heartbeat -> links.addAll(heartbeat.brokenLinks()));
    return links;
  }

  @Override
  public boolean isLogConfirmed() {
    return conflicts.isLogConfirmed();
  }

  @Override
  public Optional<String> findEpochConflict() {
    return conflicts.findConflict(this::isLive);
  }

  @Override
  public boolean isMapOutdated() {
    return findPrimaryMapVersion() > map.version();
  }

  @Override
  public Optional<ShardMap> findLaterMap() {
    return Optional.ofNullable(receivedMap)
        .filter(
            later -> later.version() > map.version() && later.version() == findPrimaryMapVersion());
  }

  @Override
  public boolean isFollowedByPrimary(ShardMap later) {
    Site site = published.epoch().primarySite();
    for (int shard = 0; shard < later.getShardCount(); shard++) {
      ReplicaSet members = getReplicaSet(site, shard);
      if (members != null
          && later.getReplicas(site, shard).stream()
                  .filter(id -> !members.voters().contains(id))
                  .count()
              > 1) {
        return false;
      }
    }
    return true;
  }

  @Override
  public long findMapVersionMax() {
    return findPrimaryMapVersion() == 0 ? 0 : getReports().findMapVersionMax();
  }

  /** Returns the highest map version among the primary's shard leaders, or 0 if none reports. */
  private long findPrimaryMapVersion() {
    return IntStream.range(0, map.getShardCount())
        .boxed()
        .flatMap(
            shard -> getReports().findRecentReport(published.epoch().primarySite(), shard).stream())
        .flatMap(report -> getReports().findHeartbeat(report.status().leaderId()).stream())
        .mapToLong(Heartbeat::mapVersion)
        .max()
        .orElse(0);
  }

  private void onMessage(Peer sender, ControlMessage message) {
    delegation.onMessage(sender.id(), message);
    if (message instanceof Fetch fetch) {
      sendCommitted(sender.id(), fetch.epoch(), fetch.mapVersion());
      if (term != null && fetch.orderTerm() < term.number()) {
        term.orders().sendOrder(sender.id(), fetch.epoch());
      }
    } else if (message instanceof ControlMessage.OrderQuery query
        && term != null
        && query.orderTerm() < term.number()) {
      term.orders().sendOrder(sender.id(), query.epoch());
    } else if (message instanceof Report report
        && term != null
        && report.orderTerm() == term.number()) {
      term.orders().recordAcknowledgement(sender.id(), report);
      if (report.heartbeat() != null) {
        term.usage().recordUsage(sender.id(), report.heartbeat().usage());
        sendCommitted(sender.id(), report.epoch(), report.heartbeat().mapVersion());
        if (report.heartbeat().mapVersion() > map.version()
            && report.shards().stream()
                .anyMatch(shard -> shard.status().site() == published.epoch().primarySite())) {
          network.send(
              sender.id(), ControlMessage.PROTOCOL, new Fetch(0, map.version(), term.number()));
        }
      }
      term.reports().recordReport(sender.id(), conflicts.filterReport(sender.id(), report));
      if (report.heartbeat() != null && preparation != null) {
        preparation.onHeartbeat(sender.id());
      }
    } else if (message instanceof ControlMessage.Prepared reply && preparation != null) {
      preparation.onReply(sender.id(), reply);
    } else if (message instanceof Committed committed && committed.map() != null) {
      receivedMap = committed.map();
    } else if (message instanceof ControlMessage.PositionQuery query
        && term != null
        && query.site() == published.epoch().primarySite()) {
      long position = term.reports().getLastPosition(query.site(), query.shard());
      network.send(
          sender.id(),
          ControlMessage.PROTOCOL,
          new ControlMessage.PositionReply(query.shard(), position, true));
    }
  }

  private void onMirrorMessage(Peer sender, MirrorMessage message) {
    if (mirroring != null && message instanceof MirrorMessage.Reports reports) {
      mirroring.onReports(sender.id(), reports);
    }
  }

  private void sendCommitted(int nodeId, long nodeEpoch, long nodeMapVersion) {
    boolean mapOutdated = nodeMapVersion < map.version();
    MapDelta delta = mapOutdated ? mapHistory.findDelta(nodeMapVersion) : null;
    if (delta != null) {
      network.send(nodeId, ControlMessage.PROTOCOL, new ControlMessage.MapChange(delta));
    }
    Committed newer =
        new Committed(published.findUpdate(nodeEpoch), mapOutdated && delta == null ? map : null);
    if (newer.epoch() != null || newer.map() != null) {
      network.send(nodeId, ControlMessage.PROTOCOL, newer);
    }
  }

  private ReportTable getReports() {
    return getTerm().reports();
  }

  private Term getTerm() {
    return Objects.requireNonNull(term, "this control node does not lead");
  }
}
