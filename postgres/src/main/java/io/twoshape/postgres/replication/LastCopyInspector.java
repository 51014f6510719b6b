package io.twoshape.postgres.replication;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.ShardStatus.Replication.State;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.postgres.catalog.DriverSchema;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.GateRequest;
import io.twoshape.postgres.term.Inspector;
import io.twoshape.postgres.term.Orders;
import io.twoshape.postgres.term.ShardTerm;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Finds out whether the primary is known to have every commit of its standby. A standby that is
 * lost for good holds no detach, unless the primary has restarted since that was last known.
 */
public final class LastCopyInspector extends Inspector<Boolean> {
  private static final Duration INTERVAL = Duration.ofMillis(500);

  private final Supplier<State> streamState;

  /** The primary's identify_database() when the standby last showed no lost commit. */
  private String checkedDatabaseId = "";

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
    if (!LostCommits.hasRestartedSinceComparison(primary)) {
      return Optional.of(true);
    }
    // Release 0.4.0 recorded no timeline.
    if (primary.queryBoolean(
        "SELECT copy_id IS NULL OR compared_timeline IS NULL FROM twoshape.control")) {
      return Optional.of(hasExcludedLoss(epoch.primarySite(), primary));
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

  /** A primary without a copy may be a backup from before it, which only the standby can tell. */
  private boolean hasExcludedLoss(Site primarySite, SqlSession primary) {
    String timeline = primary.queryTexts("SELECT twoshape.get_timeline()").getFirst();
    String databaseId =
        primary.queryTexts("SELECT twoshape.identify_database(?)", timeline).getFirst();
    if (databaseId.equals(checkedDatabaseId)) {
      return true;
    }
    try {
      SqlSession standby = getSession(primarySite.getOther());
      if (MoveChecks.isEmpty(standby)) {
        StandbyReset.recordTimeline(primary, timeline);
      } else if (DriverSchema.isCreated(standby)
          && (LostCommits.findFailure(primarySite, primary, standby).isPresent()
              || standby
                  .queryTexts("SELECT coalesce(copy_failure, '') FROM twoshape.control")
                  .stream()
                  .anyMatch(LostCommits::isLoss))) {
        return false;
      }
    } catch (DatabaseException e) {
      // The standby's installer reports it.
      return false;
    }
    checkedDatabaseId = databaseId;
    return true;
  }
}
