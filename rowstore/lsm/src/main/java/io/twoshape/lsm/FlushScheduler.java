package io.twoshape.lsm;

import io.twoshape.core.runtime.EventLoop;
import java.util.Collection;
import java.util.Comparator;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/**
 * Bounds the memory of a node's memtables, including flushed ones that snapshots keep, by
 * reclaiming that of the store that has the most.
 */
final class FlushScheduler {
  /** Bounds the time that growing a memtable's hash table takes on the event loop. */
  private static final long STORE_BYTES_MAX = 32 << 20;

  private final long bytesMax;
  private final Collection<LsmStore> stores;
  private final EventLoop loop;
  private final TaskQueue queue;
  private final Runnable reclaimTask = this::reclaimLargestStore;
  private final AtomicLong usedBytes = new AtomicLong();
  private final AtomicLong ingestedBytes = new AtomicLong();

  /** Takes a live view of the open stores. */
  FlushScheduler(long bytesMax, Collection<LsmStore> stores, EventLoop loop) {
    this.bytesMax = bytesMax;
    this.stores = stores;
    this.loop = loop;
    queue = new TaskQueue(loop);
  }

  /** Records that the memtable of {@code store} has grown. */
  void addBytes(LsmStore store, long bytes) {
    ingestedBytes.addAndGet(bytes);
    usedBytes.addAndGet(bytes);
    if (needsReclaim(store)) {
      queue.submit(reclaimTask);
    }
  }

  /** Records that a memtable has been freed. */
  void removeBytes(long bytes) {
    usedBytes.addAndGet(-bytes);
  }

  /** Paces {@code writer}, except while {@code urgent} is true or memory is short. */
  RunWriter paceWriter(RunWriter writer, BooleanSupplier urgent) {
    return new PacedWriter(
        writer,
        loop::sleep,
        ingestedBytes::get,
        () -> usedBytes.get() > bytesMax / 2 || urgent.getAsBoolean());
  }

  boolean isOverloaded() {
    return usedBytes.get() > bytesMax / 3 * 2;
  }

  /** Leaves room for the command that is being applied. */
  boolean isFull() {
    return usedBytes.get() > bytesMax / 6 * 5;
  }

  private boolean needsReclaim(LsmStore store) {
    return usedBytes.get() > bytesMax / 3 || store.getUnflushedBytes() > STORE_BYTES_MAX;
  }

  private void reclaimLargestStore() {
    stores.stream()
        .filter(this::needsReclaim)
        .max(Comparator.comparingLong(LsmStore::getReclaimableBytes))
        .filter(store -> store.getReclaimableBytes() > 0)
        .ifPresent(
            store -> {
              store.reclaimMemory();
              queue.submit(reclaimTask);
            });
  }
}
