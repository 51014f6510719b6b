package io.twoshape.simulator.cluster;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.schema.Table;
import io.twoshape.protocol.ShardMap;
import io.twoshape.raft.GroupStatus;
import io.twoshape.simruntime.SimDisk;
import io.twoshape.simruntime.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The control and store nodes of both sites. */
public final class SimCluster {
  private static final Duration LOCAL_ROUND_TRIP = Duration.ofNanos(400_000);

  private final SimWorld world;
  private final ClusterSettings settings;
  private final List<Table> tables;
  private final List<NodeInfo> nodeInfos = new ArrayList<>();
  private final List<SimNode> nodes = new ArrayList<>();
  private final List<ReplicaObserver> observers = new ArrayList<>();
  private Consumer<SimNode> diskFailureListener = _ -> {};

  public SimCluster(SimWorld world, ClusterSettings settings, List<Table> tables) {
    this.world = world;
    this.settings = settings;
    this.tables = tables;
    setSiteRoundTrip(settings.siteRoundTrip());
    for (Site site : Site.values()) {
      for (int i = 0; i < settings.controlNodesPerSite() + settings.storeNodesPerSite(); i++) {
        allocateNode(
            i < settings.controlNodesPerSite() ? NodeInfo.Role.CONTROL : NodeInfo.Role.STORE, site);
      }
    }
    ShardMap map =
        ShardMap.createInitial(nodeInfos, settings.shardCount(), settings.replicationFactor());
    nodeInfos.forEach(info -> nodes.add(new SimNode(this, info, map)));
  }

  public void setSiteRoundTrip(Duration roundTrip) {
    world.getNetwork().setRoundTrips(LOCAL_ROUND_TRIP, roundTrip);
  }

  /** Starts a machine that joins once the operator adds it. */
  public SimNode startNewNode(NodeInfo.Role role, Site site) {
    NodeInfo info = allocateNode(role, site);
    nodes.add(
        new SimNode(this, info, new ShardMap(0, List.copyOf(nodeInfos), List.of(), List.of())));
    return nodes.getLast();
  }

  /** Reboots {@code node} and starts a new process, unless it is running or retired. */
  public void restartNode(SimNode node) {
    restartNode(node, true);
  }

  /** As {@link #restartNode(SimNode)}. Without a reboot, the node keeps its boot record. */
  public void restartNode(SimNode node, boolean reboots) {
    if (!node.getProcess().isAlive() && nodes.contains(node)) {
      node.restart(reboots);
    }
  }

  public Map<SimNode, SimDisk> copyDisks(List<SimNode> nodes) {
    Map<SimNode, SimDisk> disks = new LinkedHashMap<>();
    nodes.forEach(node -> disks.put(node, node.getDisk().copy()));
    return disks;
  }

  /** Restarts each node on its disk. */
  public void restoreDisks(Map<SimNode, SimDisk> disks) {
    disks.forEach(SimNode::replaceDisk);
    disks.keySet().forEach(this::restartNode);
  }

  /** Switches a machine off permanently. */
  public void retireNode(SimNode node) {
    nodes.remove(node);
    node.losePower();
  }

  private NodeInfo allocateNode(NodeInfo.Role role, Site site) {
    int id = nodeInfos.size() + 1;
    int siteSize = settings.controlNodesPerSite() + settings.storeNodesPerSite();
    boolean sharesHost = settings.sitesShareHosts() && id > siteSize && id <= 2 * siteSize;
    nodeInfos.add(
        sharesHost
            ? new NodeInfo(id, role, site, "node-" + (id - siteSize), 7001, 8001)
            : new NodeInfo(id, role, site, "node-" + id, 7000, 8000));
    return nodeInfos.getLast();
  }

  public SimWorld getWorld() {
    return world;
  }

  public ClusterSettings getSettings() {
    return settings;
  }

  /** Returns the machines that are not retired, running or not. */
  public List<SimNode> getNodes() {
    return Collections.unmodifiableList(nodes);
  }

  public List<SimNode> getNodes(NodeInfo.Role role) {
    return nodes.stream().filter(node -> node.getInfo().role() == role).toList();
  }

  public List<SimNode> getNodes(Site site) {
    return nodes.stream().filter(node -> node.getInfo().site() == site).toList();
  }

  public List<SimNode> getNodes(NodeInfo.Role role, Site site) {
    return getNodes(role).stream().filter(node -> node.getInfo().site() == site).toList();
  }

  /** Returns the groups of which {@code node} can hold a replica. */
  public List<Group> listGroups(SimNode node) {
    return node.getInfo().role() == NodeInfo.Role.CONTROL
        ? List.of(Group.CONTROL)
        : IntStream.range(0, settings.shardCount())
            .mapToObj(shard -> new Group(node.getInfo().site(), shard))
            .toList();
  }

  /** Returns the node that claims to lead {@code group} in the highest term, or null. */
  public @Nullable SimNode findLeader(Group group) {
    SimNode leader = null;
    long leaderTerm = 0;
    for (SimNode node : nodes) {
      GroupStatus status = node.findStatus(group);
      if (status != null && status.leaderId() == node.getId() && status.term() > leaderTerm) {
        leader = node;
        leaderTerm = status.term();
      }
    }
    return leader;
  }

  /** Traces the status of every replica and the files of every machine. */
  public void traceState() {
    for (SimNode node : nodes) {
      listGroups(node)
          .forEach(group -> node.trace(() -> "has " + group + ": " + node.findStatus(group)));
      node.trace(() -> "has files " + node.getDisk().listFiles());
    }
  }

  public void addObserver(ReplicaObserver observer) {
    observers.add(observer);
  }

  /** Sets what runs after a disk error has stopped a node. */
  public void setDiskFailureListener(Consumer<SimNode> listener) {
    diskFailureListener = listener;
  }

  void onDiskFailure(SimNode node) {
    diskFailureListener.accept(node);
  }

  List<ReplicaObserver> getObservers() {
    return observers;
  }

  List<Table> getTables() {
    return tables;
  }
}
