package io.twoshape.postgres.health;

import com.google.common.base.Stopwatch;
import io.twoshape.core.cluster.Site;
import io.twoshape.postgres.catalog.DriverSchema;
import io.twoshape.postgres.promotion.SiteFence;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.Shard;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the databases of one shard, and needs no control node. A late answer causes errors, never
 * a wrong result, because a closed database refuses connections. It is thread-safe.
 */
final class PrimaryTracker {
  private static final Logger LOG = LoggerFactory.getLogger(PrimaryTracker.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final Duration STATEMENT_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration OBSERVATION_AGE_MAX = Duration.ofSeconds(3);

  /** The first format with twoshape.timeline. */
  private static final int FORMAT_VERSION_MIN = 2;

  private static final String ACCEPTS_WRITES =
      """
      SELECT CASE WHEN pg_is_in_recovery() THEN false
        ELSE NOT EXISTS (SELECT FROM twoshape.timeline WHERE table_id = tableoid AND id <> twoshape.get_timeline()) END
      """;

  private static final String HAS_TABLES =
      Sql.withUserRelations(
          "SELECT NOT pg_is_in_recovery() AND EXISTS (SELECT FROM user_relations)");

  private record Observation(long epoch, boolean serving, Stopwatch age) {}

  private final Shard shard;
  private final SiteFence fence;
  private final Map<Site, Observation> observations = new ConcurrentHashMap<>();

  /** It outlasts a site's outage, so that a restored copy of the other site never counts. */
  private final Map<Site, Long> lastServingEpochs = new ConcurrentHashMap<>();

  PrimaryTracker(Shard shard) {
    this.shard = shard;
    fence = new SiteFence(shard);
  }

  boolean isPrimary(Site site) {
    Observation observation = observations.get(site);
    return observation != null
        && observation.serving()
        && observation.age().elapsed().compareTo(OBSERVATION_AGE_MAX) < 0
        && observation.epoch() >= lastServingEpochs.getOrDefault(site.getOther(), 0L);
  }

  /** Runs until the thread is interrupted. */
  void followDatabase(Site site) {
    String lastFailure = "";
    while (!Thread.currentThread().isInterrupted()) {
      try (SqlSession session =
          new SqlSession(shard.getUrl(site), "twoshape health check", STATEMENT_TIMEOUT)) {
        session.execute("LISTEN twoshape");
        while (!Thread.currentThread().isInterrupted()) {
          observeDatabase(site, session);
          lastFailure = "";
          session.awaitNotification(POLL_INTERVAL);
        }
      } catch (DatabaseException e) {
        observations.remove(site);
        String failure = shard.locateMessage(site, e.getMessage());
        if (!failure.equals(lastFailure) && !Thread.currentThread().isInterrupted()) {
          LOG.warn("{}", failure);
        }
        lastFailure = failure;
        try {
          Thread.sleep(POLL_INTERVAL);
        } catch (InterruptedException _) {
          return;
        }
      }
    }
  }

  private void observeDatabase(Site site, SqlSession session) {
    Stopwatch age = Stopwatch.createStarted();
    Observation observation =
        DriverSchema.readControlRow(session, shard.formatIdentity(site), FORMAT_VERSION_MIN)
            .map(control -> fence.exchangePromotions(site, session, control))
            .map(
                control ->
                    new Observation(
                        control.epoch(),
                        control.serving() && session.queryBoolean(ACCEPTS_WRITES),
                        age))
            // Before the first migration. An empty database at site A is the target of a move back.
            .orElseGet(
                () -> new Observation(0, site == Site.A && session.queryBoolean(HAS_TABLES), age));
    if (observation.serving()) {
      lastServingEpochs.merge(site, observation.epoch(), Math::max);
    }
    observations.put(site, observation);
  }
}
