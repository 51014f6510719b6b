package io.twoshape.postgres.sql;

import com.google.common.base.Stopwatch;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.PGNotification;
import org.postgresql.copy.CopyIn;
import org.postgresql.copy.CopyOut;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TransactionState;
import org.postgresql.ds.PGSimpleDataSource;
import org.postgresql.fastpath.FastpathArg;
import org.postgresql.jdbc.PreferQueryMode;

/**
 * One thread's connection, in autocommit mode. It connects on first use, and again after it has
 * been lost or closed. Several statements in one call are one round trip and one transaction.
 */
public final class SqlSession implements AutoCloseable {
  /** Reads the current row. */
  public interface RowMapper<T> {
    T mapRow(ResultSet row) throws SQLException;
  }

  private interface ConnectionCall<T> {
    T call(Connection connection) throws SQLException;
  }

  /**
   * Makes names qualified and values print alike, whatever the server's and the role's defaults. A
   * server ends the statement of a closed connection only if it checks, which Windows cannot.
   */
  private static final String SETTINGS =
      """
      SET search_path = pg_catalog, pg_temp; SET TimeZone = 'UTC'; SET IntervalStyle = postgres;
      SET extra_float_digits = 1; SET bytea_output = hex; SET lc_monetary = 'C';
      SET standard_conforming_strings = on; SET row_security = off; SET jit = off;
      SET default_transaction_isolation = 'read committed'; SET default_transaction_read_only = off;
      SET synchronous_commit = on; SET idle_in_transaction_session_timeout = '10s';
      SET idle_session_timeout = 0;
      SELECT set_config('transaction_timeout', '0', false) WHERE current_setting('transaction_timeout', true) <> '0';
      SELECT set_config('client_connection_check_interval', '1s', false) WHERE version() !~* 'windows|visual c|mingw';
      SET client_min_messages = error; SET lock_timeout = 0; SET statement_timeout =
      """;

  private static final int COPY_BUFFER_BYTES = 64 << 10;

  /** The OID of pg_catalog.set_config in every version. */
  private static final int SET_CONFIG_ID = 2078;

  private final DatabaseUrl url;
  private DatabaseUrl serverUrl;
  private final PGSimpleDataSource source = new PGSimpleDataSource();
  private final String settings;
  private final Set<String> cachedTrueQueries = new HashSet<>();
  private @Nullable Connection connection;
  private final Duration initialTimeout;
  private Duration timeout;
  private Duration connectionTimeout;
  private boolean retriesConflicts;
  private @Nullable LoginLimiter loginLimiter;
  private volatile @Nullable Stopwatch callStopwatch;

  /** A {@code timeout} of zero lets a statement take any time. */
  public SqlSession(DatabaseUrl url, String applicationName, Duration timeout) {
    this(url, applicationName, timeout, SETTINGS + timeout.toMillis());
  }

  private SqlSession(DatabaseUrl url, String applicationName, Duration timeout, String settings) {
    this.url = url;
    this.settings = settings;
    serverUrl = url;
    this.timeout = timeout;
    initialTimeout = timeout;
    connectionTimeout = timeout;
    source.setDatabaseName(url.database());
    source.setApplicationName(applicationName);
    source.setAssumeMinServerVersion("15");
    // Planning a query of the catalog takes as long as running it.
    source.setPrepareThreshold(2);
    source.setConnectTimeout(2);
    source.setTcpKeepAlive(true);
    source.setSocketFactory(KeepaliveSocketFactory.class.getName());
    source.setSocketTimeout(computeSocketTimeoutSeconds(timeout));
  }

  /** The server's own timeout comes first, because its error keeps the connection. */
  private static int computeSocketTimeoutSeconds(Duration timeout) {
    return timeout.isZero() ? 0 : Math.toIntExact(timeout.toSeconds() + 1);
  }

  /** Returns a session for PgBouncer's admin console. */
  public static SqlSession createForPooler(DatabaseUrl url, Duration timeout) {
    SqlSession session = new SqlSession(url, "twoshape", timeout, "SHOW VERSION");
    session.source.setPreferQueryMode(PreferQueryMode.SIMPLE);
    // The console refuses pgJDBC's initial SET. With these two, pgJDBC skips it and sends nothing
    // else.
    session.source.setReplication("false");
    session.source.setAssumeMinServerVersion("9.0");
    return session;
  }

  /** Returns a session that sends no statement of its own. */
  public static SqlSession createWithoutSettings(DatabaseUrl url, Duration timeout) {
    return new SqlSession(url, "twoshape", timeout, "");
  }

  /** Returns a session that runs {@code script} on each of its connections. */
  public static SqlSession createWithScript(
      DatabaseUrl url, String applicationName, Duration timeout, String script) {
    return new SqlSession(
        url, applicationName, timeout, SETTINGS + timeout.toMillis() + "; " + script);
  }

  /** Returns another session with the same URL, name and settings. Any thread may call it. */
  public SqlSession createSibling() {
    return new SqlSession(
        url, String.valueOf(source.getApplicationName()), initialTimeout, settings);
  }

  /** Makes this unused session a WAL sender's, which also accepts replication commands. */
  public SqlSession useReplicationProtocol() {
    source.setPreferQueryMode(PreferQueryMode.SIMPLE);
    source.setReplication("database");
    return this;
  }

  /**
   * Makes this session repeat a call that fails outside a transaction with a {@link Conflicts
   * conflict}. It also repeats {@link #callAndRollBack}. No call may then commit a part of its
   * statements.
   */
  public SqlSession retryConflicts() {
    retriesConflicts = true;
    return this;
  }

  /** Makes each login of this session wait for {@code limiter}. */
  public SqlSession limitLogins(LoginLimiter limiter) {
    loginLimiter = limiter;
    return this;
  }

  public DatabaseUrl getUrl() {
    return url;
  }

  /** Returns the URL with only the host to which this session is connected. */
  public DatabaseUrl findServerUrl() {
    return callConnection(_ -> serverUrl);
  }

  /**
   * Sets {@code name} for this connection through the protocol's function call, whose arguments the
   * server never logs, unlike a statement's parameters.
   */
  @SuppressWarnings("deprecation") // pgJDBC has no other interface to that message.
  void setUnloggedSetting(String name, String value) {
    FastpathArg[] arguments = {
      new FastpathArg(name.getBytes(StandardCharsets.UTF_8)),
      new FastpathArg(value.getBytes(StandardCharsets.UTF_8)),
      new FastpathArg(new byte[] {0})
    };
    var _ =
        callConnection(
            open -> {
              var _ =
                  open.unwrap(PGConnection.class)
                      .getFastpathAPI()
                      .fastpath(SET_CONFIG_ID, arguments);
              return true;
            });
  }

  /** Sets the timeout of later statements. A change costs the next one a round trip. */
  public void setTimeout(Duration timeout) {
    this.timeout = timeout;
  }

  /** Returns for how long the current call has waited; zero between calls. It is thread-safe. */
  public Duration getWaitTime() {
    Stopwatch stopwatch = callStopwatch;
    return stopwatch == null ? Duration.ZERO : stopwatch.elapsed();
  }

  /** Logs in now, and not at the first statement. */
  public void connect() {
    var _ = callConnection(_ -> true);
  }

  /** Needs no round trip, because the server reports its version at the login. */
  public int getMajorVersion() {
    return callConnection(open -> open.getMetaData().getDatabaseMajorVersion());
  }

  /** See {@link QueryStream#executeQueries}. */
  public List<String> executePipelined(List<String> queries) {
    return callConnection(open -> QueryStream.executeQueries(open, queries));
  }

  /** Returns the connection's stream, without a timeout. See {@link PipelinedSession}. */
  QueryStream openStream() {
    return callConnection(
        open -> {
          open.setNetworkTimeout(Runnable::run, 0);
          return new QueryStream(open);
        });
  }

  public void execute(String sql, @Nullable Object... parameters) {
    var _ = queryRows(sql, _ -> true, parameters);
  }

  /** Runs {@code sql} without parameters, so that a question mark in it stays an operator. */
  public void executeVerbatim(String sql) {
    var _ =
        callStatements(
            open -> {
              try (Statement statement = open.createStatement()) {
                statement.setEscapeProcessing(false);
                return statement.execute(sql);
              }
            });
  }

  /** Returns the rows of the last statement. A {@link List} parameter is sent as text[]. */
  public <T> List<T> queryRows(String sql, RowMapper<T> mapper, @Nullable Object... parameters) {
    return callStatements(
        open -> {
          try (PreparedStatement statement = open.prepareStatement(sql)) {
            setParameters(statement, parameters);
            List<T> rows = new ArrayList<>();
            for (boolean hasRows = statement.execute();
                hasRows || statement.getUpdateCount() >= 0; ) {
              ResultSet result = statement.getResultSet();
              hasRows = statement.getMoreResults(Statement.KEEP_CURRENT_RESULT);
              while (!hasRows
                  && statement.getUpdateCount() < 0
                  && result != null
                  && result.next()) {
                rows.add(mapper.mapRow(result));
              }
            }
            return rows;
          }
        });
  }

  /**
   * Commits the transaction that {@code sql} begins, in the same round trip, or undoes it. Returns
   * the rows of the last statement that has a result.
   */
  public <T> List<T> queryAndCommit(
      String sql, RowMapper<T> mapper, @Nullable Object... parameters) {
    try {
      return callConnection(
          open -> {
            try (PreparedStatement statement = open.prepareStatement(sql + "; COMMIT")) {
              setParameters(statement, parameters);
              ResultSet last = null;
              for (boolean hasRows = statement.execute();
                  hasRows || statement.getUpdateCount() >= 0;
                  hasRows = statement.getMoreResults(Statement.KEEP_CURRENT_RESULT)) {
                last = hasRows ? statement.getResultSet() : last;
              }
              List<T> rows = new ArrayList<>();
              while (last != null && last.next()) {
                rows.add(mapper.mapRow(last));
              }
              return rows;
            }
          });
    } finally {
      if (isInTransaction()) {
        rollBack();
      }
    }
  }

  private static void setParameters(PreparedStatement statement, @Nullable Object[] parameters)
      throws SQLException {
    for (int index = 0; index < parameters.length; index++) {
      statement.setObject(
          index + 1,
          parameters[index] instanceof List<?> list
              ? list.toArray(new String[0])
              : parameters[index]);
    }
  }

  public List<String> queryTexts(String sql, @Nullable Object... parameters) {
    return queryRows(sql, row -> row.getString(1), parameters);
  }

  public long queryLong(String sql, @Nullable Object... parameters) {
    return queryRows(sql, row -> row.getLong(1), parameters).getFirst();
  }

  public boolean queryBoolean(String sql, @Nullable Object... parameters) {
    return queryRows(sql, row -> row.getBoolean(1), parameters).getFirst();
  }

  /** As {@link #queryBoolean}, but once true it is not asked again until a statement fails. */
  public boolean queryCachedBoolean(String sql) {
    if (!cachedTrueQueries.contains(sql) && queryBoolean(sql)) {
      cachedTrueQueries.add(sql);
    }
    return cachedTrueQueries.contains(sql);
  }

  /** Returns the result of {@code action}, and undoes everything that it did in this session. */
  public <T> T callAndRollBack(Supplier<T> action) {
    return retriesConflicts
        ? Conflicts.callWithRetries(() -> callInUndoneTransaction(action))
        : callInUndoneTransaction(action);
  }

  private <T> T callInUndoneTransaction(Supplier<T> action) {
    execute("BEGIN");
    try {
      return action.get();
    } finally {
      rollBack();
    }
  }

  private void rollBack() {
    try {
      execute("ROLLBACK");
    } catch (DatabaseException e) {
      close();
    }
  }

  /**
   * Sends the output of a COPY TO STDOUT to a COPY FROM STDIN of {@code target}, and returns the
   * number of rows. It holds one row and one buffer. After a failure, close both sessions.
   */
  public long copyRows(String readSql, SqlSession target, String writeSql) {
    return target.callConnection(
        writer ->
            callConnection(
                reader -> {
                  CopyOut input = reader.unwrap(PGConnection.class).getCopyAPI().copyOut(readSql);
                  CopyIn output = writer.unwrap(PGConnection.class).getCopyAPI().copyIn(writeSql);
                  ByteBuffer buffer = ByteBuffer.allocate(COPY_BUFFER_BYTES);
                  for (byte[] row = input.readFromCopy(); row != null; row = input.readFromCopy()) {
                    if (row.length > buffer.remaining()) {
                      output.writeToCopy(buffer.array(), 0, buffer.position());
                      buffer.clear();
                      // A copy that makes progress is not waiting.
                      callStopwatch = Stopwatch.createStarted();
                      target.callStopwatch = callStopwatch;
                    }
                    if (row.length > buffer.remaining()) {
                      output.writeToCopy(row, 0, row.length);
                    } else {
                      buffer.put(row);
                    }
                  }
                  output.writeToCopy(buffer.array(), 0, buffer.position());
                  return output.endCopy();
                }));
  }

  /** Returns when a notification arrives, or after {@code timeout}. */
  public void awaitNotification(Duration timeout) {
    var _ = receiveNotifications(timeout);
  }

  /** As {@link #awaitNotification}, and returns the payloads. */
  public List<String> receiveNotifications(Duration timeout) {
    return callConnection(
        open ->
            Stream.of(open.unwrap(PGConnection.class).getNotifications((int) timeout.toMillis()))
                .map(PGNotification::getParameter)
                .toList());
  }

  /** Returns a text[] column without nulls. */
  public static List<String> readTexts(ResultSet row, int column) throws SQLException {
    return List.of((String[]) row.getArray(column).getArray());
  }

  @Override
  public void close() {
    Connection open = connection;
    connection = null;
    cachedTrueQueries.clear();
    try {
      if (open != null) {
        open.abort(Runnable::run);
      }
    } catch (SQLException e) {
      throw new DatabaseException(e);
    }
  }

  private <T> T callStatements(ConnectionCall<T> action) {
    return retriesConflicts && !isInTransaction()
        ? Conflicts.callWithRetries(() -> callConnection(action), () -> !isInTransaction())
        : callConnection(action);
  }

  private boolean isInTransaction() {
    return connection instanceof BaseConnection open
        && open.getTransactionState() != TransactionState.IDLE;
  }

  private <T> T callConnection(ConnectionCall<T> action) {
    callStopwatch = Stopwatch.createStarted();
    try {
      if (connection == null || connection.isClosed()) {
        connection =
            loginLimiter == null ? openConnection() : loginLimiter.callLogin(this::openConnection);
        connectionTimeout = initialTimeout;
      }
      if (!connectionTimeout.equals(timeout)) {
        applyTimeout(connection);
      }
      return action.call(connection);
    } catch (SQLException e) {
      cachedTrueQueries.clear();
      throw new DatabaseException(e);
    } finally {
      callStopwatch = null;
    }
  }

  private void applyTimeout(Connection open) throws SQLException {
    try (Statement statement = open.createStatement()) {
      statement.execute("SET statement_timeout = " + timeout.toMillis());
    }
    open.setNetworkTimeout(Runnable::run, 1000 * computeSocketTimeoutSeconds(timeout));
    connectionTimeout = timeout;
  }

  private Connection openConnection() throws SQLException {
    ServerConnection server = ServerConnection.openConnection(url, source);
    Connection opened = server.connection();
    try (Statement statement = opened.createStatement()) {
      if (settings.startsWith(SETTINGS)) {
        server.runIfDirect(settings);
      } else if (!settings.isEmpty()) {
        statement.execute(settings);
      }
    } catch (SQLException e) {
      opened.close();
      throw e;
    }
    serverUrl = server.url();
    return opened;
  }
}
