package io.twoshape.postgres.shape;

import io.twoshape.postgres.catalog.CatalogColumn;
import io.twoshape.postgres.sql.Sql;
import java.util.List;

/**
 * Finds an update that assigns one column and omits another. A trigger on the first appends a mark
 * to the {@link RowStamp}, a trigger on the second removes it, and the row trigger refuses an
 * update that still has it.
 *
 * @param schema gets the removing function
 */
record StampMarks(ShapeLayout layout, String schema) {
  /** Ends the name of each removing trigger. Its mode makes the standby's apply worker skip it. */
  static final String REMOVAL_SUFFIX = "_unmark";

  private static final String STAMP = "NEW." + RowStamp.COLUMN.quoteName();

  StampMarks(ShapeLayout layout) {
    this(layout, ShapeLayout.formatFunctionSchema(layout.table()));
  }

  String formatFunction() {
    return "CREATE FUNCTION %s() RETURNS trigger LANGUAGE plpgsql AS %s;\n"
        .formatted(
            formatFunctionName(),
            Sql.quoteText(
                "BEGIN IF strpos(%1$s, TG_ARGV[0]) > 0 THEN %1$s := replace(%1$s, TG_ARGV[0], ''); END IF; RETURN NEW; END"
                    .formatted(STAMP)));
  }

  /** Returns a statement that appends {@code marks}, if the removing triggers fire too. */
  static String formatMarking(String marks) {
    return "IF current_setting('session_replication_role') <> 'replica' THEN %1$s := concat(%1$s, %2$s); END IF;"
        .formatted(STAMP, marks);
  }

  /** {@code name} must extend that of the marking trigger, which then fires first. */
  String formatRemovalTrigger(String name, List<CatalogColumn> assigned, String mark) {
    return "CREATE OR REPLACE TRIGGER \"%s\" BEFORE %s ON %s FOR EACH ROW EXECUTE FUNCTION %s(%s);\n"
        .formatted(
            TableTriggers.FIRST_PREFIX + name + REMOVAL_SUFFIX,
            TableTriggers.formatUpdateEvent(assigned),
            layout.stored().quoteName(),
            formatFunctionName(),
            mark);
  }

  /** An update has stored its marks if only the row trigger was disabled. */
  static String formatTest(String mark) {
    return "(strpos(%1$s, %2$s) > 0 AND %1$s IS DISTINCT FROM OLD.%3$s)"
        .formatted(STAMP, mark, RowStamp.COLUMN.quoteName());
  }

  private String formatFunctionName() {
    return schema + ".remove_mark";
  }
}
