package io.twoshape.postgres.replication;

import com.google.common.collect.Sets;
import io.twoshape.core.cluster.Site;
import io.twoshape.postgres.check.Check;
import io.twoshape.postgres.check.Finding;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Compares the roles that use the source's database, which no schema dump carries. */
final class RoleComparison {
  private static final String MEMBERSHIP = "the membership in ";
  private static final String DATA_PRIVILEGES = "the privileges of ";

  /** What each provider gives its administrators in its own way. */
  private static final Pattern ADMINISTRATIVE_NAME =
      Pattern.compile("the attribute (CREATEDB|CREATEROLE|REPLICATION)|" + MEMBERSHIP + "pg_.*");

  /**
   * No message quotes {@code value}, which may be a secret.
   *
   * @param role empty for the database
   * @param name empty for the role's existence
   */
  private record Property(String role, String name, String value) {
    String describe() {
      String holder = role.isEmpty() ? "the database" : "role " + role;
      return name.isEmpty() ? holder : name + " of " + holder;
    }
  }

  /**
   * A row of roles.sql. The flags describe the property's role.
   *
   * @param hasUnnamedAccess whether it reaches the data without a grant that names it
   * @param isProvided whether a managed service has created it
   * @param isAdministrator whether it is in a managed service's group of administrators
   */
  private record PropertyRow(
      Property property,
      boolean isUsed,
      boolean hasUnnamedAccess,
      boolean isProvided,
      boolean isAdministrator) {}

  private final Set<String> usedRoles;
  private final Set<String> sharedRoles;
  private final Set<String> providedRoles;
  private final Set<String> administrators;

  private RoleComparison(
      List<PropertyRow> sourceRows, List<PropertyRow> targetRows, boolean rollback) {
    providedRoles =
        Sets.union(
            selectRoles(sourceRows, PropertyRow::isProvided),
            selectRoles(targetRows, PropertyRow::isProvided));
    administrators =
        Sets.union(
            selectRoles(sourceRows, PropertyRow::isAdministrator),
            selectRoles(targetRows, PropertyRow::isAdministrator));
    // The cutover has not compared a superuser, which a managed service makes an administrator.
    Set<String> formerSuperusers =
        selectRoles(
            targetRows, row -> rollback && row.property().name().equals("the attribute SUPERUSER"));
    usedRoles =
        Sets.difference(
            selectRoles(sourceRows, PropertyRow::isUsed),
            Sets.intersection(formerSuperusers, administrators));
    sharedRoles =
        Sets.intersection(
            selectRoles(sourceRows, PropertyRow::hasUnnamedAccess),
            selectRoles(targetRows, _ -> true));
  }

  /**
   * Returns how the other site differs from {@code source}. A {@code rollback} needs no role that
   * the old site never had and that no grant names, such as one for backups.
   */
  static List<Finding> listDifferences(
      Site source, Function<Site, SqlSession> sessions, boolean rollback) {
    SqlSession target = sessions.apply(source.getOther());
    List<PropertyRow> targetRows = readProperties(target, null);
    List<PropertyRow> sourceRows =
        readProperties(
            sessions.apply(source),
            rollback ? List.copyOf(selectRoles(targetRows, _ -> true)) : null);
    if (rollback) {
      // The cutover has not compared the old site's driver, which may own objects at both sites.
      String driverRole = target.queryTexts("SELECT quote_ident(current_user)").getFirst();
      sourceRows =
          sourceRows.stream().filter(row -> !row.property().role().equals(driverRole)).toList();
    }
    RoleComparison comparison = new RoleComparison(sourceRows, targetRows, rollback);
    Set<Property> expected = comparison.selectProperties(sourceRows);
    Set<Property> actual = comparison.selectProperties(targetRows);
    List<Finding> findings = new ArrayList<>();
    for (Property property : Sets.symmetricDifference(expected, actual)) {
      boolean isMissing = expected.contains(property);
      // An administrator may have more access at the target. A rollback takes that away again.
      if (property.name().startsWith(DATA_PRIVILEGES) && (rollback || !isMissing)) {
        continue;
      }
      findings.add(
          comparison.providedRoles.contains(property.role())
              ? Check.PROVIDER_ROLE.createFinding(
                  property.role(), source, Sql.quoteName(target.getUrl().user()))
              : (isMissing ? Check.ROLE_MISSING_AT_TARGET : Check.ROLE_DIFFERS_AT_TARGET)
                  .createFinding(property.describe(), source));
    }
    return findings;
  }

  private Set<Property> selectProperties(List<PropertyRow> rows) {
    return rows.stream()
        .map(PropertyRow::property)
        .filter(this::isCompared)
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  private boolean isCompared(Property property) {
    String name = property.name();
    if (!usedRoles.contains(property.role())) {
      // Such a role belongs to its server, but its settings change results.
      return sharedRoles.contains(property.role()) && name.startsWith("the setting ");
    }
    if (providedRoles.contains(property.role())) {
      return name.isEmpty();
    }
    if (name.startsWith(MEMBERSHIP)
        && providedRoles.contains(name.substring(MEMBERSHIP.length()))) {
      return usedRoles.contains(name.substring(MEMBERSHIP.length()));
    }
    return administrators.contains(property.role())
        ? !ADMINISTRATIVE_NAME.matcher(name).matches()
        : !name.startsWith(DATA_PRIVILEGES);
  }

  private static Set<String> selectRoles(List<PropertyRow> rows, Predicate<PropertyRow> condition) {
    return rows.stream()
        .filter(condition)
        .map(row -> row.property().role())
        .collect(Collectors.toSet());
  }

  private static List<PropertyRow> readProperties(
      SqlSession session, @Nullable List<String> roles) {
    return session.queryRows(
        Sql.loadScript("roles"),
        row ->
            new PropertyRow(
                new Property(row.getString(1), row.getString(2), row.getString(3)),
                row.getBoolean(4),
                row.getBoolean(5),
                row.getBoolean(6),
                row.getBoolean(7)),
        roles);
  }
}
