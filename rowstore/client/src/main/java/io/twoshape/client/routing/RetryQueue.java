package io.twoshape.client.routing;

import io.twoshape.core.row.ErrorCode;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Paces the retries of one shard, so that a backlog does not multiply the load. Each backoff
 * interval releases a small fraction of the calls. Each released call that is served releases two
 * more, so the queue drains exponentially once more than half of the retries succeed.
 *
 * <p>An overloaded shard serves some calls, and refusing the others takes its capacity. So its
 * retries are throttled: they multiply slowly, and only while all succeed
 * (journal/hot-shard-collapse.md).
 */
final class RetryQueue {
  private static final long BACKOFF_NANOS_MIN = 10_000_000;
  private static final long BACKOFF_NANOS_MAX = 200_000_000;
  private static final int RELEASE_DIVISOR = 32;
  private static final int RELEASE_COUNT_PER_SUCCESS = 2;

  /** While throttled, this many successes in a row release one more call. */
  private static final int GROWTH_SUCCESS_COUNT = 8;

  private final RandomGenerator random;
  private final Consumer<Call> dispatchCall;
  private final Queue<Call> calls = new ArrayDeque<>();
  private long backoffNanos = BACKOFF_NANOS_MIN;
  private long backoffEndNanos;

  /** Whether the shard has served a call like the oldest one here during this backoff. */
  private boolean serving;

  /** Whether the shard is overloaded, and not just unavailable. */
  private boolean throttled;

  private int successCount;

  RetryQueue(RandomGenerator random, Consumer<Call> dispatchCall) {
    this.random = random;
    this.dispatchCall = dispatchCall;
  }

  void deferCall(Call call, ErrorCode code, long nowNanos) {
    if (call.getRetryState() == Call.RetryState.DEFERRED) {
      return;
    }
    if (calls.isEmpty()) {
      startBackoff(nowNanos);
    }
    throttled = code == ErrorCode.OVERLOADED && (throttled || serving);
    successCount = 0;
    call.setRetryState(Call.RetryState.DEFERRED);
    calls.add(call);
  }

  void onTick(long nowNanos) {
    if (!calls.isEmpty() && nowNanos - backoffEndNanos >= 0) {
      // A shard that has long served nothing may return with its whole capacity.
      throttled &= serving || backoffNanos < BACKOFF_NANOS_MAX;
      backoffNanos = Math.min(BACKOFF_NANOS_MAX, 2 * backoffNanos);
      startBackoff(nowNanos);
      releaseCalls(throttled ? 1 : 1 + calls.size() / RELEASE_DIVISOR);
    }
  }

  /** Another leader or epoch may serve every call. */
  void onRouteChanged() {
    throttled = false;
  }

  void onCallServed(Call call) {
    Call oldest = calls.peek();
    serving |= oldest != null && oldest.payload.getClass() == call.payload.getClass();
    if (call.getRetryState() == Call.RetryState.RELEASED) {
      if (throttled && oldest != null && ++successCount % GROWTH_SUCCESS_COUNT != 0) {
        releaseCalls(1);
      } else {
        backoffNanos = BACKOFF_NANOS_MIN;
        releaseCalls(RELEASE_COUNT_PER_SUCCESS);
      }
    }
  }

  private void startBackoff(long nowNanos) {
    serving = false;
    backoffEndNanos = nowNanos + random.nextLong(backoffNanos / 2, backoffNanos);
  }

  private void releaseCalls(int countMax) {
    int releasedCount = 0;
    while (releasedCount < countMax && !calls.isEmpty()) {
      Call call = calls.remove();
      if (call.isOutstanding()) {
        releasedCount++;
        call.setRetryState(Call.RetryState.RELEASED);
        dispatchCall.accept(call);
      }
    }
  }
}
