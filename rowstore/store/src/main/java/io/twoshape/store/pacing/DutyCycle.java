package io.twoshape.store.pacing;

import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * The fraction of the time that each of a node's background steps runs. A step sleeps after every
 * short slice, so its load on the cores and the disk is even.
 */
public final class DutyCycle {
  /** A sleep and its wake-up cost about 1% of this. */
  private static final long SLICE_NANOS = 4_000_000;

  /** Bounds the sleep that follows a stall, such as a garbage collection. */
  private static final long SLEEP_NANOS_MAX = 40_000_000;

  private static final int ROWS_PER_CLOCK_READ = 32;

  private final LongSupplier clock;
  private final LongConsumer sleep;
  private volatile double fraction = 1;

  /** Both functions use nanoseconds, and are called off the event loop. */
  public DutyCycle(LongSupplier clock, LongConsumer sleep) {
    this.clock = clock;
    this.sleep = sleep;
  }

  /**
   * Divides {@code threadShare} among {@code stepCount} steps, including those that run already.
   */
  public void divideShare(double threadShare, int stepCount) {
    fraction = Math.min(1, threadShare / Math.max(1, stepCount));
  }

  /** Returns the callback that one step runs after each row, on its own thread. */
  public Runnable createRowCallback() {
    return new Runnable() {
      private long sliceStartNanos = clock.getAsLong();
      private int rowCount;

      @Override
      public void run() {
        if (++rowCount % ROWS_PER_CLOCK_READ != 0) {
          return;
        }
        long busyNanos = clock.getAsLong() - sliceStartNanos;
        if (busyNanos >= SLICE_NANOS) {
          sleep.accept(Math.min(SLEEP_NANOS_MAX, (long) ((double) busyNanos * (1 / fraction - 1))));
          sliceStartNanos = clock.getAsLong();
        }
      }
    };
  }
}
