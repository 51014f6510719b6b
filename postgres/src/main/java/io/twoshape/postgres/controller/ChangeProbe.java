package io.twoshape.postgres.controller;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.postgres.catalog.DriverSchema;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.GateRequest;
import io.twoshape.postgres.term.Orders;
import io.twoshape.postgres.term.Reconciler;
import io.twoshape.postgres.term.ShardTerm;
import java.time.Duration;
import java.util.List;

/** Finds out with one statement whether one database has changed. See probe.sql. */
final class ChangeProbe extends Reconciler {
  private static final Duration INTERVAL = Duration.ofMillis(500);
  private static final Duration IDLE_INTERVAL = Duration.ofSeconds(1);

  /** After this many equal results, the probe slows down unless a command waits. */
  private static final int IDLE_PROBE_COUNT = 20;

  private final Site site;
  private volatile long version;
  private int unchangedCount;
  private List<Object> lastState = List.of();

  ChangeProbe(ShardTerm term, Site site) {
    super(term, Duration.ofSeconds(5));
    this.site = site;
  }

  /**
   * Returns a number that rises with each change. It also rises with each probe that has no result,
   * so that the other steps then poll.
   */
  long getVersion() {
    return version;
  }

  @Override
  protected Duration runStep(Orders orders) {
    Epoch epoch = orders.epoch();
    if (epoch.sealed()
        || epoch.tables().isEmpty()
        || !(epoch.replicating() || epoch.primarySite() == site)) {
      return IDLE_DELAY;
    }
    List<Object> state = List.of();
    try {
      state = readState(getSession(site));
    } finally {
      if (state.isEmpty() || !state.equals(lastState)) {
        version = getVersion() + 1;
        unchangedCount = 0;
      }
      lastState = state;
    }
    unchangedCount = Math.min(unchangedCount + 1, IDLE_PROBE_COUNT);
    return unchangedCount == IDLE_PROBE_COUNT
            && orders.gateRequest().kind() == GateRequest.Kind.NONE
        ? IDLE_INTERVAL
        : INTERVAL;
  }

  /** The installer creates or upgrades the schema, and reports why it cannot. */
  private List<Object> readState(SqlSession session) {
    return DriverSchema.isCreated(session)
            && session.queryLastingFact("SELECT to_regproc('twoshape.probe_database') IS NOT NULL")
        ? List.of(
            session.queryLong("SELECT twoshape.probe_database()"),
            // A subscription stores the password.
            session.getUrl().findPassword())
        : List.of();
  }
}
