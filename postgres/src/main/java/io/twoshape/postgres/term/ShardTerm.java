package io.twoshape.postgres.term;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import java.time.Duration;
import java.util.function.Supplier;

/**
 * One shard during one control term. Any thread may use it.
 *
 * @param jobNumber that of a worker's job, or 0 for the controller
 * @param onChange tells the driver that a status which a cutover waits for has changed
 */
public record ShardTerm(
    Shard shard, long term, long jobNumber, Supplier<Orders> orders, Runnable onChange) {
  public ShardTerm(Shard shard, long term, Supplier<Orders> orders, Runnable onChange) {
    this(shard, term, 0, orders, onChange);
  }

  /**
   * Returns a session that the next term can recognize, and end. It ends those of earlier terms and
   * jobs, because it may have taken the last free connection.
   */
  public SqlSession createSession(Site site, Duration timeout) {
    return createPrioritySession(site, timeout).limitLogins(shard.getLoginLimiter(site));
  }

  /** As {@link #createSession}, but its logins wait for no others. */
  public SqlSession createPrioritySession(Site site, Duration timeout) {
    return SqlSession.createWithScript(
        shard.getUrl(site),
        formatSessionPrefix() + term + (jobNumber == 0 ? "" : " job " + jobNumber),
        timeout,
        formatTermination());
  }

  /** Returns a session for the commands of the replication protocol. */
  public SqlSession createReplicationSession(Site site) {
    return createSession(site, Duration.ZERO).useReplicationProtocol();
  }

  /** A frozen predecessor may hold locks. */
  public void terminateEarlierSessions(SqlSession session) {
    session.execute(formatTermination());
  }

  /**
   * Returns a statement that fails its transaction unless this term, this job and {@code epoch} are
   * current.
   */
  public String formatFence(Epoch epoch) {
    return formatCheck("check_batch", epoch);
  }

  /**
   * As {@link #formatFence}, but it also accepts a database that is at an earlier term or epoch.
   */
  public String formatCommand(Epoch epoch) {
    return formatCheck("check_command", epoch);
  }

  /** Returns a statement that fails if a later job of this term has used the database. */
  public String formatJobFence() {
    return "SELECT twoshape.check_job(%s) FROM twoshape.control WHERE term = %s; "
        .formatted(jobNumber, term);
  }

  private String formatCheck(String function, Epoch epoch) {
    return "SELECT twoshape.%s(%s, %s)%s; "
        .formatted(
            function,
            term,
            epoch.number(),
            jobNumber == 0 ? "" : ", twoshape.check_job(" + jobNumber + ")");
  }

  private String formatTermination() {
    return """
        SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = current_database() AND usename = session_user
        AND (substring(application_name FROM %s)::bigint, substring(application_name FROM ' job ([0-9]+)$')::bigint) < (%s, %s)
        """
        .formatted(Sql.quoteText("^" + formatSessionPrefix() + "([0-9]+)"), term, jobNumber);
  }

  private String formatSessionPrefix() {
    return "twoshape " + Shard.shortenId(shard.clusterId()) + " term ";
  }
}
