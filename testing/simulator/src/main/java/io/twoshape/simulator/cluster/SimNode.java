package io.twoshape.simulator.cluster;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.runtime.Network;
import io.twoshape.orchestrator.ControlNode;
import io.twoshape.protocol.ShardMap;
import io.twoshape.raft.GroupStatus;
import io.twoshape.raft.MultiRaft;
import io.twoshape.raft.RaftHost;
import io.twoshape.rpc.relay.RelayingNetwork;
import io.twoshape.simruntime.SimBootMemory;
import io.twoshape.simruntime.SimDisk;
import io.twoshape.simruntime.SimProcess;
import io.twoshape.simulator.storage.SimStores;
import io.twoshape.store.ShardReplica;
import io.twoshape.store.StoreNode;
import io.twoshape.store.shard.ShardContext;
import io.twoshape.storedriver.StoreDriver;
import io.twoshape.storedriver.placement.Placement;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One machine: its disk, and the production node that its current or last process runs. */
public final class SimNode {
  private final SimCluster cluster;
  private final NodeInfo info;
  private final ShardMap initialMap;
  private SimDisk disk;
  private SimBootMemory bootMemory = new SimBootMemory();
  private SimProcess process;
  private SimStores stores;
  private boolean bootstrapMarker;
  private boolean trustDiskMarker;
  private boolean refusingDrops;
  private boolean observed = true;
  private @Nullable StoreNode store;
  private @Nullable RaftHost raft;
  private @Nullable ControlNode control;

  SimNode(SimCluster cluster, NodeInfo info, ShardMap initialMap) {
    this.cluster = cluster;
    this.info = info;
    this.initialMap = initialMap;
    disk = cluster.getWorld().createDisk();
    // The replicas of a shard then purge in different ways, and must still have identical rows.
    refusingDrops = info.id() % 3 == 0;
    bootstrapMarker = isBootstrapNode();
    startProcess();
  }

  void restart(boolean reboots) {
    if (reboots) {
      bootMemory = new SimBootMemory();
    }
    startProcess();
  }

  private void startProcess() {
    trace(() -> "starts: " + info.role() + " at site " + info.site());
    process = cluster.getWorld().startNode(info.id(), info.site());
    process.setOnDiskFailure(() -> cluster.onDiskFailure(this));
    stores = new SimStores(disk.getDirectory("rows"), process.getLoop());
    stores.setRefusingDrops(refusingDrops);
    store = null;
    control = null;
    for (EventLoop.Pool pool : EventLoop.Pool.values()) {
      process.getLoop().setOffloadLatency(pool, cluster.getSettings().offloadLatencyMax());
    }
    process.getLoop().execute(() -> openNode(bootstrapMarker));
  }

  private void openNode(boolean bootstrap) {
    ClusterSettings settings = cluster.getSettings();
    EventLoop loop = process.getLoop();
    Network network = new RelayingNetwork(info.id(), loop, process.getNetwork());
    MultiRaft host =
        MultiRaft.open(
            info.id(),
            settings.raft().withTrustDisk(trustDiskMarker),
            loop,
            network,
            disk.getDirectory("log"),
            bootMemory);
    trustDiskMarker = false;
    if (isBootstrapNode()) {
      host.guardBootstrap(
          initialMap.nodes().stream().map(NodeInfo::id).toList(), () -> bootstrapMarker = false);
      host.startBootstrap();
    }
    raft = new ObservedRaftHost(host, this, List.of(new NodeObservers(cluster.getObservers())));
    if (info.role() == NodeInfo.Role.STORE) {
      store =
          new StoreNode(
              new StoreNode.Config(info, initialMap, bootstrap, settings.store()),
              loop,
              network,
              disk.getDirectory("state"),
              raft,
              stores);
    } else {
      StoreDriver driver =
          StoreDriver.create(
              loop,
              network,
              new StoreDriver.Settings(
                  settings.control().cutoverLagMax(), settings.control().deadNodeTimeout()));
      control =
          new ControlNode(
              new ControlNode.BootstrapConfig(
                  Placement.createMembership(initialMap), cluster.getTables(), bootstrap),
              settings.control(),
              loop,
              disk.getDirectory("state"),
              raft,
              network,
              driver);
    }
  }

  /** As {@code node trust-disk}, for the next start. */
  public void trustDisk() {
    trustDiskMarker = true;
  }

  /** Lets this process and later ones purge by deleting column-group files. */
  public void allowDrops() {
    refusingDrops = false;
    stores.setRefusingDrops(false);
  }

  /** Stops the process without closing its connections, and loses or tears unsynced data. */
  public void losePower() {
    process.crashSilently();
    disk.losePower();
    bootMemory = new SimBootMemory();
  }

  /** Kills the process. The next one starts on {@code replacement}. */
  public void replaceDisk(SimDisk replacement) {
    process.crash();
    disk = replacement;
  }

  /** Kills the process. The next one starts on the directory that the cluster was created with. */
  public void reprovision() {
    replaceDisk(cluster.getWorld().createDisk());
    bootstrapMarker = isBootstrapNode();
  }

  /** Keeps all offloaded work of the current process from starting. */
  public void hangDisk() {
    List.of(EventLoop.Pool.values()).forEach(process.getLoop()::holdPool);
  }

  public void resumeDisk() {
    List.of(EventLoop.Pool.values()).forEach(process.getLoop()::releasePool);
  }

  /** The invariants disregard a node that is not observed, such as one of a deposed site. */
  public void setObserved(boolean observed) {
    this.observed = observed;
  }

  public boolean isObserved() {
    return observed;
  }

  public boolean isBootstrapNode() {
    return initialMap.version() > 0;
  }

  public void trace(Supplier<String> action) {
    cluster.getWorld().trace(() -> this + " " + action.get());
  }

  public int getId() {
    return info.id();
  }

  public NodeInfo getInfo() {
    return info;
  }

  public SimProcess getProcess() {
    return process;
  }

  public SimDisk getDisk() {
    return disk;
  }

  public SimStores getStores() {
    return stores;
  }

  public @Nullable StoreNode findStore() {
    return process.isAlive() ? store : null;
  }

  public RaftHost getRaftHost() {
    return Objects.requireNonNull(raft);
  }

  public @Nullable ControlNode findControl() {
    return process.isAlive() ? control : null;
  }

  /** Returns the running replica of {@code shard}, or null. */
  public @Nullable ShardContext findReplica(int shard) {
    if (store != null && process.isAlive()) {
      for (ShardReplica replica : store.getReplicas()) {
        if (replica.getContext().index() == shard) {
          return replica.getContext();
        }
      }
    }
    return null;
  }

  /** Returns the status of the running replica of {@code group}, or null. */
  public @Nullable GroupStatus findStatus(Group group) {
    if (group.equals(Group.CONTROL)) {
      ControlNode running = findControl();
      return running == null ? null : running.getGroupStatus();
    }
    if (!group.isShard()) {
      ControlNode running = group.site() == info.site() ? findControl() : null;
      return running == null ? null : running.findDeciderStatus();
    }
    ShardContext replica = group.site() == info.site() ? findReplica(group.id()) : null;
    return replica == null ? null : replica.group().getStatus();
  }

  @Override
  public String toString() {
    return "node-" + info.id();
  }
}
