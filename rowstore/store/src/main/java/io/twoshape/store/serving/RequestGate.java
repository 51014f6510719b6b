package io.twoshape.store.serving;

import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.Limits;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.runtime.Network;
import io.twoshape.protocol.Operation;
import io.twoshape.store.shard.EpochSource;
import io.twoshape.store.shard.LeaderLog;
import io.twoshape.store.shard.MedianClock;
import io.twoshape.store.shard.ShardContext;
import io.twoshape.store.shard.StoreSettings;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Admits a shard leader's requests by comparing their epoch with the shard's, in log order, and
 * defers those that cannot be decided yet.
 */
public final class RequestGate {
  private static final Duration DEFERRAL_TIMEOUT = Duration.ofSeconds(1);
  private static final int UNCONFIRMED_READ_COUNT_MAX = 16_384;

  /** One stalled shard leaves half of the node's budget to the others. */
  private static final long DEFERRED_BYTES_MAX = DeferredCalls.BYTES_MAX / 2;

  private final ShardContext shard;
  private final EventLoop loop;
  private final EpochSource epochs;
  private final LeaderLog log;
  private final WriteHandler writes;
  private final ReadHandler reads;
  private final ParallelReads parallelReads;
  private final DeferredCalls deferredCalls;
  private final Deque<DeferredCalls.Entry> deferredWrites = new ArrayDeque<>();
  private final Deque<DeferredCalls.Entry> deferredReads = new ArrayDeque<>();
  private long deferredBytes;
  private int unconfirmedReadCount;

  public RequestGate(
      ShardContext shard,
      EventLoop loop,
      Network network,
      StoreSettings settings,
      MedianClock clock,
      BooleanSupplier sessionPressure,
      EpochSource epochs,
      LeaderLog log,
      DeferredCalls deferredCalls) {
    this.shard = shard;
    this.loop = loop;
    this.epochs = epochs;
    this.log = log;
    this.deferredCalls = deferredCalls;
    this.writes =
        new WriteHandler(
            shard, loop, settings, clock, sessionPressure, log, this::releaseDeferredCalls);
    this.reads = new ReadHandler(shard, loop, network);
    this.parallelReads = new ParallelReads(shard, loop, network, settings, log, this::repeatRead);
  }

  public void handleCall(ServerCall call) {
    if (log.isSuspended()) {
      // Not even a retry is answered: the promotion may have lost its first attempt.
      refuseSuspended(call);
    } else if (call.request().operation() instanceof Operation.Write write) {
      handleWrite(call, write);
    } else {
      handleRead(call);
    }
  }

  /** Handles the deferred requests again, after what they wait for has committed. */
  public void releaseDeferredCalls() {
    releaseDeferredWrites();
    List<DeferredCalls.Entry> entries = dequeueCalls(deferredReads, Duration.ZERO);
    if (!entries.isEmpty()) {
      // One round confirms them all, so that the batches bound the work of reading the rows.
      shard
          .group()
          .confirmRead(
              confirmed ->
                  releaseCalls(entries, call -> finishRead(call, confirmed && log.isOpen())));
    }
  }

  /** Handles the deferred writes again. They can follow an epoch in the log before it commits. */
  public void releaseDeferredWrites() {
    releaseCalls(dequeueCalls(deferredWrites, Duration.ZERO), this::resumeCall);
  }

  public void expireDeferredCalls() {
    releaseCalls(dequeueCalls(deferredWrites, DEFERRAL_TIMEOUT), this::refuseExpired);
    releaseCalls(dequeueCalls(deferredReads, DEFERRAL_TIMEOUT), this::refuseExpired);
  }

  /**
   * Redirects every waiting request. A proposed write may still commit; its retry finds that out.
   */
  public void close() {
    writes.listUncommittedCalls().forEach(this::redirectCall);
    releaseCalls(dequeueCalls(deferredWrites, Duration.ZERO), this::redirectCall);
    releaseCalls(dequeueCalls(deferredReads, Duration.ZERO), this::redirectCall);
  }

  private void resumeCall(ServerCall call) {
    if (log.isOpen()) {
      handleCall(call);
    } else {
      redirectCall(call);
    }
  }

  private void handleWrite(ServerCall call, Operation.Write write) {
    if (writes.isExpiringSessions()) {
      deferCall(call);
      return;
    }
    // Deduplication comes first, so a retry gets its first answer even after cutover or contract.
    if (writes.replyIfDuplicate(call, write) || !checkEpoch(call, log.getProposedEpoch())) {
      return;
    }
    // After its timeout, a write could overwrite what another client has written since.
    if (log.isOverloaded()
        || call.isExpired(loop)
        || write.sequence() - write.completedBelow() > Limits.SESSION_WINDOW_MAX) {
      refuseAttempt(call, ErrorCode.OVERLOADED);
    } else {
      writes.execute(call, write);
    }
  }

  private void handleRead(ServerCall call) {
    // New reads wait behind released writes, which have already waited for a whole cutover.
    DeferredCalls.Entry deferred =
        deferredCalls.isResumingWrites() ? deferredCalls.tryReserve(call) : null;
    if (deferred != null) {
      deferredCalls.releaseCall(deferred, this::resumeCall);
      return;
    }
    // Reads would slow the commit of a seal, for which writes are already waiting.
    if (!checkEpoch(
        call,
        log.getProposedEpoch().sealed()
            ? log.getProposedEpoch()
            : shard.state().getCommittedEpoch())) {
      return;
    }
    if (call.prefetched()) {
      // A round confirmed it before its row was found missing, and the state has only advanced.
      finishRead(call, true);
      return;
    }
    if (unconfirmedReadCount >= UNCONFIRMED_READ_COUNT_MAX) {
      refuseAttempt(call, ErrorCode.OVERLOADED);
      return;
    }
    unconfirmedReadCount++;
    shard
        .group()
        .confirmRead(
            confirmed -> {
              unconfirmedReadCount--;
              finishRead(call, confirmed);
            });
  }

  private void finishRead(ServerCall call, boolean confirmed) {
    if (checkRead(call, confirmed) && !parallelReads.tryOffload(call)) {
      reads.execute(call);
    }
  }

  private void repeatRead(ServerCall call) {
    if (checkRead(call, log.isOpen())) {
      reads.execute(call);
    }
  }

  /** As {@link #checkEpoch}, for a read whose ReadIndex round has ended. */
  private boolean checkRead(ServerCall call, boolean confirmed) {
    if (!confirmed) {
      redirectCall(call);
    }
    return confirmed && checkEpoch(call, shard.state().getCommittedEpoch());
  }

  /**
   * Returns whether {@code epoch} serves the call. Otherwise the call has been deferred or
   * answered.
   */
  private boolean checkEpoch(ServerCall call, Epoch epoch) {
    if (log.isSuspended()) {
      refuseSuspended(call);
      return false;
    }
    ErrorCode retryCode = findRetryCode(call, epoch);
    if (retryCode == null) {
      return true;
    }
    if (retryCode == ErrorCode.EPOCH_AHEAD) {
      Epoch latest = epochs.getAnnouncedEpoch();
      // During a seal, the control link asks for the decision by itself.
      if (call.request().epoch() > latest.number() && !latest.sealed()) {
        epochs.fetchEpoch();
      }
      deferCall(call);
    } else if (epoch.number() > shard.state().getCommittedEpoch().number()) {
      // The refusal would rest on an epoch that may never commit.
      deferCall(call);
    } else {
      refuseAttempt(call, retryCode);
    }
    return false;
  }

  private @Nullable ErrorCode findRetryCode(ServerCall call, Epoch epoch) {
    if (call.request().epoch() > epoch.number() || epoch.number() == 0) {
      return ErrorCode.EPOCH_AHEAD;
    }
    if (epoch.sealed()) {
      return ErrorCode.SEALED;
    }
    if (call.isWrite() && call.request().epoch() < epoch.number()) {
      return ErrorCode.STALE_EPOCH;
    }
    if (epoch.primarySite() != shard.getSite()) {
      return ErrorCode.NOT_PRIMARY;
    }
    return !shard.isConfirmed() || shard.getEpochGap().blocksRequests(epoch)
        ? ErrorCode.EPOCH_AHEAD
        : null;
  }

  /** A request that carries a later epoch may be early for the promotion that opens the shard. */
  private void refuseSuspended(ServerCall call) {
    if (shard.state().getPromotion().isPrepared()
        && call.request().epoch() > shard.state().getCommittedEpoch().number()) {
      deferCall(call);
    } else {
      refuseAttempt(call, ErrorCode.NOT_PRIMARY);
    }
  }

  private void deferCall(ServerCall call) {
    DeferredCalls.Entry entry =
        deferredBytes < DEFERRED_BYTES_MAX ? deferredCalls.tryReserve(call) : null;
    if (entry == null) {
      refuseAttempt(call, ErrorCode.OVERLOADED);
    } else {
      (call.isWrite() ? deferredWrites : deferredReads).add(entry);
      deferredBytes += entry.bytes();
    }
  }

  /** Removes the calls at the head of {@code deferred} that arrived at least {@code ageMin} ago. */
  private List<DeferredCalls.Entry> dequeueCalls(
      Deque<DeferredCalls.Entry> deferred, Duration ageMin) {
    List<DeferredCalls.Entry> taken = new ArrayList<>();
    long arrivalNanosMax = loop.nanoTime() - ageMin.toNanos();
    while (!deferred.isEmpty()
        && deferred.getFirst().call().arrivalNanos() - arrivalNanosMax <= 0) {
      taken.add(deferred.removeFirst());
      deferredBytes -= taken.getLast().bytes();
    }
    return taken;
  }

  private void releaseCalls(List<DeferredCalls.Entry> entries, Consumer<ServerCall> handler) {
    entries.forEach(entry -> deferredCalls.releaseCall(entry, handler));
  }

  private void refuseExpired(ServerCall call) {
    Epoch epoch = shard.state().getCommittedEpoch();
    ErrorCode unsealedCode =
        call.request().epoch() > epoch.number() ? ErrorCode.EPOCH_AHEAD : ErrorCode.OVERLOADED;
    refuseAttempt(call, epoch.sealed() ? ErrorCode.SEALED : unsealedCode);
  }

  private void redirectCall(ServerCall call) {
    refuseAttempt(call, ErrorCode.NOT_LEADER);
  }

  private void refuseAttempt(ServerCall call, ErrorCode code) {
    call.replyRetry(code, shard.group().getLeaderId());
  }
}
