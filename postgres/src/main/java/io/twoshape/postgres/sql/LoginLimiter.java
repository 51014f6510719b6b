package io.twoshape.postgres.sql;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the logins that one process has in progress at one server, across all shards. A slow
 * server thus gets them more slowly. It is thread-safe.
 */
public final class LoginLimiter {
  /** Opens a connection. */
  interface Login<T> {
    T call() throws SQLException;
  }

  private record Key(String clusterId, List<DatabaseUrl.Address> addresses) {}

  /** A login across a 30 ms link takes over 0.2 s, so 4 would slow the copy of small shards. */
  static final int PERMIT_COUNT = 16;

  /** Logins that hang at one database must not keep the server's other databases from theirs. */
  private static final Duration PERMIT_TIMEOUT = Duration.ofSeconds(2);

  /** A server forks for each login that it refuses, and every step of every shard retries. */
  private static final Duration FAILURE_BACKOFF = Duration.ofMillis(50);

  private static final LoadingCache<Key, LoginLimiter> LIMITERS =
      CacheBuilder.newBuilder()
          .weakValues()
          .build(CacheLoader.from(() -> new LoginLimiter(PERMIT_TIMEOUT, FAILURE_BACKOFF)));

  private final Semaphore permits = new Semaphore(PERMIT_COUNT, true);
  private final Duration permitTimeout;
  private final Duration failureBackoff;

  LoginLimiter(Duration permitTimeout, Duration failureBackoff) {
    this.permitTimeout = permitTimeout;
    this.failureBackoff = failureBackoff;
  }

  /** Returns the limiter that the cluster's databases on the server of {@code url} share. */
  public static LoginLimiter getShared(String clusterId, DatabaseUrl url) {
    return LIMITERS.getUnchecked(new Key(clusterId, url.addresses()));
  }

  /** Waits for a permit, and then calls {@code login}. */
  <T> T callLogin(Login<T> login) throws SQLException {
    try {
      permits.acquire();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new SQLException("interrupted while waiting for other logins", "08001", e);
    }
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    var _ = completeAfter(release, permitTimeout).thenRun(permits::release);
    try {
      T result = login.call();
      release.complete(true);
      return result;
    } catch (SQLException e) {
      var _ = completeAfter(release, failureBackoff);
      throw e;
    }
  }

  private static CompletableFuture<Boolean> completeAfter(
      CompletableFuture<Boolean> future, Duration delay) {
    return future.completeOnTimeout(false, delay.toNanos(), TimeUnit.NANOSECONDS);
  }
}
