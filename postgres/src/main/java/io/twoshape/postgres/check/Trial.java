package io.twoshape.postgres.check;

import io.twoshape.postgres.sql.SecretStatement;
import io.twoshape.postgres.sql.SqlSession;
import java.util.Optional;

/** Runs a statement and undoes it, which shows whether the server allows it. */
public final class Trial {
  /** The error is caught, so that the server does not log it. The argument runs the statement. */
  private static final String SCRIPT =
      """
      DO $$
      BEGIN
        %s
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
    return runTrial(
        session,
        "SELECT set_config('twoshape.trial', ?, true); "
            + SCRIPT.formatted("EXECUTE current_setting('twoshape.trial');"),
        statement);
  }

  /** As {@link #findFailure}, for a {@link SecretStatement}. */
  public static Optional<Failure> findSecretFailure(SqlSession session, String statement) {
    var _ = SecretStatement.stageStatement(session, statement);
    return runTrial(session, SCRIPT.formatted(SecretStatement.BLOCK));
  }

  private static Optional<Failure> runTrial(SqlSession session, String sql, Object... parameters) {
    return session
        .queryRows(sql, row -> new Failure(row.getString(1), row.getString(2)), parameters)
        .stream()
        .findFirst();
  }
}
