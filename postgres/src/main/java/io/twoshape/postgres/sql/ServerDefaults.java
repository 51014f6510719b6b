package io.twoshape.postgres.sql;

import java.time.Duration;

/** Reads the defaults that pgJDBC replaces as it connects, and psql does not. */
public final class ServerDefaults {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private static final String QUERY =
      """
      SELECT pg_catalog.jsonb_object_agg(name, setting) FROM pg_catalog.pg_settings
      WHERE name IN ('TimeZone', 'DateStyle', 'IntervalStyle', 'extra_float_digits', 'bytea_output', 'lc_monetary')
      """;

  private ServerDefaults() {}

  /** Returns a JSON object of the settings that change how values are read and printed. */
  public static String readDefaults(DatabaseUrl url) throws InterruptedException {
    return PostgresPrograms.runClient(url.removeOptions(), "", TIMEOUT, "psql", "-XAtc", QUERY);
  }

  /** As {@link #readDefaults}, for a whole session. pgJDBC needs dates printed as ISO. */
  public static String readForJdbc(DatabaseUrl url) throws InterruptedException {
    return readDefaults(url).replaceFirst("(\"DateStyle\": \")\\w+", "$1ISO");
  }
}
