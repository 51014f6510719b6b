package io.twoshape.rpc.emulation;

import io.twoshape.core.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Releases transmissions in order at a capped rate. */
final class BandwidthLimiter {
  /** Unused capacity is kept for this long, so that a late timer does not lower the rate. */
  private static final long BURST_NANOS = 2_000_000;

  private record Transmission(int byteCount, Runnable onRelease) {}

  private final EventLoop loop;
  private final Queue<Transmission> queue = new ArrayDeque<>();
  private long bitsPerSecond;
  private long busyUntilNanos;
  private EventLoop.@Nullable Timer timer;

  BandwidthLimiter(EventLoop loop) {
    this.loop = loop;
    busyUntilNanos = loop.nanoTime();
  }

  /** Sets the cap; 0 removes it. */
  void setBitsPerSecond(long bitsPerSecond) {
    if (bitsPerSecond == this.bitsPerSecond) {
      return;
    }
    this.bitsPerSecond = bitsPerSecond;
    busyUntilNanos = loop.nanoTime();
    if (timer != null) {
      timer.cancel();
      releaseDueTransmissions();
    }
  }

  void add(int byteCount, Runnable onRelease) {
    queue.add(new Transmission(byteCount, onRelease));
    if (timer == null) {
      releaseDueTransmissions();
    }
  }

  /** Delays later transmissions by the time that {@code byteCount} bytes occupy the link. */
  void consumeCapacity(int byteCount) {
    if (bitsPerSecond > 0) {
      busyUntilNanos =
          Math.max(busyUntilNanos, loop.nanoTime() - BURST_NANOS)
              + byteCount * 8_000_000_000L / bitsPerSecond;
    }
  }

  private void releaseDueTransmissions() {
    timer = null;
    while (!queue.isEmpty()) {
      long waitNanos = busyUntilNanos - loop.nanoTime();
      if (waitNanos > 0) {
        timer = loop.schedule(Duration.ofNanos(waitNanos), this::releaseDueTransmissions);
        return;
      }
      Transmission next = queue.remove();
      consumeCapacity(next.byteCount);
      next.onRelease.run();
    }
  }
}
