package io.twoshape.postgres.shape;

import com.google.common.base.Ascii;
import io.twoshape.postgres.catalog.CatalogColumn;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The REFERENCES clause of a foreign key to a table of the same plan.
 *
 * @param prefix the definition before the table's name
 * @param columnNames empty for the primary key
 * @param suffix the definition after the columns
 */
record PlanReference(String prefix, ShapeLayout parent, List<String> columnNames, String suffix) {
  private static final String NAME = "(?:\"(?:[^\"]|\"\")++\"|[\\w$\\P{ASCII}]++)";
  private static final String NAME_LIST = "\\(\\s*(%1$s(?:\\s*,\\s*%1$s)*)\\s*\\)".formatted(NAME);
  private static final Pattern FOREIGN_KEY =
      Pattern.compile(
          "(?is)(\\s*FOREIGN\\s+KEY\\s*%2$s\\s*REFERENCES\\s*)(%1$s(?:\\s*\\.\\s*%1$s)?)\\s*(?:%2$s)?(.*)"
              .formatted(NAME, NAME_LIST));

  /**
   * Returns empty unless {@code definition}, a constraint of {@code child}, references one of
   * {@code layouts}.
   */
  static Optional<PlanReference> findReference(
      SqlSession session, String definition, ShapeLayout child, List<ShapeLayout> layouts) {
    Matcher matcher = FOREIGN_KEY.matcher(definition);
    if (!matcher.matches()) {
      return Optional.empty();
    }
    List<String> tableName = parseNames(matcher.group(3));
    String name = tableName.getLast();
    // This is the search_path of twoshape.compile_object.
    for (String schema :
        tableName.size() > 1
            ? List.of(tableName.getFirst())
            : List.of(child.stored().schema(), "public")) {
      for (ShapeLayout layout : layouts) {
        if (layout.stored().schema().equals(schema)
            && (layout.stored().name().equals(name)
                || layout.findNewTableName().equals(Optional.of(name)))) {
          return Optional.of(
              new PlanReference(
                  matcher.group(1),
                  layout,
                  parseNames(Objects.requireNonNullElse(matcher.group(4), "")),
                  matcher.group(5)));
        }
      }
      if (session.queryBoolean(
          "SELECT to_regclass(?) IS NOT NULL", Sql.quoteName(schema) + "." + Sql.quoteName(name))) {
        break;
      }
    }
    return Optional.empty();
  }

  /**
   * Returns the stored columns that the names mean in the parent's new shape, or empty if that
   * lacks one.
   */
  Optional<List<CatalogColumn>> findDeclaredColumns() {
    return resolveColumns(parent.mapTargetColumns());
  }

  /**
   * Returns the stored columns that keep the values of the old shape's, or empty if one has none.
   */
  Optional<List<CatalogColumn>> findDerivedColumns() {
    return resolveColumns(parent.mapSuccessors(true));
  }

  /** Returns the definition with {@code table} and {@code columns} in this clause. */
  String formatDefinition(String table, List<CatalogColumn> columns) {
    return prefix
        + " "
        + table
        + (columns.isEmpty()
            ? " "
            : " (" + Sql.formatList(columns, CatalogColumn::quoteName) + ") ")
        + suffix;
  }

  private Optional<List<CatalogColumn>> resolveColumns(Map<String, CatalogColumn> columnsByName) {
    return columnsByName.keySet().containsAll(columnNames)
        ? Optional.of(columnNames.stream().map(columnsByName::get).toList())
        : Optional.empty();
  }

  static List<String> parseNames(String text) {
    return Pattern.compile(NAME)
        .matcher(text)
        .results()
        .map(MatchResult::group)
        .map(
            name ->
                name.startsWith("\"")
                    ? name.substring(1, name.length() - 1).replace("\"\"", "\"")
                    : Ascii.toLowerCase(name))
        .toList();
  }
}
