package io.twoshape.postgres.replication;

import io.twoshape.core.driver.ShardStatus.Replication.State;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.postgres.catalog.DriverSchema;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.GateRequest;
import io.twoshape.postgres.term.Inspector;
import io.twoshape.postgres.term.Orders;
import io.twoshape.postgres.term.ShardTerm;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Finds out whether the primary is known to have every commit of its standby. It asks only the
 * primary, because a standby that is lost for good must not hold a detach.
 */
public final class LastCopyInspector extends Inspector<Boolean> {
  private static final Duration INTERVAL = Duration.ofMillis(500);

  private final Supplier<State> streamState;

  public LastCopyInspector(ShardTerm term, Supplier<State> streamState) {
    super(term, Duration.ofSeconds(10), GateRequest.Kind.TABLE_CHANGE);
    this.streamState = streamState;
  }

  @Override
  protected Duration computeDelay(Boolean hasAllCommits, boolean requested) {
    return requested ? INTERVAL : IDLE_DELAY;
  }

  @Override
  protected Optional<Boolean> inspectDatabases(Orders orders) {
    Epoch epoch = orders.epoch();
    if (!epoch.replicating() || epoch.sealed()) {
      return Optional.empty();
    }
    SqlSession primary = getSession(epoch.primarySite());
    if (DriverSchema.readControlRow(primary, term.shard().formatIdentity(epoch.primarySite()))
        .isEmpty()) {
      return Optional.empty();
    }
    // Release 0.4.0 recorded no timeline.
    if (primary.queryBoolean(
        "SELECT copy_id IS NULL OR compared_timeline IS NULL FROM twoshape.control")) {
      // Without a stream, the driver looks for lost commits whenever the standby answers.
      return Optional.of(streamState.get() != State.CONNECTING || epoch.phase() == Phase.EXPAND);
    }
    if (!LostCommits.hasRestartedSinceComparison(primary)) {
      return Optional.of(true);
    }

    // A restart voids every table's verification.
    String timeline = primary.queryTexts("SELECT twoshape.get_timeline()").getFirst();
    boolean isVerified =
        streamState.get() == State.STREAMING
            && primary.queryBoolean(
                "SELECT NOT EXISTS (SELECT FROM twoshape.list_unverified_tables())");
    if (isVerified) {
      StandbyReset.recordTimeline(primary, timeline);
    }
    return Optional.of(isVerified);
  }
}
