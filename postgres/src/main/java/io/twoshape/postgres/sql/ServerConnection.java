package io.twoshape.postgres.sql;

import com.google.common.base.Throwables;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.net.SocketTimeoutException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.postgresql.PGConnection;
import org.postgresql.ds.PGSimpleDataSource;

/**
 * A connection to the primary among a URL's hosts, which is chosen as libpq chooses it. pgJDBC
 * would send one password to every host, and reject a primary whose default is read-only.
 *
 * @param url has only that host
 */
record ServerConnection(Connection connection, DatabaseUrl url) {
  private static final String DIVISION_BY_ZERO = "22012";
  private static final String CONNECTION_FAILURE = "08001";
  private static final String CONNECTION_REJECTED = "08004";

  /** These are tried last, so that a dead host does not delay each connection. */
  private static final Cache<DatabaseUrl, Boolean> FAILED_URLS =
      CacheBuilder.newBuilder().expireAfterWrite(Duration.ofSeconds(10)).build();

  /** Each new attempt at such a host delays a connection by the login's timeout, or twice that. */
  private static final Cache<DatabaseUrl.Address, Boolean> SILENT_ADDRESSES =
      CacheBuilder.newBuilder().expireAfterWrite(Duration.ofMinutes(2)).build();

  /** A frozen server's kernel still accepts the connection. */
  private static final int LOGIN_TIMEOUT_SECONDS = 3;

  static ServerConnection openConnection(DatabaseUrl url, PGSimpleDataSource source)
      throws SQLException {
    if (url.addresses().size() == 1) {
      return openHost(url, source);
    }
    int timeoutSeconds = source.getSocketTimeout();
    source.setSocketTimeout(LOGIN_TIMEOUT_SECONDS);
    try {
      ServerConnection opened = openPrimary(url, source);
      opened.connection.setNetworkTimeout(Runnable::run, 1000 * timeoutSeconds);
      return opened;
    } finally {
      source.setSocketTimeout(timeoutSeconds);
    }
  }

  private static ServerConnection openPrimary(DatabaseUrl url, PGSimpleDataSource source)
      throws SQLException {
    Set<DatabaseUrl> failedUrls = Set.copyOf(FAILED_URLS.asMap().keySet());
    Set<DatabaseUrl.Address> silentAddresses = Set.copyOf(SILENT_ADDRESSES.asMap().keySet());
    List<DatabaseUrl> candidates =
        url.addresses().stream()
            .map(url::selectAddress)
            .sorted(
                Comparator.comparing(
                        (DatabaseUrl each) -> silentAddresses.contains(each.getSingleAddress()))
                    .thenComparing(failedUrls::contains))
            .toList();
    SQLException failure = new SQLException("no host of the URL is a primary", CONNECTION_FAILURE);
    for (DatabaseUrl candidate : candidates) {
      try {
        ServerConnection opened = openHost(candidate, source);
        SILENT_ADDRESSES.invalidate(candidate.getSingleAddress());
        if (!"on".equals(opened.unwrapConnection().getParameterStatus("in_hot_standby"))) {
          return opened;
        }
        opened.connection.close();
      } catch (SQLException e) {
        if (Throwables.getRootCause(e) instanceof SocketTimeoutException) {
          SILENT_ADDRESSES.put(candidate.getSingleAddress(), true);
        }
        // A server's own refusal says more than a host that does not answer.
        failure = CONNECTION_FAILURE.equals(failure.getSQLState()) ? e : failure;
      }
      FAILED_URLS.put(candidate, true);
    }
    throw failure;
  }

  /**
   * Runs {@code script}, unless a pooler answers, whose other clients would inherit its settings. A
   * pooler reports a process id of its own at the login. The test shares the script's round trip.
   */
  void runIfDirect(String script) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(
          "SELECT 1 / (pg_catalog.pg_backend_pid() = %s)::int; %s"
              .formatted(unwrapConnection().getBackendPID(), script));
    } catch (SQLException e) {
      throw DIVISION_BY_ZERO.equals(e.getSQLState())
          ? new SQLException(
              "the URL leads to a connection pooler, such as PgBouncer; name the server's own host and port",
              CONNECTION_REJECTED,
              e)
          : e;
    }
  }

  private PGConnection unwrapConnection() throws SQLException {
    return connection.unwrap(PGConnection.class);
  }

  private static ServerConnection openHost(DatabaseUrl url, PGSimpleDataSource source)
      throws SQLException {
    source.setServerNames(new String[] {url.getSingleAddress().getJdbcHost()});
    source.setPortNumbers(new int[] {url.port()});
    for (Map.Entry<String, String> parameter : url.getJdbcProperties().entrySet()) {
      source.setProperty(parameter.getKey(), parameter.getValue());
    }
    return new ServerConnection(
        source.getConnection(url.user(), url.findPassword().orElse(null)), url);
  }
}
