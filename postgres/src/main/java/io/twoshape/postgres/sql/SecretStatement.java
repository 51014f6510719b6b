package io.twoshape.postgres.sql;

/** Runs a statement whose text has a password, so that no log or statistics view records it. */
public final class SecretStatement {
  /** The SQLSTATE if pg_stat_statements would record the text, and the role cannot prevent that. */
  public static final String WOULD_BE_RECORDED = "TS020";

  /**
   * A PL/pgSQL block that runs the staged statement once. Every message from within EXECUTE has
   * that text in its context, whereas one from within an SQL function has only the function's name.
   */
  public static final String BLOCK =
      """
      DECLARE
        body text := current_setting('twoshape.staged_statement');
      BEGIN
        IF current_setting('pg_stat_statements.track', true) = 'all' AND current_setting('pg_stat_statements.track_utility', true) = 'on' THEN
          BEGIN
            SET LOCAL pg_stat_statements.track = 'none';
          EXCEPTION WHEN insufficient_privilege THEN
            RAISE 'pg_stat_statements would record the password of the subscription; run GRANT SET ON PARAMETER pg_stat_statements.track TO %', quote_ident(current_user)
            USING ERRCODE = 'TS020';
          END;
        END IF;
        IF current_setting('event_triggers', true) = 'on' AND has_parameter_privilege('event_triggers', 'SET') THEN
          SET LOCAL event_triggers = off;
        END IF;
        SET LOCAL check_function_bodies = off;
        EXECUTE format('CREATE FUNCTION pg_temp.twoshape_statement() RETURNS void LANGUAGE sql AS %L', body);
        EXECUTE 'SELECT pg_temp.twoshape_statement()';
        DROP FUNCTION pg_temp.twoshape_statement();
        PERFORM set_config('twoshape.staged_statement', '', false), pg_stat_force_next_flush();
      EXCEPTION WHEN OTHERS OR query_canceled THEN
        RAISE USING ERRCODE = SQLSTATE, MESSAGE = SQLERRM;
      END;
      """;

  private SecretStatement() {}

  /** Sends {@code statement} to the server, and returns the SQL that runs it in that session. */
  public static String stageStatement(SqlSession session, String statement) {
    session.setUnloggedSetting("twoshape.staged_statement", statement);
    return "DO $$" + BLOCK + "$$; ";
  }
}
