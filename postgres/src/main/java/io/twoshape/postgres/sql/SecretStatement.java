package io.twoshape.postgres.sql;

/** Runs a statement whose text has a password, so that no log or statistics view records it. */
public final class SecretStatement {
  /** The SQLSTATE if pg_stat_statements would record the text, and the role cannot prevent that. */
  public static final String WOULD_BE_RECORDED = "TS020";

  /** The SQLSTATE if an event trigger would fire within EXECUTE, and the role cannot skip it. */
  public static final String WOULD_FIRE_TRIGGER = "TS021";

  /**
   * A PL/pgSQL block that runs the staged statement once. Every message from within EXECUTE has
   * that text in its context, whereas one from within an SQL function has only the function's name.
   */
  public static final String BLOCK =
      """
      DECLARE
        body text := current_setting('twoshape.staged_statement');
        caller_role text := current_setting('session_replication_role');
        trigger_name text;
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
        IF current_setting('event_triggers', true) IS DISTINCT FROM 'off' AND EXISTS (SELECT FROM pg_event_trigger) THEN
          IF has_parameter_privilege('session_replication_role', 'SET') THEN
            SET LOCAL session_replication_role = replica;
          END IF;
          SELECT min(quote_ident(evtname)) INTO trigger_name FROM pg_event_trigger
          WHERE evtevent ^@ 'ddl_command' AND coalesce('CREATE FUNCTION' = ANY (evttags), true)
            AND evtenabled::text IN ('A', CASE current_setting('session_replication_role') WHEN 'replica' THEN 'R' ELSE 'O' END);
          IF trigger_name IS NOT NULL THEN
            RAISE 'a message of event trigger % would log the password of the subscription; disable it or, as a superuser, run GRANT SET ON PARAMETER session_replication_role TO %',
              trigger_name, quote_ident(current_user)
            USING ERRCODE = 'TS021';
          END IF;
        END IF;
        EXECUTE format('CREATE FUNCTION pg_temp.twoshape_statement() RETURNS void LANGUAGE sql AS %L', body);
        IF current_setting('session_replication_role') <> caller_role THEN
          PERFORM set_config('session_replication_role', caller_role, true);
        END IF;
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
