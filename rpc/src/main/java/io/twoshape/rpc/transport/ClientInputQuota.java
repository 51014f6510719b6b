package io.twoshape.rpc.transport;

import io.twoshape.core.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Bounds the client requests that an I/O thread has read and the protocol loop has not handled, and
 * serves the remaining connections in turn. Without it a backlog lengthens one loop iteration past
 * the election timeout, and the resulting elections lengthen the backlog.
 */
final class ClientInputQuota {
  /** With {@link #FRAME_COST}, about 400 small requests, or a few milliseconds. */
  private static final int COST_MAX = 512 << 10;

  private static final int FRAME_COST = 1 << 10;

  private final EventLoop ioLoop;
  private final Queue<Runnable> deferredReaders = new ArrayDeque<>();
  private final AtomicInteger submittedCost = new AtomicInteger();
  private int unsubmittedCost;
  private volatile long backlogStartNanos;
  private volatile boolean backlogged;

  ClientInputQuota(EventLoop ioLoop) {
    this.ioLoop = ioLoop;
  }

  /** Returns whether a connection may handle its input now, ahead of no other. */
  boolean isAvailable() {
    return !backlogged && hasCapacity();
  }

  void chargeFrame(int payloadBytes) {
    unsubmittedCost += FRAME_COST + payloadBytes;
  }

  /** Returns a task that refunds the frames charged since the previous call, from any thread. */
  Runnable createRefund() {
    int cost = unsubmittedCost;
    unsubmittedCost = 0;
    submittedCost.addAndGet(cost);
    return () -> {
      submittedCost.addAndGet(-cost);
      if (backlogged) {
        scheduleReaders();
      }
    };
  }

  /** Returns for how long input has been waiting, from any thread. */
  long getBacklogNanos() {
    return backlogged ? ioLoop.nanoTime() - backlogStartNanos : 0;
  }

  void deferReader(Runnable reader) {
    deferredReaders.add(reader);
    if (!backlogged) {
      backlogStartNanos = ioLoop.nanoTime();
      backlogged = true;
      // The last refund may have come just before the flag was set.
      scheduleReaders();
    }
  }

  private void scheduleReaders() {
    // Unlike a queued task, a timer runs after the sockets have been polled again.
    ioLoop.schedule(Duration.ZERO, this::resumeReaders);
  }

  private void resumeReaders() {
    while (hasCapacity() && !deferredReaders.isEmpty()) {
      deferredReaders.remove().run();
    }
    backlogged = !deferredReaders.isEmpty();
  }

  private boolean hasCapacity() {
    return submittedCost.get() + unsubmittedCost < COST_MAX;
  }
}
