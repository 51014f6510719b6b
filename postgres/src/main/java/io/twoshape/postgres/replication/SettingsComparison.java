package io.twoshape.postgres.replication;

import io.twoshape.core.cluster.Site;
import io.twoshape.postgres.check.Check;
import io.twoshape.postgres.check.Finding;
import io.twoshape.postgres.sql.PostgresPrograms;
import io.twoshape.postgres.sql.SqlSession;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** Compares the servers' defaults, which no schema dump carries. */
record SettingsComparison(Site source, Function<Site, SqlSession> sessions) {
  private static final String HIDDEN = " = (hidden)";

  /** The settings that change what a statement means or returns. The move itself may set two. */
  private static final String DEFAULTS =
      """
      SELECT name || ' = ' || CASE WHEN source !~ 'user' OR name IN ('array_nulls', 'xmloption')
        THEN regexp_replace(regexp_replace(setting, '^Etc/', ''), '[.]utf-?8', '.UTF-8', 'i') ELSE '(hidden)' END
      FROM pg_catalog.pg_settings WHERE name IN (
        'array_nulls', 'bytea_output', 'DateStyle', 'default_text_search_config', 'default_transaction_isolation', 'default_transaction_read_only',
        'extra_float_digits', 'IntervalStyle', 'lc_monetary', 'lc_numeric', 'lc_time', 'row_security', 'search_path', 'session_replication_role',
        'standard_conforming_strings', 'TimeZone', 'timezone_abbreviations', 'transform_null_equals', 'xmlbinary', 'xmloption') ORDER BY name
      """;

  List<Finding> listDefaultDifferences() throws InterruptedException {
    List<String> expected = readDefaults(source);
    List<String> actual = readDefaults(source.getOther());
    List<Finding> hidden =
        Stream.concat(expected.stream(), actual.stream())
            .filter(setting -> setting.endsWith(HIDDEN))
            .distinct()
            .map(setting -> Check.DEFAULT_OVERRIDDEN.createFinding(setting.replace(HIDDEN, "")))
            .toList();
    if (!hidden.isEmpty()) {
      return hidden;
    }
    return expected.stream()
        .filter(setting -> !actual.contains(setting))
        .map(setting -> Check.DEFAULT_DIFFERS.createFinding(setting, source))
        .toList();
  }

  /** pgJDBC replaces the defaults of TimeZone and DateStyle as it connects, and psql does not. */
  private List<String> readDefaults(Site site) throws InterruptedException {
    return PostgresPrograms.runClient(
            sessions.apply(site).getUrl().removeOptions(),
            "",
            Duration.ofSeconds(10),
            "psql",
            "-XAtc",
            DEFAULTS)
        .lines()
        .toList();
  }
}
