package io.twoshape.postgres.controller;

import io.twoshape.core.driver.ShapeUsage;
import io.twoshape.postgres.usage.UsageSample;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BinaryOperator;
import java.util.function.Supplier;

/** Sums the samples of every shard's {@link UsageMonitor}. It is thread-safe. */
public final class UsageTotals {
  private record Entry(ShapeUsage usage, long nanos) {}

  private final LinkedHashMap<ShapeUsage.Key, Entry> entries = new LinkedHashMap<>();
  private final List<UsageSample.Evidence> evidenceByShard;
  private final List<Supplier<QuietTimes>> quietTimesByShard;

  public UsageTotals(int shardCount) {
    evidenceByShard =
        new ArrayList<>(Collections.nCopies(shardCount, UsageSample.Evidence.SAMPLED));
    quietTimesByShard = new ArrayList<>(Collections.nCopies(shardCount, () -> QuietTimes.ZERO));
  }

  synchronized void addSample(int shard, UsageSample sample, Supplier<QuietTimes> quietTimes) {
    quietTimesByShard.set(shard, quietTimes);
    evidenceByShard.set(shard, sample.evidence());
    addUsages(sample.usages());
  }

  public synchronized String describeEvidence() {
    return switch (Collections.min(evidenceByShard)) {
      case SAMPLED ->
          "reads are only sampled from pg_stat_activity, which can miss a rare one; install pg_stat_statements in every database, or try 'migrate disable-old-shape'";
      case COUNTED_BY_ROLE ->
          "reads are only sampled if both versions use one role, because from PostgreSQL 18 pg_stat_statements does not tell the view from the table; give the new version a role of its own";
      case COUNTED -> "reads are counted by pg_stat_statements";
    };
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
        quietTimesByShard.stream()
            .map(times -> times.get().getQuietTime(table, shape))
            .min(Comparator.naturalOrder())
            .orElseThrow();
    return listUsages().stream()
        .filter(usage -> usage.table().equals(table) && usage.shape().equals(shape))
        .map(usage -> Duration.ofMillis(usage.idleMillis()))
        .reduce(covered, BinaryOperator.minBy(Comparator.<Duration>naturalOrder()));
  }
}
