package io.twoshape.store.serving;

import io.twoshape.core.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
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

  /** About a millisecond of work. */
  static final int BATCH_CALL_COUNT = 128;

  /** The heap that a decoded call uses beyond its encoded size. */
  private static final int CALL_OVERHEAD_BYTES = 300;

  private final EventLoop loop;
  private final Queue<Release> releasedWrites = new ArrayDeque<>();
  private final Queue<Release> releasedReads = new ArrayDeque<>();
  private long usedBytes;
  private boolean batchScheduled;

  public HeldRequests(EventLoop loop) {
    this.loop = loop;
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
    (entry.call.isWrite() ? releasedWrites : releasedReads).add(new Release(entry, handler));
    if (!batchScheduled) {
      batchScheduled = true;
      loop.execute(this::runBatch);
    }
  }

  private void runBatch() {
    for (int count = 0; count < BATCH_CALL_COUNT; count++) {
      Release release = (releasedWrites.isEmpty() ? releasedReads : releasedWrites).poll();
      if (release == null) {
        batchScheduled = false;
        return;
      }
      usedBytes -= release.entry.bytes;
      release.handler.accept(release.entry.call);
    }
    // Unlike a queued task, a timer runs after the sockets have been polled again.
    loop.schedule(Duration.ZERO, this::runBatch);
  }
}
