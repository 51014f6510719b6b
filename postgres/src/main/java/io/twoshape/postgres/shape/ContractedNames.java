package io.twoshape.postgres.shape;

import com.google.common.collect.ImmutableBiMap;
import io.twoshape.plan.operation.Direction;
import io.twoshape.postgres.catalog.CatalogColumn;
import io.twoshape.postgres.sql.Sql;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The names of a table's columns from contract until cleanup.
 *
 * @param byStoredName in the order of the renames
 * @param withheld the name until cleanup of each column that cannot have its final name yet, by
 *     that final name
 */
record ContractedNames(Map<String, String> byStoredName, Map<String, String> withheld) {
  private static final Pattern ROW_REFERENCE =
      Pattern.compile("\\b(NEW|OLD)\\.\"((?:[^\"]|\"\")++)\"");

  /**
   * Until cleanup, each name of the old shape leads to its old column, because a straggler may use
   * it. The exception is a successor that has the same values, and needs the name at contract.
   */
  static ContractedNames create(ShapeLayout layout) {
    RetiredColumns retired = new RetiredColumns(layout);
    List<String> reservedNames =
        DependentReplacement.needsFinalNames(layout.plan())
            ? List.of()
            : layout.listColumnNames(Direction.UP);
    Map<String, String> finalNames = layout.mapTargetNames();
    Map<String, String> names = retired.mapOldNames();
    names.replaceAll(
        (_, name) ->
            finalNames.containsValue(name) && !reservedNames.contains(name)
                ? retired.formatRetiredName(name)
                : name);
    Map<String, String> withheld = new LinkedHashMap<>();
    finalNames.forEach(
        (storedName, name) -> {
          if (names.containsKey(storedName) || reservedNames.contains(name)) {
            withheld.put(name, names.computeIfAbsent(storedName, _ -> storedName));
          } else {
            names.put(storedName, name);
          }
        });
    return new ContractedNames(names, withheld);
  }

  /** Returns {@code script} between the renames that give and take back the names after cleanup. */
  static String formatWithFinalNames(ShapeLayout layout, String script) {
    ContractedNames names = create(layout);
    RetiredColumns retired = new RetiredColumns(layout);
    Map<String, String> freeingRenames = new LinkedHashMap<>();
    retired
        .mapOldNames()
        .forEach(
            (storedName, name) ->
                freeingRenames.put(names.getName(storedName), retired.formatRetiredName(name)));
    Map<String, String> finalRenames = new LinkedHashMap<>();
    names.withheld.forEach(
        (finalName, name) -> finalRenames.put(freeingRenames.getOrDefault(name, name), finalName));
    String table = layout.quoteFinalName();
    String result = script;
    for (Map<String, String> renames : List.of(finalRenames, freeingRenames)) {
      result =
          RetiredColumns.formatRenames(table, renames)
              + result
              + RetiredColumns.formatRenames(table, ImmutableBiMap.copyOf(renames).inverse());
    }
    return result;
  }

  String getName(String storedName) {
    return byStoredName.getOrDefault(storedName, storedName);
  }

  List<String> listNames(List<CatalogColumn> columns) {
    return columns.stream().map(column -> getName(column.name())).toList();
  }

  /** Returns a trigger function's {@code statements} with these names in NEW and OLD. */
  String renameReferences(String statements) {
    return ROW_REFERENCE
        .matcher(statements)
        .replaceAll(
            match ->
                Matcher.quoteReplacement(
                    match.group(1)
                        + "."
                        + Sql.quoteName(getName(match.group(2).replace("\"\"", "\"")))));
  }
}
