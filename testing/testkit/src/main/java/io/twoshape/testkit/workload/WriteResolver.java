package io.twoshape.testkit.workload;

import io.twoshape.client.routing.AbandonedWrite;
import io.twoshape.client.routing.CallOptions;
import io.twoshape.client.routing.CallOutcome;
import io.twoshape.client.routing.RequestRouter;
import io.twoshape.protocol.Result;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Finds the outcome of each unanswered write by its request id, after the load has stopped. Many
 * unanswered writes to one row would leave the checker undecided. It is used on one event loop.
 */
final class WriteResolver {
  private static final int CONCURRENT_CALL_COUNT = 256;

  private record UnansweredWrite(AbandonedWrite write, Consumer<Result> onResolved) {}

  private final Queue<UnansweredWrite> writes = new ArrayDeque<>();
  private int outstandingCount;

  /** Queues {@code write}. Its result is OUTCOME_UNKNOWN if it cannot be resolved. */
  void addWrite(AbandonedWrite write, Consumer<Result> onResolved) {
    writes.add(new UnansweredWrite(write, onResolved));
  }

  boolean isIdle() {
    return writes.isEmpty() && outstandingCount == 0;
  }

  /** Aborts each queued write, which returns its first answer if it has one. */
  void resolveWrites(RequestRouter router) {
    while (outstandingCount < CONCURRENT_CALL_COUNT && !writes.isEmpty()) {
      UnansweredWrite next = writes.remove();
      outstandingCount++;
      router.abortWrite(
          next.write, CallOptions.DEFAULT, outcome -> onAbortEnded(router, next, outcome));
    }
  }

  private void onAbortEnded(RequestRouter router, UnansweredWrite aborted, CallOutcome outcome) {
    outstandingCount--;
    aborted.onResolved.accept(outcome.result());
    if (outcome.abandonedWrite() != null) {
      // A shard is still down, and a timeout for each remaining write could take hours.
      writes.forEach(remaining -> remaining.onResolved.accept(outcome.result()));
      writes.clear();
    }
    resolveWrites(router);
  }
}
