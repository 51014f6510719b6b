package io.twoshape.postgres.controller;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.ShapeUsage;
import io.twoshape.core.schema.Shape;
import io.twoshape.core.schema.Table;
import io.twoshape.postgres.catalog.DriverSchema;
import io.twoshape.postgres.shape.ReadHook;
import io.twoshape.postgres.shape.ShapeLayout;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.Orders;
import io.twoshape.postgres.term.Reconciler;
import io.twoshape.postgres.term.ShardTerm;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Observes which shapes the applications use. It counts every write statement, and the old-shape
 * reads that pass the {@link ReadHook}. It sees another read only if that holds its lock during a
 * sample.
 */
public final class UsageMonitor extends Reconciler {
  private static final Duration INTERVAL = Duration.ofMillis(250);

  /** The server's counters do not name their sessions. */
  private static final String WRITERS_NAME = "all writers";

  private static final String READERS_NAME = "all readers";
  private static final Duration INVALIDATION_INTERVAL = Duration.ofSeconds(2);

  /**
   * A query through the view locks it as well as the table. A foreign key's check and a query
   * through another view lock the table too, but they still work after contract.
   */
  private static final String LOCK_HOLDERS =
      """
      WITH shape (table_id, view_id) AS (SELECT to_regclass(?), to_regclass(?)),
      locks AS (SELECT pid, mode, coalesce(pg_partition_root(relation), relation) AS relation FROM pg_locks
                WHERE database = (SELECT oid FROM pg_database WHERE datname = current_database()) AND mode IN ('AccessShareLock', 'RowShareLock', 'RowExclusiveLock')),
      related AS (SELECT unnest(ARRAY[conrelid, confrelid]) FROM shape JOIN pg_constraint ON contype = 'f' AND table_id IN (conrelid, confrelid)),
      views AS (SELECT ev_class FROM shape JOIN pg_depend ON refclassid = 'pg_class'::regclass AND refobjid = table_id
                JOIN pg_rewrite ON classid = 'pg_rewrite'::regclass AND objid = oid),
      holders AS (
        SELECT pid, bool_or(relation = view_id) AS uses_view FROM shape, locks GROUP BY pid
        HAVING bool_or(relation = view_id) OR bool_or(relation = table_id) AND NOT bool_or(relation IN (TABLE views))
          AND (bool_or(relation = table_id AND mode = 'AccessShareLock') OR NOT bool_or(mode = 'RowExclusiveLock' AND relation <> table_id AND relation IN (TABLE related))))
      SELECT DISTINCT concat(usename, '@', coalesce(host(client_addr), 'local'), ' ' || nullif(application_name, '')), uses_view
      FROM holders JOIN pg_stat_activity USING (pid) WHERE usename IS NOT NULL AND application_name !~ '^(twoshape|pg_)'
      """;

  private final Consumer<List<ShapeUsage>> onSample;
  private List<Long> writeCounts = List.of();
  private long readCount;
  private boolean hasCachedPlans;
  private long invalidationNanos = System.nanoTime() - INVALIDATION_INTERVAL.toNanos();
  private @Nullable Site sampledSite;
  private List<ShapeLayout> layouts = List.of();

  /** {@code onSample} receives the use since the previous sample, on this monitor's thread. */
  public UsageMonitor(ShardTerm term, Consumer<List<ShapeUsage>> onSample) {
    super(term, Duration.ofSeconds(2));
    this.onSample = onSample;
  }

  @Override
  protected Duration runStep(Orders orders) {
    Site site = orders.epoch().primarySite();
    if (orders.epoch().tables().stream().noneMatch(Table::hasTwoReadableShapes)
        || !DriverSchema.isCreated(getSession(site))) {
      closeSessions();
      onSample.accept(List.of());
      return INTERVAL;
    }
    SqlSession session = getSession(site);
    // A new epoch's table may have no triggers yet.
    if (!layouts.stream()
        .map(ShapeLayout::table)
        .toList()
        .equals(orders.epoch().tables().stream().filter(Table::hasTwoReadableShapes).toList())) {
      layouts = ShapeLayout.listInstalled(session, orders.epoch());
    }
    List<ShapeUsage> usages = new ArrayList<>();
    layouts.forEach(layout -> usages.addAll(listReaders(session, layout)));
    Table table = orders.findMigratingTable().orElse(null);
    if (table != null) {
      usages.addAll(countReads(session, site, table));
      usages.addAll(countWrites(session, site, table));
    }
    onSample.accept(usages);
    if (table != null
        && !orders.epoch().sealed()
        && usages.stream()
            .noneMatch(
                usage ->
                    usage.table().equals(table.name())
                        && usage.shape().equals(table.shape().name()))) {
      layouts.stream()
          .filter(layout -> layout.table().equals(table))
          .forEach(layout -> invalidatePlans(session, layout));
    }
    return INTERVAL;
  }

  private List<ShapeUsage> countReads(SqlSession session, Site site, Table table) {
    long previousCount = readCount;
    readCount =
        session.queryLong("SELECT pg_stat_get_numscans(to_regclass('twoshape.source_reads'))");
    hasCachedPlans |= site != sampledSite || readCount != previousCount;
    return site != sampledSite || readCount == previousCount
        ? List.of()
        : List.of(
            new ShapeUsage(
                READERS_NAME,
                table.name(),
                table.shape().name(),
                0,
                Math.max(0, readCount - previousCount),
                0,
                0));
  }

  /** A cached plan skips the hook, which matters only once the old shape seems unused. */
  private void invalidatePlans(SqlSession session, ShapeLayout layout) {
    if (hasCachedPlans
        && System.nanoTime() - invalidationNanos >= INVALIDATION_INTERVAL.toNanos()) {
      invalidationNanos = System.nanoTime();
      hasCachedPlans = !ReadHook.invalidatePlans(session, layout);
    }
  }

  private static List<ShapeUsage> listReaders(SqlSession session, ShapeLayout layout) {
    return session.queryRows(
        LOCK_HOLDERS,
        row ->
            new ShapeUsage(
                row.getString(1),
                layout.table().name(),
                layout.table().getReadableShapes().get(row.getBoolean(2) ? 1 : 0).name(),
                0,
                1,
                0,
                0),
        layout.stored().quoteName(),
        layout.quoteViewName());
  }

  private List<ShapeUsage> countWrites(SqlSession session, Site site, Table table) {
    List<Shape> shapes = table.getReadableShapes();
    List<ShapeUsage> usages = new ArrayList<>();
    List<Long> counts =
        session.queryRows(
            "SELECT pg_stat_get_numscans(unnest('{twoshape.source_writes, twoshape.target_writes}'::regclass[]))",
            row -> row.getLong(1));
    for (int index = 0; site == sampledSite && index < counts.size(); index++) {
      long writeCount = counts.get(index) - writeCounts.get(index);
      if (writeCount != 0) {
        usages.add(
            new ShapeUsage(
                WRITERS_NAME,
                table.name(),
                shapes.get(index).name(),
                0,
                0,
                Math.max(0, writeCount),
                0));
      }
    }
    writeCounts = counts;
    sampledSite = site;
    return usages;
  }
}
