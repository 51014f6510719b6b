package io.twoshape.store.lsm;

import io.twoshape.core.runtime.EventLoop;
import java.util.Collection;
import java.util.Comparator;
import java.util.concurrent.atomic.AtomicLong;

/** Bounds a node's unflushed writes, by flushing the store that has the most. */
final class FlushScheduler {
  /** Bounds the time that growing a memtable's hash table takes on the event loop. */
  private static final long STORE_BYTES_MAX = 32 << 20;

  /** The part of the budget that stays available however much snapshots keep. */
  private static final int RESERVE_DIVISOR = 16;

  private final long bytesMax;
  private final SlabPool slabs;
  private final Collection<LsmStore> stores;
  private final TaskQueue queue;
  private final Runnable flushTask = this::flushLargestStore;
  private final AtomicLong unflushedBytes = new AtomicLong();

  /** Takes a live view of the open stores. */
  FlushScheduler(long bytesMax, SlabPool slabs, Collection<LsmStore> stores, EventLoop loop) {
    this.slabs = slabs;
    this.bytesMax = bytesMax;
    this.stores = stores;
    queue = new TaskQueue(loop);
  }

  /** Records that the memtable of {@code store} has grown. */
  void addBytes(LsmStore store, long bytes) {
    if (unflushedBytes.addAndGet(bytes) > computeBudgetBytes()) {
      // A follower cannot refuse writes, so this is what bounds its memory on a stalled disk.
      flushLargestStore();
    } else if (needsFlush(store)) {
      queue.submit(flushTask);
    }
  }

  void removeBytes(long bytes) {
    unflushedBytes.addAndGet(-bytes);
  }

  boolean isOverloaded() {
    return unflushedBytes.get() > computeBudgetBytes() / 3 * 2;
  }

  /**
   * Leaves out the flushed memtables that snapshots keep, which a verification may do for hours.
   */
  private long computeBudgetBytes() {
    long pinnedBytes = slabs.getUsedBytes() - unflushedBytes.get();
    return Math.clamp(bytesMax - pinnedBytes, bytesMax / RESERVE_DIVISOR, bytesMax);
  }

  private boolean needsFlush(LsmStore store) {
    return unflushedBytes.get() > computeBudgetBytes() / 3
        || store.getMemtableBytes() > STORE_BYTES_MAX;
  }

  private void flushLargestStore() {
    stores.stream()
        .max(Comparator.comparingLong(LsmStore::getMemtableBytes))
        .filter(this::needsFlush)
        .ifPresent(
            store -> {
              store.flushIfOpen();
              queue.submit(flushTask);
            });
  }
}
