package io.twoshape.store.control;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.DiskStatus;
import io.twoshape.core.driver.ShapeUsage;
import io.twoshape.core.driver.ShardStatus;
import io.twoshape.core.driver.TrafficTotals;
import io.twoshape.core.driver.WorkOrder;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.runtime.Network;
import io.twoshape.core.runtime.Peer;
import io.twoshape.protocol.ShardMap;
import io.twoshape.raft.GroupStatus;
import io.twoshape.store.control.ControlMessage.Committed;
import io.twoshape.store.control.ControlMessage.Fetch;
import io.twoshape.store.control.ControlMessage.Heartbeat;
import io.twoshape.store.control.ControlMessage.Order;
import io.twoshape.store.control.ControlMessage.Report;
import io.twoshape.store.control.ControlMessage.ShardReport;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A store node's end of the control protocol. Use it on the event loop only. */
public final class ControlLink {
  public static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(250);

  // Writes are paused during a seal, so a lost drain acknowledgement must not wait for the next
  // heartbeat.
  private static final Duration SEAL_RETRY_DELAY_MIN = Duration.ofMillis(60);

  /** The retries of all leaders reach the deciding node, so their total rate must not grow. */
  private static final Duration SEAL_RETRY_DELAY_PER_NODE = Duration.ofMillis(1);

  private static final Duration SEAL_RETRY_DELAY_MAX = Duration.ofMillis(750);

  private static final Duration PEER_POLL_INTERVAL = Duration.ofSeconds(1);
  private static final Duration FETCH_INTERVAL_MIN = Duration.ofMillis(100);

  /** How long a restarted node waits for a node that may know of a later epoch or map. */
  private static final Duration WITNESS_TIMEOUT = Duration.ofSeconds(2);

  /**
   * The store node. No method is called from inside a call to the link, its constructor included.
   */
  public interface Node {
    /** Delivers committed epochs in ascending order. It may skip some. */
    void onEpoch(Epoch epoch);

    /** Delivers the epoch that a control leader names, which may be older than the node's. */
    default void onControlEpoch(long number) {}

    /**
     * Asks the local shard leaders to refuse the seal that precedes the uncommitted {@code abort}.
     */
    default void onWithdrawal(Epoch abort) {}

    /** Delivers a changed work order, after the epoch that it names. */
    void onWork(WorkOrder order);

    /** Delivers a newer map, whose addresses the network already has. */
    void onShardMap(ShardMap map);

    default void onPositionMessage(int senderId, ControlMessage.PositionMessage message) {}

    default void onSiteMessage(int senderId, ControlMessage.SiteMessage message) {}

    /** Returns the newest epoch that a shard led by this node has committed. */
    Epoch findNewestLeaderEpoch();

    /** Returns the status of each shard that this node leads. */
    List<ShardStatus> getLeaderStatuses();

    /** Returns the status of every local replica. */
    List<GroupStatus> getGroupStatuses();

    /** Returns, in a stable order, who used which shape. */
    List<ShapeUsage> getShapeUsage();

    TrafficTotals getTraffic();

    /** Returns for how long some shard has had queued writes; 0 if none has any now. */
    long getWriteBacklogNanos();

    boolean isWarmingUp();

    /** See {@link ControlMessage.Heartbeat}. */
    default boolean isBehind() {
      return false;
    }

    default boolean isCertificateExpired() {
      return false;
    }

    /** See {@link PromotionWatch}. */
    default boolean isSiteConfirmed() {
      return true;
    }

    boolean isDiskHung();

    /** Returns whether the operator has stated that the disk is not an old copy. */
    boolean isDiskTrusted();

    void probeDisk();

    DiskStatus getDiskStatus();

    /** Returns the recent request rate of a shard that this node leads. */
    long sampleRequestsPerSecond(int shard);
  }

  private final NodeInfo self;
  private final EventLoop loop;
  private final Network network;
  private final Node node;
  private final NodeReportBuilder reports;
  private final PlanPreloader planPreloader;
  private final DrainReporter drainReporter;

  private ShardMap map;
  private Epoch epoch = Epoch.INITIAL;
  private PublishedEpoch published = PublishedEpoch.INITIAL;
  private Order order = new Order(0, 0, 0, 0, null, WorkOrder.NONE);
  private int controlLeaderId = NodeInfo.NO_NODE;
  private long answeredRefreshId;
  private long reportSequence;
  private long nextFetchNanos;
  private long peerPollCount;
  private long controlPollCount;
  private boolean reportQueued;
  private boolean heartbeatDue;

  /** Whether a shard leader of the other site has answered that it never had an epoch. */
  private boolean otherSiteEmpty;

  private boolean otherSiteOverdue;
  private boolean outsideNodeHeard;
  private boolean mapConfirmed;

  /** The lowest map version that a control leader has named. */
  private long currentMapVersion = Long.MAX_VALUE;

  private boolean surveyed;
  private boolean operatorConfirmed;

  public ControlLink(NodeInfo self, ShardMap map, EventLoop loop, Network network, Node node) {
    this.self = self;
    this.map = map;
    this.loop = loop;
    this.network = network;
    this.node = node;
    reports = new NodeReportBuilder(self.site(), loop, network, node);
    planPreloader = new PlanPreloader(loop, network);
    drainReporter = new DrainReporter(loop, network, node);
    nextFetchNanos = loop.nanoTime();
    network.register(ControlMessage.PROTOCOL, this::onMessage);
    loop.execute(this::sendHeartbeat);
    loop.execute(this::fetchEpochWithoutControl);
    loop.schedule(WITNESS_TIMEOUT, () -> otherSiteOverdue = true);
    loop.scheduleRepeating(HEARTBEAT_INTERVAL, this::sendHeartbeat);
    loop.scheduleRepeating(HEARTBEAT_INTERVAL, this::fetchEpochWithoutControl);
    loop.scheduleRepeating(PEER_POLL_INTERVAL, this::pollNextPeer);
    loop.scheduleRepeating(PEER_POLL_INTERVAL, this::pollNextControlNode);
  }

  /** Reports the shards whose progress changed. Calls within one loop turn share a message. */
  public void reportNow() {
    drainReporter.reportNow();
    if (!reportQueued && hasControlLeader()) {
      reportQueued = true;
      loop.execute(this::sendReport);
    }
  }

  public PlanPreloader getPlanPreloader() {
    return planPreloader;
  }

  /** Returns whether a control leader has sent an order since this node started. */
  public boolean hasControlLeader() {
    return controlLeaderId != NodeInfo.NO_NODE;
  }

  /**
   * Returns whether the nodes that know of a later map have had the chance to send it. Until then,
   * the map may name replicas that were replaced after the disk was backed up.
   */
  public boolean isMapConfirmed() {
    return mapConfirmed || epoch.number() > 0 || (otherSiteOverdue && node.isDiskTrusted());
  }

  /**
   * Returns whether the map is known to be as new as this process. Another store node cannot tell,
   * since it may have been cut off while the replicas moved.
   */
  public boolean isMapCurrent() {
    return operatorConfirmed || map.version() >= currentMapVersion;
  }

  /** Returns whether a primary shard whose majority has rebooted may elect a leader. */
  public boolean allowsPrimaryElections() {
    return isMapCurrent() || (surveyed && epoch.number() == 0);
  }

  /**
   * Lets the shards elect leaders for a command that only reads their state. That is not the
   * operator's word, so it counts only on a node without an epoch.
   */
  public void prepareSurvey() {
    startMapConfirmation();
    surveyed = true;
  }

  /** Takes the operator's word that the map and the shards' own epoch are not of a backup. */
  public void confirmForOperator() {
    startMapConfirmation();
    operatorConfirmed = true;
  }

  /** Asks every control node for a newer epoch. It is rate-limited, so call it freely. */
  public void fetchEpoch() {
    if (loop.nanoTime() - nextFetchNanos < 0) {
      return;
    }
    nextFetchNanos = loop.nanoTime() + FETCH_INTERVAL_MIN.toNanos();
    for (NodeInfo peer : map.nodes()) {
      if (peer.role() == NodeInfo.Role.CONTROL) {
        network.send(
            peer.id(),
            ControlMessage.PROTOCOL,
            new Fetch(epoch.number(), map.version(), order.term()));
      }
    }
  }

  /** Confirms the map once other nodes have had the time to send a later one. */
  private void startMapConfirmation() {
    if (!outsideNodeHeard) {
      outsideNodeHeard = true;
      loop.schedule(WITNESS_TIMEOUT, () -> mapConfirmed = true);
    }
  }

  private void onMessage(Peer sender, ControlMessage message) {
    if (epoch.number() == 0 && !isStoreNode(sender.id(), self.site())) {
      startMapConfirmation();
    }
    if (message instanceof Order received) {
      currentMapVersion = Math.min(currentMapVersion, received.mapVersion());
      if (epoch.number() > 0 || checkFirstOrder(received)) {
        node.onControlEpoch(
            received.epoch() == null ? received.work().epoch() : received.epoch().epoch().number());
        acceptEpoch(resolveEpoch(received.epoch()));
        acceptOrder(sender.id(), received);
      }
    } else if (message instanceof ControlMessage.PositionMessage position) {
      node.onPositionMessage(sender.id(), position);
    } else if (message instanceof ControlMessage.SiteMessage siteMessage) {
      node.onSiteMessage(sender.id(), siteMessage);
    } else if (message instanceof Committed committed) {
      // After a restore, a store node's map may be of an abandoned history.
      if (committed.map() != null
          && (Stream.of(Site.values()).noneMatch(site -> isStoreNode(sender.id(), site))
              || replacesSeveralReplicas(committed.map()))) {
        acceptMap(committed.map());
      }
      onCommittedEpoch(sender.id(), resolveEpoch(committed.epoch()));
    } else if (message instanceof ControlMessage.DrainQuery(EpochUpdate seal)) {
      onDrainQuery(sender.id(), seal);
    } else if (message instanceof ControlMessage.Withdrawal(Epoch abort)) {
      // The seal and the epoch before it have the tables of the abort.
      if (epoch.number() >= abort.number() - 2 && epoch.number() < abort.number()) {
        node.onWithdrawal(abort.withTables(epoch.tables()));
      }
    } else if (message instanceof Fetch fetch) {
      onFetch(sender.id(), fetch);
    } else if (message instanceof ControlMessage.MapChange(MapDelta delta)) {
      acceptDelta(sender.id(), delta);
    } else if (message instanceof ControlMessage.Prepare request) {
      node.probeDisk();
      if (node.getGroupStatuses().isEmpty()) {
        // It has no log that would reveal a hung disk, and no shard that needs the plan.
        network.send(
            sender.id(), ControlMessage.PROTOCOL, new ControlMessage.Prepared(request.requestId()));
      }
      planPreloader.onRequest(sender.id(), request);
    }
  }

  /**
   * Returns whether {@code received} may let this node serve. The control nodes may run on the same
   * backup as this node, so the other site answers first if it can.
   */
  private boolean checkFirstOrder(Order received) {
    if (received.mapVersion() > map.version()) {
      fetchEpoch();
      return false;
    }
    mapConfirmed = true;
    return otherSiteEmpty
        || otherSiteOverdue
        || (received.epoch() != null && received.epoch().epoch().primarySite() != self.site());
  }

  /** Returns whether {@code later} replaces two or more replicas of one of this node's shards. */
  private boolean replacesSeveralReplicas(ShardMap later) {
    for (int shard = 0; shard < map.getShardCount(); shard++) {
      List<Integer> nodeIds = map.getReplicas(self.site(), shard);
      List<Integer> laterIds = later.getReplicas(self.site(), shard);
      if (nodeIds.contains(self.id())
          && nodeIds.stream().filter(id -> !laterIds.contains(id)).count() > 1) {
        return true;
      }
    }
    return false;
  }

  /**
   * Lets a site that restarts without a control quorum serve. Its shards' epoch does not suffice,
   * even without a standby: the disks may be a backup from before a cutover.
   */
  private void fetchEpochWithoutControl() {
    if (hasControlLeader()) {
      return;
    }
    Epoch stored = node.findNewestLeaderEpoch();
    if (epoch.number() > 0
        || operatorConfirmed
        || otherSiteEmpty
        || (node.isDiskTrusted() && !stored.replicating())) {
      acceptEpoch(stored);
    }
    Fetch fetch = new Fetch(epoch.number(), map.version(), order.term());
    map.listShardPeers(self)
        .forEach(peerId -> network.send(peerId, ControlMessage.PROTOCOL, fetch));
  }

  /**
   * A control leader is silent between its orders, so this node cannot tell that it has missed one.
   */
  private void pollNextPeer() {
    List<Integer> peerIds =
        hasControlLeader() && epoch.number() > 0 ? map.listShardPeers(self) : List.of();
    if (!peerIds.isEmpty()) {
      network.send(
          peerIds.get(Math.floorMod(peerPollCount++, peerIds.size())),
          ControlMessage.PROTOCOL,
          new Fetch(epoch.number(), map.version(), order.term()));
    }
  }

  /** A control leader that was restored from a backup may not know this node. */
  private void pollNextControlNode() {
    List<NodeInfo> controlNodes =
        map.nodes().stream().filter(peer -> peer.role() == NodeInfo.Role.CONTROL).toList();
    if (hasControlLeader() && !controlNodes.isEmpty()) {
      network.send(
          controlNodes.get(Math.floorMod(controlPollCount++, controlNodes.size())).id(),
          ControlMessage.PROTOCOL,
          new ControlMessage.OrderQuery(epoch.number(), order.term()));
    }
  }

  private void onDrainQuery(int deciderId, EpochUpdate seal) {
    acceptEpoch(resolveEpoch(seal));
    if (epoch.number() == seal.epoch().number() && self.site() != epoch.primarySite()) {
      drainReporter.startReports(deciderId, epoch.number());
    }
  }

  private void onFetch(int senderId, Fetch fetch) {
    if (senderId == controlLeaderId) {
      network.send(senderId, ControlMessage.PROTOCOL, new Committed(null, map));
      return;
    }
    ShardMap laterMap = fetch.epoch() == 0 && fetch.mapVersion() < map.version() ? map : null;
    if (fetch.epoch() > 0 || isStoreNode(senderId, self.site())) {
      if (epoch.number() > fetch.epoch()) {
        network.send(
            senderId,
            ControlMessage.PROTOCOL,
            new Committed(published.findUpdate(fetch.epoch()), laterMap));
      }
    } else if (!node.getLeaderStatuses().isEmpty()) {
      // Only a leader knows whether its site has become the primary. Another node would return the
      // epoch that it got from the sender's site.
      Epoch stored = node.findNewestLeaderEpoch();
      Epoch newest = stored.number() > epoch.number() ? stored : epoch;
      network.send(
          senderId, ControlMessage.PROTOCOL, new Committed(EpochUpdate.of(newest), laterMap));
    }
  }

  private void onCommittedEpoch(int senderId, @Nullable Epoch committed) {
    // The first epoch lets the node serve. A control node that does not lead may have restarted
    // too, and know no more than its checkpoint.
    if (committed != null
        && (epoch.number() > 0
            || senderId == controlLeaderId
            || isStoreNode(senderId, self.site())
            || isStoreNode(senderId, self.site().getOther()))) {
      otherSiteEmpty |= committed.number() == 0;
      acceptEpoch(committed);
    }
  }

  private boolean isStoreNode(int nodeId, Site site) {
    return map.getNodeIds(NodeInfo.Role.STORE, site).contains(nodeId);
  }

  private void acceptOrder(int senderId, Order received) {
    boolean sameTerm = received.term() == order.term();
    if (received.term() < order.term() || (sameTerm && received.sequence() < order.sequence())) {
      return;
    }
    if (received.work().epoch() > epoch.number()
        || (received.epoch() != null && received.epoch().epoch().number() > epoch.number())) {
      // The leader omitted the epoch or its tables, which this node may have had before a restart.
      fetchEpoch();
      return;
    }
    Order previous = order;
    order = received;
    controlLeaderId = senderId;
    if (!sameTerm) {
      heartbeatDue = true;
      answeredRefreshId = 0;
    }
    if (received.refreshId() != (sameTerm ? previous.refreshId() : 0)) {
      answeredRefreshId = Math.max(answeredRefreshId, received.refreshId());
      sendHeartbeat();
    }
    if (!received.work().equals(previous.work())) {
      node.onWork(received.work());
    }
    // A leader reports when the seal commits. An earlier acknowledgement would queue ahead of the
    // drain acknowledgements at the control leader.
    boolean newSeal = epoch.sealed() && received.sequence() != previous.sequence();
    if (heartbeatDue || !newSeal) {
      reportNow();
    }
  }

  private @Nullable Epoch resolveEpoch(@Nullable EpochUpdate update) {
    return update == null ? null : update.applyTo(epoch);
  }

  private void acceptEpoch(@Nullable Epoch received) {
    if (received != null && received.number() > epoch.number()) {
      epoch = received;
      drainReporter.stopReports();
      published = published.advanceTo(received);
      node.onEpoch(received);
      if (received.sealed()) {
        scheduleSealRetry(received.number(), computeFirstSealRetryDelay());
      }
    }
  }

  private void acceptDelta(int senderId, MapDelta delta) {
    if (delta.baseVersion() == map.version()) {
      Fetch wholeMap = new Fetch(epoch.number(), 0, order.term());
      delta
          .applyTo(map)
          .ifPresentOrElse(
              this::acceptMap, () -> network.send(senderId, ControlMessage.PROTOCOL, wholeMap));
    }
  }

  private void acceptMap(@Nullable ShardMap received) {
    if (received != null && received.version() > map.version()) {
      map = received;
      network.updateNodes(received.nodes());
      node.onShardMap(received);
    }
  }

  private Duration computeFirstSealRetryDelay() {
    return Duration.ofNanos(
        Math.clamp(
            map.nodes().size() * SEAL_RETRY_DELAY_PER_NODE.toNanos(),
            SEAL_RETRY_DELAY_MIN.toNanos(),
            SEAL_RETRY_DELAY_MAX.toNanos()));
  }

  /**
   * The delay doubles, because the retries of many nodes would slow a busy control leader further.
   */
  private void scheduleSealRetry(long sealNumber, Duration delay) {
    loop.schedule(
        delay,
        () -> {
          if (epoch.number() == sealNumber) {
            retrySealMessages();
            scheduleSealRetry(
                sealNumber,
                Collections.max(
                    List.of(
                        delay,
                        Collections.min(List.of(delay.multipliedBy(2), HEARTBEAT_INTERVAL)))));
          }
        });
  }

  private void retrySealMessages() {
    if (node.getLeaderStatuses().isEmpty()) {
      return;
    }
    if (self.site() != epoch.primarySite()) {
      reports.clearReportedProgress();
      drainReporter.repeatReport();
      reportNow();
    }
    fetchEpoch();
  }

  private void sendHeartbeat() {
    heartbeatDue = true;
    if (!hasControlLeader()) {
      fetchEpoch();
    }
    reportNow();
  }

  private void sendReport() {
    reportQueued = false;
    if (node.isDiskHung() && node.getLeaderStatuses().isEmpty()) {
      // The orchestrator shows a silent node as down, and in time rebuilds its replicas elsewhere.
      return;
    }
    List<GroupStatus> groups = node.getGroupStatuses();
    List<ShardReport> shards = reports.collectShardReports(groups, heartbeatDue);
    Heartbeat heartbeat = heartbeatDue ? reports.createHeartbeat(groups, map) : null;
    heartbeatDue = false;
    network.send(
        controlLeaderId,
        ControlMessage.PROTOCOL,
        new Report(
            order.term(),
            order.sequence(),
            answeredRefreshId,
            epoch.number(),
            EpochIdentity.of(node.findNewestLeaderEpoch()),
            ++reportSequence,
            shards,
            heartbeat));
  }
}
