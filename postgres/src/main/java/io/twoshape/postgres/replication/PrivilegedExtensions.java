package io.twoshape.postgres.replication;

import io.twoshape.postgres.check.Finding;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.SqlSession;
import java.util.List;

/** Finds the extensions that a superuser must create at the target. */
final class PrivilegedExtensions {
  /** An extension follows those that it requires. */
  private static final String EXTENSIONS =
      """
      SELECT jsonb_agg(jsonb_build_object('name', extname, 'version', extversion, 'schema', nspname, 'owner', pg_get_userbyid(nspowner)) ORDER BY pg_extension.oid)
      FROM pg_extension JOIN pg_namespace ON pg_namespace.oid = extnamespace
      """;

  /** Takes the result of {@link #EXTENSIONS}. */
  private static final String UNTRUSTED_EXTENSIONS =
      """
      SELECT 'extension-privilege', ARRAY[quote_ident(name), concat(
        CASE WHEN to_regnamespace(quote_ident(needed.schema)) IS NULL THEN format('CREATE SCHEMA IF NOT EXISTS %I AUTHORIZATION %I; ', needed.schema, owner) END,
        format('CREATE EXTENSION IF NOT EXISTS %I SCHEMA %I VERSION %L CASCADE', name, needed.schema, offered.version))]
      FROM ROWS FROM (jsonb_to_recordset(?::jsonb) AS (name name, version text, schema name, owner name)) WITH ORDINALITY AS needed
        JOIN pg_available_extensions USING (name), LATERAL (
          SELECT version, superuser AND NOT trusted FROM pg_available_extension_versions AS versions
          WHERE versions.name = needed.name AND version IN (needed.version, default_version)
          ORDER BY version <> needed.version LIMIT 1) AS offered (version, needs_superuser)
      WHERE installed_version IS NULL AND needs_superuser ORDER BY ordinality
      """;

  private PrivilegedExtensions() {}

  /** A managed service lets its own administrator create them, so this tries each. */
  static List<Finding> listFindings(SqlSession source, SqlSession target) {
    return Finding.queryFindings(
            target, UNTRUSTED_EXTENSIONS, source.queryTexts(EXTENSIONS).getFirst())
        .stream()
        .filter(finding -> isRefused(target, finding.object()))
        .toList();
  }

  private static boolean isRefused(SqlSession target, String quotedName) {
    try {
      return target.callAndRollBack(
          () -> {
            target.execute(
                "SET LOCAL search_path = public; CREATE EXTENSION " + quotedName + " CASCADE");
            return false;
          });
    } catch (DatabaseException e) {
      // The trial restore reports any other failure.
      return e.getSqlState().equals(EventTriggers.INSUFFICIENT_PRIVILEGE);
    }
  }
}
