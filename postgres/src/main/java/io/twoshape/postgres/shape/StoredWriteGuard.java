package io.twoshape.postgres.shape;

import io.twoshape.postgres.catalog.CatalogColumn;
import io.twoshape.postgres.sql.Sql;
import java.util.List;

/**
 * Refuses an update of the table that changes a target-shape column and assigns no column that the
 * view hides. It may be the save of an outdated value, by a client that does not know the stamp.
 *
 * <p>An update of the view gives the triggers the same row. It differs only in the view's check
 * option, which PostgreSQL evaluates right after the conditions of a row's AFTER triggers, and
 * before their functions. So a condition sets a flag, the check option clears it, and the function
 * fails if it is still set.
 */
record StoredWriteGuard(ShapeLayout layout) {
  private static final String FLAG = "'twoshape.has_unconfirmed_write'";
  private static final String IS_FLAG_SET =
      "current_setting(%s, true) IS NOT DISTINCT FROM 'on'".formatted(FLAG);
  private static final String IS_ANNOUNCED = "twoshape.take_key_change()";

  /** Ends the writable view's query. A read evaluates this condition once, and not for each row. */
  static final String VIEW_CLAUSES =
      " WHERE NOT %s OR twoshape.confirm_view_write() WITH LOCAL CHECK OPTION"
          .formatted(IS_FLAG_SET);

  /** The triggers' conditions are evaluated in the order of their names. */
  String formatCreation(List<CatalogColumn> targets, List<CatalogColumn> hidden) {
    if (targets.isEmpty()) {
      return "";
    }
    String function = ShapeLayout.formatFunctionSchema(layout.table()) + ".check_stored_write";
    String body =
        "BEGIN IF %s THEN PERFORM twoshape.refuse_stored_write(TG_RELID, ARRAY[%s]); END IF; RETURN NULL; END"
            .formatted(IS_FLAG_SET, Sql.formatList(targets, StoredWriteGuard::formatNameIfChanged));
    return "CREATE FUNCTION %s() RETURNS trigger LANGUAGE plpgsql AS %s;\n"
            .formatted(function, Sql.quoteText(body))
        + formatTrigger(
            "stored_write",
            TableTriggers.formatUpdateEvent(targets),
            formatFlagging(
                formatChangeCondition(targets) + " AND " + formatClientCondition(targets)),
            function)
        + formatTrigger(
            "stored_write_exemption",
            TableTriggers.formatUpdateEvent(hidden),
            "set_config(%s, 'off', true) IS NULL".formatted(FLAG),
            function)
        + (layout.stored().partitioned() ? formatKeyChangeTriggers(targets, function) : "");
  }

  /** The first trigger follows old_shape, which has restored the targets of an exempt update. */
  private String formatKeyChangeTriggers(List<CatalogColumn> targets, String checkFunction) {
    String function = ShapeLayout.formatFunctionSchema(layout.table()) + ".announce_key_change";
    String body =
        "BEGIN PERFORM set_config('twoshape.announced_key_change', twoshape.format_statement_id(pg_trigger_depth() - 1), true); RETURN NEW; END";
    return "CREATE FUNCTION %s() RETURNS trigger LANGUAGE plpgsql AS %s;\n"
            .formatted(function, Sql.quoteText(body))
        + new TableTriggers(layout)
            .formatRowTrigger(
                TableTriggers.FIRST_PREFIX + "stored_key",
                TableTriggers.formatUpdateEvent(targets),
                formatKeyChange()
                    + " AND "
                    + TranslationFunctions.formatDifference(targets, "NEW", "OLD"),
                function)
        + formatTrigger(
            "stored_move",
            "INSERT",
            formatFlagging(IS_ANNOUNCED + " AND " + formatClientCondition(targets)),
            checkFunction)
        // A later trigger can skip the row, so the end of the statement takes its announcement.
        + "CREATE OR REPLACE TRIGGER \"%sstored_move_end\" AFTER %s ON %s WHEN (%s IS NULL) EXECUTE FUNCTION %s();\n"
            .formatted(
                TableTriggers.FIRST_PREFIX,
                TableTriggers.formatUpdateEvent(targets),
                layout.stored().quoteName(),
                IS_ANNOUNCED,
                checkFunction);
  }

  private static String formatFlagging(String condition) {
    return "CASE WHEN %s THEN set_config(%s, 'on', true) = 'on' END".formatted(condition, FLAG);
  }

  /** PostgreSQL parses a condition for each statement, so the mode skips the apply worker. */
  private String formatTrigger(String name, String event, String condition, String function) {
    return """
        CREATE OR REPLACE TRIGGER "%s" AFTER %s ON %s FOR EACH ROW WHEN (%s) EXECUTE FUNCTION %s();
        """
        .formatted(
            TableTriggers.FIRST_PREFIX + name,
            event,
            layout.stored().quoteName(),
            condition,
            function);
  }

  /**
   * For a row that changes its partition, which needs a new key, PostgreSQL may evaluate the
   * condition after the check option. Its insert has then taken the announcement.
   */
  private String formatChangeCondition(List<CatalogColumn> targets) {
    String condition = TranslationFunctions.formatDifference(targets, "NEW", "OLD");
    return layout.stored().partitioned()
        ? "%s AND (NOT %s OR %s)".formatted(condition, formatKeyChange(), IS_ANNOUNCED)
        : condition;
  }

  private String formatKeyChange() {
    return TranslationFunctions.formatDifference(layout.stored().key(), "NEW", "OLD");
  }

  /**
   * A foreign key's action runs between the functions of two rows of the statement that causes it,
   * so the second row would take the action's flag for its own.
   */
  private static String formatClientCondition(List<CatalogColumn> targets) {
    return "(pg_trigger_depth() = 0 OR NOT twoshape.has_foreign_key_action(NEW.tableoid, ARRAY[%s]::name[]))"
        .formatted(Sql.formatList(targets, target -> Sql.quoteText(target.name())));
  }

  private static String formatNameIfChanged(CatalogColumn column) {
    return "CASE WHEN %s THEN %s::name END"
        .formatted(
            TranslationFunctions.formatDifference(List.of(column), "NEW", "OLD"),
            Sql.quoteText(column.name()));
  }
}
