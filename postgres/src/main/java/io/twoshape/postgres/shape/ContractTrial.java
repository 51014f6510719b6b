package io.twoshape.postgres.shape;

import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.SqlSession;
import java.util.Optional;

/** Runs the SQL of a plan's contract and undoes it, before the plan starts. */
final class ContractTrial {
  private static final String TIMEOUT = "2s";

  private ContractTrial() {}

  /** Returns why {@code script} has failed. The caller rolls the session's transaction back. */
  static Optional<DatabaseException> tryScript(SqlSession session, String script) {
    try {
      String timeout = session.queryTexts("SHOW statement_timeout").getFirst();
      session.execute("SELECT set_config('statement_timeout', ?, true)", TIMEOUT);
      session.execute("SELECT twoshape.try_script(?)", script);
      session.execute("SELECT set_config('statement_timeout', ?, true)", timeout);
      return Optional.empty();
    } catch (DatabaseException e) {
      return Optional.of(e);
    }
  }

  static String describeFailure(DatabaseException error) {
    return error.getSqlState().equals(DatabaseException.QUERY_CANCELED)
        ? "the trial of contract took over %s; retry, or make 'sql' faster, as with a materialized view WITH NO DATA"
            .formatted(TIMEOUT)
        : "the trial of contract has failed: " + error.getMessage();
  }
}
