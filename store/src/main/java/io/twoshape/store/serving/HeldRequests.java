package io.twoshape.store.serving;

import io.twoshape.core.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A node's budget for the requests that its shards hold, and their release. A cutover releases
 * thousands at once, so they resume in batches, writes first, and the loop polls its sockets in
 * between (journal/switch-under-load.md).
 */
public final class HeldRequests {
  /** A call that is charged to the budget. */
  record Entry(Call call, int bytes) {}

  private record Release(Entry entry, Consumer<Call> handler) {}

  static final long BYTES_MAX = 32 << 20;

  /**
   * The writes of a normal cutover share one commit. This many take a tenth of an election timeout.
   */
  private static final int BATCH_WRITE_COUNT = 1024;

  /** About a millisecond of work. */
  static final int BATCH_READ_COUNT = 128;

  private static final long READ_DELAY_NANOS_MAX = 30_000_000;

  /** The heap that a decoded call uses beyond its encoded size. */
  private static final int CALL_OVERHEAD_BYTES = 300;

  private final EventLoop loop;
  private final Queue<Release> releasedWrites = new ArrayDeque<>();

  /** Grouped by client, so that one system call carries several replies. */
  private final Queue<Release> releasedReads =
      new PriorityQueue<>(Comparator.comparingInt(release -> release.entry.call.client().id()));

  private long usedBytes;
  private long readStartNanos;

  public HeldRequests(EventLoop loop) {
    this.loop = loop;
    readStartNanos = loop.nanoTime();
  }

  /** Charges {@code call} to the budget, or returns null if the budget is exhausted. */
  @Nullable Entry tryReserve(Call call) {
    if (usedBytes >= BYTES_MAX) {
      return null;
    }
    Entry entry = new Entry(call, RequestGate.measureBytes(call) + CALL_OVERHEAD_BYTES);
    usedBytes += entry.bytes;
    return entry;
  }

  /** Passes the call to {@code handler} in a later task, and only then frees its bytes. */
  void releaseCall(Entry entry, Consumer<Call> handler) {
    boolean write = entry.call.isWrite();
    Queue<Release> released = write ? releasedWrites : releasedReads;
    if (released.isEmpty()) {
      loop.execute(write ? this::resumeWrites : this::resumeReads);
    }
    released.add(new Release(entry, handler));
  }

  private void resumeWrites() {
    long startNanos = loop.nanoTime();
    runBatch(releasedWrites, BATCH_WRITE_COUNT, this::resumeWrites);
    // Committing and answering the writes takes about twice as long as evaluating them.
    long endNanos = loop.nanoTime();
    readStartNanos =
        Math.max(
            readStartNanos, endNanos + Math.min(2 * (endNanos - startNanos), READ_DELAY_NANOS_MAX));
  }

  private void resumeReads() {
    long delayNanos = readStartNanos - loop.nanoTime();
    if (delayNanos > 0 || !releasedWrites.isEmpty()) {
      loop.schedule(Duration.ofNanos(Math.max(0, delayNanos)), this::resumeReads);
    } else {
      runBatch(releasedReads, BATCH_READ_COUNT, this::resumeReads);
    }
  }

  private void runBatch(Queue<Release> released, int callCount, Runnable nextBatch) {
    for (int index = 0; index < callCount && !released.isEmpty(); index++) {
      Release release = released.remove();
      usedBytes -= release.entry.bytes;
      release.handler.accept(release.entry.call);
    }
    if (!released.isEmpty()) {
      // Unlike a queued task, a timer runs after the sockets have been polled again.
      loop.schedule(Duration.ZERO, nextBatch);
    }
  }
}
