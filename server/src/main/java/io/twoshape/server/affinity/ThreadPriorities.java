package io.twoshape.server.affinity;

import io.twoshape.core.runtime.EventLoop;
import io.twoshape.server.Posix;

/** Makes background threads yield a shared core to requests (journal/pacing-by-cause.md). */
public final class ThreadPriorities {
  /** A tenth of the normal weight, so a migration also advances on a saturated machine. */
  private static final int BACKGROUND_NICE_INCREMENT = 10;

  /**
   * A preempted thread delays its process's safepoints. It waits for its slice times the ratio of
   * the weights, so a low weight needs a short slice.
   */
  private static final long BACKGROUND_SLICE_NANOS = 100_000;

  private final boolean enabled;

  /**
   * Changes nothing if the machine's {@code nodeCount} nodes outnumber its cores. No core is idle
   * then, and background work would starve.
   */
  public ThreadPriorities(long nodeCount) {
    enabled = nodeCount <= Posix.listAllowedCores().size();
  }

  /** Applies to the calling thread, which belongs to {@code pool}. */
  public void configurePoolThread(EventLoop.Pool pool) {
    // Compaction keeps its weight, since writes are refused if flushes fall behind.
    if (enabled && (pool == EventLoop.Pool.BACKGROUND || pool == EventLoop.Pool.SITE_COPY)) {
      Posix.setBatchScheduling(BACKGROUND_NICE_INCREMENT, BACKGROUND_SLICE_NANOS);
    }
  }
}
