package io.twoshape.rpc.transport;

import io.twoshape.rpc.loop.NettyEventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Bounds the client requests that one loop iteration handles, and serves the remaining connections
 * in turn. Without it a backlog lengthens an iteration past the election timeout, and the resulting
 * elections lengthen the backlog.
 */
final class ClientInputQuota {
  /** With {@link #FRAME_COST_BYTES}, about 200 small requests, or a few milliseconds. */
  private static final int ITERATION_BYTES_MAX = 256 << 10;

  private static final int FRAME_COST_BYTES = 1 << 10;

  private final NettyEventLoop loop;
  private final Queue<Runnable> deferredReaders = new ArrayDeque<>();
  private final Runnable resetTask = this::resetQuota;
  private int usedBytes;
  private long backlogStartNanos;
  private boolean resetScheduled;

  ClientInputQuota(NettyEventLoop loop) {
    this.loop = loop;
  }

  /** Returns whether a connection may handle its input now, ahead of no other. */
  boolean isAvailable() {
    return usedBytes < ITERATION_BYTES_MAX && deferredReaders.isEmpty();
  }

  void chargeFrame(int payloadBytes) {
    usedBytes += FRAME_COST_BYTES + payloadBytes;
    scheduleReset();
  }

  long getBacklogNanos() {
    return deferredReaders.isEmpty() ? 0 : loop.nanoTime() - backlogStartNanos;
  }

  void deferReader(Runnable reader) {
    if (deferredReaders.isEmpty()) {
      backlogStartNanos = loop.nanoTime();
    }
    deferredReaders.add(reader);
    scheduleReset();
  }

  private void scheduleReset() {
    if (!resetScheduled) {
      resetScheduled = true;
      loop.getNettyLoop().executeAfterEventLoopIteration(resetTask);
    }
  }

  private void resetQuota() {
    resetScheduled = false;
    usedBytes = 0;
    if (!deferredReaders.isEmpty()) {
      // Unlike a queued task, a timer runs after the sockets have been polled again.
      loop.schedule(Duration.ZERO, this::resumeReaders);
    }
  }

  private void resumeReaders() {
    while (usedBytes < ITERATION_BYTES_MAX && !deferredReaders.isEmpty()) {
      deferredReaders.remove().run();
    }
  }
}
