package io.twoshape.postgres.controller;

import com.google.common.collect.EvictingQueue;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.DatabaseStatistics;
import io.twoshape.postgres.term.Orders;
import io.twoshape.postgres.term.Reconciler;
import io.twoshape.postgres.term.ShardTerm;
import java.time.Duration;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Reads one database's traffic and retained WAL from its server's statistics. */
final class StatisticsMonitor extends Reconciler {
  private static final Duration INTERVAL = Duration.ofSeconds(2);
  private static final Duration AGE_MAX = Duration.ofSeconds(10);

  /** Sessions report their counts about once a second, so a shorter window would jitter. */
  private static final int WINDOW_INTERVAL_COUNT = 3;

  /** An id below 16384 is built in. A scan counts its rows at the table or at the index. */
  private static final String QUERY =
      """
      SELECT counts.*, (wal_lsn - restart_lsn)::bigint, safe_wal_size, (wal_lsn - '0/0')::bigint
      FROM (
        SELECT coalesce(sum(pg_stat_get_tuples_returned(oid)), 0),
          coalesce(sum(pg_stat_get_tuples_inserted(oid) + pg_stat_get_tuples_updated(oid)
                       + pg_stat_get_tuples_deleted(oid)), 0)
        FROM pg_class WHERE oid >= 16384 AND relkind IN ('r', 'i')
          AND relnamespace IN (SELECT oid FROM pg_namespace WHERE NOT (nspname ^@ 'pg_' OR nspname = 'twoshape'))
      ) AS counts LEFT JOIN pg_get_replication_slots() ON slot_name = ?,
        -- Only a move needs this function, which Aurora otherwise refuses.
        LATERAL (SELECT CASE current_setting('wal_level') WHEN 'logical' THEN pg_current_wal_lsn() END) AS wal (wal_lsn)
      """;

  private record Sample(
      long nanos,
      long readCount,
      long writeCount,
      @Nullable Long retainedBytes,
      @Nullable Long remainingBytes,
      long walPosition) {}

  private record Result(DatabaseStatistics statistics, long nanos) {}

  private final Site site;
  private final Queue<Sample> window = EvictingQueue.create(WINDOW_INTERVAL_COUNT);
  private volatile @Nullable Result result;

  StatisticsMonitor(ShardTerm term, Site site) {
    super(term, Duration.ofSeconds(5));
    this.site = site;
  }

  DatabaseStatistics getStatistics() {
    Result last = result;
    return last != null && System.nanoTime() - last.nanos() < AGE_MAX.toNanos()
        ? last.statistics()
        : DatabaseStatistics.createUnknown(site, term.shard().index());
  }

  @Override
  protected Duration runStep(Orders orders) {
    if (!orders.epoch().replicating() && orders.epoch().primarySite() != site) {
      result = null;
      return IDLE_DELAY;
    }
    Sample last =
        getSession(site)
            .queryRows(
                QUERY,
                row ->
                    new Sample(
                        System.nanoTime(),
                        row.getLong(1),
                        row.getLong(2),
                        row.getObject(3, Long.class),
                        row.getObject(4, Long.class),
                        row.getLong(5)),
                term.shard().formatSlotName(site))
            .getFirst();
    // A count falls when the statistics are reset, or a table is dropped.
    window.removeIf(
        sample ->
            sample.readCount() > last.readCount()
                || sample.writeCount() > last.writeCount()
                || last.nanos() - sample.nanos() > AGE_MAX.toNanos());
    Sample first = window.peek();
    window.add(last);
    result =
        new Result(
            new DatabaseStatistics(
                site,
                term.shard().index(),
                first == null
                    ? null
                    : computeRate(last.readCount() - first.readCount(), first, last),
                first == null
                    ? null
                    : computeRate(last.writeCount() - first.writeCount(), first, last),
                last.retainedBytes(),
                last.remainingBytes(),
                computeRemainingSeconds(first, last)),
            last.nanos());
    return INTERVAL;
  }

  private static @Nullable Long computeRemainingSeconds(@Nullable Sample first, Sample last) {
    Long remainingBytes = last.remainingBytes();
    long bytesPerSecond =
        first == null ? 0 : computeRate(last.walPosition() - first.walPosition(), first, last);
    return remainingBytes == null || bytesPerSecond <= 0
        ? null
        : Math.max(0, remainingBytes) / bytesPerSecond;
  }

  private static long computeRate(long count, Sample first, Sample last) {
    return Math.round(1e9 * count / (last.nanos() - first.nanos()));
  }
}
