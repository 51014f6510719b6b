package io.twoshape.store.pacing;

/**
 * Sets how many threads' worth of background work a node runs. The share rises while the node's
 * tail latency stays near its level before the work, and falls otherwise
 * (journal/background-pacing.md).
 */
public final class LatencyGovernor {
  /** Leaves room below the target of twice the p99, since clients also wait outside the node. */
  private static final double LATENCY_FACTOR_MAX = 1.5;

  private static final double LATENCY_MARGIN_NANOS = 2_000_000;

  /** Latency this many times the limit means that requests queue, and halves the minimum share. */
  private static final double OVERLOAD_FACTOR = 4;

  private static final double INCREASE_MAX = 0.3;
  private static final double DECREASE_FRACTION_MAX = 0.3;
  private static final double BASELINE_WEIGHT = 0.05;

  /** Latency stays raised for a while after work, and must not become the baseline. */
  private static final int SETTLING_SAMPLE_COUNT = 30;

  private final double threadShareMin;
  private final int threadCountMax;
  private double threadShare;
  private double baselineNanos;
  private boolean stepsRunning;
  private long idleSampleCount = SETTLING_SAMPLE_COUNT;

  public LatencyGovernor(double threadShareMin, int threadCountMax) {
    this.threadShareMin = threadShareMin;
    this.threadCountMax = threadCountMax;
    this.threadShare = threadShareMin;
  }

  public double getThreadShare() {
    return threadShare;
  }

  boolean isLimiting() {
    return threadShare < threadCountMax;
  }

  boolean hasRunningSteps() {
    return stepsRunning;
  }

  /**
   * Records whether a rewrite or a verification runs. Otherwise site copies get the whole share.
   */
  public void setStepsRunning(boolean running) {
    stepsRunning = running;
    if (running) {
      recordWork();
    }
  }

  /** Records that background work runs in the current sample's interval. */
  void recordWork() {
    idleSampleCount = 0;
  }

  /** Takes the tail latency of one interval. */
  public void addSample(double latencyNanos) {
    double limitNanos = baselineNanos * LATENCY_FACTOR_MAX + LATENCY_MARGIN_NANOS;
    if (++idleSampleCount > SETTLING_SAMPLE_COUNT) {
      // The cap keeps one stall from raising the baseline.
      baselineNanos += BASELINE_WEIGHT * (Math.min(latencyNanos, 2 * limitNanos) - baselineNanos);
      threadShare = threadShareMin;
      return;
    }
    double headroom = Math.max(-1, 1 - latencyNanos / limitNanos);
    // Latency rises steeply near saturation, so the increase fades before the limit.
    double change =
        headroom > 0
            ? INCREASE_MAX * headroom * headroom
            : DECREASE_FRACTION_MAX * headroom * threadShare;
    boolean overloaded = latencyNanos > OVERLOAD_FACTOR * limitNanos;
    threadShare =
        Math.clamp(
            threadShare + change, overloaded ? threadShareMin / 2 : threadShareMin, threadCountMax);
  }
}
