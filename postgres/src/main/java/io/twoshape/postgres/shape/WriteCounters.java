package io.twoshape.postgres.shape;

import io.twoshape.core.schema.Table;
import io.twoshape.postgres.catalog.CatalogColumn;
import io.twoshape.postgres.sql.Sql;
import java.util.ArrayList;
import java.util.List;

/**
 * Generates the triggers that count each shape's writes, by scanning an empty table. A session
 * counts once until it reports its statistics, about every second, so most rows call no function.
 */
record WriteCounters(ShapeLayout layout) {
  private static final String SOURCE = "twoshape.source_writes";
  private static final String TARGET = "twoshape.target_writes";

  /** It sorts after the guard that undoes an old-shape statement's assignments of the targets. */
  private static final String TARGET_TRIGGER = TableTriggers.FIRST_PREFIX + "usage_target";

  String formatTriggers() {
    List<CatalogColumn> sources = layout.listReplacedColumns();
    List<CatalogColumn> targets = layout.listStoredTargets();
    StringBuilder script = new StringBuilder();
    if (!sources.isEmpty()) {
      script.append(
          formatTrigger(
              TableTriggers.FIRST_PREFIX + "usage_source",
              "UPDATE OF " + Sql.formatList(sources, CatalogColumn::quoteName),
              formatUncounted(SOURCE)));
    }
    if (!targets.isEmpty()) {
      script.append(
          formatTrigger(
              TARGET_TRIGGER,
              "UPDATE OF " + Sql.formatList(targets, CatalogColumn::quoteName),
              formatUncounted(TARGET)
                  + " AND "
                  + TranslationFunctions.formatDifference(targets, "NEW", "OLD")));
    }
    if (layout.findStamp().isPresent()) {
      // A row with another stamp is a copy, or moves between partitions.
      script.append(
          formatTrigger(
              TableTriggers.FIRST_PREFIX + "usage_insert",
              "INSERT",
              "CASE coalesce(NEW.%s, '') WHEN '' THEN %s WHEN %s THEN %s ELSE false END"
                  .formatted(
                      RowStamp.COLUMN.quoteName(),
                      formatUncounted(SOURCE),
                      RowStamp.VIEW_INSERT,
                      formatUncounted(TARGET))));
    }
    return script.toString();
  }

  /** Returns the statements of the row triggers' function. */
  String formatRowCount() {
    String viewInsert =
        layout
            .findStamp()
            .map(
                stamp ->
                    " OR TG_OP = 'INSERT' AND NEW.%s = %s"
                        .formatted(stamp.quoteName(), RowStamp.VIEW_INSERT))
            .orElse("");
    return "IF TG_NAME = %s%s THEN PERFORM FROM %s; ELSE PERFORM FROM %s; END IF;"
        .formatted(Sql.quoteText(TARGET_TRIGGER), viewInsert, TARGET, SOURCE);
  }

  static String formatRowFunction(Table table, String statements) {
    return "CREATE OR REPLACE FUNCTION %s() RETURNS trigger LANGUAGE plpgsql AS %s;\n"
        .formatted(
            formatRowFunctionName(table),
            Sql.quoteText("BEGIN " + statements + " RETURN NEW; END"));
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
            PERFORM FROM %5$s;
          ELSIF TG_NARGS > 0 OR NOT twoshape.has_write_lock(%4$s) THEN
            PERFORM FROM %5$s;
          END IF;
        """
            .formatted(
                String.join(", ", operations),
                formatUncounted(SOURCE),
                Sql.quoteText(Sql.quoteName(layout.getViewSchema())),
                Sql.quoteText(layout.quoteViewName()),
                SOURCE);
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

  private String formatTrigger(String name, String events, String condition) {
    return new TableTriggers(layout)
        .formatRowTrigger(
            name,
            events,
            condition + " AND " + TableTriggers.APPLICATION_CONDITION,
            formatRowFunctionName(layout.table()));
  }

  private static String formatRowFunctionName(Table table) {
    return ShapeLayout.formatFunctionSchema(table) + ".count_row";
  }

  private static String formatUncounted(String counter) {
    return "pg_stat_get_xact_numscans('" + counter + "'::regclass) = 0";
  }
}
