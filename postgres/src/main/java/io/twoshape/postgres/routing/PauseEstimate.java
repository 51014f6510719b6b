package io.twoshape.postgres.routing;

import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * Predicts whether a pool's connections would lengthen a write pause
 * (journal/postgres-two-tiers.md).
 *
 * @param load that of the applications' pool
 * @param roundTrip to the target
 * @param loginTime at the target
 */
record PauseEstimate(PoolLoad load, Duration roundTrip, Duration loginTime) {
  private static final Duration PAUSE_MAX = Duration.ofSeconds(2);

  /** The pause with one connection to open, measured over a link of 30 ms. */
  private static final Duration BASE_PAUSE = Duration.ofMillis(450);

  /** The requests that queued in the pause need connections beside the steady load's. */
  private static final int BACKLOG_FACTOR = 2;

  /** server_lifetime keeps replacing some connections of a full pool. */
  private static final double FULL_SHARE = 0.9;

  /** Returns why {@code role} would wait too long if it had no connection to the target. */
  Optional<String> findLoginDelay(String role) {
    // PgBouncer logs in one connection at a time, and the queue grows until the last is open.
    double busyCount = countBusyConnections(load.estimateQueriesPerSecond(role));
    Duration pause = BASE_PAUSE.plusNanos(Math.round(busyCount * loginTime.toNanos() / 2));
    return pause.compareTo(PAUSE_MAX) <= 0
        ? Optional.empty()
        : Optional.of(
            "role %s would wait about %s ms for %s logins of %s ms each"
                .formatted(role, pause.toMillis(), Math.round(busyCount), loginTime.toMillis()));
  }

  /** Returns why {@code poolSize} connections could not carry the load of {@code role}. */
  Optional<String> findOverload(String role, int poolSize, String settingName) {
    long busyCount = Math.round(countBusyConnections(load.estimateQueriesPerSecond(role)));
    return poolSize == 0 || busyCount <= poolSize
        ? Optional.empty()
        : Optional.of(
            "role %s needs %s connections at a round trip of %s ms; raise %s from %s"
                .formatted(role, busyCount, roundTrip.toMillis(), settingName, poolSize));
  }

  /** Returns a role that has too few connections in {@code link}. Each may get the whole load. */
  Optional<String> findUnfilledLink(PoolLoad link, List<String> roles) {
    long requiredCount =
        Math.clamp(
            Math.round(BACKLOG_FACTOR * countBusyConnections(load.queriesPerSecond())),
            1,
            Math.max(1, (int) (FULL_SHARE * link.poolSize())));
    return roles.stream()
        .filter(role -> link.getConnectionCount(role) < requiredCount)
        .findFirst()
        .map(
            role ->
                "role %s has %s of %s connections across the link"
                    .formatted(role, link.getConnectionCount(role), requiredCount));
  }

  private double countBusyConnections(double queriesPerSecond) {
    return queriesPerSecond * roundTrip.toNanos() / 1e9;
  }
}
