package io.twoshape.postgres.ddl;

import io.twoshape.postgres.check.Check;
import io.twoshape.postgres.check.Finding;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.DatabaseUrl;
import io.twoshape.postgres.sql.SqlSession;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The primary's session in which a file's statements run. See ddl-statements.sql. */
final class DdlSession implements AutoCloseable {
  /** Each field but {@code isComplete} is a script or null. See list_concurrent_changes(). */
  record ConcurrentChange(
      @Nullable String repair, @Nullable String standbyScript, boolean isComplete) {}

  static final String APPLICATION_NAME = "twoshape ddl";

  /** The SQLSTATE with which finish_statement() asks for another attempt. */
  private static final String NEEDS_PREPARATION = "TS003";

  /** The SQLSTATE with which finish_statement() refuses a change of the schema. */
  private static final String NOT_REPLAYABLE = "TS004";

  private static final String NO_REPLICA_IDENTITY = "55000";
  private static final int ATTEMPT_COUNT_MAX = 5;

  /** The locks of a killed or frozen command end within seconds. */
  private static final String SETTINGS =
      """
      RESET ALL; SET idle_in_transaction_session_timeout = '10s'; SET idle_session_timeout = 0;
      SET client_connection_check_interval = '1s'; SET default_transaction_isolation = 'read committed';
      SET statement_timeout = 0; SET lock_timeout = 0; SET standard_conforming_strings = on
      """;

  /** SET ROLE does not load a role's settings, and "$user" would be the driver's schema. */
  private static final String ROLE_SEARCH_PATH =
      """
      SELECT set_config('search_path', substr(setting, length('search_path=') + 1), false)
      FROM pg_db_role_setting, unnest(setconfig) AS setting
      WHERE setting ^@ 'search_path=' AND pg_get_userbyid(setrole) = current_user
        AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
      ORDER BY setdatabase
      """;

  /** A file may reset both, as pg_dump's do. */
  private static final String RESTORE_DEFAULTS =
      """
      SELECT pg_catalog.set_config(name, value, false)
      FROM (VALUES ('role', 'none', ?), ('lock_timeout', '0', ?)) AS defaults (name, unset_value, value)
      WHERE pg_catalog.current_setting(name) = unset_value;
      """;

  private final SqlSession session;
  private final DdlOptions options;
  private final List<String> customSettings;
  private String role = "none";

  DdlSession(DatabaseUrl url, DdlOptions options, List<String> customSettings) {
    session = SqlSession.createWithScript(url, APPLICATION_NAME, Duration.ZERO, SETTINGS);
    this.options = options;
    this.customSettings = customSettings;
  }

  /** The lock lasts until {@link #close}. */
  boolean tryLock() {
    return session.queryBoolean("SELECT pg_try_advisory_lock(twoshape.get_ddl_lock_id())");
  }

  void unlock() {
    session.execute("SELECT pg_advisory_unlock(twoshape.get_ddl_lock_id())");
  }

  void requireValidSyntax(List<DdlStatement> statements) {
    Optional<DdlFileException> error =
        session
            .queryRows(
                "SELECT * FROM twoshape.find_syntax_error(?)",
                row -> new DdlFileException(statements.get(row.getInt(1)).line(), row.getString(2)),
                statements.stream().map(DdlStatement::text).toList())
            .stream()
            .findFirst();
    if (error.isPresent()) {
      throw error.get();
    }
  }

  /** Takes the file's role, and then each of {@code settings}, which are JSON objects. */
  void applySettings(List<String> settings) {
    role =
        session
            .queryTexts(
                "SELECT set_config('role', coalesce(?, pg_get_userbyid(datdba)), false) FROM pg_database WHERE datname = current_database()",
                options.role())
            .getFirst();
    session.execute(ROLE_SEARCH_PATH);
    for (String values : settings) {
      // The driver's role may be the one that is allowed to change a setting.
      session.execute(
          """
          SET ROLE NONE;
          SELECT pg_catalog.set_config(key, value, false) FROM (
            SELECT * FROM pg_catalog.jsonb_each_text(?::jsonb) ORDER BY key = 'role') AS settings;
          """
              + RESTORE_DEFAULTS,
          values,
          role,
          formatLockTimeout());
    }
  }

  void execute(String sql) {
    session.executeVerbatim(sql);
  }

  /**
   * Runs {@code statement} in the open transaction, which must not commit if this throws. Returns
   * false if the caller must repeat the transaction, because of another session's change of the
   * schema.
   */
  boolean tryStatement(DdlStatement statement) {
    if (statement.getKind() == DdlStatement.Kind.SAVEPOINT) {
      execute(statement.text());
      return true;
    }
    String preparation = "{}";
    String catalogHash = "";
    for (int attempt = 1; ; attempt++) {
      try {
        catalogHash = beginStatement(preparation);
        execute(statement.text());
        session.execute(
            "SELECT twoshape.finish_statement(?, ?); RELEASE twoshape",
            statement.text(),
            statement.line());
        requireStreamableTables(/* isCommit= */ false);
        return true;
      } catch (DatabaseException e) {
        if (e.getSqlState().equals(NEEDS_PREPARATION) && attempt < ATTEMPT_COUNT_MAX) {
          preparation = e.getMessage();
          execute("ROLLBACK TO twoshape; RELEASE twoshape");
        } else if (e.getSqlState().equals(NO_REPLICA_IDENTITY) && attempt == 1) {
          execute("ROLLBACK TO twoshape; RELEASE twoshape; SELECT twoshape.match_identities()");
        } else if (e.getSqlState().equals(NOT_REPLAYABLE) && hasConcurrentChange(catalogHash)) {
          return false;
        } else {
          throw e;
        }
      }
    }
  }

  /** Throws if the open transaction has made a published table unfit for the stream. */
  void requireStreamableTables(boolean isCommit) {
    List<Finding> findings =
        session.queryRows(
            "SELECT * FROM twoshape.list_stream_findings(?)",
            row ->
                Check.findById(row.getString(1))
                    .orElseThrow()
                    .createFinding(SqlSession.readTexts(row, 2).toArray()),
            isCommit);
    if (!findings.isEmpty()) {
      throw new DatabaseException(
          "the move could not continue after this transaction, so it is rolled back: %s; do that first, or in the same transaction before it writes the table"
              .formatted(findings.getFirst().formatLine()));
    }
  }

  /**
   * Returns a plain drop for a concurrent one of a published table's replica identity, which would
   * fail the table's updates while it waits. The change of the identity needs the same lock.
   */
  DdlStatement replaceIdentityDrop(DdlStatement statement) {
    return statement
        .findConcurrentlyDroppedIndex()
        .filter(
            name ->
                session.queryBoolean(
                    "SELECT twoshape.is_published_identity(pg_catalog.to_regclass(?))", name))
        .map(
            name ->
                new DdlStatement("DROP INDEX " + name, statement.line(), List.of("DROP", "INDEX")))
        .orElse(statement);
  }

  /** Returns the hash of the catalog with which finish_statement() will compare. */
  private String beginStatement(String preparation) {
    return session
        .queryTexts(
            RESTORE_DEFAULTS
                + """
                SAVEPOINT twoshape; SELECT twoshape.begin_statement(twoshape.read_settings(false, ?), ?::jsonb);
                SELECT coalesce(pg_catalog.current_setting('twoshape.catalog_hash', true), '')
                """,
            role,
            formatLockTimeout(),
            customSettings,
            preparation)
        .getFirst();
  }

  /** Only with the statement undone does the hash tell whose change it has seen. */
  private boolean hasConcurrentChange(String catalogHash) {
    execute("ROLLBACK TO twoshape");
    return session.queryBoolean("SELECT twoshape.has_concurrent_change(?)", catalogHash);
  }

  /** A concurrent statement waits for old transactions, under a lock that blocks no writer. */
  void runOutsideTransaction(String sql, boolean isConcurrent) {
    String timeout = session.queryTexts("SHOW lock_timeout").getFirst();
    session.execute(
        RESTORE_DEFAULTS + "SELECT pg_catalog.set_config('lock_timeout', '0', false) WHERE ?",
        role,
        formatLockTimeout(),
        isConcurrent);
    try {
      execute(sql);
    } finally {
      session.execute("SELECT pg_catalog.set_config('lock_timeout', ?, false)", timeout);
    }
  }

  /** Returns the session's settings, which it has recorded with the progress. */
  String recordProgress(DdlFile file, int statementCount, @Nullable String pendingObjects) {
    return session
        .queryTexts(
            """
            SELECT twoshape.match_identities();
            SELECT settings, twoshape.record_progress(?, ?, ?, settings, ?::jsonb)
            FROM twoshape.read_settings(true, ?) AS settings
            """,
            file.getName(),
            statementCount,
            file.getDigest(statementCount),
            pendingObjects,
            customSettings)
        .getFirst();
  }

  String readSettings() {
    return session.queryTexts("SELECT twoshape.read_settings(true, ?)", customSettings).getFirst();
  }

  String listConcurrentObjects(DdlStatement statement) {
    return session
        .queryTexts("SELECT twoshape.list_concurrent_objects(?)", statement.text())
        .getFirst();
  }

  List<ConcurrentChange> listConcurrentChanges(DdlStatement statement, String oldObjects) {
    return session.queryRows(
        "SELECT repair, standby_script, is_complete FROM twoshape.list_concurrent_changes(?, ?::jsonb)",
        row -> new ConcurrentChange(row.getString(1), row.getString(2), row.getBoolean(3)),
        statement.text(),
        oldObjects);
  }

  void sendConcurrentChanges(DdlStatement statement, String oldObjects) {
    session.execute(
        "SELECT twoshape.send_concurrent_changes(?, ?::jsonb)", statement.text(), oldObjects);
  }

  @Override
  public void close() {
    session.close();
  }

  private String formatLockTimeout() {
    return Long.toString(Math.max(1, options.lockTimeout().toMillis()));
  }
}
