package io.twoshape.postgres.shape;

import io.twoshape.core.schema.Table;
import io.twoshape.plan.operation.ReplaceDependents;
import io.twoshape.postgres.catalog.CatalogColumn;
import io.twoshape.postgres.sql.Sql;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Generates the triggers that count each shape's writes, by scanning an empty table. A session
 * counts once until it reports its statistics, about every second, so most rows need one test.
 */
record WriteCounters(ShapeLayout layout) {
  static final String SOURCE = "twoshape.source_writes";
  static final String TARGET = "twoshape.target_writes";

  /** The triggers sort after the guard that undoes an old-shape assignment of the targets. */
  String formatTriggers() {
    List<CatalogColumn> sources = layout.listWrittenSources();
    // With 'access: table', only the row trigger knows whether a changed target was edited.
    List<CatalogColumn> targets =
        layout.usesView() ? layout.listStoredTargets() : layout.listAdditions();
    StringBuilder script = new StringBuilder(formatInsertTrigger());
    if (!sources.isEmpty()) {
      script.append(
          formatTrigger(
              "usage_source",
              TableTriggers.formatUpdateEvent(sources),
              List.of(formatUncounted(SOURCE), formatClientUpdateCondition(sources)),
              formatCount(false)));
    }
    if (!targets.isEmpty()) {
      script.append(
          formatTrigger(
              "usage_target",
              TableTriggers.formatUpdateEvent(targets),
              List.of(
                  formatUncounted(TARGET),
                  TableTriggers.APPLICATION_CONDITION,
                  TranslationFunctions.formatDifference(targets, "NEW", "OLD")),
              formatCount(true)));
    }
    return script.toString();
  }

  /**
   * Returns the condition that no foreign key's action has made an update. An old key also acts on
   * a write of the new version, and contract drops it.
   */
  static String formatClientUpdateCondition(List<CatalogColumn> sources) {
    return "pg_trigger_depth() = 1 OR NOT twoshape.has_foreign_key_action(TG_RELID, ARRAY[%s]::name[])"
        .formatted(
            Sql.formatList(
                sources,
                source ->
                    "(CASE WHEN %s THEN %s END)"
                        .formatted(
                            TranslationFunctions.formatDifference(List.of(source), "NEW", "OLD"),
                            Sql.quoteText(source.name()))));
  }

  /** A row with another stamp is a copy, or moves between partitions. */
  private String formatInsertTrigger() {
    String stamp =
        layout.findStamp().isEmpty()
            ? "''"
            : "coalesce(NEW." + RowStamp.COLUMN.quoteName() + ", '')";
    if (layout.usesView() && layout.findStamp().isEmpty()) {
      return "";
    }
    String isUnstamped = stamp + " = ''";
    String isSource =
        layout.usesView()
            ? isUnstamped
            : isUnstamped
                + " AND "
                + TableWrites.formatSuppliedCondition(layout.listWrittenSources());
    String isTarget =
        layout.usesView()
            ? stamp + " = " + RowStamp.VIEW_INSERT
            : isUnstamped + " AND " + TableWrites.formatSuppliedCondition(layout.listAdditions());
    return formatTrigger(
        "usage_insert",
        "INSERT",
        List.of(
            "%s AND %s OR %s AND %s"
                .formatted(formatUncounted(SOURCE), isSource, formatUncounted(TARGET), isTarget)),
        "IF %s THEN %s END IF; IF %s THEN %s END IF;"
            .formatted(isSource, formatCount(false), isTarget, formatCount(true)));
  }

  /** A rollback replaces this function without the table's lock. */
  static String formatFunction(Table table, boolean counts) {
    return "CREATE OR REPLACE FUNCTION %s.count_use(is_target boolean) RETURNS boolean LANGUAGE plpgsql AS %s;\n"
        .formatted(
            ShapeLayout.formatFunctionSchema(table),
            Sql.quoteText("BEGIN " + (counts ? formatScans(table) : "") + " RETURN true; END"));
  }

  /** The functions that contract replaces write the old columns for both versions. */
  private static String formatScans(Table table) {
    List<String> functions =
        ShapeLayout.restorePlan(table).listOperations(ReplaceDependents.class).stream()
            .flatMap(operation -> operation.listNames("functions").stream())
            .map(name -> name.substring(name.indexOf('.') + 1))
            .toList();
    return """
        IF %s THEN
          IF is_target THEN PERFORM FROM %s; %s PERFORM FROM %s; END IF;
        END IF;
        """
        .formatted(
            TableTriggers.APPLICATION_CONDITION,
            TARGET,
            functions.isEmpty()
                ? "ELSE"
                : "ELSIF NOT twoshape.is_called_by(" + formatNamePattern(functions) + ") THEN",
            SOURCE);
  }

  /** Returns an expression for a regular expression that matches any of {@code names}. */
  static String formatNamePattern(List<String> names) {
    return names.stream()
        .map(name -> "twoshape.format_name_pattern(" + Sql.quoteText(name) + ")")
        .collect(Collectors.joining(" || '|' || "));
  }

  /** Returns an expression that counts a write, and is true. */
  static String formatCountCall(ShapeLayout layout, boolean isTarget) {
    return ShapeLayout.formatFunctionSchema(layout.table()) + ".count_use(" + isTarget + ")";
  }

  static String formatTargetCount(ShapeLayout layout) {
    return "IF %s THEN PERFORM %s; END IF;"
        .formatted(formatUncounted(TARGET), formatCountCall(layout, true));
  }

  /**
   * Returns the statement trigger's first statement. Most updates and deletes need none of its
   * checks, because the view has its own conditions and the row triggers count.
   */
  String formatShortcut() {
    return ChangedNames.create(layout).hasRename()
        ? ""
        : """
        IF TG_OP <> 'INSERT' AND (%s <> ALL (current_schemas(false)) OR NOT %s AND to_regclass(%s) IS NOT NULL) THEN
          RETURN NULL;
        END IF;
        """
            .formatted(
                Sql.quoteText(layout.getViewSchema()),
                formatUncounted(TARGET),
                Sql.quoteText(layout.quoteViewName()));
  }

  /**
   * Returns the statement trigger's part. A rollback refuses every write through the view, also one
   * that changes no new column. Without a stamp or with a rename, no row shows a write's shape, so
   * the view's lock decides; a statement that names a partition never has it.
   */
  String formatStatementCount() {
    List<String> operations = new ArrayList<>();
    if (layout.findStamp().isEmpty()) {
      operations.add("'INSERT'");
    }
    if (ChangedNames.create(layout).hasRename()) {
      operations.add("'UPDATE'");
    }
    String lockCheck =
        """
        ELSIF TG_OP IN (%1$s) AND %2$s THEN
          IF NOT has_schema_privilege(to_regnamespace(%3$s), 'USAGE') THEN
            %5$s
          ELSIF TG_NARGS > 0 OR NOT twoshape.has_write_lock(%4$s) THEN
            %5$s
          END IF;
        """
            .formatted(
                String.join(", ", operations),
                formatUncounted(SOURCE),
                Sql.quoteText(Sql.quoteName(layout.getViewSchema())),
                Sql.quoteText(layout.quoteViewName()),
                formatCount(false));
    return """
        IF TG_NARGS = 0 AND TG_OP <> 'TRUNCATE' AND %s THEN
          IF %s THEN PERFORM FROM %s; END IF;
        %s END IF;
        """
        .formatted(
            TriggerFunction.formatTargetSession(layout),
            formatUncounted(TARGET),
            TARGET,
            operations.isEmpty() ? "" : lockCheck);
  }

  private String formatTrigger(
      String name, String events, List<String> conditions, String statements) {
    return new TableTriggers(layout)
        .formatSmallTrigger(TableTriggers.FIRST_PREFIX, name, events, conditions, statements);
  }

  private String formatCount(boolean isTarget) {
    return "PERFORM " + formatCountCall(layout, isTarget) + ";";
  }

  static String formatUncounted(String counter) {
    return "pg_stat_get_xact_numscans('" + counter + "'::regclass) = 0";
  }
}
