package io.twoshape.orchestrator;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.Gate;
import io.twoshape.core.driver.ShardStatus;
import io.twoshape.core.driver.WorkOrder;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.IllegalTransitionException;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transition;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.orchestrator.api.CommandResult;
import io.twoshape.orchestrator.api.Status;
import io.twoshape.orchestrator.log.Change;
import io.twoshape.orchestrator.log.ControlState;
import io.twoshape.orchestrator.log.WorkState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Starts backfill, verification and purge, and commits their results. */
final class WorkScheduler {
  /** A gate that needs only a round trip opens sooner, and must not start a site copy. */
  private static final Duration PAUSE_SUSPENSION_DELAY = Duration.ofMillis(500);

  /** A deposed shard leader also reports an outdated verification, but not for this long. */
  private static final Duration RESTORE_CONFIRMATION_DELAY = Duration.ofSeconds(3);

  private final LeaderContext context;
  private final ControlState state;
  private final ShardBarrier rewritten;
  private final ShardBarrier replicated;
  private final ShardBarrier verified;
  private final LosslessGate losslessGate;
  private final TreeMap<Integer, String> rewriteFailures = new TreeMap<>();
  private WorkState.@Nullable Verdict firstMismatch;
  private long rewriteId;
  private long lastUnawaitedNanos;
  private long lastUnrestoredNanos;
  private boolean pauseSuspended;

  WorkScheduler(LeaderContext context) {
    this.context = context;
    state = context.state();
    rewritten = new ShardBarrier(context.getShardCount());
    replicated = new ShardBarrier(context.getShardCount());
    verified = new ShardBarrier(context.getShardCount());
    losslessGate = new LosslessGate(context);
    lastUnawaitedNanos = context.loop().nanoTime();
    lastUnrestoredNanos = lastUnawaitedNanos;
  }

  /**
   * Returns the work that is due once {@code step} commits. A purge starts later, when it is
   * active.
   */
  static WorkState planWork(WorkState work, Step step) {
    Phase phase = step.to().phase();
    return switch (step.transition()) {
      case Transition.Expand _, Transition.Discard _ -> work.resetForTable(step.getTable().id());
      case Transition.Amend _ -> {
        WorkState cleared = work.resetForAmendment();
        yield phase.compareTo(Phase.BACKFILL) < 0
            ? cleared
            : cleared.startRewrite().startVerification();
      }
      // Each shard verifies as soon as its own backfill and site copy end.
      case Transition.Advance _ when phase == Phase.BACKFILL ->
          work.startRewrite().startVerification();
      case Transition.Rollback _ when phase == Phase.DUAL_SHAPE ->
          work.resetForTable(work.tableId());
      default -> work.removeLossFence();
    };
  }

  void onStateChanged() {
    WorkState work = state.getWork();
    if (work.rewriteId() != rewriteId) {
      rewriteId = work.rewriteId();
      rewriteFailures.clear();
    }
    rewritten.setId(rewriteId);
    replicated.setId(rewriteId);
    verified.setId(work.verificationId());
    publishOrder();
  }

  /** Suspends a pause while a command that was given after it waits for background work. */
  void setAwaited(boolean awaited) {
    long nowNanos = context.loop().nanoTime();
    lastUnawaitedNanos = awaited ? lastUnawaitedNanos : nowNanos;
    boolean suspended = nowNanos - lastUnawaitedNanos >= PAUSE_SUSPENSION_DELAY.toNanos();
    if (suspended != pauseSuspended) {
      pauseSuspended = suspended;
      publishOrder();
    }
  }

  /** A purge deletes data, so no command overrides its pause. */
  Optional<String> findPausedPurge() {
    return state.getPacing().paused() && Transitions.isPurging(state.getEpoch())
        ? Optional.of("this command must follow the purge, which is paused; run 'migrate resume'")
        : Optional.empty();
  }

  boolean isPaused() {
    long verificationId = state.getWork().verificationId();
    return state.getPacing().paused()
        && (Transitions.isPurging(state.getEpoch())
            || !(pauseSuspended
                || (verificationId != 0
                    && verificationId == state.getPacing().exemptVerificationId())));
  }

  private void publishOrder() {
    WorkState work = state.getWork();
    Change.Pacing pacing = state.getPacing();
    context
        .shards()
        .assignWork(
            new WorkOrder(
                state.getPublishedEpoch().number(),
                work.tableId(),
                rewriteId,
                work.verificationId(),
                isPaused(),
                (double) pacing.rowsPerSecondMax() / context.getShardCount(),
                pacing.priority(),
                work.lossFenceId(),
                work.lastId()));
  }

  /** Returns whether {@code status} may have made a change due. */
  boolean observeStatus(ShardStatus status) {
    Site primarySite = state.getEpoch().primarySite();
    boolean due = false;
    if (status.site() == primarySite) {
      due |= observeRewrite(status);
      due |= observeVerification(status);
      due |= losslessGate.observeStatus(status);
    }
    ShardStatus finished = rewritten.findAcknowledgement(status.shard());
    if (finished != null && context.shards().isReplicated(finished)) {
      due |= replicated.recordAcknowledgement(rewriteId, finished);
    }
    return due;
  }

  List<Change> planChanges(boolean epochActive) {
    WorkState work = state.getWork();
    boolean purging = Transitions.isPurging(state.getEpoch());
    if (firstMismatch != null && firstMismatch.id() == work.verificationId() && !hasVerdict(work)) {
      // Committed at once, so that neither a failover nor a cancellation can lose it.
      return List.of(
          work.withVerdict(firstMismatch),
          context.createAutomaticEvent(
              "verification found a mismatch: " + firstMismatch.mismatch()));
    }
    if (listUnverifiedShards().stream().noneMatch(this::isRestored)) {
      lastUnrestoredNanos = context.loop().nanoTime();
    }
    if (!epochActive) {
      return List.of();
    }
    if (purging && work.rewriteId() == 0) {
      return List.of(work.startRewrite());
    }
    boolean idle = work.rewriteId() == 0 && work.verificationId() == 0;
    if (idle && context.loop().hasElapsed(RESTORE_CONFIRMATION_DELAY, lastUnrestoredNanos)) {
      return List.of(
          work.resetForTable(work.tableId()).startRewrite().startVerification(),
          context.createAutomaticEvent(
              "repeating the backfill, because a shard was restored from before its verification"));
    }
    if (idle
        && listUnverifiedShards().stream()
            .anyMatch(status -> !isRestored(status) && status.work().verification().done())) {
      return List.of(
          work.startVerification(),
          context.createAutomaticEvent(
              "verifying all shards, because one has failed a repeated verification"));
    }
    if (idle
        || (work.rewriteId() != 0 && !rewritten.isReached())
        || (work.verificationId() != 0 && !verified.isReached())) {
      return List.of();
    }
    if (purging && state.getEpoch().replicating() && !replicated.isReached()) {
      return List.of();
    }
    return finishWork(work, purging);
  }

  /** Returns the work for an operator's verification. After a fault it rewrites again first. */
  WorkState planVerification() {
    Epoch epoch = state.getEpoch();
    if (epoch.phase().compareTo(Phase.BACKFILL) < 0) {
      throw new IllegalTransitionException(epoch, "verification needs phase backfill or later");
    }
    WorkState work = state.getWork();
    Optional<String> pausedPurge = findPausedPurge();
    if (pausedPurge.isPresent()) {
      throw new IllegalTransitionException(epoch, pausedPurge.get());
    }
    if (Transitions.isPurging(epoch) && work.rewriteId() == 0) {
      throw new IllegalTransitionException(
          epoch, "verification must follow the purge, which has not started");
    }
    boolean faulty =
        isPurgeStopped() || (Transitions.isMigrating(epoch) && !work.getMismatch().isEmpty());
    return (faulty ? work.startRewrite() : work).startVerification();
  }

  /** Returns the result of an operator's verification {@code id}, or null while it runs. */
  @Nullable CommandResult findVerificationResult(long id) {
    WorkState work = state.getWork();
    WorkState.Verdict verdict = work.verdict();
    if (verdict != null && verdict.id() >= id) {
      return verdict.isClean()
          ? new CommandResult.Done(state.getEpoch().summarize(), verdict.formatResult())
          : new CommandResult.Refused(verdict.formatResult(), false);
    }
    if (isPurgeStopped()) {
      return new CommandResult.Refused(
          "verification must follow the purge, which stopped in " + getRewriteFailure(), false);
    }
    return work.verificationId() != 0
        ? null
        : new CommandResult.Refused("the verification was cancelled", false);
  }

  /** Returns a row that the running rewrite could not translate; empty if there is none. */
  String getRewriteFailure() {
    return rewriteFailures.isEmpty() ? "" : rewriteFailures.firstEntry().getValue();
  }

  boolean isRewritten() {
    return rewritten.isReached();
  }

  LosslessGate getLosslessGate() {
    return losslessGate;
  }

  Gate createBackfillGate() {
    WorkState work = state.getWork();
    return work.backfill() != null && work.rewriteId() == 0
        ? new Gate("backfill", true, "every key range is backfilled")
        : new Gate(
            "backfill",
            rewritten.isReached(),
            rewritten.describeProgress("are backfilled") + describePause());
  }

  /** A {@code rollback} may be urgent, so it waits for no repeated verification. */
  Gate createVerificationGate(boolean rollback) {
    WorkState work = state.getWork();
    WorkState.Verdict verdict = work.verdict();
    if (rollback && work.haveSitesMatched()) {
      return new Gate("verification", true, "the sites matched at the last verification");
    }
    if (work.verificationId() != 0 || verdict == null) {
      return new Gate("verification", false, describeVerification());
    }
    List<ShardStatus> unverified = listUnverifiedShards();
    if (!unverified.isEmpty()) {
      ShardStatus first = unverified.getFirst();
      String throttleReason = first.work().throttleReason();
      return new Gate(
          "verification",
          false,
          unverified.size()
              + " of "
              + context.getShardCount()
              + " shards are being verified again, for a replica that was restarted, rebuilt or skipped; waiting for shard "
              + first.shard()
              + (throttleReason.isEmpty() ? "" : ": " + throttleReason)
              + describeSilentStandby());
    }
    return new Gate("verification", verdict.isClean(), verdict.formatResult());
  }

  String describeVerification() {
    return verified.describeProgress("are verified") + describePause();
  }

  String describePurge() {
    return rewritten.isReached()
        ? replicated.describeProgress("are purged at the standby site")
            + "; detach it if it is switched off"
        : rewritten.describeProgress("are purged") + describePause();
  }

  /** Returns the shards that no longer report the result on which a clean verdict is based. */
  private List<ShardStatus> listUnverifiedShards() {
    WorkState.Verdict verdict = state.getWork().verdict();
    if (verdict == null || !verdict.isClean() || !Transitions.isMigrating(state.getEpoch())) {
      return List.of();
    }
    return context.listStatuses(state.getEpoch().primarySite()).stream()
        .filter(
            status ->
                isRestored(status)
                    || (status.work().verification().id() >= verdict.id()
                        && !status.work().verification().isClean()))
        .toList();
  }

  /** Only the shards of a managed cluster store their last verification. */
  private boolean isRestored(ShardStatus status) {
    WorkState.Verdict verdict = state.getWork().verdict();
    return verdict != null
        && status.work().verification().id() < verdict.id()
        && context.driver().getClusterManager().isPresent();
  }

  private boolean isPurgeStopped() {
    return Transitions.isPurging(state.getEpoch()) && !rewriteFailures.isEmpty();
  }

  private String describePause() {
    return isPaused() ? "; background work is paused" : describeSilentStandby();
  }

  private String describeSilentStandby() {
    Site standbySite = state.getEpoch().primarySite().getOther();
    boolean silent =
        state.getEpoch().replicating()
            && context.listStatuses(standbySite.getOther()).stream()
                .anyMatch(
                    status ->
                        !status.replication().peerReachable()
                            && context.shards().getStatus(standbySite, status.shard()) == null);
    return silent ? "; if site " + standbySite + " is gone, 'migrate detach' abandons it" : "";
  }

  private boolean observeRewrite(ShardStatus status) {
    ShardStatus.Rewrite rewrite = status.work().rewrite();
    if (rewriteId != 0 && rewrite.id() == rewriteId && !rewrite.failure().isEmpty()) {
      rewriteFailures.put(status.shard(), "shard " + status.shard() + ": " + rewrite.failure());
    } else {
      rewriteFailures.remove(status.shard());
    }
    return rewrite.done() && rewritten.recordAcknowledgement(rewrite.id(), status);
  }

  private boolean observeVerification(ShardStatus status) {
    ShardStatus.Verification verification = status.work().verification();
    long id = state.getWork().verificationId();
    if (id == 0 || verification.id() != id || !verification.done()) {
      return false;
    }
    boolean first =
        !verification.mismatch().isEmpty() && (firstMismatch == null || firstMismatch.id() != id);
    if (first) {
      firstMismatch =
          new WorkState.Verdict(
              id,
              verification.checkedCount(),
              Status.UNKNOWN,
              "shard " + status.shard() + ": " + verification.mismatch(),
              Status.UNKNOWN,
              "");
    }
    return verified.recordAcknowledgement(id, status) || first;
  }

  private List<Change> finishWork(WorkState work, boolean purging) {
    List<Change> changes = new ArrayList<>();
    WorkState finished = work.stopWork();
    if (purging) {
      Epoch next = Transitions.applyTransition(state.getEpoch(), new Transition.FinishPurge());
      changes.add(new Change.EpochChange(next, false));
      changes.add(context.createEvent(LeaderContext.AUTOMATIC_OPERATOR, "purge finished", next));
    } else if (work.backfill() == null && work.rewriteId() != 0) {
      long scannedCount = sumAcknowledgements(rewritten, shard -> shard.rewrite().scannedCount());
      finished =
          finished.withBackfill(
              new WorkState.BackfillTotals(
                  scannedCount,
                  sumAcknowledgements(rewritten, shard -> shard.rewrite().lostRaceCount())));
      changes.add(
          context.createAutomaticEvent("backfill finished: " + scannedCount + " rows scanned"));
    }
    if (work.verificationId() != 0 && !hasVerdict(work)) {
      WorkState.Verdict verdict =
          VerificationSummary.combineResults(
              work.verificationId(), verified.getAcknowledgements(), context.getEpoch());
      finished = finished.withVerdict(verdict);
      changes.add(context.createAutomaticEvent(verdict.formatResult()));
    }
    changes.add(finished);
    return changes;
  }

  private static boolean hasVerdict(WorkState work) {
    return work.verdict() != null && work.verdict().id() == work.verificationId();
  }

  private static long sumAcknowledgements(
      ShardBarrier barrier, ToLongFunction<ShardStatus.Work> counter) {
    return barrier.getAcknowledgements().stream().map(ShardStatus::work).mapToLong(counter).sum();
  }
}
