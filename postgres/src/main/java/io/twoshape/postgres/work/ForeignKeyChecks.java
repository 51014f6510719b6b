package io.twoshape.postgres.work;

import io.twoshape.postgres.catalog.CatalogColumn;
import io.twoshape.postgres.shape.ShapeLayout;
import io.twoshape.postgres.sql.SqlSession;

/** Checks the foreign keys on translated columns, which the replica role of a conversion skips. */
final class ForeignKeyChecks {
  /**
   * The statement's snapshot has the row before the update, and an unchanged value needs no check.
   * Waiting for a parent while the batch is locked would deadlock with the application.
   */
  private static final String CHECKS =
      """
      SELECT format(', CASE WHEN NOT (%s) OR EXISTS (SELECT FROM %s AS stored WHERE %s AND record_image_eq(ROW(%s), ROW(%s))) THEN NULL
                       WHEN NOT EXISTS (SELECT FROM %s%s AS parent WHERE %s %s) THEN twoshape.refuse_foreign_key() END',
                    format(CASE confmatchtype WHEN 'f' THEN 'num_nonnulls(%s) > 0' ELSE 'num_nulls(%s) = 0' END, own_names)
                      || CASE WHEN conrelid <> table_id THEN format(' AND %s::regclass IN (SELECT pg_partition_ancestors(t.tableoid))', conrelid) ELSE '' END,
                    table_id, ?::text, stored_names, own_names, CASE relkind WHEN 'r' THEN 'ONLY ' END, confrelid::regclass, parent_condition,
                    CASE WHEN has_any_column_privilege(confrelid, 'UPDATE') THEN 'FOR KEY SHARE NOWAIT' END)
      FROM to_regclass(?) AS table_id, twoshape.list_partition_tree(table_id) AS relation JOIN pg_constraint ON conrelid = relation JOIN pg_class ON pg_class.oid = confrelid,
        LATERAL (SELECT string_agg(format('t.%I', own.attname), ', '), string_agg(format('stored.%I', own.attname), ', '),
                   string_agg(format('parent.%I OPERATOR(%s.%s) t.%I%s', parent.attname, oprnamespace::regnamespace, oprname, own.attname, ' COLLATE ' || nullif(parent.attcollation, 0)::regcollation), ' AND '),
                   bool_or(own.attname = ANY (?::name[])), bool_and(has_column_privilege(confrelid, parent_number, 'SELECT'))
                 FROM unnest(conkey, confkey, conpfeqop) AS pair (own_number, parent_number, operator_id) JOIN pg_operator ON pg_operator.oid = operator_id
                   JOIN pg_attribute AS own ON own.attrelid = conrelid AND own.attnum = own_number
                   JOIN pg_attribute AS parent ON parent.attrelid = confrelid AND parent.attnum = parent_number) AS key (own_names, stored_names, parent_condition, has_target, is_readable)
      WHERE contype = 'f' AND conparentid = 0 AND has_target AND is_readable AND has_schema_privilege(relnamespace, 'USAGE') AND NOT row_security_active(confrelid)
      """;

  private ForeignKeyChecks() {}

  /** Returns further items of a RETURNING list, which fail if row t violates a key. */
  static String formatChecks(SqlSession session, ShapeLayout layout) {
    return String.join(
        "",
        session.queryTexts(
            CHECKS,
            "(%s) = (%s)"
                .formatted(
                    CatalogColumn.formatReferences("stored", layout.stored().key()),
                    CatalogColumn.formatReferences("t", layout.stored().key())),
            layout.stored().quoteName(),
            layout.listTranslations().stream()
                .flatMap(translation -> translation.targets().stream())
                .map(CatalogColumn::name)
                .toList()));
  }
}
