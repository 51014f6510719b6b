package io.twoshape.postgres.routing;

import io.twoshape.core.epoch.Epoch;
import io.twoshape.postgres.routing.PoolerRegistry.Entry;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.GateRequest;
import io.twoshape.postgres.term.Inspector;
import io.twoshape.postgres.term.Orders;
import io.twoshape.postgres.term.ShardTerm;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Reads what the routers have reported to the primary, for the gate and for status. */
public final class RouteMonitor extends Inspector<RouteStatus> {
  /** Routers report once a second. */
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  private static final Duration REQUESTED_INTERVAL = Duration.ofMillis(250);
  private static final Duration UNUSED_INTERVAL = Duration.ofSeconds(5);

  private boolean hasPoolers;

  public RouteMonitor(ShardTerm term) {
    super(term, Duration.ofSeconds(5), GateRequest.Kind.CUTOVER);
  }

  @Override
  protected Optional<RouteStatus> inspectDatabases(Orders orders) {
    Epoch epoch = orders.epoch();
    if (!epoch.replicating() || epoch.sealed()) {
      return Optional.empty();
    }
    SqlSession session = getSession(epoch.primarySite());
    // The installer may not have created or upgraded the schema yet.
    List<Entry> entries =
        session.queryCachedBoolean("SELECT to_regclass('twoshape.poolers') IS NOT NULL")
            ? PoolerRegistry.listEntries(session)
            : List.of();
    hasPoolers = !entries.isEmpty();
    return Optional.of(RouteStatus.evaluateEntries(term.shard().index(), entries));
  }

  @Override
  protected Duration computeDelay(RouteStatus status, boolean requested) {
    if (!hasPoolers) {
      return UNUSED_INTERVAL;
    }
    return requested ? REQUESTED_INTERVAL : INTERVAL;
  }
}
