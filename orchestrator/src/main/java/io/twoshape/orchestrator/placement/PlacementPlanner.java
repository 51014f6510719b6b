package io.twoshape.orchestrator.placement;

import io.twoshape.core.cluster.ClusterMap;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.NodeDriver;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.orchestrator.log.ControlState;
import io.twoshape.orchestrator.log.Topology;
import io.twoshape.raft.RaftGroup;
import java.time.Duration;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** Derives the next cluster map from node health. Store nodes carry out the moves. */
public final class PlacementPlanner {
  private final ControlState state;
  private final NodeDriver nodes;
  private final RaftGroup controlGroup;
  private final EventLoop loop;
  private final Duration deadNodeTimeout;
  private final ShardWeights shardWeights;
  private final Map<Site, Long> reachableSinceNanos = new EnumMap<>(Site.class);
  private final Set<Site> balancingSites = EnumSet.noneOf(Site.class);

  public PlacementPlanner(
      ControlState state,
      NodeDriver nodes,
      RaftGroup controlGroup,
      EventLoop loop,
      Duration deadNodeTimeout) {
    this.state = state;
    this.nodes = nodes;
    this.controlGroup = controlGroup;
    this.loop = loop;
    this.deadNodeTimeout = deadNodeTimeout;
    shardWeights = new ShardWeights(state, nodes);
  }

  /** Returns the topology after one round of repair, drain and balance, if it differs. */
  public Optional<Topology> planTopology() {
    Topology topology = state.getTopology();
    ClusterMap map = topology.map().replaceNodes(nodes::applyConfiguredAddress);
    List<Integer> departedIds =
        topology.drainingNodeIds().stream()
            .filter(id -> topology.removedNodeIds().contains(id) && countRemainingReplicas(id) == 0)
            .toList();
    // The standby uses the primary's weights, so it is balanced before a cutover.
    Map<Integer, Integer> weights = shardWeights.computeWeights(loop.nanoTime());
    List<List<Integer>> replicasA = planSite(Site.A, weights);
    List<List<Integer>> replicasB = planSite(Site.B, weights);
    if (departedIds.isEmpty()
        && map.equals(topology.map())
        && weights.equals(topology.shardWeights())
        && replicasA.equals(map.replicasA())
        && replicasB.equals(map.replicasB())) {
      return Optional.empty();
    }
    List<NodeInfo> remaining =
        map.nodes().stream().filter(node -> !departedIds.contains(node.id())).toList();
    return Optional.of(
        new Topology(
            new ClusterMap(map.version() + 1, remaining, replicasA, replicasB),
            topology.drainingNodeIds().stream().filter(id -> !departedIds.contains(id)).toList(),
            topology.removedNodeIds(),
            weights));
  }

  /** Describes for the history how {@code next} differs from the current map. */
  public String describeChange(ClusterMap next) {
    ClusterMap map = state.getMap();
    if (!Set.copyOf(map.nodes()).containsAll(next.nodes())) {
      return "change the addresses of nodes";
    }
    List<Integer> removedIds =
        map.nodes().stream()
            .filter(node -> !next.nodes().contains(node))
            .map(NodeInfo::id)
            .toList();
    if (!removedIds.isEmpty()) {
      return "remove nodes " + removedIds;
    }
    Set<Integer> evacuatedIds = new TreeSet<>();
    for (Site site : Site.values()) {
      for (int shard = 0; shard < map.getShardCount(); shard++) {
        List<Integer> kept = next.getReplicas(site, shard);
        map.getReplicas(site, shard).stream()
            .filter(id -> !kept.contains(id))
            .forEach(evacuatedIds::add);
      }
    }
    evacuatedIds.removeIf(
        id -> nodes.isLive(id) && !state.getTopology().drainingNodeIds().contains(id));
    return evacuatedIds.isEmpty()
        ? "balance replicas and leaders"
        : "rebuild the replicas of nodes " + evacuatedIds + " elsewhere";
  }

  /** Returns how many groups may still include the node. A shard without a report counts. */
  public long countRemainingReplicas(int nodeId) {
    NodeInfo node = state.getTopology().findNode(nodeId).orElse(null);
    if (node == null) {
      return 0;
    }
    if (node.role() == NodeInfo.Role.CONTROL) {
      return controlGroup.getStatus().membership().contains(nodeId) ? 1 : 0;
    }
    return IntStream.range(0, state.getMap().getShardCount())
        .filter(
            shard -> {
              NodeDriver.ReplicaSet reported = nodes.getReplicaSet(node.site(), shard);
              return reported == null
                  || reported.contains(nodeId)
                  || state.getMap().getReplicas(node.site(), shard).contains(nodeId);
            })
        .count();
  }

  private List<List<Integer>> planSite(Site site, Map<Integer, Integer> weights) {
    Topology topology = state.getTopology();
    List<Integer> servingIds = topology.getServingNodeIds(NodeInfo.Role.STORE, site);
    List<Integer> liveIds = servingIds.stream().filter(nodes::isLive).toList();
    PlacementPass pass = new PlacementPass(topology.map(), site, nodes, liveIds);
    if (2 * liveIds.size() <= servingIds.size()) {
      // Silence from half a site means a cut link or an outage, and does not count against any
      // node.
      reachableSinceNanos.remove(site);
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
    pass.evacuateNodes(deadIds, topology.drainingNodeIds());
    if (balancingSites.contains(site)) {
      pass.balanceReplicas();
    }
    if (!pass.hasIncomingReplicas()) {
      balancingSites.remove(site);
    }
    pass.balanceLeaders(weights);
    return pass.getPlacement();
  }
}
