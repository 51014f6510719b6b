package io.twoshape.postgres.steering;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.ShapeUsage;
import io.twoshape.core.schema.Shape;
import io.twoshape.core.schema.Table;
import io.twoshape.postgres.catalog.DriverSchema;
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
 * Observes which shapes the applications use. It sees every write statement, but a read only if it
 * holds its lock during a sample.
 */
public final class UsageMonitor extends Reconciler {
  private static final Duration INTERVAL = Duration.ofMillis(250);

  /** The server's counters do not name their sessions. */
  private static final String WRITERS_NAME = "all writers";

  /** A query through the view locks it as well as the table. */
  private static final String LOCK_HOLDERS =
      """
      SELECT DISTINCT concat(usename, '@', coalesce(host(client_addr), 'local'), ' ' || nullif(application_name, '')), uses_view
      FROM (SELECT pid, bool_or(relation <> table_id) AS uses_view
            FROM pg_locks, to_regclass(?) AS table_id
            WHERE relation IN (table_id, to_regclass(?)) AND mode IN ('AccessShareLock', 'RowShareLock', 'RowExclusiveLock')
            GROUP BY pid) AS holders
      JOIN pg_stat_activity USING (pid) WHERE datname = current_database() AND usename IS NOT NULL AND application_name !~ '^(twoshape|pg_)'
      """;

  private final Consumer<List<ShapeUsage>> onSample;
  private List<Long> writeCounts = List.of();
  private long sampledEpoch;
  private @Nullable Site sampledSite;
  private List<String> relationNames = List.of();

  /** {@code onSample} receives the use since the previous sample, on this monitor's thread. */
  public UsageMonitor(ShardTerm term, Consumer<List<ShapeUsage>> onSample) {
    super(term, Duration.ofSeconds(2));
    this.onSample = onSample;
  }

  @Override
  protected Duration runStep(Orders orders) {
    Table table = orders.findMigratingTable().orElse(null);
    Site site = orders.epoch().primarySite();
    if (table == null || !DriverSchema.isCreated(getSession(site))) {
      closeSessions();
      onSample.accept(List.of());
      return INTERVAL;
    }
    SqlSession session = getSession(site);
    if (sampledEpoch != orders.epoch().number()) {
      ShapeLayout layout = ShapeLayout.read(session, table);
      relationNames = List.of(layout.stored().quoteName(), layout.quoteViewName());
      sampledEpoch = orders.epoch().number();
    }
    List<Shape> shapes = table.getReadableShapes();
    List<ShapeUsage> usages =
        new ArrayList<>(
            session.queryRows(
                LOCK_HOLDERS,
                row ->
                    new ShapeUsage(
                        row.getString(1),
                        table.name(),
                        shapes.get(row.getBoolean(2) ? 1 : 0).name(),
                        0,
                        1,
                        0,
                        0),
                relationNames.toArray()));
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
    onSample.accept(usages);
    return INTERVAL;
  }
}
