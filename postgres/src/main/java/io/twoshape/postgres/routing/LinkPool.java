package io.twoshape.postgres.routing;

import com.google.common.base.Stopwatch;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.DatabaseUrl;
import io.twoshape.postgres.sql.SqlSession;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The pool that keeps one shard's connections to the PgBouncer beside one site's database.
 * PgBouncer fills a pool only while it has a client, so this logs in as each role, and sends
 * nothing.
 */
final class LinkPool {
  private static final Duration LOGIN_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  /**
   * Routers poll once a second. The other end's must discard its defaults before this pool does,
   * and this one must count the connections again afterwards.
   */
  static final Duration SETTLING_TIME = Duration.ofMillis(2500);

  private final String name;
  private final Pooler pooler;
  private final Map<String, String> failuresByRole = new ConcurrentHashMap<>();
  private @Nullable SessionDefaults defaults;
  private final Stopwatch lastChangeAge = Stopwatch.createStarted();
  private boolean reconnected;

  LinkPool(String name, Pooler pooler) {
    this.name = name;
    this.pooler = pooler;
  }

  /** The clients run until {@code threads} interrupts them. */
  void startClients(List<String> roles, Executor threads) {
    roles.forEach(role -> threads.execute(() -> keepClient(role)));
  }

  PoolLoad getLoad() {
    return pooler.listLoads(name).stream().findFirst().orElse(PoolLoad.NONE);
  }

  /**
   * Replaces the idle pool's connections if they have cached other defaults than {@code actual}.
   */
  synchronized void followDefaults(SessionDefaults actual) {
    // What an earlier router has left in the pool is unknown, so the first reading is a change too.
    if (!actual.equals(defaults)) {
      defaults = actual;
      reconnected = false;
      lastChangeAge.reset().start();
    } else if (!reconnected && lastChangeAge.elapsed().compareTo(SETTLING_TIME) > 0) {
      pooler.reconnectPool(name);
      reconnected = true;
      lastChangeAge.reset().start();
    }
  }

  /** A primary's pool is in use, so it is not replaced before the rollback unless they change. */
  synchronized void assumeDefaults(SessionDefaults actual) {
    if (defaults == null) {
      defaults = actual;
      reconnected = true;
    }
  }

  /** Returns why the requests of one of {@code roles} could not cross the link now. */
  Optional<String> findProblem(List<String> roles) {
    PoolLoad load = getLoad();
    return pooler
        .findProblem(name)
        .or(
            () ->
                roles.stream()
                    .filter(role -> load.getConnectionCount(role) == 0)
                    .findFirst()
                    .map(this::describeEmptyPool))
        .or(this::findReplacement);
  }

  private String describeEmptyPool(String role) {
    return failuresByRole.getOrDefault(
        role, "role %s has no connection across the link in pool %s".formatted(role, name));
  }

  private synchronized Optional<String> findReplacement() {
    return reconnected && lastChangeAge.elapsed().compareTo(SETTLING_TIME) > 0
        ? Optional.empty()
        : Optional.of("its router is opening the link with the standby's current settings");
  }

  private void keepClient(String role) {
    DatabaseUrl console = pooler.getConsoleUrl();
    DatabaseUrl url = new DatabaseUrl(console.addresses(), name, role, console.parameters());
    try {
      while (true) {
        try (SqlSession client = SqlSession.createWithoutSettings(url, LOGIN_TIMEOUT)) {
          client.connect();
          failuresByRole.remove(role);
          while (!Thread.currentThread().isInterrupted()) {
            client.awaitNotification(LOGIN_TIMEOUT);
          }
        } catch (DatabaseException e) {
          failuresByRole.put(
              role, "role %s cannot log in to pool %s: %s".formatted(role, name, e.getMessage()));
        }
        Thread.sleep(RETRY_DELAY);
      }
    } catch (InterruptedException _) {
      // The router is closed.
    }
  }
}
