package io.twoshape.postgres.work;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.postgres.catalog.CatalogTable;
import io.twoshape.postgres.replication.CutoverMonitor;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.Orders;
import io.twoshape.postgres.term.Reconciler;
import io.twoshape.postgres.term.ShardTerm;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.BooleanSupplier;

/**
 * Reads the standby's tables after its server has restarted, so that the first queries after a
 * cutover wait for no disk. Before that, the copy and its verification have filled the caches. No
 * gate waits for it.
 */
public final class StandbyWarmer extends Reconciler {
  /** A range holds the table's lock, for which the stream's DDL would wait. */
  private static final int RANGE_ROW_COUNT = 10_000;

  private static final String START_TIME_AFTER_RESTART =
      """
      UPDATE twoshape.control SET warm_start_time = pg_postmaster_start_time() WHERE warm_start_time IS NULL;
      SELECT pg_postmaster_start_time() FROM twoshape.control WHERE warm_start_time <> pg_postmaster_start_time()
      """;

  /** The shards of a server share its cache. */
  private static final String CACHE_BYTES =
      """
      SELECT pg_size_bytes(current_setting('effective_cache_size')) / greatest(count(subname), 1)
      FROM pg_subscription WHERE subname = 'twoshape'
      """;

  /** The primary's tables that have a key, the most used first. */
  private static final String TABLES =
      """
      SELECT name, pg_relation_size(indrelid) + pg_relation_size(indexrelid)
      FROM twoshape.user_relations AS tables JOIN pg_index ON indrelid = tables.oid AND indisprimary
        JOIN pg_stat_all_tables ON relid = indrelid
      WHERE relkind = 'r' ORDER BY seq_scan + idx_scan DESC, name
      """;

  private record TableSize(String name, long byteCount) {}

  private final BooleanSupplier isStreaming;
  private final Queue<String> tables = new ArrayDeque<>();
  private List<Object> plannedStart = List.of();
  private List<String> cursor = List.of();

  public StandbyWarmer(ShardTerm term, BooleanSupplier isStreaming) {
    super(term, Duration.ofMinutes(1));
    this.isStreaming = isStreaming;
  }

  @Override
  protected Duration runStep(Orders orders) {
    Epoch epoch = orders.epoch();
    if (!CutoverMonitor.isCutoverPossible(epoch)
        || epoch.sealed()
        || orders.work().paused()
        || !isStreaming.getAsBoolean()) {
      return IDLE_DELAY;
    }
    Site site = epoch.primarySite().getOther();
    SqlSession standby = getSession(site);
    List<String> startTimes = standby.queryTexts(START_TIME_AFTER_RESTART);
    if (startTimes.isEmpty()) {
      return IDLE_DELAY;
    }
    List<Object> start = List.of(site, startTimes.getFirst());
    if (!start.equals(plannedStart)) {
      planTables(getSession(epoch.primarySite()), standby.queryLong(CACHE_BYTES));
      plannedStart = start;
    }
    if (tables.isEmpty()) {
      standby.execute(
          "UPDATE twoshape.control SET warm_start_time = ?::timestamptz", startTimes.getFirst());
      return IDLE_DELAY;
    }
    cursor = readRange(standby, tables.element());
    if (cursor.isEmpty()) {
      tables.remove();
    }
    return Duration.ZERO;
  }

  /** A table that exceeds the rest of {@code cacheBytes} would evict those that are used more. */
  private void planTables(SqlSession primary, long cacheBytes) {
    tables.clear();
    cursor = List.of();
    long freeBytes = cacheBytes;
    for (TableSize table :
        primary.queryRows(TABLES, row -> new TableSize(row.getString(1), row.getLong(2)))) {
      if (table.byteCount() <= freeBytes) {
        freeBytes -= table.byteCount();
        tables.add(table.name());
      }
    }
  }

  /** Returns the range's end, which is empty at the end of the table. */
  private List<String> readRange(SqlSession standby, String name) {
    try {
      CatalogTable table = CatalogTable.readTable(standby, name);
      if (table.key().isEmpty()) {
        return List.of();
      }
      KeyRange range = KeyRange.findNext(standby, table, cursor, RANGE_ROW_COUNT);
      range.readRows(standby);
      return range.end();
    } catch (DatabaseException e) {
      // DDL has removed the table or changed its key, which the catalog gate reports.
      if (e.getSqlState().matches("(42|22|3F).*")) {
        return List.of();
      }
      throw e;
    }
  }
}
