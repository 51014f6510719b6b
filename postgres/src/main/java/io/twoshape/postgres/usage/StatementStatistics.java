package io.twoshape.postgres.usage;

import io.twoshape.core.driver.ShapeUsage;
import io.twoshape.postgres.sql.SqlSession;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/** Finds the entries of pg_stat_statements that name a shape. */
final class StatementStatistics {
  /** The extension can be created without its library, and its view then fails. */
  private static final String FIND_FUNCTION =
      """
      SELECT extnamespace::regnamespace || '.pg_stat_statements' FROM pg_extension
      WHERE extname = 'pg_stat_statements' AND has_schema_privilege(extnamespace, 'USAGE')
        AND pg_has_role('pg_read_all_stats', 'USAGE')
        AND to_regproc(extnamespace::regnamespace || '.pg_stat_statements_info') IS NOT NULL
        AND current_setting('pg_stat_statements.track', true) IN ('top', 'all')
        AND current_setting('compute_query_id') <> 'off'
        AND EXISTS (SELECT FROM pg_settings WHERE name = 'pg_stat_statements.max')
      """;

  /** The driver's own statements name both shapes. */
  private static final String ENTRIES =
      """
      SELECT concat_ws(' ', 'statement', userid, queryid, toplevel) AS key, calls, userid, query, toplevel FROM %s(%s)
      WHERE dbid = (SELECT oid FROM pg_database WHERE datname = current_database())
        AND userid <> (SELECT oid FROM pg_roles WHERE rolname = current_user)
      """;

  /** The queries that PostgreSQL runs for a foreign key. An old key checks both versions' rows. */
  private static final Pattern FOREIGN_KEY_QUERY =
      Pattern.compile(
          "(SELECT \\S+ FROM|UPDATE|DELETE FROM) (ONLY )?\"[^\"]+\"\\.\"[^\"]+\" (x WHERE|SET|WHERE) .* OPERATOR\\(");

  private final Map<String, List<ShapeUsage>> usagesByKey = new HashMap<>();
  private List<ShapeNames> tables = List.of();
  private long resetTime;

  /** Returns the calls of each entry that names a shape, or empty without the extension. */
  Optional<Map<String, Long>> readCallCounts(SqlSession session, List<ShapeNames> currentTables) {
    if (!currentTables.equals(tables)) {
      tables = currentTables;
      usagesByKey.clear();
    }
    List<String> functions = session.queryTexts(FIND_FUNCTION);
    if (functions.isEmpty() || tables.isEmpty()) {
      return Optional.empty();
    }
    Map<String, Long> counts = new HashMap<>();
    session
        .queryRows(
            ENTRIES.formatted(functions.getFirst(), false),
            row -> Map.entry(row.getString("key"), row.getLong("calls")))
        .forEach(entry -> counts.put(entry.getKey(), entry.getValue()));
    resetTime =
        session.queryLong(
            "SELECT (1e6 * extract(epoch FROM stats_reset))::bigint FROM %s_info()"
                .formatted(functions.getFirst()));
    usagesByKey.keySet().retainAll(counts.keySet());
    classifyEntries(session, functions.getFirst(), counts.keySet());
    counts.keySet().removeIf(key -> describeCalls(key, 1).isEmpty());
    return Optional.of(counts);
  }

  /** Returns when all entries were last reset, in microseconds, as of the last call counts. */
  long getResetTime() {
    return resetTime;
  }

  List<ShapeUsage> describeCalls(String key, long callCount) {
    return usagesByKey.getOrDefault(key, List.of()).stream()
        .map(usage -> multiplyCounts(usage, callCount))
        .toList();
  }

  private static ShapeUsage multiplyCounts(ShapeUsage usage, long callCount) {
    return new ShapeUsage(
        usage.clientName(),
        usage.table(),
        usage.shape(),
        0,
        usage.readCount() * callCount,
        usage.writeCount() * callCount,
        0);
  }

  /** The server reads the texts of all entries for this, so each key is classified once. */
  private void classifyEntries(SqlSession session, String function, Set<String> keys) {
    List<String> newKeys = keys.stream().filter(key -> !usagesByKey.containsKey(key)).toList();
    if (newKeys.isEmpty()) {
      return;
    }
    session
        .queryRows(
            "SELECT key, pg_get_userbyid(userid), query, toplevel FROM (%s) AS entry WHERE key = ANY (?) AND query IS NOT NULL"
                .formatted(ENTRIES.formatted(function, true)),
            row ->
                Map.entry(
                    row.getString(1),
                    !row.getBoolean(4) && FOREIGN_KEY_QUERY.matcher(row.getString(3)).lookingAt()
                        ? List.<ShapeUsage>of()
                        : ShapeNames.listUsages(tables, row.getString(2), row.getString(3))),
            newKeys)
        .forEach(entry -> usagesByKey.put(entry.getKey(), entry.getValue()));
  }
}
