package io.twoshape.postgres.replication;

import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;

/**
 * Lets the stream pass a TRUNCATE of which the standby has copied only some tables, and a copy pass
 * the rows that violate a NOT VALID or time-dependent constraint.
 */
final class ConstraintRepair {
  /**
   * A file and a publication's entry take their numbers from one counter, which may wrap around.
   */
  private static final String TRUNCATED_TABLES =
      """
      SELECT coalesce(relid, prrelid::regclass) FROM pg_publication_rel AS entry JOIN pg_class ON pg_class.oid = prrelid
        LEFT JOIN pg_partition_ancestors(prrelid) ON true
      WHERE relfilenode <> prrelid AND (relfilenode::bigint - entry.oid::bigint) & 2147483648 = 0
      """;

  private long lastErrorCount;

  /** Adding a key again scans its table, so none is dropped unless the stream has failed. */
  void suspendConstraints(StreamEndpoint primary, StreamEndpoint standby) {
    long errorCount =
        standby
            .session()
            .queryLong(
                """
                SELECT sum(apply_error_count + twoshape.get_copy_error_count(to_jsonb(stats)))
                FROM pg_stat_subscription_stats AS stats WHERE subid IN (SELECT srsubid FROM pg_subscription_rel)
                """);
    if (errorCount > lastErrorCount) {
      standby
          .session()
          .execute(
              "SELECT twoshape.suspend_constraints(?, ARRAY("
                  + Sql.loadScript("time-dependent-checks")
                  + ")); "
                  + standby.fence(),
              primary.session().queryTexts(TRUNCATED_TABLES));
    }
    lastErrorCount = errorCount;
  }

  static boolean hasSuspendedConstraints(SqlSession session) {
    return session.queryBoolean("SELECT EXISTS (SELECT FROM twoshape.suspended_constraints)");
  }

  /** {@code session} must have no statement timeout. */
  static void restoreConstraints(SqlSession session) {
    while (session.queryBoolean("SELECT twoshape.restore_constraint()")) {
      // Each transaction locks the tables of one constraint.
    }
  }
}
