package io.twoshape.store.maintenance;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.driver.WorkOrder;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.runtime.Network;
import io.twoshape.raft.RaftHost;
import io.twoshape.store.pacing.DutyCycle;
import io.twoshape.store.pacing.LatencyGovernor;
import io.twoshape.store.shard.ShardContext;
import io.twoshape.store.shard.StoreSettings;
import io.twoshape.store.state.ShardChange;
import io.twoshape.store.storage.TableStorage;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs one replica's share of a rewrite or a verification, a step at a time. */
public final class ReplicaWorker {
  /** The order in which a node serves its replicas. */
  enum Priority {
    /** Its views keep memtables and replaced files. */
    VERIFICATION,
    /** Its patches take memory, and it needs no translation. */
    PATCHED_REWRITE,
    /**
     * The site copy waits for it, and until it ends the event loop translates each row that is read
     * in the new shape.
     */
    LEADER_REWRITE,
    FOLLOWER_REWRITE
  }

  /**
   * Work stops this long after the last permit, so a replica that loses its leader fails closed.
   */
  private static final Duration PERMIT_DURATION = Duration.ofSeconds(1);

  /**
   * A cancelled verification logs nothing, so its views are released once the polls have stopped.
   */
  private static final Duration DIGEST_TIMEOUT = Duration.ofSeconds(10);

  /** Bounds the bulk loads of one rewrite, however low the rate cap is. */
  private static final int STEP_COUNT_MAX = 2000;

  /**
   * Bounds the rewrite work that a crash repeats. Log growth alone may cause no checkpoint for
   * hours.
   */
  private static final Duration CHECKPOINT_INTERVAL = Duration.ofSeconds(5);

  private final ShardContext shard;
  private final EventLoop loop;
  private final Network network;
  private final StoreSettings settings;
  private final RaftHost raft;
  private final LatencyGovernor governor;
  private final Supplier<WorkOrder> workOrders;
  private final VerificationCoverage coverage;
  private final PatchExchange patches;
  private final long startId;
  private int coordinatorId = NodeInfo.NO_NODE;
  private long pollSentNanos;
  private long restoreId;
  private long permitEndNanos;
  private long digestNeededNanos;
  private long lastStepNanos;
  private long lastStepRowCount;
  private long unsavedSinceNanos;
  private boolean cursorUnsaved;
  private @Nullable DigestScan digestScan;
  private boolean running;

  public ReplicaWorker(
      ShardContext shard,
      EventLoop loop,
      Network network,
      StoreSettings settings,
      RaftHost raft,
      LatencyGovernor governor,
      Supplier<WorkOrder> workOrders,
      Semaphore freePatchBytes) {
    this.shard = shard;
    this.loop = loop;
    this.network = network;
    this.settings = settings;
    this.raft = raft;
    this.governor = governor;
    this.workOrders = workOrders;
    this.coverage = new VerificationCoverage(shard, loop, network);
    this.patches = new PatchExchange(shard, loop, network, freePatchBytes);
    this.permitEndNanos = loop.nanoTime();
    this.startId = loop.getRandom().nextLong();
    this.restoreId = startId;
  }

  /** Reacts to a snapshot or a site copy that has replaced the rows. */
  public void onRestored() {
    restoreId++;
    coverage.onRestored();
    patches.clear();
    dropDigest();
  }

  /** Reacts to a change that was just applied. */
  public void onChangeApplied(ShardChange change) {
    switch (change) {
      case ShardChange.BeginVerification mark -> {
        dropDigest();
        // Before that position, some copied rows are from after this mark.
        if (shard.state().hasTranslators()
            && shard.state().getPosition()
                >= shard.state().getStorage().getCopies().getConsistentPosition()) {
          digestScan = new DigestScan(shard.state(), loop, mark.inspectorId() == shard.getNodeId());
        }
        digestNeededNanos = loop.nanoTime();
      }
      case ShardChange.FinishVerification finish -> {
        coverage.onResultApplied(finish.result(), getDigest());
        dropDigest();
      }
      case ShardChange.InstallEpoch _ -> dropDigest();
      case ShardChange.Write _,
          ShardChange.ExpireSessions _,
          ShardChange.RecreateStandby _,
          ShardChange.BeginTimeline _,
          ShardChange.BeginRewrite _,
          ShardChange.FinishRewrite _,
          ShardChange.SetLossFence _ -> {}
    }
  }

  public void onPoll(int senderId, MaintenanceMessage.Poll poll) {
    if (shard.state().getStorage().hasStagedCopyThrough(shard.state().getPosition())) {
      shard.group().requestCheckpoint();
    }
    coordinatorId = senderId;
    pollSentNanos = poll.sentNanos();
    digestNeededNanos = loop.nanoTime();
    permitEndNanos = loop.nanoTime() + (poll.permit() ? PERMIT_DURATION.toNanos() : 0);
    governor.addLeaderShare(poll.threadShare());
    sendProgress();
  }

  /**
   * A replica that applies the log but answers no poll is skipped by every round, so its notices
   * would repeat the verification indefinitely. It sends them once its fault ends. A replica
   * without a leader applies no result, so its notices are stale after one round.
   */
  public void requestVerificationIfDue() {
    if (!hasDiskOrLinkFault()) {
      coverage.sendNoticeIfDue();
    }
  }

  public VerificationCoverage getCoverage() {
    return coverage;
  }

  public PatchExchange getPatches() {
    return patches;
  }

  public void close() {
    dropDigest();
    patches.clear();
  }

  /** Releases the views of an unfinished verification. */
  private void dropDigest() {
    if (digestScan != null) {
      digestScan.close();
      digestScan = null;
    }
  }

  boolean hasWork() {
    return digestScan != null || hasPendingRewrite();
  }

  Priority getPriority() {
    if (digestScan != null) {
      return Priority.VERIFICATION;
    }
    if (patches.hasCompleteStep()) {
      return Priority.PATCHED_REWRITE;
    }
    return shard.group().getLeaderId() == shard.getNodeId()
        ? Priority.LEADER_REWRITE
        : Priority.FOLLOWER_REWRITE;
  }

  /** Starts a step if one is due, and returns whether it did. */
  boolean startStep(
      DutyCycle dutyCycle,
      double rowsPerSecondMax,
      BooleanSupplier canBeginRewrite,
      Runnable onDone) {
    if (digestScan != null && loop.hasElapsed(DIGEST_TIMEOUT, digestNeededNanos)) {
      dropDigest();
    }
    if (running || workOrders.get().paused()) {
      return false;
    }
    boolean permitted = hasPermit();
    Runnable finishStep =
        () -> {
          running = false;
          onDone.run();
        };
    for (TableStorage table : shard.state().getStorage().getTables()) {
      if (needsRewriteStep(table, permitted)) {
        running =
            !patches.isAwaitingPeer()
                && (table.hasRewriteCursor() || canBeginRewrite.getAsBoolean())
                && startRewriteStep(table, dutyCycle, rowsPerSecondMax, finishStep);
        return running;
      }
    }
    if (permitted && digestScan != null && !digestScan.getDigest().complete()) {
      running = true;
      digestScan.runStep(
          settings.rewriteRowCountMax(),
          dutyCycle.createRowCallback(),
          () -> {
            sendProgress();
            finishStep.run();
          });
    }
    return running;
  }

  boolean hasPendingRewrite() {
    return shard.state().getStorage().hasPendingRewrite();
  }

  /**
   * Returns whether a rewrite has begun and may continue, or a site copy keeps its old files. One
   * that may not continue delays no other.
   */
  boolean hasActiveRewrite() {
    for (TableStorage table : shard.state().getStorage().getTables()) {
      if ((running || table.hasRewriteCursor()) && needsRewriteStep(table, hasPermit())) {
        return true;
      }
    }
    return shard.state().getStorage().getCopies().isExportingReplacedGeneration();
  }

  @Nullable Digest getDigest() {
    return digestScan == null ? null : digestScan.getDigest();
  }

  private boolean hasPermit() {
    return loop.computeElapsedNanos(permitEndNanos) < 0;
  }

  private boolean needsRewriteStep(TableStorage table, boolean permitted) {
    if (!shard.state().isReadable()
        || shard.state().getStorage().getCopies().isReceivingSnapshot()) {
      return false;
    }
    // Nobody polls for a rewrite that finished while this replica was away.
    if (permitted || shard.state().getRewrite().done()) {
      return table.hasPendingRewrite();
    }
    // Only the end of a pass frees its source generation.
    return table.hasRewriteCursor() && shard.state().isRewriteRolledBack();
  }

  private boolean startRewriteStep(
      TableStorage table, DutyCycle dutyCycle, double rowsPerSecondMax, Runnable onDone) {
    int rowLimit = settings.rewriteRowCountMax();
    if (rowsPerSecondMax > 0) {
      if (lastStepRowCount > 0
          && (double) loop.computeElapsedNanos(lastStepNanos) * rowsPerSecondMax
              < 1e9 * (double) lastStepRowCount) {
        return false;
      }
      rowLimit =
          Math.clamp(
              Math.max((long) rowsPerSecondMax / 2, table.estimateRowCount() / STEP_COUNT_MAX),
              1,
              rowLimit);
    }
    lastStepNanos = loop.nanoTime();
    int chargedRowCountMax = rowsPerSecondMax > 0 ? rowLimit : 0;
    table.runRewriteStep(
        rowLimit,
        patches.beginStep(table),
        dutyCycle.createRowCallback(),
        stepCounts -> {
          lastStepRowCount = Math.min(stepCounts.scannedCount(), chargedRowCountMax);
          patches.removeObsoletePatches();
          checkpointIfDue(!table.hasPendingRewrite());
          onDone.run();
        });
    return true;
  }

  private void checkpointIfDue(boolean rewriteFinished) {
    if (!cursorUnsaved) {
      cursorUnsaved = true;
      unsavedSinceNanos = lastStepNanos;
    }
    // A finished rewrite's old files are deleted once no checkpoint names them.
    if (rewriteFinished || loop.hasElapsed(CHECKPOINT_INTERVAL, unsavedSinceNanos)) {
      cursorUnsaved = false;
      shard.group().requestCheckpoint();
    }
  }

  private boolean hasDiskOrLinkFault() {
    int leaderId = shard.group().getLeaderId();
    return (leaderId != NodeInfo.NO_NODE && network.isUnreachable(leaderId)) || raft.isDiskHung();
  }

  private void sendProgress() {
    raft.probeDisk();
    // A replica without its group or its disk cannot finish, and any that answers is waited for.
    if (shard.group().getLeaderId() == NodeInfo.NO_NODE || hasDiskOrLinkFault()) {
      return;
    }
    boolean rewritten = shard.state().getStorage().isFullyRewritten();
    network.send(
        coordinatorId,
        MaintenanceMessage.PROTOCOL,
        new MaintenanceMessage.Progress(
            shard.index(),
            pollSentNanos,
            shard.state().getPosition(),
            startId,
            restoreId,
            shard.state().getStorage().getRewriteCounts().scannedCount(),
            rewritten,
            getDigest()));
  }
}
