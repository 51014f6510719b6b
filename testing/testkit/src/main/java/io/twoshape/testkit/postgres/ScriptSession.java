package io.twoshape.testkit.postgres;

import com.google.common.base.Strings;
import io.twoshape.postgres.sql.DatabaseUrl;
import io.twoshape.server.ClusterException;
import java.io.Closeable;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;

/** A connection for the benchmark's own SQL. Each failure is a {@link ClusterException}. */
public final class ScriptSession implements Closeable {
  /** PgBouncer's console knows only simple queries, and refuses pgJDBC's initial SET. */
  private static final Map<String, String> CONSOLE_SETTINGS =
      Map.of("preferQueryMode", "simple", "replication", "false", "assumeMinServerVersion", "9.0");

  private final DatabaseUrl url;
  private final Connection connection;

  public ScriptSession(Logins logins, DatabaseUrl url) {
    this.url = url;
    try {
      connection =
          logins.openConnection(
              url, url.database().equals("pgbouncer") ? CONSOLE_SETTINGS : Map.of());
    } catch (SQLException e) {
      throw createFailure(e);
    }
  }

  /** Returns the first value that {@code sql} returns, or an empty text. */
  public String runSql(String sql) {
    try (Statement statement = connection.createStatement()) {
      ResultSet result = statement.execute(sql) ? statement.getResultSet() : null;
      return result != null && result.next() ? Strings.nullToEmpty(result.getString(1)) : "";
    } catch (SQLException e) {
      throw createFailure(e);
    }
  }

  @Override
  public void close() {
    try {
      connection.close();
    } catch (SQLException e) {
      throw createFailure(e);
    }
  }

  private ClusterException createFailure(SQLException cause) {
    return new ClusterException(url + ": " + cause.getMessage(), cause);
  }
}
