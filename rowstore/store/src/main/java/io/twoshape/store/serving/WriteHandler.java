package io.twoshape.store.serving;

import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.lsm.NotCachedException;
import io.twoshape.protocol.Operation;
import io.twoshape.protocol.Result;
import io.twoshape.protocol.SessionId;
import io.twoshape.store.shard.LeaderLog;
import io.twoshape.store.shard.MedianClock;
import io.twoshape.store.shard.ShardContext;
import io.twoshape.store.shard.StoreSettings;
import io.twoshape.store.state.ShardChange;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;

/** Logs each admitted write, or its final refusal, exactly once. */
final class WriteHandler {
  private record RequestId(SessionId session, long sequence) {}

  private static final WriteEvaluator.Evaluation ABORTED =
      WriteEvaluator.Evaluation.refuse(
          new Result.Refused(
              ErrorCode.CANCELLED, "the client aborted the write before it applied", 0));

  private final ShardContext shard;
  private final SessionEvictor evictor;
  private final LeaderLog log;
  private final Runnable onSessionsExpired;
  private final FutureSessionQuota futureSessionQuota;
  private final Map<RequestId, Deque<ServerCall>> uncommittedCalls = new LinkedHashMap<>();
  private boolean expiringSessions;

  WriteHandler(
      ShardContext shard,
      EventLoop loop,
      StoreSettings settings,
      MedianClock clock,
      BooleanSupplier sessionPressure,
      LeaderLog log,
      Runnable onSessionsExpired) {
    this.shard = shard;
    evictor = new SessionEvictor(shard, loop, settings, clock, sessionPressure);
    this.log = log;
    this.onSessionsExpired = onSessionsExpired;
    futureSessionQuota = new FutureSessionQuota(shard, settings, clock);
  }

  /**
   * Returns whether an eviction is uncommitted. No write may follow it yet: it could recreate an
   * evicted session.
   */
  boolean isExpiringSessions() {
    return expiringSessions;
  }

  /**
   * Returns whether the write is a retry, which is then answered now or when its first attempt
   * commits.
   */
  boolean replyIfDuplicate(ServerCall call, Operation.Write write) {
    return replyFromSession(call, write, write.session())
        || (write.aliasSession() != null && replyFromSession(call, write, write.aliasSession()))
        || replyIfSessionClosed(call, write);
  }

  /** The lost site may have applied the write, and may have answered another attempt of it. */
  private boolean replyIfSessionClosed(ServerCall call, Operation.Write write) {
    long closedThroughMillis = shard.state().getPromotion().closedThroughMillis();
    boolean closed =
        closedThroughMillis > 0 && write.session().createdMillis() <= closedThroughMillis;
    if (closed) {
      call.reply(
          new Result.Refused(
              ErrorCode.OUTCOME_UNKNOWN,
              "the request id is older than a promotion, and the lost site may have applied the write; this site has not",
              closedThroughMillis));
    }
    return closed;
  }

  private boolean replyFromSession(ServerCall call, Operation.Write write, SessionId session) {
    Deque<ServerCall> attempts = uncommittedCalls.get(new RequestId(session, write.sequence()));
    if (attempts != null) {
      // The first and the newest attempt are the ones that a client can be waiting for.
      if (attempts.size() > 1) {
        attempts.removeLast();
      }
      attempts.add(call);
      return true;
    }
    Result result =
        shard
            .state()
            .getSessions()
            .findResult(session, write.sequence(), computeFingerprint(call, write));
    if (result != null) {
      call.reply(result);
    }
    return result != null;
  }

  void execute(ServerCall call, Operation.Write write) {
    if (!futureSessionQuota.tryAdmit(write.session())) {
      // Not a final refusal: a leader with another clock could accept a delayed attempt.
      call.reply(
          new Result.Refused(
              ErrorCode.OUTCOME_UNKNOWN,
              "the request id is dated too far ahead of the store node's clock; synchronize the clocks of the client and of both sites",
              0));
      return;
    }
    WriteEvaluator.Evaluation evaluation;
    try {
      evaluation =
          write.abort()
              ? ABORTED
              : new WriteEvaluator(log, shard.getSite()).evaluate(call, write.mutations());
    } catch (NotCachedException _) {
      call.restartAfterPrefetch();
      return;
    }
    if (evaluation.lossyCountDelta() > 0 && log.isLossFenced()) {
      // Contract may commit on the count that this shard has reported. The retry meets its outcome.
      call.replyRetry(ErrorCode.OVERLOADED, shard.group().getLeaderId());
      return;
    }
    ShardChange.DeduplicationEntry deduplicationEntry =
        new ShardChange.DeduplicationEntry(
            write.session(),
            write.sequence(),
            write.completedBelow(),
            computeFingerprint(call, write),
            evaluation.result());
    RequestId id = new RequestId(write.session(), write.sequence());
    Deque<ServerCall> attempts = new ArrayDeque<>(2);
    attempts.add(call);
    uncommittedCalls.put(id, attempts);
    int futureBytes = futureSessionQuota.reserveBytes(write.session(), evaluation.result());
    log.append(
        new ShardChange.Write(
            deduplicationEntry,
            evaluation.tableId(),
            evaluation.rows(),
            evaluation.rowCountDelta(),
            evaluation.lossyCountDelta()),
        () -> {
          uncommittedCalls.remove(id);
          futureSessionQuota.commitBytes(futureBytes);
          attempts.removeFirst().reply(deduplicationEntry.result());
          attempts.forEach(
              retry -> replyIfDuplicate(retry, (Operation.Write) retry.request().operation()));
        });
    expireSessions(evictor.selectEvictions(write.session()));
  }

  List<ServerCall> listUncommittedCalls() {
    return uncommittedCalls.values().stream().flatMap(Deque::stream).toList();
  }

  private void expireSessions(List<SessionId> sessions) {
    if (!sessions.isEmpty()) {
      expiringSessions = true;
      log.append(
          new ShardChange.ExpireSessions(sessions),
          () -> {
            expiringSessions = false;
            onSessionsExpired.run();
          });
    }
  }

  /** Omits the columns, because the gateway parses a retry untyped once its shape is retired. */
  private static long computeFingerprint(ServerCall call, Operation.Write write) {
    int hash = Objects.hash(call.request().table(), call.request().shape());
    for (Mutation mutation : write.mutations()) {
      hash = Objects.hash(hash, mutation.kind().name(), mutation.key(), mutation.expectedVersion());
    }
    return Integer.toUnsignedLong(hash);
  }
}
