package io.twoshape.postgres.controller;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.postgres.catalog.DriverSchema;
import io.twoshape.postgres.sql.DatabaseUrl;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.GateRequest;
import io.twoshape.postgres.term.Orders;
import io.twoshape.postgres.term.Reconciler;
import io.twoshape.postgres.term.ShardTerm;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Finds out with one statement whether one database has changed. See probe.sql. */
final class ChangeProbe extends Reconciler {
  private static final Duration INTERVAL = Duration.ofMillis(500);
  private static final Duration IDLE_INTERVAL = Duration.ofSeconds(1);

  /** After this many equal results, the probe slows down unless a command waits. */
  private static final int IDLE_PROBE_COUNT = 20;

  /**
   * Each number rises with each change. It also rises with each probe that has no result, so that
   * the other steps then poll.
   *
   * @param databaseVersion covers the catalog and the driver's progress
   * @param streamVersion also covers what only a move's checks read, such as slots and audits
   * @param epochs what {@code getEpochs} returned before the probe
   */
  record Result(long databaseVersion, long streamVersion, List<Long> epochs) {}

  /** A subscription stores the server's address and its password. */
  private record State(
      long databaseHash, long streamHash, DatabaseUrl server, Optional<String> password) {}

  private final Site site;
  private final Supplier<List<Long>> getEpochs;
  private volatile Result result = new Result(0, 0, List.of());
  private int unchangedCount;
  private @Nullable State lastState;

  ChangeProbe(ShardTerm term, Site site, Supplier<List<Long>> getEpochs) {
    super(term, Duration.ofSeconds(5));
    this.site = site;
    this.getEpochs = getEpochs;
  }

  Result getResult() {
    return result;
  }

  @Override
  protected Duration runStep(Orders orders) {
    List<Long> epochs = getEpochs.get();
    Epoch epoch = orders.epoch();
    if (epoch.sealed()
        || epoch.tables().isEmpty()
        || !(epoch.replicating() || epoch.primarySite() == site)) {
      Result last = result;
      result = new Result(last.databaseVersion(), last.streamVersion(), epochs);
      return IDLE_DELAY;
    }
    State state = null;
    try {
      state = readState(getSession(site));
    } finally {
      publishState(state, epochs);
    }
    return unchangedCount == IDLE_PROBE_COUNT
            && orders.gateRequest().kind() == GateRequest.Kind.NONE
        ? IDLE_INTERVAL
        : INTERVAL;
  }

  private void publishState(@Nullable State state, List<Long> epochs) {
    boolean isSameDatabase =
        state != null && lastState != null && state.databaseHash() == lastState.databaseHash();
    boolean isSame = state != null && state.equals(lastState);
    Result last = result;
    result =
        new Result(
            last.databaseVersion() + (isSameDatabase ? 0 : 1),
            last.streamVersion() + (isSame ? 0 : 1),
            epochs);
    unchangedCount = isSame ? Math.min(unchangedCount + 1, IDLE_PROBE_COUNT) : 1;
    lastState = state;
  }

  /** The installer creates or upgrades the schema, and reports why it cannot. */
  private static @Nullable State readState(SqlSession session) {
    if (!DriverSchema.isCreated(session)
        || !session.queryCachedBoolean(
            "SELECT to_regproc('twoshape.probe_database') IS NOT NULL")) {
      return null;
    }
    DatabaseUrl server = session.findServerUrl();
    return session
        .queryRows(
            "SELECT twoshape.probe_database(), twoshape.probe_stream()",
            row -> new State(row.getLong(1), row.getLong(2), server, server.findPassword()))
        .getFirst();
  }
}
