package io.twoshape.postgres.replication;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.postgres.catalog.DriverSchema;
import io.twoshape.postgres.check.Waivers;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.Shard;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * Empties one shard's standby database in place, after which {@link StreamSetup} copies it again.
 * Each method throws {@link DatabaseException} with the cause of a refusal.
 */
public final class StandbyReset implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofMinutes(10);

  /** These sessions hold locks, and cache what they have read from schema twoshape. */
  private static final String END_DRIVER_SESSIONS =
      """
      SELECT pg_terminate_backend(pid) FROM pg_stat_activity
      WHERE datname = current_database() AND usename = session_user AND pid <> pg_backend_pid();
      """;

  private final Shard shard;
  private final Site standbySite;
  private final SqlSession primary;
  private final SqlSession standby;

  public StandbyReset(Shard shard, Site standbySite) {
    this.shard = shard;
    this.standbySite = standbySite;
    primary = createSession(standbySite.getOther());
    standby = createSession(standbySite);
  }

  /** Records that the other site had no further commit while the server ran as {@code timeline}. */
  static void recordTimeline(SqlSession session, String timeline) {
    session.execute(
        "UPDATE twoshape.control SET compared_timeline = value FROM twoshape.identify_database(?) AS value WHERE compared_timeline IS DISTINCT FROM value",
        timeline);
  }

  /** Returns whether the standby has tables, but no stream will bring them up to date. */
  public boolean isAbandoned() {
    if (MoveChecks.isEmpty(standby)) {
      return false;
    }
    String copyId = readControlRow(standbySite).copyId();
    return copyId.isEmpty() || !copyId.equals(readControlRow(standbySite.getOther()).copyId());
  }

  /** Returns whether the other site's promotion has closed this database. */
  public boolean isFenced() {
    return !MoveChecks.isEmpty(standby) && readControlRow(standbySite).promotion().fenced();
  }

  /** Returns why the standby may hold the only copy of a commit. */
  public Optional<String> findLossRisk() {
    Site primarySite = standbySite.getOther();
    if (!readControlRow(primarySite).serving()) {
      throw new DatabaseException("site " + primarySite + " is not open; wait for the cutover");
    }
    if (MoveChecks.isEmpty(standby)) {
      return Optional.empty();
    }
    var _ = readControlRow(standbySite);
    if (standby.queryBoolean(
        "SELECT is_fenced OR is_serving OR is_open FROM twoshape.control, twoshape.fence")) {
      return Optional.of(
          "the standby was the primary until a promotion or a restore, and has the only copy of its last commits; recover those rows first; then run 'migrate recopy --accept-loss'");
    }
    if (standby.queryBoolean(
            "SELECT EXISTS (SELECT FROM twoshape.control WHERE copy_failure = ?)",
            LostCommits.FAILURE)
        || LostCommits.findFailure(primarySite, primary, standby).isPresent()) {
      return Optional.of(LostCommits.FAILURE + "; " + LostCommits.REMEDY);
    }
    return !LostCommits.hasRestartedSinceComparison(primary)
        ? Optional.empty()
        : Optional.of(
            "the primary was restarted, restored or replaced since the sites were last found equal; if it has lost commits, recover those rows from the standby first; then run 'migrate recopy --accept-loss'");
  }

  /** Refuses if a commit may be lost, or if the move of {@code epoch} could start no new copy. */
  public void requireResettable(Epoch epoch, boolean acceptsLoss) {
    Optional<String> risk = findLossRisk();
    if (risk.isPresent() && !acceptsLoss) {
      throw new DatabaseException(risk.get());
    }
    if (!epoch.replicating()) {
      return;
    }
    MoveChecks checks = new MoveChecks(shard, standbySite.getOther(), this::getSession);
    List<String> blockers = Waivers.readEpoch(epoch).listBlockers(checks.listContentBlockers());
    if (!blockers.isEmpty()) {
      throw new DatabaseException(
          "the primary's objects would block the new copy: " + String.join("\n", blockers));
    }
  }

  /** Abandons the copy and empties the standby, unless it is open or a cutover has begun. */
  public void resetDatabase(Epoch epoch, boolean acceptsLoss) {
    requireResettable(epoch, acceptsLoss);
    if (MoveChecks.isEmpty(standby)) {
      return;
    }
    // Such a transaction would keep its locks until this session's timeout.
    standby.execute(
        "SELECT twoshape.raise_if_present(format('prepared transaction %L has not ended; commit it or roll it back', gid)) FROM pg_prepared_xacts WHERE database = current_database()");
    // A fenced database has no stream to abandon.
    if (!isFenced()) {
      DriverSchema.ControlRow control = readControlRow(standbySite.getOther());
      standby.execute("SELECT twoshape.abandon_copy(?)", control.serving() ? control.epoch() : 0L);
    }
    emptyDatabase();
  }

  /**
   * Closes and empties the database, even if it is a former primary. The caller must know that its
   * rows are dispensable.
   */
  public void emptyDatabase() {
    long term = readControlRow(standbySite).term();
    standby.execute(
        "SELECT twoshape.set_serving(false), twoshape.revoke_connect(), twoshape.stop_replication(?)",
        shard.formatSlotName(standbySite));
    // A user's slot would repeat the new copy's rows. The primary has its mirror.
    standby.execute(
        "SELECT twoshape.drop_slot(slot_name) FROM pg_replication_slots WHERE database = current_database()");
    standby.execute(
        END_DRIVER_SESSIONS
            + "SELECT twoshape.terminate_backend(pid) FROM twoshape.list_sessions(); DO "
            + Sql.quoteText(Sql.loadScript("empty-database"))
            + "; "
            + DriverSchema.formatCreation(shard.formatIdentity(standbySite), term, 0, false)
            + "SELECT twoshape.set_fence(false), twoshape.revoke_connect(); "
            + END_DRIVER_SESSIONS);
  }

  @Override
  public void close() {
    primary.close();
    standby.close();
  }

  private SqlSession createSession(Site site) {
    return new SqlSession(shard.getUrl(site), "twoshape recopy", TIMEOUT).retryConflicts();
  }

  private SqlSession getSession(Site site) {
    return site == standbySite ? standby : primary;
  }

  private DriverSchema.ControlRow readControlRow(Site site) {
    return DriverSchema.readControlRow(getSession(site), shard.formatIdentity(site))
        .orElseThrow(
            () ->
                new DatabaseException(
                    "the database at site %s has no schema twoshape, so it is no copy of this shard; check its URL"
                        .formatted(site)));
  }
}
