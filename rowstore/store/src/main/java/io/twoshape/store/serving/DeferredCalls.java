package io.twoshape.store.serving;

import io.twoshape.core.runtime.EventLoop;
import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A node's budget for the requests that its shards defer, and their release. A cutover releases
 * thousands at once, so they resume in batches, the oldest writes first, and the loop polls its
 * sockets in between (journal/switch-under-load.md).
 */
public final class DeferredCalls {
  /** A call that is charged to the budget. */
  record Entry(ServerCall call, int bytes) {}

  private record Release(
      Entry entry, Consumer<ServerCall> handler, long rank, int clientId, long sequence) {}

  static final long BYTES_MAX = 32 << 20;

  /** About a millisecond of work, so that one batch commits while the next is evaluated. */
  static final int BATCH_CALL_COUNT = 64;

  /** Batches of reads double, or the new requests between them would overtake for long. */
  private static final int BATCH_CALL_COUNT_MAX = 1024;

  /**
   * Reads of about one age are grouped by client, so that a system call carries several replies.
   */
  private static final long READ_GROUP_NANOS = 20_000_000;

  private static final Comparator<Release> RELEASE_ORDER =
      Comparator.comparingLong(Release::rank)
          .thenComparingInt(Release::clientId)
          .thenComparingLong(Release::sequence);

  private final EventLoop loop;
  private final Queue<Release> releasedWrites = new PriorityQueue<>(RELEASE_ORDER);
  private final Queue<Release> releasedReads = new PriorityQueue<>(RELEASE_ORDER);
  private long usedBytes;
  private long releaseCount;
  private int batchCallCount = BATCH_CALL_COUNT;

  public DeferredCalls(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns whether released writes are waiting for their batch. */
  boolean isResumingWrites() {
    return !releasedWrites.isEmpty();
  }

  /** Charges {@code call} to the budget, or returns null if the budget is exhausted. */
  @Nullable Entry tryReserve(ServerCall call) {
    if (usedBytes >= BYTES_MAX) {
      return null;
    }
    Entry entry = new Entry(call, call.estimateHeapBytes());
    usedBytes += entry.bytes;
    return entry;
  }

  /** Passes the call to {@code handler} in a later task, and only then frees its bytes. */
  void releaseCall(Entry entry, Consumer<ServerCall> handler) {
    boolean write = entry.call.isWrite();
    if (!hasReleasedCalls()) {
      loop.execute(this::runBatch);
    }
    long arrivalNanos = entry.call.estimateFirstArrivalNanos();
    if (write) {
      releasedWrites.add(new Release(entry, handler, arrivalNanos, 0, releaseCount++));
    } else {
      releasedReads.add(
          new Release(
              entry,
              handler,
              arrivalNanos / READ_GROUP_NANOS,
              entry.call.client().id(),
              releaseCount++));
    }
  }

  private boolean hasReleasedCalls() {
    return isResumingWrites() || !releasedReads.isEmpty();
  }

  private void runBatch() {
    Queue<Release> released = isResumingWrites() ? releasedWrites : releasedReads;
    for (int index = 0; index < batchCallCount && !released.isEmpty(); index++) {
      Release release = released.remove();
      usedBytes -= release.entry.bytes;
      release.handler.accept(release.entry.call);
    }
    batchCallCount =
        !releasedReads.isEmpty() && !isResumingWrites()
            ? Math.min(2 * batchCallCount, BATCH_CALL_COUNT_MAX)
            : BATCH_CALL_COUNT;
    if (hasReleasedCalls()) {
      // Unlike a queued task, a timer runs after the sockets have been polled again.
      loop.schedule(Duration.ZERO, this::runBatch);
    }
  }
}
