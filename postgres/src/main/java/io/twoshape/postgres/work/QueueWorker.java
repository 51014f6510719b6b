package io.twoshape.postgres.work;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.FailedRows;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.schema.Table;
import io.twoshape.postgres.shape.ShapeLayout;
import io.twoshape.postgres.shape.Translation;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.Orders;
import io.twoshape.postgres.term.Reconciler;
import io.twoshape.postgres.term.ShardTerm;
import io.twoshape.postgres.work.WorkReport.Readiness;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Converts the rows of twoshape.queue, and finds out when the target shape may open. */
final class QueueWorker extends Reconciler {
  private static final Duration IDLE_INTERVAL = Duration.ofMillis(200);

  /** The entries of this time share a batch, whose statements cost as much as 20 rows. */
  private static final Duration REFINEMENT_INTERVAL = Duration.ofMillis(50);

  private static final Duration INSTALLATION_INTERVAL = Duration.ofMillis(50);

  /** The interval is this fraction of the time since the last entry. */
  private static final int IDLE_TIME_DIVISOR = 25;

  /** A statement that reads the whole queue is followed by a break of this many times its time. */
  private static final int SCAN_BREAK_FACTOR = 10;

  private final Supplier<Progress> progress;
  private volatile Readiness readiness = Readiness.UNKNOWN;
  private final LayoutCache layoutCache;
  private final Map<Integer, TableQueue> queuesByTableId = new HashMap<>();
  private final AtomicLong removedCount = new AtomicLong();

  private long readinessDueNanos = System.nanoTime();
  private long lastEntryNanos = System.nanoTime();
  private Site lastSite = Site.A;

  /** A transaction id that is later than every conversion; empty if there is none yet. */
  private String horizon = "";

  QueueWorker(ShardTerm term, Supplier<Progress> progress, LongSupplier databaseVersion) {
    super(term, Duration.ofMinutes(1));
    this.progress = progress;
    layoutCache = new LayoutCache(databaseVersion);
  }

  Readiness getReadiness() {
    return readiness;
  }

  long getRemovedCount() {
    return removedCount.get();
  }

  @Override
  protected Duration runStep(Orders orders) {
    try {
      return convertBatch(orders);
    } catch (DatabaseException e) {
      // A server that has failed over has other transaction ids.
      queuesByTableId.clear();
      throw e;
    }
  }

  private Duration convertBatch(Orders orders) {
    Epoch epoch = orders.epoch();
    List<Table> tables = orders.listMigratingTables();
    if (tables.isEmpty()) {
      closeSessions();
      return IDLE_DELAY;
    }
    // The scan queues the rows that it skips, so its state is read before the queue.
    Progress scan = progress.get();
    boolean hasScan =
        scan.attempt() == Objects.requireNonNull(tables.getFirst().migration()).attempt();
    if (epoch.sealed() || !hasScan) {
      readiness = Readiness.UNKNOWN;
      // No scan starts during a pause.
      if (epoch.sealed() || !orders.work().paused()) {
        return IDLE_DELAY;
      }
    }
    if (epoch.primarySite() != lastSite) {
      lastSite = epoch.primarySite();
      closeSessions();
    }
    SqlSession session = getSession(epoch.primarySite());
    List<ShapeLayout> layouts = layoutCache.findLayouts(session, tables).orElse(null);
    if (layouts == null) {
      return INSTALLATION_INTERVAL;
    }
    if (readiness.epoch() != epoch.number()) {
      horizon = "";
    }
    long startNanos = System.nanoTime();
    String fence = term.formatFence(epoch);
    int entryCount = 0;
    boolean metLockedParent = false;
    for (ShapeLayout layout : layouts) {
      // Refinement completes the clients' writes, so it continues during a pause.
      if (orders.work().paused() ? hasDeferredTranslation(layout) : layout.needsConversion()) {
        TableQueue queue =
            queuesByTableId.computeIfAbsent(layout.table().id(), _ -> new TableQueue());
        entryCount += queue.convertBatch(session, layout, epoch, fence);
        metLockedParent |= queue.pollLockedParent();
      }
    }
    removedCount.addAndGet(entryCount);
    lastEntryNanos = entryCount > 0 ? startNanos : lastEntryNanos;
    if (hasScan && epoch.phase() == Phase.EXPAND && startNanos - readinessDueNanos >= 0) {
      long checkStartNanos = System.nanoTime();
      readiness =
          new Readiness(
              epoch.number(),
              scan.scanned()
                  ? checkReadiness(session, layouts, epoch)
                  : scan.scannedCount() + " rows have been converted so far");
      readinessDueNanos = computeBreakEnd(checkStartNanos);
    }
    if (entryCount >= QueueCursor.ENTRY_COUNT_MAX / 2) {
      return Duration.ZERO;
    }
    // The server logs each such attempt as an error.
    if (metLockedParent) {
      return IDLE_INTERVAL;
    }
    // A long list of failed rows makes each poll expensive.
    return (layouts.stream().anyMatch(QueueWorker::hasDeferredTranslation)
            ? computePollInterval()
            : IDLE_INTERVAL)
        .plusNanos(epoch.phase() == Phase.EXPAND ? 4 * (System.nanoTime() - startNanos) : 0);
  }

  private static boolean hasDeferredTranslation(ShapeLayout layout) {
    return layout.listTranslations().stream().anyMatch(Translation::isDeferred);
  }

  private static long computeBreakEnd(long startNanos) {
    long nowNanos = System.nanoTime();
    return nowNanos + SCAN_BREAK_FACTOR * (nowNanos - startNanos);
  }

  /** Polls slow down while nothing is queued, because an idle shard must cost little. */
  private Duration computePollInterval() {
    return Duration.ofNanos(
        Math.clamp(
            (System.nanoTime() - lastEntryNanos) / IDLE_TIME_DIVISOR,
            REFINEMENT_INTERVAL.toNanos(),
            IDLE_INTERVAL.toNanos()));
  }

  /** Deletes the table's obsolete entries, and returns why the others hold the target shape. */
  private List<String> listEntryBlockers(SqlSession session, ShapeLayout current, Epoch epoch) {
    String unconverted = current.formatUnconvertedEntryCondition();
    String obsolete =
        "FROM twoshape.queue WHERE attempt < "
            + current.migration().attempt()
            + " AND written_fields IS NULL OR failure IS NOT NULL AND "
            + current.formatEntryFilter()
            + " AND NOT "
            + unconverted;
    if (session.queryBoolean("SELECT EXISTS (SELECT " + obsolete + ")")) {
      session.execute(
          term.formatFence(epoch)
              + "DELETE FROM twoshape.queue WHERE id IN (SELECT id "
              + obsolete
              + " LIMIT 10000)");
      horizon = "";
    }
    return session.queryRows(
        "SELECT count(DISTINCT key), min(twoshape.escape_key(key)::text), failure FROM twoshape.queue WHERE "
            + unconverted
            + " GROUP BY failure ORDER BY failure",
        row ->
            row.getString(3) == null
                ? row.getLong(1)
                    + " rows are locked by open transactions, such as "
                    + row.getString(2)
                : "the plan cannot translate "
                    + new FailedRows(row.getLong(1), List.of(row.getString(2)), row.getString(3))
                        .formatSummary());
  }

  private String checkReadiness(SqlSession session, List<ShapeLayout> layouts, Epoch epoch) {
    for (ShapeLayout layout : layouts) {
      List<String> blockers = listEntryBlockers(session, layout, epoch);
      if (!blockers.isEmpty()) {
        horizon = "";
        return layout.plan().locateMessage(blockers.getFirst());
      }
    }
    if (horizon.isEmpty()) {
      horizon = session.queryTexts("SELECT pg_current_xact_id()::xid").getFirst();
    }
    return session
        .queryTexts(
            "SELECT pid FROM pg_stat_activity WHERE datname = current_database() AND usename IS NOT NULL AND application_name !~ '^(twoshape|pg_dump|pg_restore|pg_[0-9]+_sync_)' AND age(backend_xmin) >= age(?::xid)",
            horizon)
        .stream()
        .map(
            pid ->
                "the transaction of process " + pid + " has a snapshot from before the conversion")
        .findFirst()
        .orElse("");
  }
}
