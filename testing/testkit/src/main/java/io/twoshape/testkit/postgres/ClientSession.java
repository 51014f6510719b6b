package io.twoshape.testkit.postgres;

import io.twoshape.core.row.ErrorCode;
import io.twoshape.postgres.sql.DatabaseUrl;
import io.twoshape.testkit.measure.RunClock;
import io.twoshape.testkit.workload.WorkloadClient;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/** One connection of a client, which is opened on demand. One thread uses it at a time. */
final class ClientSession {
  /** One attempt of a request. */
  interface Attempt<T> {
    T run(Connection connection) throws SQLException;
  }

  /** The end of a request that got no answer, or was refused. */
  static final class RequestException extends Exception {
    private static final long serialVersionUID = 1;

    final ErrorCode code;

    RequestException(ErrorCode code, String message) {
      super(message, null, false, false);
      this.code = code;
    }

    String describeCause() {
      return String.valueOf(getMessage());
    }
  }

  /** A lost or refused connection. */
  private static final Pattern CONNECTION_STATES = Pattern.compile("08...|57P0.");

  /** What PgBouncer answers to a statement that it has sent to no server. */
  private static final Pattern POOLER_REFUSALS =
      Pattern.compile(
          "server login has been failing|permission denied for database|cannot connect to server"
              + "|invalid server parameter|query_wait_timeout|the database system is");

  /** A serialization failure, a deadlock, a lock timeout, and a server that is not writable yet. */
  private static final Set<String> TRANSIENT_STATES = Set.of("40001", "40P01", "55P03", "25006");

  /** A missing table, a missing column, and a shape that is not writable. */
  private static final Set<String> SHAPE_STATES = Set.of("42P01", "42703", "55000");

  private static final long RETRY_DELAY_MILLIS_MAX = 100;

  private final Logins logins;
  private final DatabaseUrl url;
  private final Map<String, String> settings;
  private @Nullable Connection connection;
  private boolean committing;

  ClientSession(Logins logins, DatabaseUrl url, Map<String, String> settings) {
    this.logins = logins;
    this.url = url;
    this.settings = settings;
  }

  /** Declares that the attempt's next call commits, so that a lost connection hides its outcome. */
  void markCommitting() {
    committing = true;
  }

  /**
   * Repeats {@code attempt} after each lost connection or transient error, until {@code
   * deadlineMicros}. It passes each attempt that it repeats to {@code onRetry}.
   */
  <T> T runRequest(
      long deadlineMicros, Attempt<T> attempt, Consumer<WorkloadClient.FailedAttempt> onRetry)
      throws RequestException {
    RequestException failure =
        new RequestException(ErrorCode.UNAVAILABLE, "no connection became free in time");
    WorkloadClient.FailedAttempt failedAttempt = null;
    for (long delayMillisMax = 5;
        RunClock.readMicros() < deadlineMicros;
        delayMillisMax = Math.min(2 * delayMillisMax, RETRY_DELAY_MILLIS_MAX)) {
      if (failedAttempt != null) {
        onRetry.accept(failedAttempt);
      }
      try {
        return runAttempt(deadlineMicros, attempt);
      } catch (RequestException e) {
        if (e.code != ErrorCode.UNAVAILABLE && e.code != ErrorCode.OUTCOME_UNKNOWN) {
          throw e;
        }
        failure = e;
        failedAttempt =
            new WorkloadClient.FailedAttempt(
                RunClock.readMicros(), e.code == ErrorCode.OUTCOME_UNKNOWN, e.describeCause());
      }
      RunClock.sleepFor(Duration.ofMillis(ThreadLocalRandom.current().nextLong(delayMillisMax)));
    }
    throw failure;
  }

  /**
   * Runs {@code attempt} once. A failure that a retry may cure is UNAVAILABLE or OUTCOME_UNKNOWN.
   */
  <T> T runAttempt(long deadlineMicros, Attempt<T> attempt) throws RequestException {
    committing = false;
    int timeoutMillis = Math.clamp((deadlineMicros - RunClock.readMicros()) / 1000, 1, 1 << 30);
    try {
      if (connection == null) {
        Map<String, String> loginSettings = new HashMap<>(settings);
        loginSettings.put("socketTimeout", Integer.toString(Math.ceilDiv(timeoutMillis, 1000)));
        connection = openConnection(loginSettings);
      }
      connection.setNetworkTimeout(Runnable::run, timeoutMillis);
      return attempt.run(connection);
    } catch (SQLException e) {
      throw classifyFailure(e);
    }
  }

  void close() {
    try {
      if (connection != null) {
        connection.abort(Runnable::run);
      }
    } catch (SQLException _) {
      // The socket is closed either way.
    }
    connection = null;
  }

  /** Without these statements, PgBouncer before 1.22 sends SET DateStyle for every transaction. */
  private Connection openConnection(Map<String, String> loginSettings) throws SQLException {
    Connection opened = logins.openConnection(url, loginSettings);
    try (Statement statement = opened.createStatement()) {
      statement.execute("BEGIN; SET LOCAL DateStyle = 'ISO, YMD'");
      statement.execute("COMMIT");
      return opened;
    } catch (SQLException e) {
      opened.abort(Runnable::run);
      throw e;
    }
  }

  private RequestException classifyFailure(SQLException e) {
    String state = String.valueOf(e.getSQLState());
    ServerErrorMessage error =
        e instanceof PSQLException serverError ? serverError.getServerErrorMessage() : null;
    // The server's detail can quote a row.
    String message = state + " " + (error == null ? e.getMessage() : error.getMessage());
    if (connection == null
        || error == null
        || "FATAL".equals(error.getSeverity())
        || CONNECTION_STATES.matcher(state).matches()) {
      close();
      return new RequestException(
          committing && !POOLER_REFUSALS.matcher(message).find()
              ? ErrorCode.OUTCOME_UNKNOWN
              : ErrorCode.UNAVAILABLE,
          message);
    }
    rollBack(connection);
    return new RequestException(
        TRANSIENT_STATES.contains(state)
            ? ErrorCode.UNAVAILABLE
            : SHAPE_STATES.contains(state) ? ErrorCode.SHAPE_RETIRED : ErrorCode.BAD_REQUEST,
        message);
  }

  private void rollBack(Connection open) {
    try {
      if (!open.getAutoCommit()) {
        open.rollback();
        open.setAutoCommit(true);
      }
    } catch (SQLException _) {
      close();
    }
  }
}
