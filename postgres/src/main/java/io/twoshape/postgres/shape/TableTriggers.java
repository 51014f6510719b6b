package io.twoshape.postgres.shape;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import io.twoshape.core.schema.Table;
import io.twoshape.postgres.catalog.CatalogColumn;
import io.twoshape.postgres.sql.Sql;
import java.util.ArrayList;
import java.util.List;

/**
 * Generates the DDL that attaches functions to a migrating table's writes.
 *
 * @param schema gets the functions of {@link #formatSmallTrigger} and {@link #bindValue}
 */
record TableTriggers(ShapeLayout layout, String schema) {
  /** The name sorts last, so the trigger sees what the application's triggers have changed. */
  static final String LAST_PREFIX = "~twoshape_";

  /** The name sorts first, so the trigger sees only what the statement has changed. */
  static final String FIRST_PREFIX = "!twoshape_";

  /** The driver's own writes are no use of a shape. */
  static final String APPLICATION_CONDITION =
      "(NOT starts_with(current_setting('application_name'), 'twoshape '))";

  TableTriggers(ShapeLayout layout) {
    this(layout, ShapeLayout.formatFunctionSchema(layout.table()));
  }

  /**
   * PostgreSQL parses {@code condition} for each statement, which costs more than a function's
   * call. But it follows renamed columns, and needs no generated function. The trigger skips the
   * standby's apply worker, whose rows already have both shapes.
   */
  String formatRowTrigger(String name, String events, String condition, String function) {
    return formatDefinition(
        name,
        events,
        "WHEN (%s AND (current_query() IS NOT NULL OR current_setting('session_replication_role') <> 'replica'))"
            .formatted(condition),
        function + "()");
  }

  /**
   * Creates a trigger whose own function runs {@code statements}. Each transaction prepares only
   * the {@code conditions} that it reaches, so the one that is most often false comes first.
   */
  String formatSmallTrigger(
      String prefix, String name, String events, List<String> conditions, String statements) {
    String function = schema + ".mark_" + name + "()";
    String body = "IF NOT twoshape.is_apply_worker() THEN " + statements + " END IF;";
    for (String condition : Lists.reverse(conditions)) {
      body = "IF " + condition + " THEN " + body + " END IF;";
    }
    return "CREATE FUNCTION %s RETURNS trigger LANGUAGE plpgsql AS %s;\n"
            .formatted(function, Sql.quoteText("BEGIN " + body + " RETURN NEW; END"))
        + formatDefinition(prefix + name, events, "", function);
  }

  String formatDefinition(String name, String events, String clause, String call) {
    return """
        CREATE OR REPLACE TRIGGER "%1$s" BEFORE %2$s ON %3$s FOR EACH ROW %4$s EXECUTE FUNCTION %5$s;
        ALTER TABLE %3$s ENABLE ALWAYS TRIGGER "%1$s";
        """
        .formatted(name, events, layout.stored().quoteName(), clause, call);
  }

  /**
   * Returns a call that computes {@code value} for {@code column}, and adds its function to {@code
   * script}. In a trigger's own text, the client's settings would decide what a literal means.
   */
  String bindValue(StringBuilder script, CatalogColumn column, String value) {
    String call =
        "%s.get_value_%s()"
            .formatted(schema, Hashing.murmur3_32_fixed().hashUnencodedChars(column.name()));
    script.append(
        "SELECT twoshape.run_script(format('CREATE FUNCTION %s RETURNS %%1$s RETURN CAST(%%2$s AS %%1$s)', twoshape.format_base_type(%s::regtype), %s));\n"
            .formatted(call, Sql.quoteText(column.type()), Sql.quoteText(value)));
    return call;
  }

  static String formatUpdateEvent(List<CatalogColumn> columns) {
    return "UPDATE OF " + Sql.formatList(columns, CatalogColumn::quoteName);
  }

  /**
   * Returns whether an update of other columns needs the row trigger only for the sake of the
   * application's triggers. Otherwise it may have to convert its row: in expand, or in an attached
   * partition.
   */
  boolean canSkipOtherUpdates() {
    return layout.findStamp().isPresent()
        && !layout.stored().partitioned()
        && layout.table().getWritableShapes().contains(layout.migration().target());
  }

  /** A trigger of the application can change a column that the statement does not assign. */
  String formatTranslationTrigger() {
    String name = LAST_PREFIX + "translate";
    String call = ShapeLayout.formatFunctionSchema(layout.table()) + ".translate_row()";
    if (!canSkipOtherUpdates()) {
      return formatDefinition(
          name, layout.findStamp().isEmpty() ? "INSERT" : "INSERT OR UPDATE", "", call);
    }
    List<CatalogColumn> tracked = new ArrayList<>(new RowStamp(layout).listColumns());
    tracked.addAll(layout.listBookkeepingColumns());
    return "SELECT twoshape.run_script(CASE WHEN twoshape.has_update_trigger(%s) THEN %s ELSE %s END);\n"
        .formatted(
            layout.stored().formatId(),
            Sql.quoteText(formatDefinition(name, "INSERT OR UPDATE", "", call)),
            Sql.quoteText(
                formatDefinition(name, "INSERT OR " + formatUpdateEvent(tracked), "", call)));
  }

  /**
   * The key has a trigger of its own, because dropping a column drops each trigger that lists it. A
   * new stamp shows that the row has just been translated.
   */
  String formatKeyTrigger() {
    List<CatalogColumn> key = layout.stored().key();
    return !canSkipOtherUpdates() || key.isEmpty()
        ? ""
        : formatDefinition(
            LAST_PREFIX + "translate_key",
            formatUpdateEvent(key),
            "WHEN (%1$s AND NEW.%2$s IS NOT DISTINCT FROM OLD.%2$s)"
                .formatted(
                    TranslationFunctions.formatDifference(key, "NEW", "OLD"),
                    RowStamp.COLUMN.quoteName()),
            ShapeLayout.formatFunctionSchema(layout.table()) + ".translate_row()");
  }

  String formatCounter() {
    return formatCounterFunctions(false)
        + ReadHook.formatStatistics(layout)
        + formatCountTrigger(layout.stored().quoteName(), "")
        + new WriteCounters(layout).formatTriggers();
  }

  String formatCounterFunctions(boolean fenced) {
    boolean counts = !layout.table().isRolledBack();
    WriteCounters counters = new WriteCounters(layout);
    return WriteCounters.formatFunction(layout.table(), counts)
        + (layout.usesView()
            ? formatViewFunctions(
                layout.table(),
                layout.getViewSchema(),
                fenced ? "" : counters.formatShortcut(),
                fenced,
                counts
                    ? new TableReplacement(layout).formatWriteCheck()
                        + counters.formatStatementCount()
                    : "")
            : new StatementCounter(layout).formatFunction());
  }

  private static String formatViewFunctions(
      Table table, String viewSchema, String shortcut, boolean fenced, String writeStatements) {
    String viewName =
        Sql.quoteName(viewSchema) + "." + Sql.quoteName(ShapeLayout.getUnqualifiedName(table));
    String viewCheck = ReadHook.formatViewCheck(viewSchema, viewName);
    String body =
        "BEGIN "
            + shortcut
            + "IF NOT %s THEN RETURN NULL; END IF;\n".formatted(APPLICATION_CONDITION)
            + viewCheck
            + (fenced ? ViewFence.formatWriteCheck(viewName) : "")
            + writeStatements
            + " RETURN NULL; END";
    return ReadHook.formatFunction(ShapeLayout.formatFunctionSchema(table), viewCheck)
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
    return WriteCounters.formatFunction(table, false)
        + (installed.usesView(table)
            ? formatViewFunctions(table, installed.viewSchema(), "", installed.isFenced(), "")
            : "");
  }

  private String formatCountTrigger(String relation, String argument) {
    return !layout.usesView() && !new StatementCounter(layout).isNeeded()
        ? ""
        : """
        CREATE OR REPLACE TRIGGER twoshape_count BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON %s
        FOR EACH STATEMENT EXECUTE FUNCTION %s.count_write(%s);
        """
            .formatted(relation, ShapeLayout.formatFunctionSchema(layout.table()), argument);
  }
}
