package io.twoshape.raft.consensus;

import io.twoshape.core.runtime.BootMemory;
import io.twoshape.core.runtime.Disk;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.runtime.Network;
import io.twoshape.raft.CatchUpLimiter;
import io.twoshape.raft.FileTransfer;
import io.twoshape.raft.NodeCondition;
import io.twoshape.raft.RaftSettings;
import io.twoshape.raft.consensus.RaftMessage.RecoveryReply;
import io.twoshape.raft.log.BootRecord;
import io.twoshape.raft.log.GroupLog;
import io.twoshape.raft.log.HardStateStore;
import io.twoshape.raft.log.LogPosition;
import io.twoshape.raft.log.LogSummary;
import io.twoshape.raft.log.NodeLog;
import io.twoshape.raft.log.PacedTask;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.function.BooleanSupplier;

/** What a node's replicas share, and the flush that batches their messages. */
public final class NodeContext {
  private static final int OUTBOUND_SNAPSHOTS_MAX = 4;

  final int nodeId;
  final int backlogBytesMax;
  final Timing timing;
  final PeerStalls stalls;
  final PeerRoundTrips roundTrips;
  final ResponsivenessMonitor responsiveness;
  final EventLoop loop;
  final FileTransfer fileTransfer;
  final Outbox outbox;
  final BootRecord bootRecord;
  final LineageAnnouncer lineage;
  private final NodeLog log;
  private final CatchUpLimiter catchUpLimiter;
  private final PacedTask flushTask;
  private final Queue<Runnable> tasksBeforeFlush = new ArrayDeque<>();
  private long heartbeatNanos;
  private long syncWaitTicks;
  private boolean stateDiskHung;
  private long requestBacklogNanos;
  private BooleanSupplier electionsAllowed = () -> true;
  private boolean flushing;
  private int outboundSnapshotCount;

  public NodeContext(
      int nodeId,
      RaftSettings settings,
      EventLoop loop,
      Network network,
      Disk disk,
      BootMemory memory,
      FileTransfer fileTransfer) {
    this.nodeId = nodeId;
    this.loop = loop;
    this.fileTransfer = fileTransfer;
    timing = Timing.fromSettings(settings);
    stalls = new PeerStalls(timing);
    roundTrips = new PeerRoundTrips(timing);
    responsiveness = new ResponsivenessMonitor(loop, timing);
    backlogBytesMax = settings.backlogBytesMax();
    heartbeatNanos = loop.nanoTime();
    FlushPacer pacer = new FlushPacer();
    log = new NodeLog(settings, loop, disk, memory);
    bootRecord = log.getBootRecord();
    outbox = new Outbox(loop, network, pacer, responsiveness, bootRecord, this::requestFlush);
    lineage = new LineageAnnouncer(nodeId, network, bootRecord, timing);
    catchUpLimiter = new CatchUpLimiter(loop::nanoTime);
    flushTask = new PacedTask(loop, pacer::getIntervalNanos, this::flush);
  }

  public CatchUpLimiter getCatchUpLimiter() {
    return catchUpLimiter;
  }

  public NodeLog getLog() {
    return log;
  }

  public void onFrameReceived(int peerId, RaftMessage.Frame frame) {
    bootRecord.observePeerLineage(peerId, frame.lineageId(), frame.lineageConfirmed());
    if (frame.messages().isEmpty()) {
      // The rare frames of a LineageAnnouncer say nothing about stalls or round trips.
      return;
    }
    stalls.onFrameReceived(peerId);
    if (frame.echoNanos() != 0) {
      roundTrips.addSample(peerId, loop.nanoTime() - frame.echoNanos());
    }
    responsiveness.onFrameReceived(peerId, frame);
    outbox.onFrameReceived(peerId, frame);
  }

  /**
   * Counts a tick, and returns whether heartbeats are due. They follow elapsed time, because the
   * ticks of a busy loop are late while its followers' ticks are not.
   */
  public boolean startTick() {
    stalls.onTick();
    lineage.onTick();
    responsiveness.onTick(stateDiskHung, requestBacklogNanos);
    if (syncWaitTicks++ == 0) {
      log.runWhenDurable(() -> syncWaitTicks = 0);
    }
    if (loop.nanoTime() - heartbeatNanos < timing.getHeartbeatGapNanosMin()) {
      return false;
    }
    heartbeatNanos = loop.nanoTime();
    return true;
  }

  /** Returns whether the log has waited for an fsync for over an election timeout. */
  public boolean isSyncStalled() {
    return syncWaitTicks > timing.electionTicks();
  }

  public boolean isDiskHung() {
    return stateDiskHung || syncWaitTicks > timing.getHungDiskTicks();
  }

  public void setStateDiskHung(boolean hung) {
    stateDiskHung = hung;
  }

  public void setRequestBacklogNanos(long backlogNanos) {
    requestBacklogNanos = backlogNanos;
  }

  public NodeCondition getCondition() {
    return responsiveness.getCondition();
  }

  /** No replica campaigns while {@code condition} is false. */
  public void setElectionCondition(BooleanSupplier condition) {
    electionsAllowed = condition;
  }

  boolean allowsElections() {
    return electionsAllowed.getAsBoolean();
  }

  /** Answers for a group that is not open: a wiped node may be a voter without knowing it. */
  public void answerWithoutReplica(int senderId, RaftMessage.RecoveryQuery query) {
    Optional<HardStateStore> state = log.findGroupLog(query.groupId()).map(GroupLog::getHardState);
    if (state.map(HardStateStore::isDeleted).orElse(true)) {
      send(
          senderId,
          new RecoveryReply(
              query.groupId(),
              query.pollId(),
              RecoveryReply.NO_REPLICA,
              state.map(HardStateStore::getTerm).orElse(0L),
              state.map(HardStateStore::getRemoval).orElse(LogSummary.EMPTY),
              LogPosition.EMPTY,
              bootRecord.getPeerLineageId(senderId)));
    }
  }

  void send(int peerId, RaftMessage message) {
    outbox.send(peerId, message);
  }

  void runBeforeFlush(Runnable task) {
    tasksBeforeFlush.add(task);
    flushTask.requestRun();
  }

  boolean tryAcquireSnapshotPermit() {
    if (outboundSnapshotCount == OUTBOUND_SNAPSHOTS_MAX) {
      return false;
    }
    outboundSnapshotCount++;
    return true;
  }

  void releaseSnapshotPermit() {
    outboundSnapshotCount--;
  }

  private void requestFlush() {
    if (!flushing) {
      flushTask.requestRun();
    }
  }

  private void flush() {
    flushing = true;
    for (int remaining = tasksBeforeFlush.size(); remaining > 0; remaining--) {
      tasksBeforeFlush.remove().run();
    }
    flushing = false;
    outbox.flush();
  }
}
