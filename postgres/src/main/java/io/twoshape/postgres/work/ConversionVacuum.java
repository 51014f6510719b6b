package io.twoshape.postgres.work;

import com.google.common.base.Stopwatch;
import io.twoshape.core.cluster.Site;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.Orders;
import io.twoshape.postgres.term.ParallelCalls;
import io.twoshape.postgres.term.Reconciler;
import io.twoshape.postgres.term.ShardTerm;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Vacuums the table beside its conversion, so that later rows reuse the pages of earlier ones while
 * those are still dirty. Otherwise the table doubles, and autovacuum then logs and writes all of it
 * again. Like autovacuum, it is throttled and yields to any request for the table's lock. See
 * journal/postgres-conversion-vacuum.md.
 */
public final class ConversionVacuum extends Reconciler {
  /** A table whose conversion is running, and the rows that the attempt has converted so far. */
  public record Scan(String tableName, long convertedCount) {}

  private static final Logger LOG = LoggerFactory.getLogger(ConversionVacuum.class);
  private static final int ROW_COUNT_MIN = 100_000;
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);
  private static final Duration CONNECTION_RETRY_DELAY = Duration.ofSeconds(5);

  /**
   * Only reads and further writes are throttled, because a vacuum that falls behind the checkpoints
   * writes each page again. An eager freeze would write pages that are yet to be converted.
   */
  private static final String SETTINGS =
      """
      SET vacuum_cost_delay = '2ms'; SET vacuum_cost_page_hit = 0;
      SET client_connection_check_interval = '1s';
      SELECT twoshape.try_setting('vacuum_max_eager_freeze_failure_rate', '0');
      """;

  private static final String CANCELLATION =
      """
      SELECT pg_cancel_backend(vacuum.pid) FROM (SELECT ?::int) AS vacuum (pid)
      WHERE ? OR EXISTS (SELECT FROM pg_locks WHERE NOT granted AND locktype = 'relation' AND vacuum.pid = ANY (pg_blocking_pids(pid)))
      """;

  private final Supplier<Optional<Scan>> scan;
  private long vacuumedCount;
  private long dueNanos = System.nanoTime();

  public ConversionVacuum(ShardTerm term, Supplier<Optional<Scan>> scan) {
    super(term, Duration.ofSeconds(10));
    this.scan = scan;
  }

  @Override
  protected Duration runStep(Orders orders) throws InterruptedException {
    Scan current = scan.get().orElse(null);
    if (current == null) {
      closeSessions();
      return IDLE_DELAY;
    }
    vacuumedCount = Math.min(vacuumedCount, current.convertedCount());
    if (current.convertedCount() - vacuumedCount < ROW_COUNT_MIN) {
      return IDLE_DELAY;
    }
    long breakNanos = dueNanos - System.nanoTime();
    if (breakNanos > 0) {
      return Duration.ofNanos(breakNanos);
    }
    Site site = orders.epoch().primarySite();
    Stopwatch vacuumTime = Stopwatch.createStarted();
    try {
      if (getSession(site).queryLong("SELECT twoshape.count_spare_connections()") < 1) {
        closeSessions();
        dueNanos = System.nanoTime() + CONNECTION_RETRY_DELAY.toNanos();
        return CONNECTION_RETRY_DELAY;
      }
      vacuumTable(site, current.tableName());
    } catch (DatabaseException e) {
      // The conversion does not depend on it, and reports a lost table or connection itself.
      LOG.debug("the vacuum of table {} has ended early", current.tableName(), e);
    }
    vacuumedCount = current.convertedCount();
    // Each vacuum reads all indexes, so a break of the same length follows it.
    dueNanos = System.nanoTime() + vacuumTime.elapsed().toNanos();
    return IDLE_DELAY;
  }

  private void vacuumTable(Site site, String tableName) throws InterruptedException {
    SqlSession monitor = getSession(site);
    try (SqlSession session = term.createSession(site, Duration.ZERO)) {
      long processId = session.queryLong(SETTINGS + "SELECT pg_backend_pid()");
      CountDownLatch ended = new CountDownLatch(1);
      var _ =
          ParallelCalls.<Boolean>runAll(
              List.of(
                  () -> {
                    try {
                      session.execute(
                          "VACUUM (SKIP_LOCKED, TRUNCATE off, INDEX_CLEANUP on, PARALLEL 0) "
                              + tableName);
                      return true;
                    } finally {
                      ended.countDown();
                    }
                  },
                  () -> {
                    while (!ended.await(CHECK_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)) {
                      monitor.execute(CANCELLATION, processId, scan.get().isEmpty());
                    }
                    return true;
                  }));
    }
  }
}
