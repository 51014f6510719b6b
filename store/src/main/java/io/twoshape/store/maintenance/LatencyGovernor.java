package io.twoshape.store.maintenance;

/**
 * Sets how many threads' worth of background work a node runs, from its foreground latency:
 * additive increase while latency stays near its level before the work, multiplicative decrease
 * otherwise.
 */
final class LatencyGovernor {

  /** Lets a migration finish on a node that is always overloaded. */
  private static final double THREAD_SHARE_MIN = 0.5;

  /**
   * Latency this far over the limit means that requests queue. Below it, work keeps half of its
   * threads.
   */
  private static final double OVERLOAD_MARGIN_NANOS = 25_000_000;

  private static final double INCREASE = 0.1;
  private static final double DECREASE_FACTOR = 0.7;
  private static final double LATENCY_FACTOR_MAX = 2;
  private static final double LATENCY_MARGIN_NANOS = 2_000_000;
  private static final double BASELINE_WEIGHT = 0.05;

  /** Latency stays raised for a while after work, and must not become the baseline. */
  private static final int SETTLING_SAMPLE_COUNT = 30;

  private final int threadCountMax;

  private final double nominalShare;
  private double threadShare;
  private double baselineNanos;
  private long idleSampleCount = SETTLING_SAMPLE_COUNT;

  LatencyGovernor(int threadCountMax) {
    this.threadCountMax = threadCountMax;
    this.nominalShare = threadCountMax / 2.0;
    this.threadShare = nominalShare;
  }

  double getThreadShare() {
    return threadShare;
  }

  /** Takes the mean latency of one interval, and whether background work ran in it. */
  void addSample(double latencyNanos, boolean working) {
    idleSampleCount = working ? 0 : idleSampleCount + 1;
    double limitNanos = baselineNanos * LATENCY_FACTOR_MAX + LATENCY_MARGIN_NANOS;
    if (idleSampleCount > SETTLING_SAMPLE_COUNT) {
      // The cap keeps one stall from raising the baseline.
      baselineNanos += BASELINE_WEIGHT * (Math.min(latencyNanos, 2 * limitNanos) - baselineNanos);
      threadShare = nominalShare;
    } else if (latencyNanos > limitNanos + OVERLOAD_MARGIN_NANOS) {
      moveShareToward(THREAD_SHARE_MIN);
    } else {
      moveShareToward(latencyNanos > limitNanos ? nominalShare : threadCountMax);
    }
  }

  private void moveShareToward(double targetShare) {
    threadShare = Math.clamp(targetShare, threadShare * DECREASE_FACTOR, threadShare + INCREASE);
  }
}
