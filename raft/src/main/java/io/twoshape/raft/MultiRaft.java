package io.twoshape.raft;

import io.twoshape.core.driver.DiskStatus;
import io.twoshape.core.runtime.BootMemory;
import io.twoshape.core.runtime.Disk;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.runtime.Network;
import io.twoshape.core.runtime.Peer;
import io.twoshape.raft.consensus.FetchMessage;
import io.twoshape.raft.consensus.LogFetcher;
import io.twoshape.raft.consensus.NodeContext;
import io.twoshape.raft.consensus.RaftMessage;
import io.twoshape.raft.consensus.RemovalChecks;
import io.twoshape.raft.consensus.Replica;
import io.twoshape.raft.consensus.SnapshotHeader;
import io.twoshape.raft.consensus.Timing;
import io.twoshape.raft.log.GroupLog;
import io.twoshape.raft.transfer.WindowedFileTransfer;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs a node's replicas on one event loop, one write-ahead log and one timer. */
public final class MultiRaft implements RaftHost {
  /** Every leader of an empty node's groups offers a snapshot at once. A refused one retries. */
  private static final int INBOUND_SNAPSHOTS_MAX = 4;

  private static final Duration DISK_PROBE_DELAY = Duration.ofMillis(200);

  private final int nodeId;
  private final EventLoop loop;
  private final Network network;
  private final RaftSettings settings;
  private final FileTransfer fileTransfer;
  private final NodeContext node;
  private final RemovalChecks removalChecks;
  private final LogFetcher logFetcher;
  private final Map<Integer, Replica> replicas = new LinkedHashMap<>();
  private final Set<Integer> deletedGroupIds = new HashSet<>();
  private Consumer<Runnable> bootstrapScheduler = Runnable::run;
  private Runnable bootstrapStarter = () -> {};
  private long uncommittedBytes;
  private boolean diskProbeScheduled;

  private MultiRaft(
      int nodeId,
      RaftSettings settings,
      EventLoop loop,
      Network network,
      Disk disk,
      BootMemory memory) {
    this.nodeId = nodeId;
    this.loop = loop;
    this.network = network;
    this.settings = settings;
    fileTransfer = new WindowedFileTransfer(loop, network, this::checkDisk);
    node = new NodeContext(nodeId, settings, loop, network, disk, memory, fileTransfer);
    removalChecks = new RemovalChecks(node);
    logFetcher = new LogFetcher(node, network, replicas.values());
  }

  /** Opens a host that keeps no boot record, and so recovers fully at every start. */
  public static MultiRaft open(
      int nodeId, RaftSettings settings, EventLoop loop, Network network, Disk disk) {
    return open(nodeId, settings, loop, network, disk, BootMemory.NONE);
  }

  /** Replays the log on {@code disk}, which blocks, and starts serving. Call it on the loop. */
  public static MultiRaft open(
      int nodeId,
      RaftSettings settings,
      EventLoop loop,
      Network network,
      Disk disk,
      BootMemory memory) {
    MultiRaft host = new MultiRaft(nodeId, settings, loop, network, disk, memory);
    host.fileTransfer.register(SnapshotHeader.TRANSFER_KIND, host::acceptSnapshot);
    network.register(RaftMessage.Frame.PROTOCOL, host::onFrame);
    network.register(
        FetchMessage.PROTOCOL,
        (sender, message) -> host.logFetcher.onMessage(sender.id(), message));
    // Deferred, because the network may report a refused connection from inside send.
    network.addDisconnectListener(
        peerId -> {
          if (peerId > 0) {
            loop.execute(() -> host.forEachReplica(replica -> replica.onDisconnect(peerId)));
          }
        });
    loop.scheduleRepeating(Timing.fromSettings(settings).tickInterval(), host::onTick);
    return host;
  }

  /**
   * Delays the bootstrap of the groups opened afterwards until all of {@code bootstrapNodeIds} have
   * shown that the cluster is new. Every founder calls it at every start.
   *
   * @param onHistory runs once this node knows of an election, after which it never needs to
   *     bootstrap
   */
  public void guardBootstrap(List<Integer> bootstrapNodeIds, Runnable onHistory) {
    BootstrapGuard guard =
        new BootstrapGuard(nodeId, bootstrapNodeIds, loop, network, node.getLog(), onHistory);
    bootstrapScheduler = guard::runWhenPermitted;
    node.setElectionCondition(guard::allowsElections);
    bootstrapStarter = guard::startReports;
  }

  @Override
  public void startBootstrap() {
    bootstrapStarter.run();
  }

  @Override
  public int getNodeId() {
    return nodeId;
  }

  @Override
  public List<Integer> getStoredGroupIds() {
    return node.getLog().getStoredGroupIds();
  }

  @Override
  public RaftGroup openGroup(
      int groupId, StateMachine stateMachine, @Nullable Membership bootstrap) {
    if (replicas.containsKey(groupId)) {
      throw new IllegalStateException("group " + groupId + " is already open");
    }
    boolean trustDisk = isDiskTrusted() && !deletedGroupIds.contains(groupId);
    Replica replica = new Replica(groupId, node, stateMachine, trustDisk);
    replicas.put(groupId, replica);
    if (bootstrap != null) {
      bootstrapScheduler.accept(() -> replica.bootstrap(0, bootstrap));
    }
    return replica;
  }

  @Override
  public void confirmRemoval(int groupId, List<Integer> nodeIds, Runnable onRemoved) {
    removalChecks.startCheck(groupId, nodeIds, onRemoved);
  }

  @Override
  public void deleteGroup(int groupId, Runnable onDeleted) {
    GroupLog log = node.getLog().getGroupLog(groupId);
    Runnable deleteLog =
        () -> {
          node.getLog().getBootRecord().onGroupDeleted(groupId);
          log.delete();
          log.runWhenDurable(onDeleted);
        };
    deletedGroupIds.add(groupId);
    Replica replica = replicas.remove(groupId);
    if (replica == null) {
      deleteLog.run();
    } else {
      replica.close(deleteLog);
    }
  }

  @Override
  public boolean isOverloaded() {
    return uncommittedBytes > settings.backlogBytesMax() || node.getLog().isBacklogged();
  }

  @Override
  public void eraseLogHistory() {
    node.getLog().eraseHistory();
  }

  @Override
  public void repeatLogErasure() {
    node.getLog().repeatErasure();
  }

  @Override
  public DiskStatus getDiskStatus() {
    return node.getLog().getDiskStatus();
  }

  @Override
  public CatchUpLimiter getCatchUpLimiter() {
    return node.getCatchUpLimiter();
  }

  @Override
  public FileTransfer getFileTransfer() {
    return fileTransfer;
  }

  @Override
  public boolean isDiskTrusted() {
    return settings.trustDisk();
  }

  @Override
  public boolean isRestoreRuledOut() {
    return node.getLog().getBootRecord().isRestoreRuledOut();
  }

  @Override
  public void ruleOutRestore() {
    node.getLog().getBootRecord().ruleOutRestore();
  }

  @Override
  public boolean isDiskHung() {
    return node.isDiskHung();
  }

  @Override
  public void setStateDiskHung(boolean hung) {
    node.setStateDiskHung(hung);
  }

  @Override
  public void setRequestBacklogNanos(long backlogNanos) {
    node.setRequestBacklogNanos(backlogNanos);
  }

  @Override
  public NodeCondition getCondition() {
    return node.getCondition();
  }

  @Override
  public void probeDisk() {
    if (!diskProbeScheduled) {
      diskProbeScheduled = true;
      loop.schedule(
          DISK_PROBE_DELAY,
          () -> {
            diskProbeScheduled = false;
            replicas.keySet().stream()
                .findFirst()
                .ifPresent(
                    groupId -> node.getLog().getGroupLog(groupId).getHardState().rewriteState());
          });
    }
  }

  private boolean checkDisk() {
    probeDisk();
    return !isDiskHung();
  }

  private void onFrame(Peer sender, RaftMessage.Frame frame) {
    node.onFrameReceived(sender.id(), frame);
    for (RaftMessage message : frame.messages()) {
      Replica replica = replicas.get(message.groupId());
      if (message instanceof RaftMessage.RemovalConfirmed confirmation) {
        removalChecks.onConfirmed(confirmation);
      } else if (replica != null) {
        replica.onMessage(sender.id(), message);
      } else if (message instanceof RaftMessage.RecoveryQuery query) {
        node.answerWithoutReplica(sender.id(), query);
      }
    }
  }

  private void onTick() {
    boolean heartbeatDue = node.startTick();
    forEachReplica(replica -> replica.onTick(heartbeatDue));
    uncommittedBytes = replicas.values().stream().mapToLong(Replica::getUncommittedBytes).sum();
    node.getLog().truncateLog(replicas);
    logFetcher.onTick();
  }

  /** Tolerates state machine callbacks that open or delete groups. */
  private void forEachReplica(Consumer<Replica> action) {
    for (Integer groupId : List.copyOf(replicas.keySet())) {
      Replica replica = replicas.get(groupId);
      if (replica != null) {
        action.accept(replica);
      }
    }
  }

  private FileTransfer.@Nullable Acceptance acceptSnapshot(int senderId, byte[] encodedHeader) {
    if (fileTransfer.countInbound(SnapshotHeader.TRANSFER_KIND) >= INBOUND_SNAPSHOTS_MAX) {
      return null;
    }
    SnapshotHeader header = SnapshotHeader.CODEC.decode(encodedHeader);
    Replica replica = replicas.get(header.groupId());
    return replica == null ? null : replica.acceptSnapshot(senderId, header);
  }
}
