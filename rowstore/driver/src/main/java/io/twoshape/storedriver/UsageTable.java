package io.twoshape.storedriver;

import io.twoshape.core.driver.ShapeUsage;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.store.control.ControlMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongBinaryOperator;

/** Merges the store nodes' usage reports on the control leader's clock. */
final class UsageTable {

  /** Each user has counters for each node that it uses. This many take about 90 MiB. */
  private static final int NODE_COUNTERS_MAX = 1_000_000;

  private record Counts(long readCount, long writeCount, long refusedCount) {
    static final Counts ZERO = new Counts(0, 0, 0);

    Counts(ShapeUsage usage) {
      this(usage.readCount(), usage.writeCount(), usage.refusedCount());
    }

    Counts combine(Counts other, LongBinaryOperator operator) {
      return new Counts(
          operator.applyAsLong(readCount, other.readCount),
          operator.applyAsLong(writeCount, other.writeCount),
          operator.applyAsLong(refusedCount, other.refusedCount));
    }
  }

  private record ShapeKey(String table, String shape) {}

  private static final class User {
    /** The last report of each node's current process. */
    final Map<Integer, Counts> countsByNode = new HashMap<>();

    long lastUseMillis = Long.MIN_VALUE;
    long restoredLastUseMillis = Long.MIN_VALUE;
    Counts restored = Counts.ZERO;

    /** The first reports of processes whose requests {@code restored} may already include. */
    Counts overlapping = Counts.ZERO;

    Counts added = Counts.ZERO;

    Counts computeTotal() {
      return restored.combine(overlapping, Math::max).combine(added, Long::sum);
    }
  }

  private final EventLoop loop;
  private final Map<Integer, Integer> incarnationsByNode = new HashMap<>();
  private final Map<ShapeKey, Long> lastUseMillis = new HashMap<>();
  private final LinkedHashMap<ShapeUsage.Key, User> users =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);
  private int nodeCounterCount;
  private long observedSinceMillis = Long.MIN_VALUE;

  UsageTable(EventLoop loop) {
    this.loop = loop;
  }

  void restoreUser(ShapeUsage usage) {
    User user = users.computeIfAbsent(usage.createKey(), _ -> new User());
    user.restored = new Counts(usage);
    user.restoredLastUseMillis = getMonotonicMillis() - usage.idleMillis();
    user.lastUseMillis = user.restoredLastUseMillis;
    lastUseMillis.merge(new ShapeKey(usage.table(), usage.shape()), user.lastUseMillis, Math::max);
  }

  void recordUsage(int nodeId, ControlMessage.Usage report) {
    Integer previousIncarnation = incarnationsByNode.put(nodeId, report.incarnation());
    if (previousIncarnation != null && previousIncarnation != report.incarnation()) {
      for (User user : users.values()) {
        if (user.countsByNode.remove(nodeId) != null) {
          nodeCounterCount--;
        }
      }
    }
    long now = getMonotonicMillis();
    long processStartMillis = now - report.observedMillis();
    observedSinceMillis = Math.max(observedSinceMillis, processStartMillis);
    for (ShapeUsage usage : report.latest()) {
      lastUseMillis.merge(
          new ShapeKey(usage.table(), usage.shape()), now - usage.idleMillis(), Math::max);
      recordUser(nodeId, usage, now, processStartMillis);
    }
    report.sample().forEach(usage -> recordUser(nodeId, usage, now, processStartMillis));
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
        (key, user) -> {
          Counts total = user.computeTotal();
          usages.add(
              new ShapeUsage(
                  key.clientName(),
                  key.table(),
                  key.shape(),
                  now - user.lastUseMillis,
                  total.readCount(),
                  total.writeCount(),
                  total.refusedCount()));
        });
    usages.sort(Comparator.comparing(ShapeUsage::shape).thenComparing(ShapeUsage::clientName));
    return usages;
  }

  private void recordUser(int nodeId, ShapeUsage usage, long now, long processStartMillis) {
    User user = users.computeIfAbsent(usage.createKey(), _ -> new User());
    user.lastUseMillis = Math.max(user.lastUseMillis, now - usage.idleMillis());
    Counts counts = new Counts(usage);
    Counts previous = user.countsByNode.getOrDefault(nodeId, Counts.ZERO);
    // Reports can arrive out of order.
    Counts newest = previous.combine(counts, Math::max);
    boolean firstReport = user.countsByNode.put(nodeId, newest) == null;
    if (firstReport) {
      nodeCounterCount++;
    }
    if (firstReport && processStartMillis <= user.restoredLastUseMillis) {
      user.overlapping = user.overlapping.combine(counts, Long::sum);
    } else {
      user.added = user.added.combine(newest.combine(previous, Math::subtractExact), Long::sum);
    }
    while (users.size() > ShapeUsage.ENTRY_COUNT_MAX || nodeCounterCount > NODE_COUNTERS_MAX) {
      nodeCounterCount -= users.pollFirstEntry().getValue().countsByNode.size();
    }
  }

  private long getMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(loop.nanoTime());
  }
}
