package io.twoshape.postgres.routing;

import io.twoshape.core.cluster.Site;
import io.twoshape.postgres.catalog.DriverSchema;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.DatabaseUrl;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.Shard;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a PgBouncer pointed at each shard's primary, and holds its clients during a cutover. It
 * listens to the databases themselves. A router that is late or stopped causes errors, never a
 * wrong answer, because a sealed database refuses its connections.
 */
public final class PoolRouter implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PoolRouter.class);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  /** A seal waits for this lock, which a router holds until it has paused its clients. */
  private static final String LOCK_KEY = "(hashtext('twoshape'), 0)";

  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final Pooler pooler;

  /**
   * Starts routing. {@code consoleUrl} is the admin console of a PgBouncer that includes {@code
   * path}.
   */
  public PoolRouter(List<Shard> shards, DatabaseUrl consoleUrl, Path path) throws IOException {
    for (Shard shard : shards) {
      for (DatabaseUrl url : shard.urls().values()) {
        // Refuses a list of hosts now, and not inside a cutover.
        var _ = url.getSingleAddress();
      }
    }
    pooler = new Pooler(consoleUrl, new PoolFile(path), shards.size());
    for (Shard shard : shards) {
      PoolRoute route = new PoolRoute(shard, pooler);
      shard.listSites().forEach(site -> threads.execute(() -> watchDatabase(shard, site, route)));
    }
  }

  @Override
  public void close() {
    threads.shutdownNow();
    threads.close();
    pooler.close();
  }

  private void watchDatabase(Shard shard, Site site, PoolRoute route) {
    String lastFailure = "";
    try {
      while (!threads.isShutdown()) {
        try (SqlSession session =
            new SqlSession(shard.getUrl(site), "twoshape router", Duration.ofSeconds(2))) {
          followDatabase(shard, site, route, session);
          lastFailure = "";
        } catch (DatabaseException e) {
          String failure = shard.locateMessage(site, e.getMessage());
          if (!failure.equals(lastFailure) && !threads.isShutdown()) {
            LOG.warn("{}", failure);
          }
          lastFailure = failure;
        }
        Thread.sleep(RETRY_DELAY);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void followDatabase(Shard shard, Site site, PoolRoute route, SqlSession session)
      throws InterruptedException {
    session.execute("LISTEN twoshape");
    boolean locked = false;
    while (!threads.isShutdown()) {
      // Any role can notify, so a notification is only a reason to read the state.
      DriverSchema.ControlRow control =
          DriverSchema.readControlRow(session, shard.formatIdentity(site)).orElse(null);
      if (control != null) {
        route.followDatabase(site, control.epoch(), control.serving());
        if (locked != control.serving()) {
          session.execute(
              "SELECT pg_advisory_" + (locked ? "unlock" : "lock") + "_shared" + LOCK_KEY);
          locked = !locked;
        }
      } else if (site == Site.A) {
        route.routeInitially();
      }
      session.awaitNotification(POLL_INTERVAL);
    }
  }
}
