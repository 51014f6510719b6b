package io.twoshape.postgres.controller;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.postgres.catalog.EpochRecord;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.work.PendingEpoch;
import java.util.Optional;

/**
 * Selects the epoch that a primary installs next, from that database's own state. It is an earlier
 * one than the current epoch only after a restore or a failover (journal/postgres-epoch-replay.md).
 */
final class EpochReplay {
  /** Each step waits for the previous epoch, except one rollback or abort. */
  static final int EPOCH_GAP_MAX = 2;

  static final String END_REPLAY = "UPDATE twoshape.control SET is_replaying = false;\n";

  /**
   * @param commandEpoch that of the last command, which may have installed nothing
   * @param lastNumber that of the last installed epoch or seal
   */
  private record State(
      long commandEpoch,
      long lastNumber,
      boolean serving,
      long primarySince,
      long drainedEpoch,
      boolean replaying) {}

  private static final String STATE_QUERY =
      """
      SELECT epoch, coalesce((SELECT max(number) FROM twoshape.epochs), 1), is_serving, primary_since, drained_epoch, is_replaying
      FROM twoshape.control
      """;

  /** The last row of twoshape.epochs that is no seal. A standby of 0.4.0 received no record. */
  private static final String RECORD_QUERY =
      """
      SELECT number, coalesce(record, epoch_record) FROM twoshape.epochs, twoshape.control
      WHERE sequences IS NULL ORDER BY number DESC LIMIT 1
      """;

  private EpochReplay() {}

  /**
   * Returns the next epoch, and makes the database accept that epoch's commands and work. Throws
   * {@link DatabaseException} with the remedy if the database must not be steered.
   */
  static PendingEpoch prepareNextEpoch(SqlSession session, long term, Epoch current) {
    State state = readState(session);
    Optional<Epoch> recorded = findRecordedEpoch(session);
    // A rollback needs no answer from a database that is down.
    if (recorded
        .filter(own -> own.number() == current.number() && own.phase() != current.phase())
        .isPresent()) {
      throw new DatabaseException(
          "epoch %s has phase %s in the database, and phase %s in the control log, which was restored and has taken a step since; restore the control nodes again, and follow 'migrate status'"
              .formatted(current.number(), recorded.get().phase(), current.phase()));
    }
    boolean lacksHandover = state.primarySince() != current.primarySince();
    if (lacksHandover && state.drainedEpoch() != current.primarySince() - 1) {
      throw new DatabaseException(
          "the database is an old copy that has not drained the seal of epoch %s, so it lacks the writes that site %s accepted before; restore a backup of this site from epoch %s or later, or run 'twoshape cluster promote --lost-site %s'"
              .formatted(
                  current.primarySince() - 1,
                  current.primarySite().getOther(),
                  current.primarySince(),
                  current.primarySite()));
    }

    long number = state.lastNumber() + 1;
    Epoch next = current;
    if (recorded.isPresent() && number < current.number()) {
      next = ReplaySteps.planNextEpoch(recorded.get(), current, number);
      // A sealed database accepts none of the work that a step may wait for.
      if ((lacksHandover || !state.serving())
          && !recorded.get().tables().equals(current.tables())) {
        next = ReplaySteps.createEpoch(current, number, recorded.get().tables());
      }
    }
    if (current.number() - state.commandEpoch() > EPOCH_GAP_MAX && !state.replaying()) {
      throw new DatabaseException(
          "the database is at epoch %s of %s, so it is an old copy or has lost commits in a failover; to repeat the later steps in it, run UPDATE twoshape.control SET is_replaying = true"
              .formatted(state.commandEpoch(), current.number()));
    }
    if (current.sealed() && !next.equals(current)) {
      throw new DatabaseException("the database is an old copy, so it cannot be sealed");
    }

    PendingEpoch pending =
        new PendingEpoch(
            next, state.lastNumber(), recorded, state.replaying() || !next.equals(current));
    // The manual of 0.4.0 told the operator to set the epoch. No other term has used it since.
    boolean rewinds =
        state.commandEpoch() > state.lastNumber()
            && number <= current.number()
            && (state.commandEpoch() > next.number() || pending.awaitsWork());
    if (rewinds || pending.isReplay() != state.replaying()) {
      session.execute(
          "UPDATE twoshape.control SET epoch = ?, is_replaying = true WHERE term <= ? AND epoch = ?",
          rewinds ? state.lastNumber() : state.commandEpoch(),
          term,
          state.commandEpoch());
    }
    return pending;
  }

  /** Returns whether the database has installed or sealed epoch {@code number}, or a later one. */
  static boolean hasEpoch(SqlSession session, long number) {
    return readState(session).lastNumber() >= number;
  }

  /** Returns the remedy for a database of {@code site} that is ahead of the control log. */
  static String describeRestoredLog(String evidence, Site site, boolean isServing) {
    Site standby = isServing ? site.getOther() : site;
    return "%s; if the control nodes were restored from a backup, start them on their newest disks, or stop any node and database of site %s and run 'twoshape cluster recover-control --lost-site %2$s'"
        .formatted(evidence, standby);
  }

  /** Returns empty if the record is missing, or is that of a promotion, which runs no script. */
  private static Optional<Epoch> findRecordedEpoch(SqlSession session) {
    return session
        .queryRows(
            RECORD_QUERY,
            row -> {
              long number = row.getLong(1);
              return Optional.ofNullable(row.getString(2))
                  .map(EpochRecord::decodeEpoch)
                  .filter(epoch -> epoch.number() == number);
            })
        .stream()
        .findFirst()
        .orElse(Optional.of(Epoch.INITIAL));
  }

  private static State readState(SqlSession session) {
    return session
        .queryRows(
            STATE_QUERY,
            row ->
                new State(
                    row.getLong(1),
                    row.getLong(2),
                    row.getBoolean(3),
                    row.getLong(4),
                    row.getLong(5),
                    row.getBoolean(6)))
        .getFirst();
  }
}
