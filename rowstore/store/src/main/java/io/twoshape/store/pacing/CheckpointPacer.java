package io.twoshape.store.pacing;

import java.util.function.LongSupplier;

/**
 * Charges the checkpoint that ends a rewrite to the node's share. It flushes and deletes files on
 * other threads, and a purge consists of little else, so no {@link DutyCycle} would slow it.
 */
public final class CheckpointPacer {
  /** An estimate of one checkpoint's thread time under load. */
  private static final long CHECKPOINT_NANOS = 30_000_000;

  private final LongSupplier clock;
  private final LatencyGovernor governor;
  private long nextStepNanos;

  public CheckpointPacer(LongSupplier clock, LatencyGovernor governor) {
    this.clock = clock;
    this.governor = governor;
    this.nextStepNanos = clock.getAsLong();
  }

  public void recordCheckpoint() {
    if (governor.isLimiting()) {
      long startNanos = isStepDue() ? clock.getAsLong() : nextStepNanos;
      nextStepNanos = startNanos + (long) (CHECKPOINT_NANOS / governor.getThreadShare());
    }
  }

  public boolean isStepDue() {
    return clock.getAsLong() - nextStepNanos >= 0;
  }
}
