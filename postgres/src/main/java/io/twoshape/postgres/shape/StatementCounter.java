package io.twoshape.postgres.shape;

import io.twoshape.postgres.catalog.CatalogColumn;
import io.twoshape.postgres.sql.Sql;
import java.util.List;

/** With 'access: table', counts the writes whose rows do not show their shape. */
record StatementCounter(ShapeLayout layout) {
  /** Returns whether the table needs a statement trigger for this. */
  boolean isNeeded() {
    return layout.findNewTableName().isPresent() || !listSourcesWithDefault().isEmpty();
  }

  /**
   * A foreign key's action belongs to neither shape, and the dependents gate finds the function of
   * a trigger.
   */
  String formatFunction() {
    String body =
        "BEGIN IF pg_trigger_depth() = 1 AND %s THEN %s%s END IF; RETURN NULL; END"
            .formatted(TableTriggers.APPLICATION_CONDITION, formatNameCount(), formatInsertCount());
    return "CREATE OR REPLACE FUNCTION %s.count_write() RETURNS trigger LANGUAGE plpgsql AS %s;\n"
        .formatted(ShapeLayout.formatFunctionSchema(layout.table()), Sql.quoteText(body));
  }

  /**
   * A write under the new name locks that name's view. One that names a partition, or whose role
   * cannot use the table's schema, has used neither name.
   */
  private String formatNameCount() {
    return layout.findNewTableName().isEmpty()
        ? ""
        : """
        IF TG_NARGS = 0 AND (%s OR %s) AND has_schema_privilege(to_regnamespace(%s), 'USAGE') THEN
          PERFORM %s.count_use(twoshape.has_write_lock(%s));
        END IF;
        """
            .formatted(
                WriteCounters.formatUncounted(WriteCounters.SOURCE),
                WriteCounters.formatUncounted(WriteCounters.TARGET),
                Sql.quoteText(Sql.quoteName(layout.stored().schema())),
                ShapeLayout.formatFunctionSchema(layout.table()),
                Sql.quoteText(layout.quoteViewName()));
  }

  /** An insert that omits such a column can give the same row as one that names it. */
  private String formatInsertCount() {
    List<String> names = listSourcesWithDefault().stream().map(CatalogColumn::name).toList();
    return names.isEmpty()
        ? ""
        : """
        IF TG_OP = 'INSERT' AND %s AND twoshape.may_insert_column(TG_RELID, TG_TABLE_NAME, %s) THEN
          PERFORM %s;
        END IF;
        """
            .formatted(
                WriteCounters.formatUncounted(WriteCounters.SOURCE),
                WriteCounters.formatNamePattern(names),
                WriteCounters.formatCountCall(layout, false));
  }

  private List<CatalogColumn> listSourcesWithDefault() {
    return layout.listWrittenSources().stream().filter(CatalogColumn::hasDefault).toList();
  }
}
