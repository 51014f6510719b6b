package io.twoshape.postgres.term;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.postgres.sql.SqlSession;
import java.time.Duration;
import java.util.function.Supplier;

/**
 * One shard during one control term. Any thread may use it.
 *
 * @param onChange tells the driver that a status which a cutover waits for has changed
 */
public record ShardTerm(Shard shard, long term, Supplier<Orders> orders, Runnable onChange) {
  /** Returns a session that the next term can recognize, and end. */
  public SqlSession createSession(Site site, Duration timeout) {
    return new SqlSession(shard.getUrl(site), formatSessionPrefix() + term, timeout);
  }

  /** A frozen predecessor may hold locks. */
  public void terminateEarlierSessions(SqlSession session) {
    session.execute(
        """
        SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = current_database() AND usename = session_user
        AND substring(application_name FROM '^' || ? || '([0-9]+)$')::bigint < ?
        """,
        formatSessionPrefix(),
        term);
  }

  /**
   * Returns a statement that fails its transaction unless this term and {@code epoch} are current.
   */
  public String formatFence(Epoch epoch) {
    return "SELECT twoshape.check_batch(" + term + ", " + epoch.number() + "); ";
  }

  /**
   * As {@link #formatFence}, but it also accepts a database that is at an earlier term or epoch.
   */
  public String formatCommand(Epoch epoch) {
    return "SELECT twoshape.check_command(" + term + ", " + epoch.number() + "); ";
  }

  private String formatSessionPrefix() {
    return "twoshape " + Shard.shortenId(shard.clusterId()) + " term ";
  }
}
