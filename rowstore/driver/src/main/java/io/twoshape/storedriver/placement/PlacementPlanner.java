package io.twoshape.storedriver.placement;

import io.twoshape.core.cluster.ClusterMembership;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.ClusterManager;
import io.twoshape.core.driver.DiskStatus;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.protocol.ShardMap;
import io.twoshape.store.control.ReplicaSet;
import io.twoshape.storedriver.NodeDriver;
import java.time.Duration;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Derives the next placement from node health. Store nodes carry out the moves. */
public final class PlacementPlanner implements ClusterManager {
  /** Longer than a restart or a new control leader's wait for the first reports. */
  private static final Duration SILENCE_MIN = Duration.ofSeconds(10);

  private record Installed(ClusterMembership membership, Placement placement, ShardMap map) {}

  private final NodeDriver nodes;
  private final EventLoop loop;
  private final Duration deadNodeTimeout;
  private final Map<Site, Long> reachableSinceNanos = new EnumMap<>(Site.class);
  private final Set<Site> balancingSites = EnumSet.noneOf(Site.class);
  private ShardWeights shardWeights;

  /** Null while a cutover is undecided. */
  private @Nullable Site standbySite;

  private @Nullable Installed installed;

  public PlacementPlanner(NodeDriver nodes, EventLoop loop, Duration deadNodeTimeout) {
    this.nodes = nodes;
    this.loop = loop;
    this.deadNodeTimeout = deadNodeTimeout;
    shardWeights = new ShardWeights(nodes);
  }

  /** Returns the committed map. */
  public ShardMap getMap() {
    return getInstalled().map();
  }

  @Override
  public void installMembership(ClusterMembership membership) {
    boolean changed = installed == null || installed.map().version() != membership.version();
    installed =
        new Installed(
            membership, Placement.decode(membership), Placement.createShardMap(membership));
    if (changed) {
      nodes.publishShardMap(getMap());
    }
  }

  @Override
  public void startTerm() {
    standbySite = null;
    reachableSinceNanos.clear();
    balancingSites.clear();
    shardWeights = new ShardWeights(nodes);
  }

  @Override
  public Optional<ClusterMembership> findLostMembership() {
    Optional<ShardMap> later = nodes.findLaterMap();
    ClusterMembership current = getMembership();
    long versionMax = nodes.findMapVersionMax();
    if (versionMax <= current.version() || (nodes.isMapOutdated() && later.isEmpty())) {
      return Optional.empty();
    }

    // Any other map is of a history that the primary has abandoned, and must only be superseded.
    Predicate<NodeInfo> hasLeft =
        node ->
            current.removedNodeIds().contains(node.id()) && current.findNode(node.id()).isEmpty();
    return Optional.of(
        later
            .filter(map -> map.nodes().stream().noneMatch(hasLeft))
            .filter(nodes::isFollowedByPrimary)
            .map(Placement::createMembership)
            .orElseGet(
                () ->
                    new ClusterMembership(
                        versionMax,
                        current.shardCount(),
                        current.nodes(),
                        List.of(),
                        List.of(),
                        current.placement())));
  }

  @Override
  public boolean isMembershipCurrent() {
    return nodes.findMapVersionMax() > 0 && !nodes.isMapOutdated();
  }

  @Override
  public Optional<PlacementChange> planPlacement(Epoch epoch) {
    if (nodes.isMapOutdated()) {
      return Optional.empty();
    }
    standbySite = epoch.sealed() ? null : epoch.primarySite().getOther();
    Placement current = getInstalled().placement();
    // The standby uses the primary's weights, so it is balanced before a cutover.
    Map<Integer, Integer> weights = shardWeights.computeWeights(current, epoch, loop.nanoTime());
    Placement next = new Placement(planSite(Site.A, weights), planSite(Site.B, weights), weights);
    return next.equals(current)
        ? Optional.empty()
        : Optional.of(new PlacementChange(next.encode(), describeChange(next)));
  }

  /** A shard without a report counts, unless the node is a lost one of the standby. */
  @Override
  public long countRemainingShards(NodeInfo node) {
    return IntStream.range(0, getMap().getShardCount())
        .filter(
            shard -> {
              ReplicaSet reported = nodes.getReplicaSet(node.site(), shard);
              return (reported == null
                      ? node.site() != standbySite || !isSilent(node.id())
                      : reported.contains(node.id()))
                  || getMap().getReplicas(node.site(), shard).contains(node.id());
            })
        .count();
  }

  @Override
  public int getNodeCountMin() {
    return getMap().getReplicas(Site.A, 0).size();
  }

  @Override
  public @Nullable DiskStatus findDiskStatus(int nodeId) {
    return nodes.findDiskStatus(nodeId);
  }

  /** Names the shards of {@code site} that share a host, and the replicas that wait for one. */
  public List<String> listHostProblems(Site site) {
    List<Integer> servingIds = getMembership().getServingNodeIds(NodeInfo.Role.STORE, site);
    List<Integer> liveIds = servingIds.stream().filter(nodes::isLive).toList();
    HostLimit hostLimit = new HostLimit(getMap(), servingIds);
    Set<String> problems = new LinkedHashSet<>();
    for (int shard = 0; shard < getMap().getShardCount(); shard++) {
      List<Integer> replicaIds = getMap().getReplicas(site, shard);
      List<Integer> colocatedIds = hostLimit.listColocatedIds(replicaIds);
      if (!colocatedIds.isEmpty()) {
        problems.add(
            "shard %d at site %s has replicas on nodes %s, which share a host; one moves once the shard is healthy and another host has a live node"
                .formatted(shard, site, colocatedIds));
      }
      for (int sourceId : replicaIds) {
        if (getMembership().drainingNodeIds().contains(sourceId)
            || nodes.getHeartbeatAge(sourceId).compareTo(deadNodeTimeout) >= 0) {
          List<Integer> spareIds = liveIds.stream().filter(id -> !replicaIds.contains(id)).toList();
          if (!spareIds.isEmpty()
              && spareIds.stream()
                  .noneMatch(id -> hostLimit.allowsMove(replicaIds, sourceId, id))) {
            problems.add(
                "replicas of node %d cannot move, because every live host of site %s has their shards already; start its host, add a node on a new host, or remove all nodes of the lost one"
                    .formatted(sourceId, site));
          }
        }
      }
    }
    return List.copyOf(problems);
  }

  private String describeChange(Placement next) {
    Set<Integer> evacuatedIds = new TreeSet<>();
    for (Site site : Site.values()) {
      for (int shard = 0; shard < getMap().getShardCount(); shard++) {
        List<Integer> kept = (site == Site.A ? next.replicasA() : next.replicasB()).get(shard);
        getMap().getReplicas(site, shard).stream()
            .filter(id -> !kept.contains(id))
            .forEach(evacuatedIds::add);
      }
    }
    evacuatedIds.removeIf(
        id -> nodes.isLive(id) && !getMembership().drainingNodeIds().contains(id));
    return evacuatedIds.isEmpty()
        ? "balance replicas and leaders"
        : "rebuild the replicas of nodes " + evacuatedIds + " elsewhere";
  }

  private List<List<Integer>> planSite(Site site, Map<Integer, Integer> weights) {
    List<Integer> servingIds = getMembership().getServingNodeIds(NodeInfo.Role.STORE, site);
    List<Integer> liveIds = servingIds.stream().filter(nodes::isLive).toList();
    PlacementPass pass =
        new PlacementPass(getMap(), site, nodes, liveIds, new HostLimit(getMap(), servingIds));
    if (site == standbySite) {
      pass.replaceStoppedGroups(
          getMap().getNodeIds(NodeInfo.Role.STORE, site).stream().filter(this::isSilent).toList(),
          getMembership().drainingNodeIds());
    }
    if (2 * liveIds.size() <= servingIds.size()) {
      // Missing heartbeats from half a site mean a cut link or an outage, and does not count
      // against any
      // node.
      reachableSinceNanos.remove(site);
      pass.evacuateNodes(List.of(), getMembership().drainingNodeIds());
      return pass.getPlacement();
    }
    long reachableNanos =
        loop.nanoTime() - reachableSinceNanos.computeIfAbsent(site, _ -> loop.nanoTime());
    List<Integer> deadIds =
        reachableNanos < deadNodeTimeout.toNanos()
            ? List.of()
            : servingIds.stream()
                .filter(
                    id ->
                        !nodes.isLive(id)
                            && nodes.getHeartbeatAge(id).compareTo(deadNodeTimeout) >= 0)
                .toList();
    // Balancing starts at a wide spread, and then runs until it has nothing left to move.
    if (pass.isSkewed()) {
      balancingSites.add(site);
    }
    pass.evacuateNodes(deadIds, getMembership().drainingNodeIds());
    pass.separateHosts();
    if (balancingSites.contains(site)) {
      pass.balanceReplicas();
    }
    if (!pass.hasIncomingReplicas()) {
      balancingSites.remove(site);
    }
    pass.balanceLeaders(weights);
    return pass.getPlacement();
  }

  private boolean isSilent(int nodeId) {
    return nodes.getHeartbeatAge(nodeId).compareTo(SILENCE_MIN) >= 0;
  }

  private ClusterMembership getMembership() {
    return getInstalled().membership();
  }

  private Installed getInstalled() {
    return Objects.requireNonNull(installed, "no membership is installed");
  }
}
