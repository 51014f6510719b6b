package io.twoshape.testkit.measure;

import com.google.common.collect.Multimap;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Supplier;

/** Measures how long threads ran, and how long they waited for a core. It is not thread-safe. */
final class SchedulerSampler {
  private static final BinaryOperator<MachineSeries.ThreadLoad> SELECT_BUSIER =
      BinaryOperator.maxBy(
          Comparator.comparingDouble(load -> load.cpuPercent() + load.runQueuePercent()));

  private final Supplier<Multimap<String, Path>> threadsByRole;
  private Map<Path, long[]> previousNanos = Map.of();

  /** {@code threadsByRole} returns each thread's directory in {@code /proc}. */
  SchedulerSampler(Supplier<Multimap<String, Path>> threadsByRole) {
    this.threadsByRole = threadsByRole;
  }

  /**
   * Returns each role's busiest thread in the {@code seconds} since the previous call. It omits a
   * thread that has started or exited meanwhile.
   */
  Map<String, MachineSeries.ThreadLoad> sampleLoads(double seconds) {
    Map<Path, long[]> currentNanos = new HashMap<>();
    Map<String, MachineSeries.ThreadLoad> loads = new TreeMap<>();
    for (Map.Entry<String, Path> thread : threadsByRole.get().entries()) {
      // The one line has the time on a core, the time in a run queue, and the count of slices.
      for (String line : ResourceMonitor.readLines(thread.getValue().resolve("schedstat"))) {
        long[] nanos = Arrays.stream(line.split(" ", -1)).mapToLong(Long::parseLong).toArray();
        currentNanos.put(thread.getValue(), nanos);
        long[] earlier = previousNanos.get(thread.getValue());
        if (earlier != null) {
          loads.merge(
              thread.getKey(),
              new MachineSeries.ThreadLoad(
                  (nanos[0] - earlier[0]) / 1e7 / seconds, (nanos[1] - earlier[1]) / 1e7 / seconds),
              SELECT_BUSIER);
        }
      }
    }
    previousNanos = currentNanos;
    return loads;
  }
}
