package io.twoshape.postgres.routing;

import io.twoshape.core.cluster.Site;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.DatabaseUrl;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.Shard;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One shard's pool in PgBouncer, whose commands have no fence. So this is their only sender, and it
 * follows only rising epochs. It is thread-safe.
 */
final class PoolRoute implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PoolRoute.class);

  /** The seal ends a transaction that is still open after this time. */
  private static final Duration PAUSE_TIMEOUT = Duration.ofMillis(100);

  private final Shard shard;
  private final String pool;
  private final PoolFile file;
  private final SqlSession console;
  private final SqlSession pauseConsole;
  private Thread pause = Thread.startVirtualThread(() -> {});

  /** The last epoch in which a site was serving. */
  private long epoch = -1;

  private @Nullable Site site;

  PoolRoute(Shard shard, DatabaseUrl pooler, PoolFile file) {
    this.shard = shard;
    this.file = file;
    pool = "shard" + shard.index();
    console = SqlSession.createForPooler(pooler, Duration.ofSeconds(2));
    pauseConsole = SqlSession.createForPooler(pooler, Duration.ZERO);
  }

  /**
   * Handles a database without the driver's schema: site A before its first migration, or an empty
   * one.
   */
  synchronized void routeInitially() throws InterruptedException {
    if (!file.hasPool(pool)) {
      followDatabase(Site.A, 0, true);
    }
  }

  /** Applies what the database at {@code reporter} says of itself. */
  synchronized void followDatabase(Site reporter, long reportedEpoch, boolean serving)
      throws InterruptedException {
    if (reportedEpoch <= epoch) {
      return;
    }
    if (serving) {
      if (reporter != site) {
        resumePool(reporter);
        LOG.info("epoch {}: pool {} uses site {}", reportedEpoch, pool, reporter);
      }
      site = reporter;
      epoch = reportedEpoch;
    } else if (reporter == site) {
      // The epoch stays: a former primary can already report that of the handover.
      site = null;
      pausePool();
    }
  }

  @Override
  public synchronized void close() {
    pause.interrupt();
    console.close();
    pauseConsole.close();
  }

  /** PAUSE holds new transactions at once, but returns only when the open ones have ended. */
  private void pausePool() throws InterruptedException {
    pause =
        Thread.startVirtualThread(
            () -> {
              try {
                sendPause();
              } catch (DatabaseException e) {
                LOG.warn("pool {} did not become idle: {}", pool, e.getMessage());
              }
            });
    var _ = pause.join(PAUSE_TIMEOUT);
  }

  private void sendPause() {
    try {
      pauseConsole.execute("PAUSE " + pool);
    } catch (DatabaseException e) {
      if (Thread.currentThread().isInterrupted()) {
        throw e;
      }
      // PgBouncer may have restarted since the connection was opened.
      pauseConsole.close();
      pauseConsole.execute("PAUSE " + pool);
    }
  }

  private void resumePool(Site newSite) throws InterruptedException {
    // After an aborted seal, a transaction may still be open.
    pause.interrupt();
    pause.join();
    file.setPool(pool, shard.getUrl(newSite));
    console.execute("RELOAD");
    List<Boolean> paused =
        console
            .queryRows(
                "SHOW DATABASES",
                row -> Map.entry(row.getString("name"), row.getInt("paused") != 0))
            .stream()
            .filter(entry -> entry.getKey().equals(pool))
            .map(Map.Entry::getValue)
            .toList();
    if (paused.isEmpty()) {
      throw new DatabaseException(
          "PgBouncer has no database "
              + pool
              + "; its [databases] section must include this command's file");
    }
    if (paused.getFirst()) {
      console.execute("RESUME " + pool);
    }
    // Connects now, outside the next write pause.
    pauseConsole.execute("SHOW VERSION");
  }
}
