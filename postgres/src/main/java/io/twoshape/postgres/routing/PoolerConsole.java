package io.twoshape.postgres.routing;

import com.google.common.collect.ImmutableMap;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.DatabaseUrl;
import io.twoshape.postgres.sql.SqlSession;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.logging.Logger;
import java.util.stream.Collectors;

/**
 * One connection to the admin console of one PgBouncer process. Discard it after an exception,
 * because it would connect again, possibly to another process.
 */
final class PoolerConsole implements AutoCloseable {
  /** A row of SHOW DATABASES. */
  record PoolState(String host, int port, String database, boolean paused) {
    boolean leadsTo(DatabaseUrl url) {
      return url.host().equals(host) && url.port() == port && url.database().equals(database);
    }
  }

  /** A pool stays paused if its PAUSE times out. */
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /** The SQLSTATE codes with which PgBouncer refuses a command, and keeps the connection. */
  private static final Set<String> REFUSAL_STATES = Set.of("08P01", "F0000");

  /** A strong reference, without which the logger and its filter could be collected. */
  private static final Logger JDBC_LOG = Logger.getLogger("org.postgresql.jdbc.PgConnection");

  static {
    // pgJDBC takes PgBouncer's version for PostgreSQL's, and would warn at each connection.
    JDBC_LOG.setFilter(
        entry -> !String.valueOf(entry.getMessage()).startsWith("Unsupported Server Version"));
  }

  private final SqlSession session;

  PoolerConsole(DatabaseUrl url) {
    session = SqlSession.createForPooler(url, TIMEOUT);
  }

  /** Returns an id of each console connection of this process, including this connection. */
  Set<String> listConsoleIds() {
    return session
        .queryRows(
            "SHOW CLIENTS",
            row ->
                String.join(
                    " ",
                    row.getString("database"),
                    row.getString("port"),
                    row.getString("connect_time"),
                    row.getString("ptr")))
        .stream()
        .filter(id -> id.startsWith("pgbouncer "))
        .collect(Collectors.toSet());
  }

  String readSetting(String name) {
    return session
        .queryRows("SHOW CONFIG", row -> name.equals(row.getString(1)) ? row.getString(2) : "")
        .stream()
        .collect(Collectors.joining());
  }

  void writeSetting(String name, String value) {
    session.execute("SET " + name + " = " + value);
  }

  Map<String, PoolState> readPoolStates() {
    return ImmutableMap.copyOf(
        session.queryRows(
            "SHOW DATABASES",
            row ->
                Map.entry(
                    row.getString("name"),
                    new PoolState(
                        String.valueOf(row.getString("host")),
                        row.getInt("port"),
                        row.getString("database"),
                        row.getInt("paused") != 0))));
  }

  /** Returns whether a server connection of one of {@code pools} is logging in. */
  boolean hasLogin(Set<String> pools) {
    return session
        .queryRows(
            "SHOW POOLS",
            row -> pools.contains(row.getString("database")) && row.getInt("sv_login") > 0)
        .contains(true);
  }

  /**
   * Returns PgBouncer's error, if any. Before 1.25 a failed RELOAD returns none, and from then on
   * one may have loaded the pools and still fail, so only {@link #readPoolStates} shows the result.
   */
  Optional<String> reloadConfiguration() {
    try {
      session.execute("RELOAD");
      return Optional.empty();
    } catch (DatabaseException e) {
      if (!REFUSAL_STATES.contains(e.getSqlState())) {
        throw e;
      }
      return Optional.of(e.getMessage());
    }
  }

  /** Holds new transactions at once, but returns only when the open ones have ended. */
  void pausePool(String pool) {
    session.execute("PAUSE " + pool);
  }

  void resumePool(String pool) {
    session.execute("RESUME " + pool);
  }

  @Override
  public void close() {
    session.close();
  }
}
