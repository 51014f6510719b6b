package io.twoshape.postgres.routing;

import io.twoshape.core.cluster.Site;
import io.twoshape.postgres.catalog.DriverSchema;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.Shard;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** The table twoshape.poolers of one database. */
public final class PoolerRegistry {
  /**
   * What a router reports about a cutover away from this database.
   *
   * @param usesLink whether its requests reach the other site through a PgBouncer there
   * @param problem why it could not follow the cutover, or empty
   * @param delay why the write pause would be too long, or empty
   */
  record Report(String name, Duty duty, boolean usesLink, String problem, String delay) {}

  /**
   * @param lateAge the time since it last failed to acknowledge a seal in time
   */
  record Entry(Report report, Duration reportAge, Optional<Duration> lateAge) {}

  private static final String UNOBSERVED_SITE = "its router cannot follow the database at site ";

  /**
   * Prepares a session for {@link #formatReport} and {@link #formatAcknowledgement}. A router that
   * cannot follow the other site keeps the recent report of a second router that can.
   */
  static final String PREPARATION =
      """
      PREPARE report AS
        INSERT INTO twoshape.poolers (name, duty, uses_link, problem, delay, wait_ms) VALUES ($1, $2, $3, $4, $5, $6)
        ON CONFLICT (name) DO UPDATE SET (duty, uses_link, problem, delay, wait_ms, report_time) =
          (excluded.duty, excluded.uses_link, excluded.problem, excluded.delay, excluded.wait_ms, excluded.report_time)
        WHERE NOT excluded.problem ^@ %1$s OR poolers.problem ^@ %1$s OR poolers.report_time < excluded.report_time - interval '1.5 s';
      PREPARE acknowledge AS
        UPDATE twoshape.poolers SET acknowledged_epoch = greatest(acknowledged_epoch, $2) WHERE name = $1
      """
          .formatted(Sql.quoteText(UNOBSERVED_SITE));

  /** A session named "twoshape router" stems from an earlier release. See routing.sql. */
  static final String APPLICATION_NAME = "twoshape route";

  private PoolerRegistry() {}

  static String describeUnobservedSite(Site site, String failure) {
    return "%s%s (%s); give it the driver's login at both sites"
        .formatted(UNOBSERVED_SITE, site, failure);
  }

  /**
   * Describes each router that reports to {@code standby}, but would not see the primary's seal.
   */
  public static List<String> listUnobservingRouters(SqlSession standby) {
    return listEntries(standby).stream()
        .filter(entry -> entry.reportAge().compareTo(RouteStatus.REPORT_AGE_MAX) <= 0)
        .map(Entry::report)
        // A cutover away from a failed PgBouncer must stay possible.
        .filter(
            report -> report.duty() != Duty.TARGET && report.problem().startsWith(UNOBSERVED_SITE))
        .map(report -> "PgBouncer %s: %s".formatted(report.name(), report.problem()))
        .toList();
  }

  /**
   * Returns the statement by which a PgBouncer that is not registered yet replaces the entry of one
   * earlier release's router at its address.
   */
  static String formatReplacement(String name) {
    return """
        DELETE FROM twoshape.poolers WHERE name = (
          SELECT min(name) FROM twoshape.poolers WHERE name ^@ twoshape.format_outdated_router(inet_client_addr(), NULL))
        AND NOT EXISTS (SELECT FROM twoshape.poolers WHERE name = %s)
        """
        .formatted(Sql.quoteText(name));
  }

  /** Removes the PgBouncer {@code name} from one database, and returns whether it was there. */
  public static boolean deregisterPooler(Shard shard, Site site, String name) {
    try (SqlSession session =
        new SqlSession(shard.getUrl(site), APPLICATION_NAME, Duration.ofSeconds(5))) {
      return DriverSchema.readControlRow(session, shard.formatIdentity(site)).isPresent()
          && !session
              .queryTexts("DELETE FROM twoshape.poolers WHERE name = ? RETURNING name", name)
              .isEmpty();
    }
  }

  /**
   * Returns the statement that stores {@code report}, and registers its PgBouncer if necessary.
   *
   * @param waitMillis see {@link PoolLoad}; bulk work is paced by it
   */
  static String formatReport(Report report, double waitMillis) {
    return "EXECUTE report(%s, '%s', %s, %s, %s, %s)"
        .formatted(
            Sql.quoteText(report.name()),
            report.duty(),
            report.usesLink(),
            Sql.quoteText(report.problem()),
            Sql.quoteText(report.delay()),
            waitMillis);
  }

  static String formatAcknowledgement(String name, long epoch) {
    return "EXECUTE acknowledge(" + Sql.quoteText(name) + ", " + epoch + ")";
  }

  static List<Entry> listEntries(SqlSession session) {
    return session.queryRows(
        """
        SELECT *, (extract(epoch FROM clock_timestamp() - report_time) * 1000)::bigint AS report_ms,
          (extract(epoch FROM clock_timestamp() - late_time) * 1000)::bigint AS late_ms
        FROM twoshape.poolers ORDER BY name
        """,
        row ->
            new Entry(
                new Report(
                    row.getString("name"),
                    Duty.parse(row.getString("duty")),
                    row.getBoolean("uses_link"),
                    row.getString("problem"),
                    row.getString("delay")),
                Duration.ofMillis(row.getLong("report_ms")),
                Optional.ofNullable(row.getObject("late_ms", Long.class)).map(Duration::ofMillis)));
  }
}
