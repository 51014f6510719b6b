package io.twoshape.store.pacing;

import java.util.function.DoubleSupplier;

/** The bytes per second of old log entries that a node sends as background work. */
public record CatchUpRate(LatencyGovernor governor) implements DoubleSupplier {
  /** Half of a site copy's rate, because each receiver writes a change to its log and to a run. */
  private static final double BYTES_PER_THREAD_SECOND = 40e6;

  @Override
  public double getAsDouble() {
    governor.recordWork();
    return BYTES_PER_THREAD_SECOND * governor.getThreadShare();
  }
}
