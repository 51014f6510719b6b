package io.twoshape.testkit.measure;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * What a generator measured of its own machine, in each second of the load.
 *
 * @param fsyncs the latencies of a small synced write; empty unless the cluster is on this machine
 */
public record MachineSeries(List<Sample> samples, LatencySeries fsyncs) {
  /**
   * The means since the previous sample.
   *
   * @param stealPercent the share of all cores' time that the hypervisor withheld
   */
  public record Sample(
      Interval interval, double stealPercent, double readMibPerSecond, double writeMibPerSecond) {}

  /** The means of the samples that overlap an interval, and its fsync latencies. */
  public record Summary(
      double stealPercent,
      double readMibPerSecond,
      double writeMibPerSecond,
      LatencySummary fsync) {}

  public static MachineSeries createEmpty() {
    return new MachineSeries(new ArrayList<>(), new LatencySeries());
  }

  /** Summarizes the whole seconds that {@code interval} overlaps. */
  public Summary summarize(Interval interval) {
    Interval seconds =
        new Interval(Math.floor(interval.startSeconds()), Math.ceil(interval.endSeconds()));
    return new Summary(
        computeMean(seconds, Sample::stealPercent),
        computeMean(seconds, Sample::readMibPerSecond),
        computeMean(seconds, Sample::writeMibPerSecond),
        fsyncs.summarize(seconds));
  }

  private double computeMean(Interval interval, ToDoubleFunction<Sample> field) {
    return samples.stream()
        .filter(sample -> sample.interval().overlaps(interval))
        .mapToDouble(field)
        .average()
        .orElse(0);
  }
}
