package io.twoshape.server.affinity;

import io.twoshape.core.runtime.EventLoop;
import io.twoshape.server.Posix;

/**
 * Lets a thread that serves requests preempt background work. By default, Linux makes it wait for
 * the rest of a time slice of about 3 ms, often while other cores are idle
 * (journal/pacing-by-cause.md).
 */
public final class ThreadPriorities {
  /** A waking thread preempts one with a longer slice. */
  private static final long REQUEST_SLICE_NANOS = 300_000;

  private static final long COMPACTION_SLICE_NANOS = 3_000_000;

  /**
   * A preempted thread delays its process's safepoints. It waits for its slice times the ratio of
   * the weights, so a low weight needs the shortest slice.
   */
  private static final long BACKGROUND_SLICE_NANOS = 100_000;

  private static final int BACKGROUND_NICE_INCREMENT = 19;

  private final boolean enabled;

  /**
   * Changes nothing if the machine's {@code nodeCount} nodes outnumber its cores. No core is idle
   * then, and background work would starve.
   */
  public ThreadPriorities(long nodeCount) {
    enabled = nodeCount <= Posix.listAllowedCores().size();
  }

  /** Applies to the calling thread, and to the threads that it starts later. */
  public void configureRequestThread() {
    setAttributes(false, 0, REQUEST_SLICE_NANOS);
  }

  /** Applies to the calling thread, which belongs to {@code pool}. */
  public void configurePoolThread(EventLoop.Pool pool) {
    switch (pool) {
      case LOG, STORAGE, PREFETCH, READ -> {}
      // Writes are refused if flushes fall behind, so these keep their weight.
      case COMPACTION -> setAttributes(true, 0, COMPACTION_SLICE_NANOS);
      case SITE_COPY, BACKGROUND ->
          setAttributes(true, BACKGROUND_NICE_INCREMENT, BACKGROUND_SLICE_NANOS);
    }
  }

  private void setAttributes(boolean batch, int niceIncrement, long sliceNanos) {
    if (enabled) {
      // A refusal costs only latency.
      var _ = Posix.setSchedulingAttributes(batch, niceIncrement, sliceNanos);
    }
  }
}
