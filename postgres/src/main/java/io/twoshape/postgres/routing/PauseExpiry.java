package io.twoshape.postgres.routing;

import com.google.common.base.Stopwatch;
import io.twoshape.postgres.routing.PoolerConsole.PoolState;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Finds the pauses of one PgBouncer process that have outlasted their timeouts. */
final class PauseExpiry {
  private final Map<String, PoolTarget> targets;
  private final Map<String, Duration> timeoutsByPool;

  /** A router that has seen no open site yet has no target, but may find its pool paused. */
  private final Map<String, Stopwatch> inheritedAgesByPool = new HashMap<>();

  /** Both maps are live views. A pool without a timeout stays paused. */
  PauseExpiry(Map<String, PoolTarget> targets, Map<String, Duration> timeoutsByPool) {
    this.targets = targets;
    this.timeoutsByPool = timeoutsByPool;
  }

  /**
   * Includes the running pools that have no target, because their pause may have expired.
   *
   * @param current the targets that no other router has superseded
   */
  Set<String> listExpiredPools(Map<String, PoolTarget> current, Map<String, PoolState> states) {
    Set<String> pools = new HashSet<>();
    states.forEach(
        (pool, state) -> {
          Duration timeout = timeoutsByPool.get(pool);
          if (timeout != null && isExpired(pool, state, current, timeout)) {
            pools.add(pool);
          }
        });
    return pools;
  }

  private boolean isExpired(
      String pool, PoolState state, Map<String, PoolTarget> current, Duration timeout) {
    if (!targets.containsKey(pool) && state.paused()) {
      Stopwatch age = inheritedAgesByPool.computeIfAbsent(pool, _ -> Stopwatch.createStarted());
      return age.elapsed().compareTo(timeout) > 0;
    }
    inheritedAgesByPool.remove(pool);
    PoolTarget target = current.get(pool);
    return target == null
        ? !targets.containsKey(pool)
        : target.paused() && target.isOlderThan(timeout);
  }
}
