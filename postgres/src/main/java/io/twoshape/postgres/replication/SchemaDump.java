package io.twoshape.postgres.replication;

import io.twoshape.postgres.sql.DatabaseUrl;
import io.twoshape.postgres.sql.PostgresPrograms;
import java.time.Duration;
import java.util.regex.Pattern;

/** Reads a database's schema with pg_dump. */
final class SchemaDump {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  /** psql's own commands, and statements that only an extension's owner may run. */
  private static final Pattern SKIPPED_LINES =
      Pattern.compile("(?m)^(\\\\(un)?restrict \\w+|COMMENT ON EXTENSION .*';)$");

  private SchemaDump() {}

  /** Returns a script that creates everything but the rows and the driver's schema. */
  static String dumpSchema(DatabaseUrl url) throws InterruptedException {
    ProcessBuilder builder =
        new ProcessBuilder(
            PostgresPrograms.findProgram("pg_dump").toString(),
            "--schema-only",
            "--no-publications",
            "--no-subscriptions",
            "--exclude-schema=twoshape",
            "--encoding=UTF8",
            "--no-password",
            "--lock-wait-timeout=5s",
            "--dbname=" + url.formatConnectionString());
    url.findPassword().ifPresent(password -> builder.environment().put("PGPASSWORD", password));
    return SKIPPED_LINES.matcher(PostgresPrograms.runProgram(builder, TIMEOUT)).replaceAll("");
  }
}
