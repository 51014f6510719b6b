package io.twoshape.postgres.steering;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.schema.Table;
import io.twoshape.postgres.catalog.DriverSchema;
import io.twoshape.postgres.shape.ShapeLayout;
import io.twoshape.postgres.shape.TableLock;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.Orders;
import io.twoshape.postgres.term.Reconciler;
import io.twoshape.postgres.term.ShardTerm;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Predicts whether a phase change would get a table's lock, so that one that would stay pending
 * waits before its epoch commits.
 */
public final class TableLockMonitor extends Reconciler {
  private static final Duration INTERVAL = Duration.ofMillis(500);

  /** A phase change retries, so one successful probe among this many suffices. */
  private static final int PROBE_COUNT = 4;

  private record Contention(int failedProbeCount, String message) {}

  private volatile @Nullable Map<Integer, Contention> contentionsByTableId;

  public TableLockMonitor(ShardTerm term) {
    super(term, Duration.ofSeconds(10));
  }

  /** Returns why the lock of table {@code tableId} is unavailable, with the remedy. */
  public List<String> listBlockers(int tableId) {
    Map<Integer, Contention> contentions = contentionsByTableId;
    if (contentions == null) {
      return List.of("the locks of shard " + term.shard().index() + " have not been read yet");
    }
    Contention contention = contentions.get(tableId);
    return contention == null || contention.failedProbeCount() < PROBE_COUNT
        ? List.of()
        : List.of(contention.message());
  }

  @Override
  protected Duration runStep(Orders orders) {
    Epoch epoch = orders.epoch();
    Site site = epoch.primarySite();
    if (epoch.sealed()
        || epoch.tables().stream().noneMatch(Table::hasTwoReadableShapes)
        || DriverSchema.readControlRow(getSession(site), term.shard().formatIdentity(site))
            .isEmpty()) {
      contentionsByTableId = Map.of();
      closeSessions();
      return INTERVAL;
    }
    SqlSession session = getSession(site);
    Map<Integer, Contention> contentions = new HashMap<>();
    for (ShapeLayout layout : ShapeLayout.listInstalled(session, epoch)) {
      Optional<String> holder = TableLock.findHolder(session, layout.stored());
      if (holder.isPresent()) {
        String message = TableLock.describeContention(layout.stored(), holder.get());
        contentions.put(
            layout.table().id(),
            new Contention(
                countFailedProbes(layout.table().id()) + 1,
                term.shard().locateMessage(site, message)));
      }
    }
    contentionsByTableId = contentions;
    return INTERVAL;
  }

  /** A new term has seen no successful probe. */
  private int countFailedProbes(int tableId) {
    Map<Integer, Contention> contentions = contentionsByTableId;
    return contentions == null
        ? PROBE_COUNT
        : contentions.getOrDefault(tableId, new Contention(0, "")).failedProbeCount();
  }
}
