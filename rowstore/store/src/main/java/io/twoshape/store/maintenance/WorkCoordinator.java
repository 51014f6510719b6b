package io.twoshape.store.maintenance;

import io.twoshape.core.driver.ShardStatus;
import io.twoshape.core.driver.ShardStatus.Replication;
import io.twoshape.core.driver.WorkOrder;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.runtime.Network;
import io.twoshape.store.pacing.LatencyGovernor;
import io.twoshape.store.replication.StreamSender;
import io.twoshape.store.shard.LeaderLog;
import io.twoshape.store.shard.ShardContext;
import io.twoshape.store.shard.StatusReporter;
import io.twoshape.store.state.RewriteResult;
import io.twoshape.store.state.ShardChange;
import io.twoshape.store.state.ShardState;
import io.twoshape.store.storage.RewriteCounts;
import io.twoshape.store.storage.TableStorage;
import java.util.Collection;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries out the orchestrator's {@link WorkOrder} on a shard's leader: first the rewrite, then the
 * verification.
 */
public final class WorkCoordinator {
  private static final Logger LOG = LoggerFactory.getLogger(WorkCoordinator.class);

  /**
   * The lag allowed on top of the link's round trip, which no pause can shorten. It is half of the
   * 500 ms lag target, so the steps that are already running stay under that.
   */
  private static final long EXCESS_LAG_MILLIS_MAX = 250;

  private final ShardContext shard;
  private final LatencyGovernor governor;
  private final Supplier<WorkOrder> workOrders;
  private final StatusReporter reporter;
  private final ShardState state;
  private final LeaderLog log;
  private final ReplicaWorker worker;
  private final ReplicaPoller poller;
  private @Nullable VerificationRound verification;
  private long lastAppendedPosition;
  private String throttleReason = "";

  public WorkCoordinator(
      ShardContext shard,
      EventLoop loop,
      Network network,
      LatencyGovernor governor,
      Supplier<WorkOrder> workOrders,
      StatusReporter reporter,
      LeaderLog log,
      ReplicaWorker worker) {
    this.shard = shard;
    this.governor = governor;
    this.workOrders = workOrders;
    this.reporter = reporter;
    this.state = shard.state();
    this.log = log;
    this.worker = worker;
    this.poller = new ReplicaPoller(shard, loop, network, governor);
  }

  public void advanceWork(StreamSender stream) {
    WorkOrder order = workOrders.get();
    updateLossFence(order);
    boolean rewriting =
        order.rewriteId() != 0
            && !(state.getRewrite().id() == order.rewriteId() && state.getRewrite().done());
    boolean verifying = findDueVerificationId(order) != 0;
    if (!log.isWritable()
        || order.epoch() != log.getProposedEpoch().number()
        || !(rewriting || verifying)) {
      throttleReason = "";
      verification = null;
      return;
    }
    if (lastAppendedPosition > state.getPosition()
        || order.epoch() != state.getCommittedEpoch().number()) {
      return;
    }
    throttleReason = findThrottleReason(order, stream);
    poller.pollIfDue(throttleReason.isEmpty());
    if (rewriting) {
      advanceRewrite(order);
    } else {
      advanceVerification(order, stream);
    }
  }

  public void onProgress(int senderId, MaintenanceMessage.Progress progress) {
    poller.onProgress(senderId, progress);
    if (verification != null) {
      worker.getCoverage().getRestarts().observeStart(senderId, progress.startId());
    }
  }

  /** Returns whether a verification is progressing, which a change of leader would restart. */
  public boolean isVerifying() {
    return verification != null && throttleReason.isEmpty();
  }

  public ShardStatus.Work getStatus() {
    Collection<TableStorage> tables = state.getStorage().getTables();

    WorkOrder order = workOrders.get();
    RewriteResult rewrite = state.getRewrite().done() ? state.getRewrite() : describeRewrite(false);
    return new ShardStatus.Work(
        state.getRowCount(),
        state.getRowCount(order.tableId()),
        tables.stream().mapToLong(TableStorage::estimateBytes).sum(),
        rewrite.toStatus(),
        describeVerification(order),
        state.getLoss().toStatus(),
        throttleReason.isEmpty() ? describeStarvation() : throttleReason);
  }

  /** Covers the node's work on any shard, since only leaders report. */
  private String describeStarvation() {
    return governor
        .findStarvationCause()
        .map(
            cause ->
                "starved on node %d: %s; 'migrate prioritize speed' accepts the latency"
                    .formatted(shard.getNodeId(), cause))
        .orElse("");
  }

  private void updateLossFence(WorkOrder order) {
    long fenceId = state.getLoss().fenceId();
    // A new leader may hold an older order than the one on which its predecessor set the fence.
    if (order.lossFenceId() != fenceId
        && order.lastId() >= fenceId
        && log.isWritable()
        && order.epoch() == log.getProposedEpoch().number()
        && lastAppendedPosition <= state.getPosition()) {
      append(new ShardChange.SetLossFence(order.lossFenceId()));
    }
  }

  private void advanceRewrite(WorkOrder order) {
    if (state.getRewrite().id() != order.rewriteId()) {
      if (!order.paused()) {
        append(new ShardChange.BeginRewrite(order.rewriteId(), order.tableId()));
      }
      return;
    }
    // The verification after a backfill reports its failed rows. Nothing follows a purge.
    boolean purgeFailed =
        Transitions.isPurging(state.getCommittedEpoch())
            && !state.getStorage().getRewriteCounts().failure().isEmpty();
    // A standby that awaits a copy is waited for too: it keeps its old files until it has the new.
    if (!purgeFailed
        && isRewritten(poller.getLocalReplicas())
        && (!state.getCommittedEpoch().replicating() || isRewritten(shard.getRemoteReplicas()))) {
      LOG.info("the replicas of shard {} have finished the rewrite", shard.index());
      append(new ShardChange.FinishRewrite(describeRewrite(true)));
    }
  }

  private void advanceVerification(WorkOrder order, StreamSender stream) {
    Replication.State streamState = stream.getStatus().state();
    long id = findDueVerificationId(order);
    if (verification != null && verification.isRunning(order.epoch(), id)) {
      verification.concludeIfComplete(worker.getDigest());
    } else if (throttleReason.isEmpty()
        && (streamState == Replication.State.OFF || streamState == Replication.State.STREAMING)) {
      // The standby serves no requests, and has no backfill of its own.
      int inspectorId =
          streamState == Replication.State.OFF ? shard.getNodeId() : stream.getPeerId();
      verification =
          new VerificationRound(
              shard, reporter, log, poller, worker.getCoverage(), order.epoch(), id, inspectorId);
    }
  }

  /** Returns 0 if none is due. An unverified replica repeats the last one, on this shard only. */
  private long findDueVerificationId(WorkOrder order) {
    long lastId = state.getVerification().id();
    if (order.verificationId() != 0 && order.verificationId() != lastId) {
      return order.verificationId();
    }
    return worker.getCoverage().hasUnverifiedReplica() ? lastId : 0;
  }

  private ShardStatus.Verification describeVerification(WorkOrder order) {
    long id = findDueVerificationId(order);
    Digest digest = verification == null ? null : worker.getDigest();
    boolean ordered = id != state.getVerification().id();
    return id != 0 && ((ordered && digest != null) || worker.getCoverage().hasAwaitedReplica())
        ? ShardStatus.Verification.createRunning(id, digest == null ? 0 : digest.rowCount())
        : state.getVerification().toStatus();
  }

  private boolean isRewritten(List<Integer> nodeIds) {
    return poller.collectResponses(
            nodeIds,
            progress -> progress.position() >= state.getRewritePosition() && progress.rewritten())
        != null;
  }

  private String findThrottleReason(WorkOrder order, StreamSender stream) {
    Replication replication = stream.getStatus();
    if (order.paused()) {
      return "paused";
    }
    if (replication.state() != Replication.State.OFF && !replication.peerReachable()) {
      return "replication lag is unknown: the standby does not answer";
    }
    long lagMillisMax = poller.getLinkRoundTripMillis() + EXCESS_LAG_MILLIS_MAX;
    return replication.state() == Replication.State.STREAMING
            && replication.lagMillis() > lagMillisMax
        ? "replication lag is over " + lagMillisMax + " ms"
        : "";
  }

  private RewriteResult describeRewrite(boolean done) {
    RewriteCounts counts = state.getStorage().getRewriteCounts();
    // Leaders rewrite first, so their own count would overstate the progress.
    long scannedCount =
        done
            ? counts.scannedCount()
            : (long) poller.computeMeanScannedCount().orElse((double) counts.scannedCount());
    return new RewriteResult(
        state.getRewrite().id(),
        done,
        scannedCount,
        counts.rewrittenCount(),
        counts.lostRaceCount(),
        counts.failure());
  }

  private void append(ShardChange change) {
    log.append(change, reporter::reportNow);
    lastAppendedPosition = log.getPosition();
  }
}
