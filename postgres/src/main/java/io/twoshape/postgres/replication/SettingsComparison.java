package io.twoshape.postgres.replication;

import com.google.common.collect.Sets;
import io.twoshape.core.cluster.Site;
import io.twoshape.postgres.check.Check;
import io.twoshape.postgres.check.Finding;
import io.twoshape.postgres.sql.PostgresPrograms;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compares what no schema dump carries: roles, their settings, and the servers' defaults. */
record SettingsComparison(Site source, Function<Site, SqlSession> sessions) {
  private static final String HIDDEN = " = (hidden)";

  /** The settings that change what a statement means or returns. The move itself may set two. */
  private static final String DEFAULTS =
      """
      SELECT name || ' = ' || CASE WHEN source !~ 'user' OR name IN ('array_nulls', 'xmloption') THEN regexp_replace(setting, '^Etc/', '') ELSE '(hidden)' END
      FROM pg_catalog.pg_settings WHERE name IN (
        'array_nulls', 'bytea_output', 'DateStyle', 'default_text_search_config', 'default_transaction_isolation', 'default_transaction_read_only',
        'extra_float_digits', 'IntervalStyle', 'lc_monetary', 'lc_numeric', 'lc_time', 'row_security', 'search_path', 'session_replication_role',
        'standard_conforming_strings', 'TimeZone', 'timezone_abbreviations', 'transform_null_equals', 'xmlbinary', 'xmloption') ORDER BY name
      """;

  /**
   * A row of roles.sql. No message quotes {@code value}, which may be a secret.
   *
   * @param name empty for the role's existence
   */
  private record Property(String role, String name, String value) {}

  private record PropertyRow(Property property, boolean isUsed, boolean hasUnnamedAccess) {}

  /**
   * Returns how the other site differs for the roles that use the database at the source. A {@code
   * rollback} needs no role that the old site never had and that no grant names, such as one for
   * backups.
   */
  List<Finding> listRoleDifferences(boolean rollback) {
    List<PropertyRow> targetRows = readProperties(source.getOther(), null);
    List<String> targetRoles =
        targetRows.stream().map(row -> row.property().role()).distinct().toList();
    List<PropertyRow> sourceRows = readProperties(source, rollback ? targetRoles : null);
    Set<String> usedRoles =
        sourceRows.stream()
            .filter(PropertyRow::isUsed)
            .map(row -> row.property().role())
            .collect(Collectors.toSet());
    // An administrator's attributes and memberships belong to its server, but its settings change
    // results.
    Set<String> sharedRoles =
        sourceRows.stream()
            .filter(PropertyRow::hasUnnamedAccess)
            .map(row -> row.property().role())
            .filter(targetRoles::contains)
            .collect(Collectors.toSet());
    Set<Property> expected = selectProperties(sourceRows, usedRoles, sharedRoles);
    Set<Property> actual = selectProperties(targetRows, usedRoles, sharedRoles);
    return Sets.symmetricDifference(expected, actual).stream()
        .map(
            property ->
                (expected.contains(property)
                        ? Check.ROLE_MISSING_AT_TARGET
                        : Check.ROLE_DIFFERS_AT_TARGET)
                    .createFinding(describeProperty(property), source))
        .toList();
  }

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

  private static String describeProperty(Property property) {
    String holder = property.role().isEmpty() ? "the database" : "role " + property.role();
    return property.name().isEmpty() ? holder : property.name() + " of " + holder;
  }

  private static Set<Property> selectProperties(
      List<PropertyRow> rows, Set<String> roles, Set<String> settingsOnlyRoles) {
    return rows.stream()
        .map(PropertyRow::property)
        .filter(
            property ->
                roles.contains(property.role())
                    || (settingsOnlyRoles.contains(property.role())
                        && property.name().startsWith("the setting ")))
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  private List<PropertyRow> readProperties(Site site, @Nullable List<String> roles) {
    return sessions
        .apply(site)
        .queryRows(
            Sql.loadScript("roles"),
            row ->
                new PropertyRow(
                    new Property(row.getString(1), row.getString(3), row.getString(4)),
                    row.getBoolean(2),
                    row.getBoolean(5)),
            roles);
  }

  /** pgJDBC replaces the defaults of TimeZone and DateStyle as it connects, and psql does not. */
  private List<String> readDefaults(Site site) throws InterruptedException {
    return PostgresPrograms.runClient(
            sessions.apply(site).getUrl(), "", Duration.ofSeconds(10), "psql", "-XAtc", DEFAULTS)
        .lines()
        .toList();
  }
}
