package io.twoshape.postgres.replication;

import io.twoshape.core.cluster.Site;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import java.util.Optional;

/** Detects a primary that was restored from a backup, and whose standby has later commits. */
public final class LostCommits {
  /** The standby's {@code copy_failure}. stream.sql includes the same literal. */
  static final String FAILURE = Sql.loadScript("lost-commits").strip().replace("'", "");

  /** The standby's {@code copy_failure} if a loss can be neither shown nor excluded. */
  static final String POSSIBLE_FAILURE =
      "the primary has restarted without its replication slot, so the standby may have commits that it has lost";

  static final String REMEDY =
      "the primary was restored or has failed over, so recover those rows from the standby first; then run 'migrate recopy --accept-loss'";

  private static final String HEARTBEAT_QUERY =
      "SELECT coalesce(max(number), 0) FROM twoshape.heartbeats WHERE site = ?";

  /**
   * The stream sends a commit once it is flushed, which is before other sessions see it, and long
   * before if it waits for a synchronous replica. The row lock waits for such a commit.
   */
  private static final String LOCKED_HEARTBEAT_QUERY =
      "SELECT coalesce((SELECT number FROM twoshape.heartbeats WHERE site = ? FOR SHARE), 0)";

  private static final String RECEIVED_POSITION_QUERY =
      """
      SELECT coalesce(max(received_lsn - '0/0'), 0) FROM pg_stat_subscription
      WHERE pid = twoshape.find_apply_worker()
      """;

  private LostCommits() {}

  /** Returns whether {@code copyFailure} says that the standby may hold a commit's only copy. */
  static boolean isLoss(String copyFailure) {
    return copyFailure.equals(FAILURE) || copyFailure.equals(POSSIBLE_FAILURE);
  }

  /** Heartbeats miss the commits that none has followed. A running database has lost no commit. */
  static boolean hasRestartedSinceComparison(SqlSession primary) {
    return !primary.queryBoolean(
        """
        SELECT EXISTS (SELECT FROM twoshape.control
          WHERE compared_timeline = twoshape.identify_database(twoshape.get_timeline()))
        """);
  }

  /** A restart keeps a slot, even an invalidated one. A base backup and its restore do not. */
  static Optional<String> findPossibleFailure(StreamEndpoint primary) {
    return !primary.hasSlot() && hasRestartedSinceComparison(primary.session())
        ? Optional.of(POSSIBLE_FAILURE)
        : Optional.empty();
  }

  /** Returns {@link #FAILURE} if {@code standby} is ahead of {@code primary} now. */
  public static Optional<String> findFailure(
      Site primarySite, SqlSession primary, SqlSession standby) {
    String site = primarySite.toString();
    // Both values only rise, so the standby is read first.
    long receivedNumber = standby.queryLong(HEARTBEAT_QUERY, site);
    long receivedPosition = standby.queryLong(RECEIVED_POSITION_QUERY);
    boolean isStandbyAhead =
        (receivedNumber > primary.queryLong(HEARTBEAT_QUERY, site)
                && receivedNumber > primary.queryLong(LOCKED_HEARTBEAT_QUERY, site))
            || receivedPosition > primary.queryLong("SELECT pg_current_wal_insert_lsn() - '0/0'");
    return isStandbyAhead ? Optional.of(FAILURE) : Optional.empty();
  }
}
