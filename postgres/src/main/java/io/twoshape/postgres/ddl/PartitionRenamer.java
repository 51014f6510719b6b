package io.twoshape.postgres.ddl;

import io.twoshape.core.cluster.Site;
import io.twoshape.postgres.replication.HeartbeatWriter;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.SqlSession;
import java.time.Duration;

/**
 * Gives the standby's partition its new name between the stream's last write to the old name and
 * its first to the new one, so that it keeps its rows. The stream stops at a name that the standby
 * lacks, so a rename at the wrong position skips no write, and can be undone.
 *
 * @param fence the statement that ends each change of the standby
 */
record PartitionRenamer(Site primarySite, SqlSession primary, SqlSession standby, String fence) {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(200);
  private static final Duration LAG_TIMEOUT = Duration.ofSeconds(20);

  /** The first error may be that of an attempt from before the rename. */
  private static final int UNDO_ERROR_COUNT = 2;

  static boolean hasUnconfirmedRename(SqlSession standby) {
    return standby.queryBoolean(
        "SELECT EXISTS (SELECT FROM twoshape.followed_tables WHERE former_name IS NOT NULL)");
  }

  /** Returns the number of a heartbeat that follows each rename so far. */
  long writeHeartbeat() {
    return HeartbeatWriter.writeNextHeartbeat(primarySite, primary);
  }

  /** Returns once the stream has applied each write to an old name, unless it has another error. */
  void awaitWritesToOldNames(long heartbeat) throws InterruptedException {
    var _ = awaitStream(heartbeat, 1);
  }

  /** Returns whether the stream keeps failing before {@code heartbeat}. */
  boolean hasStoppedBefore(long heartbeat) throws InterruptedException {
    return !awaitStream(heartbeat, UNDO_ERROR_COUNT);
  }

  /** Returns the script for the standby's table {@code oldName}. */
  String formatRename(String oldName, String newName, boolean matchesIndexes) {
    return primary
        .queryTexts(
            "SELECT coalesce(twoshape.format_rename_script(?, to_regclass(?), ?), '')",
            oldName,
            newName,
            matchesIndexes)
        .getFirst();
  }

  /** Finishes the renames of an interrupted step. */
  void confirmEarlierRenames() throws InterruptedException {
    if (hasUnconfirmedRename(standby)) {
      confirmRenames(writeHeartbeat());
    }
  }

  /**
   * Undoes the renames if the stream cannot go on, as when a transaction has written both names.
   */
  void confirmRenames(long heartbeat) throws InterruptedException {
    standby.execute(
        "SELECT twoshape.disable_event_triggers(), twoshape.finish_renames(?); " + fence,
        awaitStream(heartbeat, UNDO_ERROR_COUNT));
  }

  /**
   * Returns true if {@code heartbeat} arrives, or false if the stream fails {@code errorCount}
   * times first.
   */
  private boolean awaitStream(long heartbeat, int errorCount) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + LAG_TIMEOUT.toNanos();
    long initialCount = readErrorCount();
    while (!HeartbeatWriter.awaitHeartbeat(primarySite, standby, heartbeat, POLL_TIMEOUT)) {
      if (readErrorCount() - initialCount >= errorCount) {
        return false;
      }
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new DatabaseException(
            "the standby cannot follow a renamed partition yet, because it lags by more than %d ms"
                .formatted(LAG_TIMEOUT.toMillis()));
      }
    }
    return true;
  }

  private long readErrorCount() {
    return standby.queryLong(
        """
        SELECT coalesce(sum(apply_error_count), 0) FROM pg_stat_subscription_stats
        WHERE subname = 'twoshape' AND subid IN (SELECT srsubid FROM pg_subscription_rel)
        """);
  }
}
