package io.twoshape.testkit.measure;

import java.util.List;

/** The distribution of a set of latencies. Every figure is 0 if the set is empty. */
public record LatencySummary(long count, double p50Ms, double p90Ms, double p99Ms, double maxMs) {
  /** Summarizes exact values by nearest rank. */
  public static LatencySummary summarize(List<Double> millis) {
    List<Double> sorted = millis.stream().sorted().toList();
    return new LatencySummary(
        sorted.size(),
        getQuantile(sorted, 0.5),
        getQuantile(sorted, 0.9),
        getQuantile(sorted, 0.99),
        getQuantile(sorted, 1));
  }

  private static double getQuantile(List<Double> sorted, double quantile) {
    return sorted.isEmpty() ? 0 : sorted.get((int) Math.ceil(quantile * sorted.size()) - 1);
  }
}
