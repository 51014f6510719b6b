package io.twoshape.postgres.controller;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.schema.Table;
import io.twoshape.postgres.catalog.CatalogTable;
import io.twoshape.postgres.catalog.DriverSchema;
import io.twoshape.postgres.shape.CleanupScript;
import io.twoshape.postgres.shape.ShapeLayout;
import io.twoshape.postgres.shape.TableLock;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.GateRequest;
import io.twoshape.postgres.term.Inspector;
import io.twoshape.postgres.term.Orders;
import io.twoshape.postgres.term.ShardTerm;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Predicts whether a phase change would get a table's lock, so that one that would stay pending
 * waits before its epoch commits.
 */
final class TableLockMonitor extends Inspector<Map<Integer, String>> {
  private static final Duration INTERVAL = Duration.ofMillis(500);

  /** Locks change no catalog, so status needs a poll. */
  private static final Duration STATUS_INTERVAL = Duration.ofSeconds(10);

  /** A phase change retries, so one successful probe among this many suffices. */
  private static final int PROBE_COUNT = 4;

  private Map<Integer, Integer> failedProbeCountsByTableId = Map.of();
  private long lastProbeNanos = System.nanoTime() - STATUS_INTERVAL.toNanos();

  TableLockMonitor(ShardTerm term) {
    super(term, Duration.ofSeconds(10), GateRequest.Kind.TABLE_CHANGE);
  }

  @Override
  protected Duration computeDelay(Map<Integer, String> blockers, boolean requested) {
    return requested || !failedProbeCountsByTableId.isEmpty() ? INTERVAL : STATUS_INTERVAL;
  }

  /** Returns why each table's lock is unavailable, with the remedy, by the table's id. */
  @Override
  protected Optional<Map<Integer, String>> inspectDatabases(Orders orders) {
    Epoch epoch = orders.epoch();
    Site site = epoch.primarySite();
    if (epoch.sealed()
        || epoch.tables().stream()
            .noneMatch(table -> table.hasTwoReadableShapes() || table.needsCleanup())
        || DriverSchema.readControlRow(getSession(site), term.shard().formatIdentity(site))
            .isEmpty()) {
      failedProbeCountsByTableId = Map.of();
      return Optional.of(Map.of());
    }
    SqlSession session = getSession(site);
    boolean followsProbe = System.nanoTime() - lastProbeNanos < PROBE_COUNT * INTERVAL.toNanos();
    Map<Integer, Integer> counts = new HashMap<>();
    Map<Integer, String> blockers = new HashMap<>();
    for (var entry : readTables(session, epoch).entrySet()) {
      Optional<String> holder = TableLock.findHolder(session, entry.getValue());
      if (holder.isEmpty()) {
        continue;
      }
      int tableId = entry.getKey();
      // Only a recent successful probe counts.
      int count =
          followsProbe ? failedProbeCountsByTableId.getOrDefault(tableId, 0) + 1 : PROBE_COUNT;
      counts.put(tableId, count);
      if (count >= PROBE_COUNT) {
        String message = TableLock.describeContention(entry.getValue(), holder.get());
        blockers.put(tableId, term.shard().locateMessage(site, message));
      }
    }
    failedProbeCountsByTableId = counts;
    lastProbeNanos = System.nanoTime();
    return Optional.of(Map.copyOf(blockers));
  }

  /** Returns the tables whose next step needs their lock, by id. */
  static Map<Integer, CatalogTable> readTables(SqlSession session, Epoch epoch) {
    Map<Integer, CatalogTable> tables = new HashMap<>();
    ShapeLayout.listInstalled(session, epoch)
        .forEach(layout -> tables.put(layout.table().id(), layout.stored()));
    for (Table table : epoch.tables()) {
      if (table.needsCleanup()) {
        new CleanupScript(session, table)
            .findTableName()
            .ifPresent(name -> tables.put(table.id(), CatalogTable.readTable(session, name)));
      }
    }
    return tables;
  }
}
