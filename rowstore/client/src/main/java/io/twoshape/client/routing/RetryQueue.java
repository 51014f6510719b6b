package io.twoshape.client.routing;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Paces the retries of one shard, so that a backlog does not multiply the load. Each backoff
 * interval releases a small fraction of the calls. Each released call that is served releases two
 * more, so the queue drains exponentially once more than half of the retries succeed.
 */
final class RetryQueue {
  private static final long BACKOFF_NANOS_MIN = 10_000_000;
  private static final long BACKOFF_NANOS_MAX = 200_000_000;
  private static final int RELEASE_DIVISOR = 32;
  private static final int RELEASE_COUNT_PER_SUCCESS = 2;

  private final RandomGenerator random;
  private final Consumer<Call> dispatchCall;
  private final Queue<Call> calls = new ArrayDeque<>();
  private long backoffNanos = BACKOFF_NANOS_MIN;
  private long backoffEndNanos;

  RetryQueue(RandomGenerator random, Consumer<Call> dispatchCall) {
    this.random = random;
    this.dispatchCall = dispatchCall;
  }

  void deferCall(Call call, long nowNanos) {
    if (call.getRetryState() == Call.RetryState.DEFERRED) {
      return;
    }
    if (calls.isEmpty()) {
      startBackoff(nowNanos);
    }
    call.setRetryState(Call.RetryState.DEFERRED);
    calls.add(call);
  }

  void onTick(long nowNanos) {
    if (!calls.isEmpty() && nowNanos - backoffEndNanos >= 0) {
      backoffNanos = Math.min(BACKOFF_NANOS_MAX, 2 * backoffNanos);
      startBackoff(nowNanos);
      releaseCalls(1 + calls.size() / RELEASE_DIVISOR);
    }
  }

  void onCallServed(Call call) {
    if (call.getRetryState() == Call.RetryState.RELEASED) {
      backoffNanos = BACKOFF_NANOS_MIN;
      releaseCalls(RELEASE_COUNT_PER_SUCCESS);
    }
  }

  private void startBackoff(long nowNanos) {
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
