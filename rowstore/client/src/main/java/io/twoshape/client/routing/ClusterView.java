package io.twoshape.client.routing;

import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.EpochSummary;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.runtime.Network;
import io.twoshape.protocol.ClientMessage;
import io.twoshape.protocol.ClientMessage.ClusterDescription;
import io.twoshape.protocol.ShardMap;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The newest shard map and epoch that the client knows, and the requests that refresh them. */
final class ClusterView {
  private static final long REFRESH_INTERVAL_NANOS = 250_000_000;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(25);

  /** Longer than a healthy cutover, and shorter than the election or deadline that aborts one. */
  private static final long RECENT_SEAL_NANOS = 300_000_000;

  private record Waiter(long deadlineNanos, Consumer<Optional<ClusterDescription>> onResult) {}

  private final EventLoop loop;
  private final Network network;
  private final List<NodeInfo> seeds;
  private final ReconnectPacer reconnectPacer;
  private final IntObjectMap<NodeChannel> nodes = new IntObjectHashMap<>();
  private final Queue<Waiter> waiters = new ArrayDeque<>();
  private List<NodeInfo> contacts;
  private ShardMap map = new ShardMap(0, List.of(), List.of(), List.of());
  private EpochSummary epoch = Epoch.INITIAL.summarize();

  // Copies of the map's fields, which save each request two cache misses.
  private long mapVersion;
  private int shardCount;

  private boolean sealTimerRunning;
  private long epochObservedNanos;
  private int lastContactId;
  private long nextRefreshNanos;
  private long lastDescriptionNanos;
  private boolean polling;

  ClusterView(EventLoop loop, Network network, List<NodeInfo> seeds) {
    this.loop = loop;
    this.network = network;
    this.seeds = selectStoreNodes(seeds);
    if (this.seeds.isEmpty()) {
      throw new IllegalArgumentException("seeds contains no store node");
    }
    contacts = this.seeds;
    reconnectPacer = new ReconnectPacer(loop.nanoTime());
    nextRefreshNanos = loop.nanoTime();
    network.updateNodes(seeds);
  }

  private static List<NodeInfo> selectStoreNodes(List<NodeInfo> nodes) {
    return nodes.stream().filter(node -> node.role() == NodeInfo.Role.STORE).toList();
  }

  boolean isReady() {
    return shardCount > 0 && epoch.number() > 0;
  }

  ShardMap getMap() {
    return map;
  }

  long getEpochObservedNanos() {
    return epochObservedNanos;
  }

  long getMapVersion() {
    return mapVersion;
  }

  int getShardCount() {
    return shardCount;
  }

  /**
   * Returns whether a cutover has just begun. Its target will almost certainly win the decision, so
   * calls wait there alone, which halves the burst at the opening.
   */
  boolean isSealRecent() {
    return sealTimerRunning && epoch.sealed();
  }

  /** Returns true once per seal, when it has ended or is no longer recent. */
  boolean expireRecentSeal(long nowNanos) {
    boolean expired =
        sealTimerRunning && (!epoch.sealed() || nowNanos - epochObservedNanos >= RECENT_SEAL_NANOS);
    sealTimerRunning &= !expired;
    return expired;
  }

  EpochSummary getEpoch() {
    return epoch;
  }

  @Nullable NodeChannel findNode(int nodeId) {
    return nodes.get(nodeId);
  }

  void observeEpoch(EpochSummary observed) {
    if (observed.number() > epoch.number()) {
      epoch = observed;
      epochObservedNanos = loop.nanoTime();
      sealTimerRunning |= observed.sealed();
    }
  }

  void observeMapVersion(int nodeId, long version) {
    if (version > mapVersion) {
      refreshFrom(nodeId);
    }
  }

  /** Asks a random node of either site, since the known primary site may have been switched off. */
  void refreshFromAnyNode() {
    refreshFrom(contacts.get(loop.getRandom().nextInt(contacts.size())).id());
  }

  void refreshFrom(int nodeId) {
    long now = loop.nanoTime();
    if (now - nextRefreshNanos >= 0) {
      nextRefreshNanos = now + REFRESH_INTERVAL_NANOS;
      lastContactId = nodeId;
      network.send(nodeId, ClientMessage.PROTOCOL, new ClientMessage.DescribeCluster(0));
    }
  }

  /** Delivers the next description that has an epoch, or empty at {@code deadlineNanos}. */
  void awaitDescription(long deadlineNanos, Consumer<Optional<ClusterDescription>> onResult) {
    waiters.add(new Waiter(deadlineNanos, onResult));
    if (waiters.size() == 1) {
      nextRefreshNanos = loop.nanoTime();
      refreshFromAnyNode();
    }
    schedulePoll();
  }

  private void schedulePoll() {
    if (!polling) {
      polling = true;
      loop.schedule(POLL_INTERVAL, this::pollWaiters);
    }
  }

  private void pollWaiters() {
    polling = false;
    long now = loop.nanoTime();
    Predicate<Waiter> isExpired = waiter -> now - waiter.deadlineNanos >= 0;
    List<Waiter> expired = waiters.stream().filter(isExpired).toList();
    waiters.removeIf(isExpired);
    expired.forEach(waiter -> waiter.onResult.accept(Optional.empty()));
    if (!waiters.isEmpty()) {
      refreshFromAnyNode();
      schedulePoll();
    }
  }

  boolean hasDescriptionSince(long sinceNanos) {
    return lastDescriptionNanos - sinceNanos > 0;
  }

  void onDescription(ClusterDescription description) {
    lastDescriptionNanos = loop.nanoTime();
    if (description.map().version() > map.version()) {
      map = description.map();
      mapVersion = map.version();
      shardCount = map.getShardCount();
      network.updateNodes(map.nodes());
      List<NodeInfo> storeNodes = selectStoreNodes(map.nodes());
      storeNodes.forEach(
          node ->
              nodes.putIfAbsent(
                  node.id(), new NodeChannel(node, nodes.size(), reconnectPacer, loop.nanoTime())));
      contacts = Stream.concat(storeNodes.stream(), seeds.stream()).toList();
    }
    observeEpoch(description.epoch().summarize());
    if (isReady() && description.epoch().number() > 0) {
      completeWaiters(Optional.of(description));
    }
  }

  void onDisconnect(int nodeId) {
    if (nodeId == lastContactId) {
      nextRefreshNanos = loop.nanoTime();
    }
  }

  void completeWaiters(Optional<ClusterDescription> result) {
    List<Waiter> completed = List.copyOf(waiters);
    waiters.clear();
    completed.forEach(waiter -> waiter.onResult.accept(result));
  }
}
