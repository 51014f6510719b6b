package io.twoshape.postgres.pacing;

import com.google.common.collect.EvictingQueue;
import com.google.common.math.Quantiles;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * Decides how many connections of bulk work a server can bear, from the latency of its
 * applications' statements. It reads no clock. See journal/postgres-pacing.md.
 */
final class PacingPolicy {
  /** A migration must end, even on a server that is overloaded without it. */
  static final double LEVEL_MIN = 0.05;

  /** Less work than this hardly shortens any statement, unless the server has a backlog. */
  static final double USUAL_LEVEL_MIN = 0.25;

  /** A percentile that exceeds its limit by this factor shows a backlog. */
  private static final double BACKLOG_FACTOR = 4;

  /** The promise is a factor of 2. The rest is for the triggers, and for the policy's own delay. */
  private static final double LATENCY_FACTOR_MAX = 1.5;

  /** A window's percentile varies by this much without any work, which slowing down cannot cure. */
  private static final double LATENCY_MARGIN_MILLIS = 3;

  private static final double LAG_MARGIN_MILLIS = 1000;

  /**
   * A full pool hides an overload from the server, so this limit on the mean wait in a pooler needs
   * no reference. One stall of 100 ms in a second reaches it.
   */
  private static final double POOL_WAIT_MILLIS_MAX = 5;

  private static final int PERCENTILE = 99;

  /** The reference is the median of this many stops, so a backlog in a few has no effect. */
  private static final int BASELINE_COUNT_MAX = 7;

  private static final int BASELINE_COUNT_MIN = 3;

  /** One slow statement in a window is no evidence. */
  private static final int SLOW_COUNT_MIN = 2;

  /** A window lowers the level in proportion to its excess latency, between these factors. */
  private static final double DECREASE_FACTOR_MIN = 0.5;

  private static final double DECREASE_FACTOR_MAX = 0.85;
  private static final double INCREASE_FACTOR = 1.2;

  private final int workerCountMax;
  private final Queue<Double> baselinesMillis = EvictingQueue.create(BASELINE_COUNT_MAX);
  private final List<Double> samplesMillis = new ArrayList<>();
  private double latencyMillisMax = Double.POSITIVE_INFINITY;
  private double level = 1;
  private double lagMillisMin = Double.POSITIVE_INFINITY;
  private double lastLagMillis;

  PacingPolicy(int workerCountMax) {
    this.workerCountMax = workerCountMax;
  }

  /** Returns the average number of connections that may be busy. */
  double getLevel() {
    return level;
  }

  /** Returns whether it has enough baselines that one backlog does not decide. */
  boolean hasReference() {
    return baselinesMillis.size() >= BASELINE_COUNT_MIN;
  }

  /**
   * Adds one window's latencies that were measured while no bulk work ran. The work's backlog can
   * outlast its stop, so one call raises the reference to the previous limit at most.
   */
  void addBaseline(List<Double> latenciesMillis) {
    if (latenciesMillis.isEmpty()) {
      return;
    }
    baselinesMillis.add(computePercentile(latenciesMillis));
    double medianMillis =
        baselinesMillis.stream().sorted().toList().get((baselinesMillis.size() - 1) / 2);
    double usualMillis = Math.min(medianMillis, latencyMillisMax);
    latencyMillisMax =
        Math.max(usualMillis * LATENCY_FACTOR_MAX, usualMillis + LATENCY_MARGIN_MILLIS);
  }

  private static double computePercentile(List<Double> latenciesMillis) {
    return Quantiles.percentiles().index(PERCENTILE).compute(latenciesMillis);
  }

  /** Adds latencies that were measured beside the bulk work. */
  void addSamples(List<Double> latenciesMillis) {
    samplesMillis.addAll(latenciesMillis);
  }

  /** Ends a window of samples. A replica that is delayed on purpose has a constant lag. */
  void adjustLevel(double lagMillis, double poolWaitMillis) {
    lagMillisMin = Math.min(lagMillisMin, lagMillis);
    boolean isLagging = lagMillis > lagMillisMin + LAG_MARGIN_MILLIS;
    long slowCount = samplesMillis.stream().filter(each -> each > latencyMillisMax).count();
    double headroom =
        slowCount < SLOW_COUNT_MIN ? 1 : latencyMillisMax / computePercentile(samplesMillis);
    // A wait that the work does not cause can last, and must not keep a past backlog's level.
    double levelMin =
        headroom * BACKLOG_FACTOR < 1
            ? LEVEL_MIN
            : Math.min(level * INCREASE_FACTOR, USUAL_LEVEL_MIN);
    if (poolWaitMillis > POOL_WAIT_MILLIS_MAX || (isLagging && lagMillis > lastLagMillis)) {
      level *= DECREASE_FACTOR_MIN;
    } else if (headroom < 1) {
      level *= Math.clamp(headroom, DECREASE_FACTOR_MIN, DECREASE_FACTOR_MAX);
    } else if (!isLagging) {
      level *= samplesMillis.isEmpty() ? 2 : INCREASE_FACTOR;
    }
    level = Math.clamp(level, levelMin, workerCountMax);
    lastLagMillis = lagMillis;
    samplesMillis.clear();
  }
}
