package io.twoshape.testkit.measure;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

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
   * @param threads the busiest thread of each role that requests must pass
   */
  public record Sample(
      Interval interval,
      double stealPercent,
      double readMibPerSecond,
      double writeMibPerSecond,
      Map<String, ThreadLoad> threads) {}

  /** The shares of the time in which a thread ran, and in which it waited for a core. */
  public record ThreadLoad(double cpuPercent, double runQueuePercent) {}

  /** The means of the samples that overlap an interval, and its fsync latencies. */
  public record Summary(
      double stealPercent,
      double readMibPerSecond,
      double writeMibPerSecond,
      Map<String, ThreadLoad> threads,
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
        computeMeanLoads(seconds),
        fsyncs.summarize(seconds));
  }

  private Map<String, ThreadLoad> computeMeanLoads(Interval interval) {
    return streamSamples(interval)
        .flatMap(sample -> sample.threads().entrySet().stream())
        .collect(
            Collectors.groupingBy(
                Map.Entry::getKey,
                TreeMap::new,
                Collectors.teeing(
                    Collectors.averagingDouble(load -> load.getValue().cpuPercent()),
                    Collectors.averagingDouble(load -> load.getValue().runQueuePercent()),
                    ThreadLoad::new)));
  }

  private Stream<Sample> streamSamples(Interval interval) {
    return samples.stream().filter(sample -> sample.interval().overlaps(interval));
  }

  private double computeMean(Interval interval, ToDoubleFunction<Sample> field) {
    return streamSamples(interval).mapToDouble(field).average().orElse(0);
  }
}
