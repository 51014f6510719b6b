package io.twoshape.orchestrator;

import io.twoshape.core.driver.MirrorReport;
import io.twoshape.core.driver.MirrorStatistics;
import io.twoshape.core.runtime.EventLoop;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Decides from successive reports whether a cutover's target is warm and holds the load. */
final class MirrorEvaluator {
  private static final Duration PROOF_PERIOD = Duration.ofSeconds(1);

  /** Brief faults that reach one client after another must not add up to a lasting failure. */
  private static final Duration CLIENT_PROOF_AGE_MAX = Duration.ofSeconds(30);

  /** A target that is slower than the source is probably still warming up, but may stay so. */
  private static final Duration WARM_UP_TIMEOUT = Duration.ofSeconds(15);

  /** A table that exceeds the target's memory never stops needing the disk. */
  private static final Duration CACHE_FILL_TIMEOUT = Duration.ofSeconds(45);

  private static final int DISK_READ_PERCENT_MAX = 10;

  /** Per node, in one report of each client. Any disk has that much to spare. */
  private static final int NEGLIGIBLE_DISK_READ_COUNT = 200;

  private static final long DELAY_TOLERANCE_MICROS = 5_000;
  private static final int FAILING_PERCENT_MAX = 10;

  private final EventLoop loop;
  private final long startNanos;
  private final long negligibleDiskReadCount;
  private final Map<Long, Long> passingSinceNanosByClient = new HashMap<>();
  private final Map<Long, Long> proofNanosByClient = new HashMap<>();
  private long lastColdNanos;

  MirrorEvaluator(EventLoop loop, long targetNodeCount) {
    negligibleDiskReadCount = targetNodeCount * NEGLIGIBLE_DISK_READ_COUNT;
    this.loop = loop;
    startNanos = loop.nanoTime();
    lastColdNanos = startNanos;
  }

  static boolean isFailing(MirrorStatistics statistics) {
    return !statistics.source().isWithinLimit()
        || !statistics.target().isWithinLimit()
        || !statistics.isFullyMirrored();
  }

  /** Returns whether the app servers' real requests exceed the latency limit. */
  static boolean isSourceOverloaded(List<MirrorReport> reports) {
    return exceedsPercent(
        FAILING_PERCENT_MAX, reports, statistics -> !statistics.source().isWithinLimit());
  }

  /** Takes each client's latest report, and returns whether the target is proven now. */
  boolean evaluateReports(List<MirrorReport> reports) {
    recordClientProofs(reports);
    if (reports.isEmpty()
        || exceedsPercent(FAILING_PERCENT_MAX, reports, MirrorEvaluator::isFailing)
        || isTargetSlower(reports)) {
      lastColdNanos = loop.nanoTime();
    }
    if (isFillingCache(reports) && !hasElapsed(CACHE_FILL_TIMEOUT, startNanos)) {
      return false;
    }
    return hasElapsed(PROOF_PERIOD, lastColdNanos)
        || (hasElapsed(WARM_UP_TIMEOUT, startNanos)
            && !reports.isEmpty()
            && !isSourceOverloaded(reports)
            && !exceedsPercent(50, reports, MirrorEvaluator::isFailing)
            && !exceedsPercent(
                FAILING_PERCENT_MAX,
                reports,
                statistics -> !proofNanosByClient.containsKey(statistics.clientId())));
  }

  private void recordClientProofs(List<MirrorReport> reports) {
    Map<Long, Long> previous = Map.copyOf(passingSinceNanosByClient);
    passingSinceNanosByClient.clear();
    for (MirrorReport report : reports) {
      long clientId = report.statistics().clientId();
      if (!isFailing(report.statistics())) {
        long sinceNanos = previous.getOrDefault(clientId, loop.nanoTime());
        passingSinceNanosByClient.put(clientId, sinceNanos);
        if (hasElapsed(PROOF_PERIOD, sinceNanos)) {
          proofNanosByClient.put(clientId, loop.nanoTime());
        }
      }
    }
    proofNanosByClient.values().removeIf(nanos -> hasElapsed(CLIENT_PROOF_AGE_MAX, nanos));
  }

  private boolean hasElapsed(Duration duration, long sinceNanos) {
    return loop.nanoTime() - sinceNanos >= duration.toNanos();
  }

  /**
   * Such a target may answer in time, and still have no disk capacity for the release of held
   * requests.
   */
  private boolean isFillingCache(List<MirrorReport> reports) {
    long requestCount =
        reports.stream().mapToLong(report -> report.statistics().target().requestCount()).sum();
    return reports.stream().mapToLong(report -> report.statistics().diskReadCount()).sum()
        > Math.max(negligibleDiskReadCount, requestCount * DISK_READ_PERCENT_MAX / 100);
  }

  private static boolean isTargetSlower(List<MirrorReport> reports) {
    return reports.stream()
            .map(MirrorReport::statistics)
            .mapToDouble(
                statistics ->
                    statistics.target().meanDelayMicros()
                        - 2.0 * statistics.source().meanDelayMicros())
            .average()
            .orElse(0)
        > DELAY_TOLERANCE_MICROS;
  }

  private static boolean exceedsPercent(
      long percent, List<MirrorReport> reports, Predicate<MirrorStatistics> problem) {
    return 100 * reports.stream().map(MirrorReport::statistics).filter(problem).count()
        > percent * reports.size();
  }
}
