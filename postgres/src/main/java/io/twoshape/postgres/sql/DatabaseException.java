package io.twoshape.postgres.sql;

import java.sql.SQLException;
import java.util.Objects;
import org.postgresql.util.PSQLException;

/** A failed statement, or a database in a state that needs its operator. */
public final class DatabaseException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final String sqlState;

  public DatabaseException(String message) {
    super(message);
    sqlState = "";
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

  @Override
  public String getMessage() {
    return String.valueOf(super.getMessage());
  }
}
