package io.twoshape.postgres.promotion;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.postgres.catalog.DriverSchema;
import io.twoshape.postgres.catalog.DriverSchema.ControlRow;
import io.twoshape.postgres.catalog.EpochRecord;
import io.twoshape.postgres.catalog.PromotionState;
import io.twoshape.postgres.replication.MoveChecks;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.ShardTerm;
import java.util.Optional;

/**
 * The control leader's part in a promotion, for one shard and term. It opens a prepared database,
 * and keeps a leader of the lost site from opening the former primary. It is thread-safe.
 */
public final class PromotionGuard {
  /** Even a server without a copy may be a backup, whose standby has become the primary since. */
  private static final String NEEDS_STANDBY_ANSWER =
      "SELECT EXISTS (SELECT FROM twoshape.timeline WHERE table_id = tableoid AND id <> twoshape.get_timeline())";

  /** A leader of that site opens its database after a seal, without asking this site. */
  private static final String HAS_LATER_HANDOVER_OR_SEAL =
      """
      SELECT primary_since > ? OR EXISTS (
        SELECT FROM twoshape.epochs
        WHERE sequences IS NOT NULL AND number > ? AND number = (SELECT max(number) FROM twoshape.epochs))
      FROM twoshape.control
      """;

  private final ShardTerm term;
  private final SiteFence fence;

  /**
   * Whether this term has seen a standby that has not become the primary, or a confirmed primary. A
   * later promotion needs the operator's word that this node is stopped, or replaces this term.
   */
  private volatile boolean isPromotionExcluded;

  public PromotionGuard(ShardTerm term) {
    this.term = term;
    fence = new SiteFence(term.shard());
  }

  /**
   * Takes the control row of {@code site}, and returns it after any promotion. Throws {@link
   * DatabaseException} if the leader must not steer that database in {@code epoch}.
   */
  public Optional<ControlRow> checkDatabase(
      Site site, SqlSession session, Optional<ControlRow> stored, Epoch epoch) {
    Optional<ControlRow> control =
        stored
            .map(row -> applyPromotion(site, session, row, epoch))
            .map(row -> fence.exchangePromotions(site, session, row));
    control.ifPresent(row -> requireUnaffected(site, row.promotion(), epoch));

    if (site != epoch.primarySite()) {
      if (!isPromotionExcluded && isStandby(session, control, epoch)) {
        isPromotionExcluded = true;
      }
    } else if (!isPromotionExcluded && epoch.replicating() && control.isPresent()) {
      if (session.queryBoolean(NEEDS_STANDBY_ANSWER)) {
        String remedy =
            control.get().serving()
                ? "confirm-primary --site " + site
                : "promote --lost-site " + site.getOther();
        throw new DatabaseException(
            "the server has restarted, and site %s may have been promoted; it refuses writes until that database answers as the standby, or until you run 'twoshape cluster %s'"
                .formatted(site.getOther(), remedy));
      }
      isPromotionExcluded = true;
    }
    return control;
  }

  /** Returns whether the detached database at {@code site} has been fenced, now or earlier. */
  public boolean fenceIfReplaced(Site site, SqlSession session, ControlRow control) {
    return fence.exchangePromotions(site, session, control).promotion().fenced();
  }

  /**
   * A control log that was restored with its site can lack a cutover. The other site may even have
   * dropped schema twoshape since.
   */
  private static boolean isStandby(SqlSession session, Optional<ControlRow> control, Epoch epoch) {
    return control.isEmpty()
        ? MoveChecks.isEmpty(session)
        : !session.queryBoolean(HAS_LATER_HANDOVER_OR_SEAL, epoch.primarySince(), epoch.number());
  }

  private ControlRow applyPromotion(Site site, SqlSession session, ControlRow row, Epoch epoch) {
    if (!row.promotion().isPrepared()
        || site != epoch.primarySite()
        || !epoch.promotions().ids().contains(row.promotion().attemptId())) {
      return row;
    }

    session.execute(
        "SELECT twoshape.promote_database(?, ?, ?::int[], ?, ?::name, ?)",
        term.term(),
        epoch.primarySince(),
        epoch.promotions().ids().stream().map(String::valueOf).toList(),
        site.toString(),
        term.shard().formatSlotName(site),
        EpochRecord.encodeEpoch(epoch));
    return DriverSchema.readControlRow(session, term.shard().formatIdentity(site)).orElseThrow();
  }

  private static void requireUnaffected(Site site, PromotionState state, Epoch epoch) {
    if (state.isPrepared()) {
      throw new DatabaseException(
          "the database is prepared for a promotion; run 'cluster promote --lost-site %s' again, or with --cancel"
              .formatted(site.getOther()));
    }
    if (state.fenced()) {
      throw new DatabaseException(SiteFence.describeFence(site));
    }
    if (state.epoch() > epoch.number()) {
      throw new DatabaseException(
          "the database was promoted in epoch %s, and this control log ends at epoch %s"
              .formatted(state.epoch(), epoch.number()));
    }
  }
}
