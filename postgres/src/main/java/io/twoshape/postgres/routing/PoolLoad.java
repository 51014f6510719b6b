package io.twoshape.postgres.routing;

import java.util.Map;

/**
 * One pool in one PgBouncer process.
 *
 * @param waitMillis the mean wait of the last second's queries for a server connection
 * @param hasRecentBacklog see {@link BacklogDetector}
 * @param poolSize the limit of each role's server connections; 0 if there is none
 */
record PoolLoad(
    double queriesPerSecond,
    double waitMillis,
    boolean hasRecentBacklog,
    int poolSize,
    Map<String, Integer> connectionCountByRole) {
  static final PoolLoad NONE = new PoolLoad(0, 0, false, 0, Map.of());

  int getConnectionCount(String role) {
    return connectionCountByRole.getOrDefault(role, 0);
  }

  /** PgBouncer counts no queries per role, so this assumes equally busy server connections. */
  double estimateQueriesPerSecond(String role) {
    int total = connectionCountByRole.values().stream().mapToInt(Integer::intValue).sum();
    return total == 0 ? 0 : queriesPerSecond * getConnectionCount(role) / total;
  }
}
