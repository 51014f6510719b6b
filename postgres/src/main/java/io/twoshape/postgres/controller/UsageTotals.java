package io.twoshape.postgres.controller;

import io.twoshape.core.driver.ShapeUsage;
import io.twoshape.postgres.usage.UsageSample;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BinaryOperator;

/** Sums the samples of every shard's {@link UsageMonitor}. It is thread-safe. */
public final class UsageTotals {
  private record Entry(ShapeUsage usage, long nanos) {}

  private final LinkedHashMap<ShapeUsage.Key, Entry> entries = new LinkedHashMap<>();
  private final BitSet shardsWithStatistics = new BitSet();
  private final QuietTimes[] quietTimesByShard;

  public UsageTotals(int shardCount) {
    quietTimesByShard = new QuietTimes[shardCount];
    Arrays.fill(quietTimesByShard, QuietTimes.ZERO);
  }

  synchronized void addSample(int shard, UsageSample sample, QuietTimes quietTimes) {
    quietTimesByShard[shard] = quietTimes;
    shardsWithStatistics.set(shard, sample.hasStatistics());
    addUsages(sample.usages());
  }

  public synchronized String describeEvidence() {
    return shardsWithStatistics.cardinality() == quietTimesByShard.length
        ? "reads are counted by pg_stat_statements"
        : "reads are only sampled from pg_stat_activity, which can miss a rare one; install pg_stat_statements in every database, or try 'migrate disable-old-shape'";
  }

  public synchronized void addUsages(List<ShapeUsage> usages) {
    for (ShapeUsage usage : usages) {
      Entry earlier = entries.get(usage.createKey());
      ShapeUsage sum =
          earlier == null
              ? usage
              : new ShapeUsage(
                  usage.clientName(),
                  usage.table(),
                  usage.shape(),
                  usage.idleMillis(),
                  usage.readCount() + earlier.usage().readCount(),
                  usage.writeCount() + earlier.usage().writeCount(),
                  0);
      entries.putLast(usage.createKey(), new Entry(sum, System.nanoTime()));
      if (entries.size() > ShapeUsage.ENTRY_COUNT_MAX) {
        entries.pollFirstEntry();
      }
    }
  }

  public synchronized List<ShapeUsage> listUsages() {
    long nanos = System.nanoTime();
    return entries.values().stream()
        .map(
            entry ->
                entry.usage().addIdleTime(TimeUnit.NANOSECONDS.toMillis(nanos - entry.nanos())))
        .toList();
  }

  /** Time counts only while every shard is being sampled. */
  public synchronized Duration getIdleTime(String table, String shape) {
    Duration covered =
        Arrays.stream(quietTimesByShard)
            .map(times -> times.getQuietTime(table, shape))
            .min(Comparator.naturalOrder())
            .orElseThrow();
    return listUsages().stream()
        .filter(usage -> usage.table().equals(table) && usage.shape().equals(shape))
        .map(usage -> Duration.ofMillis(usage.idleMillis()))
        .reduce(covered, BinaryOperator.minBy(Comparator.<Duration>naturalOrder()));
  }
}
