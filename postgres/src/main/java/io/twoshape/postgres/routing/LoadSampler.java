package io.twoshape.postgres.routing;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import com.google.common.collect.EvictingQueue;
import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Maps;
import com.google.common.collect.Table;
import io.twoshape.postgres.routing.PoolerConsole.PoolState;
import io.twoshape.postgres.routing.PoolerConsole.RoleUsage;
import io.twoshape.postgres.routing.PoolerConsole.Totals;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** Measures the pools of one PgBouncer process. One thread samples, and any may read. */
final class LoadSampler {
  private static final Duration INTERVAL_MIN = Duration.ofMillis(500);

  /** With a sample a second, a rate covers the last 5 s. */
  private static final int SAMPLE_COUNT = 6;

  private record Sample(Duration time, Map<String, Totals> totalsByPool) {
    Totals getTotals(String pool) {
      return totalsByPool.getOrDefault(pool, Totals.NONE);
    }
  }

  private final Stopwatch clock = Stopwatch.createStarted();
  private final Queue<Sample> samples = EvictingQueue.create(SAMPLE_COUNT);
  private final BacklogDetector backlogs = new BacklogDetector();
  private final Set<String> recoveringPools = ConcurrentHashMap.newKeySet();
  private Duration nextTime = Duration.ZERO;
  private volatile Map<String, PoolLoad> loads = Map.of();
  private volatile boolean hasClients = true;

  /** Returns whether the last sample found a client other than a console. */
  boolean hasClients() {
    return hasClients;
  }

  PoolLoad getLoad(String pool) {
    return loads.getOrDefault(pool, PoolLoad.NONE);
  }

  /** Returns whether no sample since the pause of {@code pool} has found its queue gone. */
  boolean hasPauseBacklog(String pool) {
    return recoveringPools.contains(pool);
  }

  void addPauses(Set<String> pools) {
    recoveringPools.addAll(pools);
  }

  void sampleIfDue(PoolerConsole console, Map<String, PoolState> states) {
    if (!recoveringPools.isEmpty()) {
      recoveringPools.retainAll(
          console.listRoleUsages().stream()
              .filter(usage -> BacklogDetector.isQueue(usage.longestWait()))
              .map(RoleUsage::pool)
              .collect(Collectors.toSet()));
    }
    if (clock.elapsed().compareTo(nextTime) < 0) {
      return;
    }
    Sample last = new Sample(clock.elapsed(), console.readTotals());
    nextTime = last.time().plus(INTERVAL_MIN);
    Sample previous = samples.stream().reduce((_, later) -> later).orElse(last);
    samples.add(last);
    Sample first = samples.element();
    double seconds = Math.max(1, last.time().minus(first.time()).toMillis()) / 1000.0;
    Table<String, String, Integer> connectionCounts = HashBasedTable.create();
    Map<String, Duration> longestWaits = new HashMap<>();
    List<RoleUsage> usages = console.listRoleUsages();
    hasClients =
        usages.stream()
            .anyMatch(usage -> usage.clientCount() > 0 && !usage.pool().equals("pgbouncer"));
    for (RoleUsage usage : usages) {
      connectionCounts.row(usage.pool()).merge(usage.role(), usage.connectionCount(), Integer::sum);
      longestWaits.merge(usage.pool(), usage.longestWait(), Comparators::max);
    }
    longestWaits.forEach((pool, wait) -> backlogs.addSample(pool, last.time(), wait));
    loads =
        Maps.toMap(
            states.keySet(),
            pool ->
                new PoolLoad(
                    (last.getTotals(pool).queryCount() - first.getTotals(pool).queryCount())
                        / seconds,
                    computeWaitMillis(previous.getTotals(pool), last.getTotals(pool)),
                    backlogs.hasRecentBacklog(pool, last.time()),
                    Objects.requireNonNull(states.get(pool)).poolSize(),
                    Map.copyOf(connectionCounts.row(pool))));
  }

  private static double computeWaitMillis(Totals start, Totals end) {
    return (end.waitMicros() - start.waitMicros())
        / 1000.0
        / Math.max(1, end.queryCount() - start.queryCount());
  }
}
