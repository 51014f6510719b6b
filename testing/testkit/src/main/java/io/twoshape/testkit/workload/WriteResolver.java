package io.twoshape.testkit.workload;

import io.twoshape.checker.history.Outcome;
import io.twoshape.testkit.workload.WorkloadClient.UnansweredWrite;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Finds the outcome of each unanswered write by its request id, after the load has stopped. Many
 * unanswered writes to one row would leave the checker undecided. It is used on one event loop.
 */
final class WriteResolver {
  private static final int CONCURRENT_CALL_COUNT = 256;

  private record QueuedWrite(UnansweredWrite write, Consumer<Outcome> onResolved) {}

  private final Queue<QueuedWrite> writes = new ArrayDeque<>();
  private int outstandingCount;

  /** Queues {@code write}. Its outcome stays unanswered if it cannot be resolved. */
  void addWrite(UnansweredWrite write, Consumer<Outcome> onResolved) {
    writes.add(new QueuedWrite(write, onResolved));
  }

  boolean isIdle() {
    return writes.isEmpty() && outstandingCount == 0;
  }

  void resolveWrites(WorkloadClient client) {
    while (outstandingCount < CONCURRENT_CALL_COUNT && !writes.isEmpty()) {
      QueuedWrite next = writes.remove();
      outstandingCount++;
      client.resolveWrite(
          next.write,
          (outcome, _, _, unanswered) -> onCallEnded(client, next, outcome, unanswered != null));
    }
  }

  private void onCallEnded(
      WorkloadClient client, QueuedWrite write, Outcome outcome, boolean timedOut) {
    outstandingCount--;
    write.onResolved.accept(outcome);
    if (timedOut) {
      // A shard is still down, and a timeout for each remaining write could take hours.
      writes.forEach(remaining -> remaining.onResolved.accept(outcome));
      writes.clear();
    }
    resolveWrites(client);
  }
}
