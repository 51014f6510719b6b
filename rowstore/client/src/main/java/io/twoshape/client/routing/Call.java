package io.twoshape.client.routing;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.EpochSummary;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.protocol.ClientMessage;
import io.twoshape.protocol.Operation;
import io.twoshape.protocol.Result;
import java.time.Duration;
import java.util.Comparator;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One operation of the application, over all its attempts. Until it ends, it is in the call table.
 */
final class Call extends IntrusiveList.Element<Call> implements CallHandle {
  static final Comparator<Call> DEADLINE_ORDER =
      (left, right) -> Long.signum(left.deadlineNanos - right.deadlineNanos);

  /**
   * Replicas with outdated hints can redirect in a cycle, so further redirects wait for a backoff.
   */
  private static final int IMMEDIATE_REDIRECT_COUNT_MAX = 4;

  /** The call's relation to its shard's {@link RetryQueue}. */
  enum RetryState {
    NEVER_DEFERRED,
    DEFERRED,
    RELEASED
  }

  /** One request of this call to one node. While it is in flight, the failure detector lists it. */
  final class Attempt extends IntrusiveList.Element<Attempt> implements PendingRequest {
    final NodeChannel node;
    final long epoch;
    final long sentNanos;

    /** The call's previous attempt, to any node. */
    final @Nullable Attempt earlier;

    private final long callId;
    private boolean replied;

    /** When the current loss timeout started. */
    private long timeoutStartNanos;

    /**
     * How many more loss timeouts pass before the request is repeated. The total doubles with each
     * loss.
     */
    private int extraTimeoutCount;

    private Attempt(long callId, NodeChannel node, long epoch, long sentNanos) {
      this.callId = callId;
      this.node = node;
      this.epoch = epoch;
      this.sentNanos = sentNanos;
      timeoutStartNanos = sentNanos;
      earlier = latestAttempt;
      for (Attempt attempt = earlier; attempt != null; attempt = attempt.earlier) {
        if (!attempt.hasReply() && attempt.node.id == node.id) {
          extraTimeoutCount = 2 * extraTimeoutCount + 1;
        }
      }
    }

    @Override
    public long callId() {
      return callId;
    }

    @Override
    public int nodeId() {
      return node.id;
    }

    Call getCall() {
      return Call.this;
    }

    boolean hasReply() {
      return replied;
    }

    void recordReply() {
      replied = true;
      node.recordReplyToRequest(sentNanos);
    }

    long getTimeoutStartNanos() {
      return timeoutStartNanos;
    }

    /** Starts the next loss timeout, or returns false if the last one has passed. */
    boolean tryRestartTimeout(long nowNanos) {
      timeoutStartNanos = nowNanos;
      return extraTimeoutCount-- > 0;
    }

    /**
     * Returns whether a reply is still expected, so that repeating the request would only add load.
     */
    boolean isInFlight() {
      return linked;
    }

    /** Returns whether the call has a later attempt at the same site. */
    boolean isSuperseded() {
      return !equals(findLatestAttempt(node.site));
    }
  }

  final String table;
  final @Nullable String shape;
  final Payload payload;
  final CallOptions options;
  final long startNanos;
  private RetryState retryState = RetryState.NEVER_DEFERRED;

  /** Set when the call starts. */
  private int shard;

  /** The abandoned writes that {@link WriteFence} must abort before this call is sent. */
  private int blockingWriteCount;

  /** The first attempt, while {@link RequestMirror} times this call. */
  private @Nullable Attempt timedAttempt;

  private final BiConsumer<Call, CallOutcome> onOutcome;
  private final long deadlineNanos;
  private long firstSentNanos;
  private @Nullable Attempt latestAttempt;
  private int attemptCount;
  private int redirectCount;
  private boolean ended;
  private @Nullable ErrorCode lastRetryCode;

  /** A leader that steps down answers NOT_LEADER for writes that its successor may commit. */
  private boolean mayBeInLog;

  Call(
      String table,
      @Nullable String shape,
      Payload payload,
      CallOptions options,
      long startNanos,
      Duration timeout,
      BiConsumer<Call, CallOutcome> onOutcome) {
    this.table = table;
    this.shape = shape;
    this.payload = payload;
    this.options = options;
    this.startNanos = startNanos;
    deadlineNanos = startNanos + timeout.toNanos();
    this.onOutcome = onOutcome;
  }

  int getShard() {
    return shard;
  }

  void assignShard(int shard) {
    this.shard = shard;
  }

  RetryState getRetryState() {
    return retryState;
  }

  void setRetryState(RetryState retryState) {
    this.retryState = retryState;
  }

  void addBlockingWrite() {
    blockingWriteCount++;
  }

  void removeBlockingWrite() {
    blockingWriteCount--;
  }

  /** Returns whether the call is neither deferred, fenced nor expired. */
  boolean isDispatchable(long nowNanos) {
    return retryState != RetryState.DEFERRED && blockingWriteCount == 0 && !isExpired(nowNanos);
  }

  @Nullable Attempt getTimedAttempt() {
    return timedAttempt;
  }

  void setTimedAttempt(@Nullable Attempt timedAttempt) {
    this.timedAttempt = timedAttempt;
  }

  boolean isOutstanding() {
    return linked;
  }

  boolean hasEnded() {
    return ended;
  }

  void reportOutcome(Result result, EpochSummary epoch) {
    reportOutcome(new CallOutcome(result, epoch, attemptCount, null));
  }

  private void reportOutcome(CallOutcome outcome) {
    // A cancellation can precede the refusal of a call that has not started.
    if (!ended) {
      ended = true;
      onOutcome.accept(this, outcome);
    }
  }

  /**
   * Returns the epoch to send while the shard is at {@code shardEpoch}. A seal is followed by its
   * decision.
   */
  long computeRequestEpoch(EpochSummary shardEpoch) {
    if (options.hasFixedEpoch()) {
      return options.fixedEpoch();
    }
    return shardEpoch.sealed() ? shardEpoch.number() + 1 : shardEpoch.number();
  }

  @Nullable Attempt getLatestAttempt() {
    return latestAttempt;
  }

  @Nullable Attempt findLatestAttempt(Site site) {
    Attempt attempt = latestAttempt;
    while (attempt != null && attempt.node.site != site) {
      attempt = attempt.earlier;
    }
    return attempt;
  }

  Attempt addAttempt(long callId, NodeChannel node, long epoch, long nowNanos) {
    Attempt attempt = new Attempt(callId, node, epoch, nowNanos);
    if (latestAttempt == null) {
      firstSentNanos = attempt.sentNanos;
    }
    latestAttempt = attempt;
    attemptCount++;
    return attempt;
  }

  ClientMessage.Request createRequest(Attempt attempt, EventLoop loop) {
    long nodeDeadlineNanos = attempt.node.convertDeadline(deadlineNanos);
    long deadlineMillis =
        nodeDeadlineNanos != 0
            ? 0
            : loop.currentTimeMillis()
                + TimeUnit.NANOSECONDS.toMillis(deadlineNanos - attempt.sentNanos);
    int ageMillis = (int) TimeUnit.NANOSECONDS.toMillis(attempt.sentNanos - firstSentNanos);
    return new ClientMessage.Request(
        attempt.callId(),
        shard,
        attempt.epoch,
        table,
        shape,
        options.shapeDefinitionId(),
        payload.createOperation(),
        options.callerName(),
        ageMillis,
        nodeDeadlineNanos,
        deadlineMillis);
  }

  /** Builds a read at epoch 0, which no replica defers. */
  ClientMessage.Request createProbe(long callId, int shard) {
    return new ClientMessage.Request(
        callId,
        shard,
        0,
        table,
        shape,
        options.shapeDefinitionId(),
        payload.createProbe(),
        options.callerName(),
        0);
  }

  /**
   * Records a retryable answer, and returns the refusal that ends a call with a fixed epoch, if
   * any.
   */
  Result.@Nullable Refused onRetry(ErrorCode code, long shardEpoch) {
    lastRetryCode = code;
    mayBeInLog |= code == ErrorCode.NOT_LEADER;
    if (!options.hasFixedEpoch()) {
      return null;
    }
    long requestEpoch = options.fixedEpoch();
    String message =
        switch (code) {
          case STALE_EPOCH ->
              "epoch " + requestEpoch + " is stale; the current epoch is " + shardEpoch;
          case EPOCH_AHEAD ->
              "epoch " + requestEpoch + " is ahead of the shard's epoch " + shardEpoch;
          case SEALED -> "a site cutover is in progress";
          case OVERLOADED -> "the shard is overloaded";
          default -> null;
        };
    // Only STALE_EPOCH also rules out the other attempts.
    boolean conclusive = code == ErrorCode.STALE_EPOCH || (!mayBeInLog && !hasUnansweredAttempt());
    return message != null && conclusive ? new Result.Refused(code, message, 0) : null;
  }

  private boolean hasUnansweredAttempt() {
    Attempt attempt = latestAttempt;
    while (attempt != null && attempt.hasReply()) {
      attempt = attempt.earlier;
    }
    return attempt != null;
  }

  boolean tryRedirect() {
    return ++redirectCount <= IMMEDIATE_REDIRECT_COUNT_MAX;
  }

  void resetRedirectCount() {
    redirectCount = 0;
  }

  boolean isExpired(long nowNanos) {
    return nowNanos - deadlineNanos >= 0;
  }

  long getDeadlineNanos() {
    return deadlineNanos;
  }

  /**
   * Ends the call without a final answer, as {@code code}. A write that was sent has an unknown
   * outcome instead, even if every attempt got a retryable answer: only a refusal in the shard's
   * log stops a delayed duplicate.
   */
  void reportAbandoned(ErrorCode code, String reason, EpochSummary epoch) {
    String message =
        lastRetryCode == null ? reason : reason + " (last answer: " + lastRetryCode + ")";
    AbandonedWrite write = findSentWrite();
    Result result =
        write == null
            ? new Result.Refused(code, message, 0)
            : new Result.Refused(
                ErrorCode.OUTCOME_UNKNOWN, message + "; the write may have applied", 0);
    reportOutcome(new CallOutcome(result, epoch, attemptCount, write));
  }

  private @Nullable AbandonedWrite findSentWrite() {
    if (payload instanceof Payload.ResumedWrite resumed) {
      return resumed.write();
    }
    return attemptCount > 0 && payload.createOperation() instanceof Operation.Write write
        ? new AbandonedWrite(
            table, Objects.requireNonNull(shape), options.shapeDefinitionId(), shard, write)
        : null;
  }
}
