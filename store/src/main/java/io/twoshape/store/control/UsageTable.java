package io.twoshape.store.control;

import io.twoshape.core.driver.ShapeUsage;
import io.twoshape.core.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Merges the store nodes' usage reports on the control leader's clock. */
final class UsageTable {
  private static final int USER_COUNT_MAX = 10_000;

  /** Each user has counters for each node that it uses. This many take about 90 MiB. */
  private static final int NODE_COUNTERS_MAX = 1_000_000;

  private record Counts(long readCount, long writeCount, long refusedCount) {}

  private record ShapeKey(String table, String shape) {}

  private record UserKey(String clientName, String table, String shape) {}

  private static final class User {
    final Map<Integer, Counts> countsByNode = new HashMap<>();
    long lastUseMillis = Long.MIN_VALUE;
    long readCount;
    long writeCount;
    long refusedCount;

    void addCounts(Counts counts, int sign) {
      readCount += sign * counts.readCount();
      writeCount += sign * counts.writeCount();
      refusedCount += sign * counts.refusedCount();
    }
  }

  private final EventLoop loop;
  private final Map<ShapeKey, Long> lastUseMillis = new HashMap<>();
  private final LinkedHashMap<UserKey, User> users =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);
  private int nodeCounterCount;
  private long observedSinceMillis = Long.MIN_VALUE;

  UsageTable(EventLoop loop) {
    this.loop = loop;
  }

  void recordUsage(int nodeId, ControlMessage.Usage report) {
    long now = getMonotonicMillis();
    observedSinceMillis = Math.max(observedSinceMillis, now - report.observedMillis());
    for (ShapeUsage usage : report.latest()) {
      lastUseMillis.merge(
          new ShapeKey(usage.table(), usage.shape()), now - usage.idleMillis(), Math::max);
      recordUser(nodeId, usage, now);
    }
    report.sample().forEach(usage -> recordUser(nodeId, usage, now));
  }

  /**
   * Returns the time since the shape's last reported use, or since the last node began recording.
   */
  Duration getIdleTime(String table, String shape) {
    long since =
        Math.max(
            observedSinceMillis,
            lastUseMillis.getOrDefault(new ShapeKey(table, shape), Long.MIN_VALUE));
    return since == Long.MIN_VALUE
        ? Duration.ZERO
        : Duration.ofMillis(getMonotonicMillis() - since);
  }

  List<ShapeUsage> listUsers() {
    long now = getMonotonicMillis();
    List<ShapeUsage> usages = new ArrayList<>();
    users.forEach(
        (key, user) ->
            usages.add(
                new ShapeUsage(
                    key.clientName(),
                    key.table(),
                    key.shape(),
                    now - user.lastUseMillis,
                    user.readCount,
                    user.writeCount,
                    user.refusedCount)));
    usages.sort(Comparator.comparing(ShapeUsage::shape).thenComparing(ShapeUsage::clientName));
    return usages;
  }

  private void recordUser(int nodeId, ShapeUsage usage, long now) {
    User user =
        users.computeIfAbsent(
            new UserKey(usage.clientName(), usage.table(), usage.shape()), _ -> new User());
    user.lastUseMillis = Math.max(user.lastUseMillis, now - usage.idleMillis());
    Counts counts = new Counts(usage.readCount(), usage.writeCount(), usage.refusedCount());
    user.addCounts(counts, 1);
    Counts previous = user.countsByNode.put(nodeId, counts);
    if (previous == null) {
      nodeCounterCount++;
    } else {
      user.addCounts(previous, -1);
    }
    while (users.size() > USER_COUNT_MAX || nodeCounterCount > NODE_COUNTERS_MAX) {
      nodeCounterCount -= users.pollFirstEntry().getValue().countsByNode.size();
    }
  }

  private long getMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(loop.nanoTime());
  }
}
