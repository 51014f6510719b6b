package io.twoshape.postgres.shape;

import io.twoshape.plan.operation.Direction;
import io.twoshape.postgres.catalog.CatalogColumn;
import io.twoshape.postgres.sql.Sql;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Gives an update of the table that assigns DEFAULT to a new column the new shape's default, which
 * the stored column lacks until contract. A foreign key's action SET DEFAULT is such an update.
 */
record DefaultAssignments(ShapeLayout layout) implements OperationSteps {
  /** A derived foreign key acts already in expand. The trigger sorts before those that compare. */
  @Override
  public String formatInstallation(boolean isTargetWritable) {
    StringBuilder functions = new StringBuilder();
    Map<CatalogColumn, String> assignments = mapAssignments(functions);
    if (assignments.isEmpty()) {
      return "";
    }
    List<String> conditions = new ArrayList<>();
    StringBuilder statements = new StringBuilder();
    assignments.forEach(
        (column, assignment) -> {
          conditions.add(formatCondition(column, isTargetWritable));
          statements.append(
              "IF %s AND twoshape.assigns_default(context, %s) THEN %s END IF;\n"
                  .formatted(conditions.getLast(), Sql.quoteText(column.name()), assignment));
        });
    return functions
        + new UpdateGuards(layout)
            .formatUpdateTrigger(
                TableTriggers.FIRST_PREFIX,
                "default_assignment",
                List.copyOf(assignments.keySet()),
                String.join(" OR ", conditions),
                "DECLARE context text; BEGIN GET DIAGNOSTICS context = PG_CONTEXT;\n%s END;"
                    .formatted(statements));
  }

  /**
   * Returns when the statement's text is read. A client's text decides only for a null that the row
   * trigger would refuse, and an update of the view has the view's default.
   */
  private String formatCondition(CatalogColumn column, boolean isTargetWritable) {
    String isNested = "pg_trigger_depth() > 1";
    String isNull = "num_nulls(NEW." + column.quoteName() + ") = 1";
    if (column.hasDefault()) {
      return isNested;
    }
    return layout.usesView() || column.nullable() || !isTargetWritable
        ? isNested + " AND " + isNull
        : isNull;
  }

  /** Returns the statement that computes each default, and adds its functions to the script. */
  private Map<CatalogColumn, String> mapAssignments(StringBuilder functions) {
    Map<CatalogColumn, String> assignments = new LinkedHashMap<>();
    Map<String, String> declared = layout.mapDeclaredDefaults();
    for (Translation translation : layout.listTwoWayTranslations()) {
      boolean hasDerivedDefault =
          !translation.isDeferred()
              && translation.sources().stream().anyMatch(CatalogColumn::hasDefault);
      for (CatalogColumn target : translation.targets()) {
        String declaredDefault = declared.get(target.name());
        if (declaredDefault == null && !hasDerivedDefault) {
          continue;
        }
        if (layout.usesView()) {
          assignments.put(target, formatViewDefault(target));
        } else if (declaredDefault == null) {
          assignments.put(target, formatDerivedDefault(translation, target));
        } else {
          // TableAccess binds a function under the column's own name.
          String call =
              new TableTriggers(layout)
                  .bindValue(functions, target.withName("SET " + target.name()), declaredDefault);
          assignments.put(target, "NEW.%s := %s;".formatted(target.quoteName(), call));
        }
      }
    }
    Map<String, String> addedDefaults = new TargetProperties(layout).mapAddedDefaults();
    layout.listGuardedAdditions().stream()
        .filter(column -> addedDefaults.containsKey(column.name()))
        .forEach(column -> assignments.put(column, formatViewDefault(column)));
    return assignments;
  }

  /** The table's owner runs an action, and may lack the USAGE that to_regclass needs. */
  private String formatViewDefault(CatalogColumn column) {
    return formatEvaluation(
        column,
        """
        (SELECT twoshape.get_default(pg_class.oid, %s) FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace
         WHERE nspname = %s AND relname = %s)"""
            .formatted(
                Sql.quoteText(layout.mapTargetNames().getOrDefault(column.name(), "")),
                Sql.quoteText(layout.getViewSchema()),
                Sql.quoteText(ShapeLayout.getUnqualifiedName(layout.table()))));
  }

  /** As in an insert, it is the translation of the defaults that the sources have now. */
  private String formatDerivedDefault(Translation translation, CatalogColumn target) {
    return formatEvaluation(
        target,
        "(SELECT %s || arguments || ')' FROM twoshape.list_default_arguments(coalesce(pg_partition_root(TG_RELID), TG_RELID), ARRAY[%s]::name[]))"
            .formatted(
                Sql.quoteText(
                    layout
                            .createFunctions(translation)
                            .formatName(Direction.UP.name(), translation.targets().indexOf(target))
                        + "("),
                Sql.formatList(translation.sources(), source -> Sql.quoteText(source.name()))));
  }

  /** INTO would spread one value of a composite type over that type's fields. */
  private static String formatEvaluation(CatalogColumn column, String expressionQuery) {
    return """
        DECLARE result record; BEGIN
          EXECUTE format('SELECT %%s AS value', coalesce(%s, 'NULL')) INTO result;
          NEW.%s := result.value;
        END;"""
        .formatted(expressionQuery, column.quoteName());
  }
}
