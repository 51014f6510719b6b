package io.twoshape.postgres.check;

import io.twoshape.postgres.sql.SqlSession;
import java.util.Optional;

/** Runs a statement and undoes it, which shows whether the server allows it. */
public final class Trial {
  /**
   * The server logs the text of a failed statement, which may hold a password. So the statement is
   * a parameter, and its error is caught.
   */
  private static final String SCRIPT =
      """
      SELECT set_config('twoshape.trial', ?, true);
      DO $$
      BEGIN
        EXECUTE current_setting('twoshape.trial');
        RAISE SQLSTATE 'TS003';
      EXCEPTION WHEN OTHERS OR query_canceled THEN
        PERFORM set_config('twoshape.trial', SQLSTATE || SQLERRM, true);
      END $$;
      SELECT left(result, 5), regexp_replace(substr(result, 6), '\\s+', ' ', 'g')
      FROM current_setting('twoshape.trial') AS result WHERE NOT result ^@ 'TS003'
      """;

  /** The server's error. */
  public record Failure(String sqlState, String message) {}

  private Trial() {}

  public static Optional<Failure> findFailure(SqlSession session, String statement) {
    return session
        .queryRows(SCRIPT, row -> new Failure(row.getString(1), row.getString(2)), statement)
        .stream()
        .findFirst();
  }
}
