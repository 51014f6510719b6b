package io.twoshape.store.pacing;

/** The latency that background work may cause for one kind of request. */
final class LatencyLimit {
  /**
   * The stream and the second shape raise latency by half at any share, so a limit near that only
   * starves the work.
   */
  private static final double LATENCY_FACTOR_MAX = 2;

  private static final double LATENCY_MARGIN_NANOS = 1_000_000;
  private static final int AVERAGED_SAMPLE_COUNT = 20;

  /** Raises the baseline by about 5% per second at most, so a short spike hardly moves it. */
  private static final double DRIFT_WEIGHT = 0.01;

  private double baselineNanos;
  private double averageNanos;
  private long sampleCount;

  /** Returns the unused fraction of the limit, from -1 to 1. */
  double computeHeadroom(double latencyNanos) {
    return Math.max(-1, 1 - latencyNanos / getLimitNanos());
  }

  /** Returns false while the first samples, which become the baseline, are collected. */
  boolean isCalibrated() {
    return sampleCount >= AVERAGED_SAMPLE_COUNT;
  }

  void addSample(double latencyNanos, LatencyGovernor.WorkLevel level) {
    boolean calibrated = isCalibrated();
    // The cap keeps one stall from raising the baseline.
    double cappedNanos = calibrated ? Math.min(latencyNanos, 2 * getLimitNanos()) : latencyNanos;
    averageNanos += (cappedNanos - averageNanos) / Math.min(++sampleCount, AVERAGED_SAMPLE_COUNT);
    if (!calibrated || level == LatencyGovernor.WorkLevel.NONE) {
      baselineNanos = averageNanos;
    } else if (level == LatencyGovernor.WorkLevel.LOW || averageNanos < baselineNanos) {
      // The load has changed, not the work. A rollout outlasts the daily cycle of its traffic.
      baselineNanos += DRIFT_WEIGHT * (Math.min(averageNanos, getLimitNanos()) - baselineNanos);
    }
  }

  private double getLimitNanos() {
    return baselineNanos * LATENCY_FACTOR_MAX + LATENCY_MARGIN_NANOS;
  }
}
