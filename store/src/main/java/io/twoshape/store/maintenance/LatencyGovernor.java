package io.twoshape.store.maintenance;

/**
 * Sets how many threads' worth of background work a node runs, from its foreground latency:
 * additive increase while latency stays near its level before the work, multiplicative decrease
 * otherwise.
 */
final class LatencyGovernor {

  private static final double INCREASE = 0.1;
  private static final double DECREASE_FACTOR = 0.7;
  private static final double LATENCY_FACTOR_MAX = 2;
  private static final double LATENCY_MARGIN_NANOS = 2_000_000;
  private static final double BASELINE_WEIGHT = 0.05;

  /** Latency stays raised for a while after work, and must not become the baseline. */
  private static final int SETTLING_SAMPLE_COUNT = 30;

  private final int threadCountMax;

  /** Lets a migration finish on a node that is always busy. */
  private final double threadShareMin;

  private double threadShare;
  private double baselineNanos;
  private long idleSampleCount = SETTLING_SAMPLE_COUNT;

  LatencyGovernor(int threadCountMax) {
    this.threadCountMax = threadCountMax;
    this.threadShareMin = threadCountMax / 2.0;
    this.threadShare = threadShareMin;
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
      threadShare = threadShareMin;
    } else if (latencyNanos > limitNanos) {
      threadShare = Math.max(threadShareMin, threadShare * DECREASE_FACTOR);
    } else {
      threadShare = Math.min(threadCountMax, threadShare + INCREASE);
    }
  }
}
