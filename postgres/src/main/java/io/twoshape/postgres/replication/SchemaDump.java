package io.twoshape.postgres.replication;

import io.twoshape.postgres.sql.PostgresPrograms;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import java.time.Duration;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Reads a database's schema with pg_dump. */
public final class SchemaDump {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  /**
   * psql's own commands, statements that only an extension's owner may run, and a setting that an
   * older target lacks.
   */
  private static final Pattern SKIPPED_LINES =
      Pattern.compile(
          "(?m)^(\\\\(un)?restrict \\w+|COMMENT ON EXTENSION .*';|SET transaction_timeout = 0;)$");

  /** The entries that attach a partition or its index, each up to the next entry's comment. */
  private static final Pattern ATTACHMENTS =
      Pattern.compile("(?ms)^-- Name: [^\n]*; Type: (TABLE|INDEX) ATTACH; [^\n]*\n--\n.*?;\n\n");

  /** The grants on the database itself, but for CONNECT, which a cutover carries. */
  private static final String DATABASE_GRANTS =
      """
      SELECT format('SELECT twoshape.run_as_grantor(NULL, %L || quote_ident(current_database()) || %L);', prefix || ' ON DATABASE ', suffix) FROM (
        SELECT 0, 'REVOKE TEMPORARY', ' FROM PUBLIC'
        UNION ALL
        SELECT 1, 'GRANT ' || privilege_type, concat(' TO ', coalesce(nullif(grantee, 0)::regrole::text, 'PUBLIC'), CASE WHEN is_grantable THEN ' WITH GRANT OPTION' END)
        FROM pg_database, aclexplode(coalesce(datacl, acldefault('d', datdba))) WHERE datname = current_database() AND privilege_type <> 'CONNECT'
      ) AS statements (index, prefix, suffix) ORDER BY index
      """;

  /** Each extension's line in the dump, and the statement that replaces it. */
  private static final String EXTENSION_STATEMENTS =
      """
      SELECT format('CREATE EXTENSION IF NOT EXISTS %I WITH SCHEMA %I;', extname, nspname),
        format('SELECT twoshape.create_extension(%L, %L, %L, %L);', extname, nspname, extversion, pg_get_userbyid(extowner))
      FROM pg_extension JOIN pg_namespace ON pg_namespace.oid = extnamespace WHERE pg_extension.oid >= 16384
      UNION
      -- A superuser may have had to create the extension, and so its schema.
      SELECT format('CREATE SCHEMA %s;', extnamespace::regnamespace), format('CREATE SCHEMA IF NOT EXISTS %s;', extnamespace::regnamespace)
      FROM pg_extension
      """;

  /**
   * A provider gives schema public to its own roles. A dump expects that schema as initdb creates
   * it.
   */
  private static final String PUBLIC_SCHEMA_RESET =
      """
      SELECT twoshape.run_script(format(
        'ALTER SCHEMA public OWNER TO pg_database_owner; REVOKE ALL ON SCHEMA public FROM PUBLIC, %%s;
         GRANT USAGE ON SCHEMA public TO PUBLIC', string_agg(DISTINCT grantee::regrole::text, ', ')))
      FROM pg_namespace, aclexplode(coalesce(nspacl, acldefault('n', nspowner)))
      WHERE nspname = 'public' AND grantee IN (%s) HAVING count(*) > 0;
      """
          .formatted(Sql.loadScript("provider-roles"));

  /**
   * An object's new owner needs CREATE on its schema, which a dump grants last, if at all. Returns
   * the schema, such an early grant, and the statement that undoes it unless the source has it.
   */
  private static final String EARLY_GRANTS =
      """
      SELECT DISTINCT schema, format('GRANT CREATE ON SCHEMA %s TO %s;', schema, refobjid::regrole),
        CASE WHEN EXISTS (SELECT FROM aclexplode(nspacl) WHERE grantee = refobjid AND privilege_type = 'CREATE') THEN ''
             ELSE format('REVOKE CREATE ON SCHEMA %s FROM %s;', schema, refobjid::regrole) END
      FROM (SELECT * FROM pg_shdepend AS reference
            WHERE deptype = 'o' AND dbid = (SELECT oid FROM pg_database WHERE datname = current_database())
              AND classid <> 'pg_extension'::regclass AND NOT EXISTS (
                SELECT FROM pg_depend WHERE classid = reference.classid AND objid = reference.objid AND deptype = 'e')
            OFFSET 0) AS owned,
        pg_identify_object(classid, objid, 0) JOIN pg_namespace ON quote_ident(nspname) = schema
      WHERE nspname !~ '^(pg_|twoshape$)' AND refobjid <> nspowner
      """;

  private record EarlyGrant(String schema, String creation, String removal) {}

  private SchemaDump() {}

  /** Returns a script for everything but the rows, the event triggers and the driver's schema. */
  static String dumpSchema(SqlSession source) throws InterruptedException {
    String dump = runDump(source, "--exclude-schema=twoshape");
    dump = removeProviderGrants(source, EventTriggers.removeFromDump(source, dump));
    dump = addEarlyGrants(source, dump);
    for (Map.Entry<String, String> statement :
        source.queryRows(
            EXTENSION_STATEMENTS, row -> Map.entry(row.getString(1), row.getString(2)))) {
      dump = replaceLine(dump, statement.getKey(), statement.getValue());
    }
    return PUBLIC_SCHEMA_RESET
        + String.join("", source.queryTexts(DATABASE_GRANTS))
        + SKIPPED_LINES.matcher(dump).replaceAll("");
  }

  /** Each provider grants built-in objects to its own roles. */
  private static String removeProviderGrants(SqlSession source, String dump) {
    for (String role :
        source.queryTexts(
            "SELECT oid::regrole FROM (" + Sql.loadScript("provider-roles") + ") AS roles")) {
      dump =
          dump.replaceAll(
              "(?m)^GRANT .* ON \\w+ pg_catalog\\..* TO "
                  + Pattern.quote(role)
                  + "( WITH GRANT OPTION)?;$",
              "");
    }
    return dump;
  }

  private static String addEarlyGrants(SqlSession source, String dump) {
    for (EarlyGrant grant :
        source.queryRows(
            EARLY_GRANTS,
            row -> new EarlyGrant(row.getString(1), row.getString(2), row.getString(3)))) {
      String line = "CREATE SCHEMA " + grant.schema() + ";";
      dump =
          (grant.schema().equals("public")
                  ? grant.creation() + dump
                  : replaceLine(dump, line, line + "\n" + grant.creation()))
              + "\n"
              + grant.removal();
    }
    return dump;
  }

  /** Schemas and extensions precede any function whose body could repeat their line. */
  private static String replaceLine(String dump, String line, String replacement) {
    return dump.replaceFirst(
        "(?m)^" + Pattern.quote(line) + "$", Matcher.quoteReplacement(replacement));
  }

  /** Returns a script that creates {@code table} with its own objects, but as no partition. */
  public static String dumpDetachedTable(SqlSession source, String table)
      throws InterruptedException {
    // A pattern takes a quoted name literally.
    String pattern =
        source.queryTexts("SELECT unnest(parse_ident(?))", table).stream()
            .map(Sql::quoteName)
            .collect(Collectors.joining("."));
    String dump = SKIPPED_LINES.matcher(runDump(source, "--table=" + pattern)).replaceAll("");
    return ATTACHMENTS.matcher(dump).replaceAll("");
  }

  private static String runDump(SqlSession source, String selection) throws InterruptedException {
    return PostgresPrograms.runClient(
        source.getUrl(),
        // The whole script is parsed before its own SET statements run.
        "-c standard_conforming_strings=on",
        TIMEOUT,
        "pg_dump",
        "--schema-only",
        "--no-publications",
        "--no-subscriptions",
        selection,
        "--encoding=UTF8",
        "--lock-wait-timeout=5s");
  }
}
