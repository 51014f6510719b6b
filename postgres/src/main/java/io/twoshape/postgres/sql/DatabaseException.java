package io.twoshape.postgres.sql;

import java.sql.SQLException;
import java.util.Objects;
import java.util.regex.Pattern;
import org.postgresql.util.PSQLException;

/** A failed statement, or a database in a state that needs its operator. */
public final class DatabaseException extends RuntimeException {
  public static final String LOCK_NOT_AVAILABLE = "55P03";
  public static final String QUERY_CANCELED = "57014";

  /** The server also reports a full lock table with this state. */
  public static final String OUT_OF_MEMORY = "53200";

  private static final long serialVersionUID = 1L;

  /**
   * In this order: a connection, a transaction's state, a login, a deadlock, a lack of resources, a
   * slot or lock in use, a cancellation or shutdown, and the operating system.
   */
  private static final Pattern TRANSIENT_SQL_STATE =
      Pattern.compile("(08|25|28|40|53)...|55006|55P03|(57|58)...");

  /**
   * PostgreSQL reports these as internal errors, which it never translates. The first is from DDL
   * that reads a catalog row without a lock, and the others are from functions that describe an
   * object.
   */
  private static final Pattern CATALOG_CONFLICT =
      Pattern.compile(
          "tuple concurrently |cache lookup failed |could not (open relation with|find tuple for) |invalid attnum ");

  private static final String CONCURRENT_CHANGE = "TS900";

  private final String sqlState;

  public DatabaseException(String message) {
    this(message, "");
  }

  private DatabaseException(String message, String sqlState) {
    super(message);
    this.sqlState = sqlState;
  }

  /** Returns an error for a change by another session that the caller has found by itself. */
  public static DatabaseException createConflict(String message) {
    return new DatabaseException(message, CONCURRENT_CHANGE);
  }

  /** Keeps only the primary message, because the detail and context may quote rows or passwords. */
  DatabaseException(SQLException cause) {
    super(
        cause instanceof PSQLException error && error.getServerErrorMessage() != null
            ? error.getServerErrorMessage().getMessage()
            : cause.getMessage());
    sqlState = Objects.toString(cause.getSQLState(), "");
  }

  /** Returns the SQLSTATE code; empty if there is none. */
  public String getSqlState() {
    return sqlState;
  }

  /**
   * Returns whether a connection, the server's state or another session caused this, so that the
   * same statement may succeed later.
   */
  public boolean isTransient() {
    return TRANSIENT_SQL_STATE.matcher(sqlState).matches();
  }

  /** Returns whether the connection has failed, or the server has ended or refused the session. */
  public boolean hasEndedSession() {
    return sqlState.matches("08...|57P..|3D000");
  }

  /**
   * Returns whether this is a deadlock, or another session has changed or dropped an object while
   * the statement used it. Another attempt can succeed at once.
   */
  public boolean isConflict() {
    return sqlState.equals("40P01")
        || sqlState.equals(CONCURRENT_CHANGE)
        || (sqlState.equals("XX000") && CATALOG_CONFLICT.matcher(getMessage()).lookingAt());
  }

  @Override
  public String getMessage() {
    return String.valueOf(super.getMessage());
  }
}
