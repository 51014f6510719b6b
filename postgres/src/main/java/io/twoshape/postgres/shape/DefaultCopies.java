package io.twoshape.postgres.shape;

import io.twoshape.postgres.sql.Sql;

/**
 * Generates the DDL of a view's copies of its table's defaults.
 *
 * @param tableId a literal of type regclass
 */
record DefaultCopies(String viewName, String tableId) {
  /** Tells a copy from a default that the owner has given the view. */
  private static final String COPY_MARK = "twoshape.evaluate_default(";

  /** An outdated copy would keep the owner from dropping its sequence or function. */
  String formatRemoval() {
    return """
        SELECT twoshape.run_script(format('ALTER VIEW %%s ALTER %%I DROP DEFAULT', attrelid::regclass, attname))
        FROM pg_attrdef JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum
        WHERE adrelid = %1$s::regclass AND CASE WHEN adrelid = %1$s::regclass
          THEN strpos(pg_get_expr(adbin, adrelid), '%2$s') > 0 OR pg_get_expr(adbin, adrelid) ^@ 'COALESCE(NULL::' END;
        """
        .formatted(Sql.quoteText(viewName), COPY_MARK);
  }

  /** Copies the default that the column has when the script runs. */
  String formatExactCopy(String storedName, String viewColumnName) {
    return formatCopy(
        storedName, viewColumnName, "twoshape.get_default(stored.attrelid, stored.attname)");
  }

  /** For a column without a default, makes the view use one that it gets later. */
  String formatLaterDefault(String storedName, String viewColumnName) {
    return "SELECT twoshape.follow_later_default(%s, %s, %s, %s);\n"
        .formatted(
            Sql.quoteText(viewName),
            Sql.quoteText(viewColumnName),
            tableId,
            Sql.quoteText(storedName));
  }

  /** {@code defaultQuery} is an expression for the text of the default. */
  String formatCopy(String storedName, String viewColumnName, String defaultQuery) {
    return """
        SELECT twoshape.run_script(format(
          'ALTER VIEW %%s ALTER %%I SET DEFAULT CASE WHEN twoshape.get_default(%%L, %%L) = %%L THEN (%%5$s)::%%6$s ELSE %6$s%%3$L, %%7$s, NULL::%%6$s) END',
          shown.attrelid::regclass, shown.attname, %3$s, stored.attname, %5$s::text, twoshape.format_base_type(stored.atttypid),
          (SELECT count(*) FROM pg_attribute WHERE attrelid = stored.attrelid AND attnum BETWEEN 1 AND stored.attnum - 1 AND NOT attisdropped)))
        FROM pg_attribute AS stored, pg_attribute AS shown
        WHERE shown.attrelid = %1$s::regclass AND shown.attname = %2$s AND stored.attrelid = %3$s AND stored.attname = %4$s
          AND stored.atthasdef AND stored.attgenerated = '' AND NOT shown.atthasdef;
        """
        .formatted(
            Sql.quoteText(viewName),
            Sql.quoteText(viewColumnName),
            tableId,
            Sql.quoteText(storedName),
            defaultQuery,
            COPY_MARK);
  }
}
