package io.twoshape.postgres.shape;

import io.twoshape.core.schema.Table;
import io.twoshape.postgres.catalog.CatalogColumn;
import io.twoshape.postgres.sql.Sql;
import java.util.List;
import java.util.stream.Collectors;

/** Generates the DDL that attaches functions to a migrating table's writes. */
record TableTriggers(ShapeLayout layout) {
  /** The name sorts last, so the trigger sees what the application's triggers have changed. */
  static final String LAST_PREFIX = "~twoshape_";

  /** The name sorts first, so the trigger sees only what the statement has changed. */
  static final String FIRST_PREFIX = "!twoshape_";

  /** The driver's own writes are no use of a shape. */
  static final String APPLICATION_CONDITION =
      "NOT starts_with(current_setting('application_name'), 'twoshape ')";

  String formatRowTrigger(String name, String events, String condition, String function) {
    return formatRowTrigger(name, events, condition, function, List.of());
  }

  /** The trigger skips the standby's apply worker, whose rows already have both shapes. */
  String formatRowTrigger(
      String name, String events, String condition, String function, List<String> arguments) {
    return """
        CREATE OR REPLACE TRIGGER "%1$s" BEFORE %2$s ON %3$s FOR EACH ROW
        WHEN (%4$s AND (current_query() IS NOT NULL OR current_setting('session_replication_role') <> 'replica'))
        EXECUTE FUNCTION %5$s(%6$s);
        ALTER TABLE %3$s ENABLE ALWAYS TRIGGER "%1$s";
        """
        .formatted(
            name,
            events,
            layout.stored().quoteName(),
            condition,
            function,
            Sql.formatList(arguments, Sql::quoteText));
  }

  /**
   * The condition is always true. It keeps ALTER COLUMN TYPE from changing the sources without the
   * targets.
   */
  String formatTranslationTrigger() {
    String sources =
        layout.listTranslations().stream()
            .map(translation -> ", " + CatalogColumn.formatReferences("NEW", translation.sources()))
            .collect(Collectors.joining());
    return formatRowTrigger(
        LAST_PREFIX + "translate",
        "INSERT OR UPDATE",
        "num_nonnulls(true" + sources + ") > 0",
        ShapeLayout.formatFunctionSchema(layout.table()) + ".translate_row");
  }

  String formatCounter() {
    return formatCounterFunctions(false)
        + ReadHook.formatStatistics(layout)
        + formatCountTrigger(layout.stored().quoteName(), "")
        + new WriteCounters(layout).formatTriggers();
  }

  String formatCounterFunctions(boolean fenced) {
    WriteCounters counters = new WriteCounters(layout);
    return layout.table().isRolledBack()
        ? formatCounterFunctions(layout.table(), layout.getViewSchema(), fenced, "", "")
        : formatCounterFunctions(
            layout.table(),
            layout.getViewSchema(),
            fenced,
            counters.formatRowCount(),
            new TableReplacement(layout).formatWriteCheck() + counters.formatStatementCount());
  }

  /** Until a dropped view is created again, the new version's search_path leads to the table. */
  private static String formatCounterFunctions(
      Table table,
      String viewSchema,
      boolean fenced,
      String rowStatements,
      String writeStatements) {
    String viewName =
        Sql.quoteName(viewSchema) + "." + Sql.quoteName(ShapeLayout.getUnqualifiedName(table));
    String viewCheck =
        """
        IF twoshape.is_in_search_path(%s) AND to_regclass(%s) IS NULL THEN
          RAISE 'the view of the new shape was dropped; retry' USING ERRCODE = 'object_not_in_prerequisite_state';
        END IF;
        """
            .formatted(Sql.quoteText(viewSchema), Sql.quoteText(viewName));
    String body =
        "BEGIN "
            + viewCheck
            + (fenced ? ViewFence.formatWriteCheck(viewName) : "")
            + writeStatements
            + " RETURN NULL; END";
    return ReadHook.formatFunction(table, viewCheck)
        + WriteCounters.formatRowFunction(table, rowStatements)
        + "CREATE OR REPLACE FUNCTION %s.count_write() RETURNS trigger LANGUAGE plpgsql AS %s;\n"
            .formatted(ShapeLayout.formatFunctionSchema(table), Sql.quoteText(body));
  }

  String formatPartitionCounter(String partition) {
    return formatCountTrigger(partition, "'partition'");
  }

  static String formatPartitionMark(String partition) {
    return "COMMENT ON TRIGGER \"~twoshape_translate\" ON "
        + partition
        + " IS 'Its rows are converted or queued';\n";
  }

  /** All tables share the counters, so only the migrating one may use them. */
  static String formatStoppedCounter(Table table, Installation installed) {
    return formatCounterFunctions(table, installed.viewSchema(), installed.isFenced(), "", "");
  }

  private String formatCountTrigger(String relation, String argument) {
    return """
        CREATE OR REPLACE TRIGGER twoshape_count BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON %s FOR EACH STATEMENT
        WHEN (%s) EXECUTE FUNCTION %s.count_write(%s);
        """
        .formatted(
            relation,
            APPLICATION_CONDITION,
            ShapeLayout.formatFunctionSchema(layout.table()),
            argument);
  }
}
