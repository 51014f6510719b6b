package io.twoshape.core.runtime;

import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * The single thread that owns a node's or a client's protocol state, with its clock and random
 * source. Only {@link #execute}, {@link #sleep} and the clocks may be used from another thread. An
 * exception that escapes a task stops the node.
 */
public interface EventLoop {
  /** A scheduled task. */
  interface Timer {
    void cancel();
  }

  /**
   * The threads that run blocking work. Tasks of one pool may run concurrently and in any order.
   */
  enum Pool {
    /** Log writes and fsync, which acknowledgements wait for. */
    LOG,
    /** Short storage reads and writes, and file transfer. */
    STORAGE,
    /** Work that a request waits for: point reads from disk, and encoding a large write. */
    PREFETCH,
    /** The gets of hot shards. */
    READ,
    /** Memtable flushes, compactions and file deletions. */
    COMPACTION,
    /** Reading, compressing and storing a shard's copy for the other site. */
    SITE_COPY,
    /** Backfill, verification and purge. */
    BACKGROUND,
    /** The writes that detect a hung disk, which must not queue behind other work. */
    DISK_PROBE
  }

  /** Returns monotonic time. No safety argument may depend on it. */
  long nanoTime();

  default long computeElapsedNanos(long sinceNanos) {
    return nanoTime() - sinceNanos;
  }

  default boolean hasElapsed(Duration duration, long sinceNanos) {
    return computeElapsedNanos(sinceNanos) >= duration.toNanos();
  }

  /** Returns wall-clock time, which may jump. */
  long currentTimeMillis();

  RandomGenerator getRandom();

  /**
   * Queues {@code task}. From the loop itself, it runs after the input that is already readable,
   * which makes it the way to batch.
   */
  void execute(Runnable task);

  Timer schedule(Duration delay, Runnable task);

  /**
   * Runs {@code work} off the loop, then {@code onResult} on it. An exception from {@code work}
   * stops the node.
   */
  <T> void offload(Pool pool, Callable<T> work, Consumer<T> onResult);

  /**
   * Suspends the offloaded work that calls it. Simulated work takes no time, and does not sleep.
   */
  default void sleep(long nanos) {}

  /** Runs {@code task} after every {@code interval}, for the life of the loop. */
  default void scheduleRepeating(Duration interval, Runnable task) {
    schedule(
        interval,
        () -> {
          task.run();
          scheduleRepeating(interval, task);
        });
  }
}
