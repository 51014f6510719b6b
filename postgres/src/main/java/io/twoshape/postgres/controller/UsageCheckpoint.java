package io.twoshape.postgres.controller;

import io.twoshape.postgres.sql.SqlSession;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The row of twoshape.usage_checkpoint, from which a new term continues the quiet period. The time
 * between the terms does not count as quiet, and a use that the server has counted in it is seen.
 *
 * @param baseline the server's counts at the sample that {@code quietTimes} ends with
 */
record UsageCheckpoint(QuietTimes quietTimes, Map<String, Long> baseline) {
  /** A restart can lose counts, and an epoch can change their meaning. */
  private static final String SCOPE =
      "concat_ws(' ', ?::bigint, pg_postmaster_start_time(), pg_stat_get_bgwriter_stat_reset_time())";

  /** Returns empty after over a minute, which could hide a job whose reads only a sample shows. */
  static Optional<UsageCheckpoint> findRecent(SqlSession session, long epoch) {
    return session
        .queryRows(
            """
            SELECT sampled_ms, shapes, quiet_ms::text[], counters, counts::text[] FROM twoshape.usage_checkpoint
            WHERE clock_timestamp() - write_time BETWEEN '0 s' AND '1 min' AND scope =
            """
                + SCOPE,
            row ->
                new UsageCheckpoint(
                    new QuietTimes(row.getLong(1), readMap(row, 2)), readMap(row, 4)),
            epoch)
        .stream()
        .findFirst();
  }

  /** Returns the counts of this database's last stored sample, however old it is. */
  static Optional<Map<String, Long>> findBaseline(SqlSession session) {
    return session
        .queryRows(
            "SELECT counters, counts::text[] FROM twoshape.usage_checkpoint",
            row -> readMap(row, 1))
        .stream()
        .findFirst();
  }

  void store(SqlSession session, long term, long epoch) {
    session.execute(
        """
        DELETE FROM twoshape.usage_checkpoint USING twoshape.control WHERE term <= ?;
        INSERT INTO twoshape.usage_checkpoint (scope, sampled_ms, shapes, quiet_ms, counters, counts)
        SELECT %s, ?, ?, ?::bigint[], ?, ?::bigint[] FROM twoshape.control WHERE term <= ?
        """
            .formatted(SCOPE),
        term,
        epoch,
        quietTimes.sampledMillis(),
        List.copyOf(quietTimes.millisByShape().keySet()),
        listValues(quietTimes.millisByShape()),
        List.copyOf(baseline.keySet()),
        listValues(baseline),
        term);
  }

  private static List<String> listValues(Map<String, Long> map) {
    return map.keySet().stream().map(key -> String.valueOf(map.get(key))).toList();
  }

  /** Reads the keys from {@code column}, and the values from the next one. */
  private static Map<String, Long> readMap(ResultSet row, int column) throws SQLException {
    List<String> keys = SqlSession.readTexts(row, column);
    List<String> values = SqlSession.readTexts(row, column + 1);
    Map<String, Long> map = new HashMap<>();
    for (int index = 0; index < keys.size(); index++) {
      map.put(keys.get(index), Long.valueOf(values.get(index)));
    }
    return Map.copyOf(map);
  }
}
