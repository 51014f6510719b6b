package io.twoshape.postgres.shape;

import io.twoshape.plan.operation.AddColumn;
import io.twoshape.plan.operation.Direction;
import io.twoshape.postgres.catalog.CatalogColumn;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.upgrade.StampUpgrade;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * The defaults and other properties that new columns get from the plan and from the columns that
 * they replace. The table's defaults serve the old shape until contract, so the view has these.
 */
record TargetProperties(ShapeLayout layout) {
  /** Returns the DDL that gives a column the properties of the only one that it replaces. */
  String formatCopies() {
    return layout.listTranslations().stream()
        .filter(Translation::isOneToOne)
        .map(
            translation ->
                "SELECT twoshape.copy_column_properties(%s, %s, %s);\n"
                    .formatted(
                        layout.stored().formatId(),
                        Sql.quoteText(translation.sources().getFirst().name()),
                        Sql.quoteText(translation.targets().getFirst().name())))
        .collect(Collectors.joining());
  }

  /** Returns the DDL that sets these defaults on each of the view's columns that has none. */
  String formatViewDefaults() {
    Map<String, String> names = layout.mapTargetNames();
    return mapDefaultQueries().entrySet().stream()
        .map(
            entry ->
                "SELECT twoshape.set_view_default(%s, %s, %s);\n"
                    .formatted(
                        Sql.quoteText(layout.quoteViewName()),
                        Sql.quoteText(names.getOrDefault(entry.getKey(), "")),
                        entry.getValue()))
        .collect(Collectors.joining());
  }

  /** Returns the DDL that must precede the removal of the generated functions at contract. */
  String formatRetention(SqlSession session) {
    StringBuilder script = new StringBuilder(formatCopies());
    queryExpressions(session).values().stream()
        .flatMap(expression -> findCalledFunction(expression).stream())
        .forEach(
            function ->
                script.append(
                    "ALTER FUNCTION %1$s.%2$s RENAME TO %3$s; ALTER FUNCTION %1$s.%3$s SET SCHEMA %4$s;\n"
                        .formatted(
                            ShapeLayout.formatFunctionSchema(layout.table()),
                            function,
                            formatRetainedName(function),
                            Sql.quoteName(layout.stored().schema()))));
    return script.toString();
  }

  /** Returns the defaults that contract gives the table, by stored name. NULL stands for none. */
  Map<String, String> queryDefaults(SqlSession session) {
    Map<String, String> defaults = queryExpressions(session);
    defaults.replaceAll(
        (_, expression) ->
            findCalledFunction(expression)
                .map(
                    function ->
                        Sql.quoteName(layout.stored().schema())
                            + "."
                            + formatRetainedName(function)
                            + expression.substring(expression.indexOf('(')))
                .orElse(expression));
    return defaults;
  }

  /**
   * Returns the default of the stored column {@code targetName} for each partition whose sources
   * have other defaults than the table's. A call of a generated function is left out, because
   * contract may drop that function.
   */
  Map<String, String> queryPartitionDefaults(SqlSession session, String targetName) {
    Map<String, String> defaults = new LinkedHashMap<>();
    for (Translation translation : layout.listTranslations()) {
      for (CatalogColumn target : translation.targets()) {
        if (target.name().equals(targetName) && hasDerivedDefault(translation, target)) {
          String query =
              """
              SELECT relid::text, coalesce(%1$s, 'NULL') FROM pg_partition_tree(%2$s)
              WHERE twoshape.list_default_arguments(relid, %3$s)
                IS DISTINCT FROM twoshape.list_default_arguments(%2$s, %3$s)
              """
                  .formatted(
                      formatDerivation("relid", translation, target),
                      layout.stored().formatId(),
                      formatSourceNames(translation));
          session.queryRows(query, row -> Map.entry(row.getString(1), row.getString(2))).stream()
              .filter(entry -> findCalledFunction(entry.getValue()).isEmpty())
              .forEach(entry -> defaults.put(entry.getKey(), entry.getValue()));
        }
      }
    }
    return defaults;
  }

  private Map<String, String> queryExpressions(SqlSession session) {
    Map<String, String> expressions = mapDefaultQueries();
    expressions.replaceAll(
        (_, query) -> session.queryTexts("SELECT coalesce(" + query + ", 'NULL')").getFirst());
    return expressions;
  }

  /** Returns the name of the generated function if {@code expression} is a call of one. */
  private Optional<String> findCalledFunction(String expression) {
    String prefix = ShapeLayout.formatFunctionSchema(layout.table()) + ".";
    return expression.startsWith(prefix)
        ? Optional.of(expression.substring(prefix.length(), expression.indexOf('(')))
        : Optional.empty();
  }

  private String formatRetainedName(String function) {
    return "twoshape_default_" + layout.migration().attempt() + "_" + function;
  }

  /** Returns the added columns that have another default in each shape, with the new shape's. */
  Map<String, String> mapAddedDefaults() {
    Map<String, String> defaults = new LinkedHashMap<>();
    for (var operation : layout.plan().operations()) {
      if (operation instanceof AddColumn add && add.hasSeparateOldShapeValue()) {
        defaults.put(
            layout.listTargets(add).getFirst().name(), Sql.quoteValue(add.getDefaultValue()));
      }
    }
    Map<String, String> declared = layout.mapDeclaredDefaults();
    declared.keySet().retainAll(layout.listAdditions().stream().map(CatalogColumn::name).toList());
    defaults.putAll(declared);
    return defaults;
  }

  /**
   * Returns an expression for the text of each default. A default of unparsed text would conflict
   * with the fields of an insert, so a deferred split has none.
   */
  private Map<String, String> mapDefaultQueries() {
    Map<String, String> queries = new LinkedHashMap<>();
    mapAddedDefaults().forEach((name, value) -> queries.put(name, Sql.quoteText(value)));
    layout.mapDeclaredDefaults().forEach((name, value) -> queries.put(name, Sql.quoteText(value)));
    for (Translation translation : layout.listTranslations()) {
      for (CatalogColumn target : translation.targets()) {
        if (hasDerivedDefault(translation, target)) {
          queries.put(
              target.name(), formatDerivation(layout.stored().formatId(), translation, target));
        }
      }
    }
    return queries;
  }

  private boolean hasDerivedDefault(Translation translation, CatalogColumn target) {
    return !translation.isDeferred()
        && !translation.isWidening()
        && !hasOwnersDefault(target)
        && !layout.mapDeclaredDefaults().containsKey(target.name());
  }

  private static String formatSourceNames(Translation translation) {
    return "ARRAY[%s]::name[]"
        .formatted(Sql.formatList(translation.sources(), source -> Sql.quoteText(source.name())));
  }

  private boolean hasOwnersDefault(CatalogColumn target) {
    return layout
        .stored()
        .findColumn(target.name())
        .filter(stored -> stored.hasDefault() && !StampUpgrade.isInsertFlag(stored))
        .isPresent();
  }

  private String formatDerivation(
      String relationId, Translation translation, CatalogColumn target) {
    return "coalesce(%s, twoshape.derive_default(%s, %s, to_regproc(%s)))"
        .formatted(
            TypeChange.findGenerated(translation, Direction.UP)
                .map(change -> change.formatKeptDefault(relationId))
                .orElse("NULL"),
            relationId,
            formatSourceNames(translation),
            Sql.quoteText(
                layout
                    .createFunctions(translation)
                    .formatName(Direction.UP.name(), translation.targets().indexOf(target))));
  }
}
