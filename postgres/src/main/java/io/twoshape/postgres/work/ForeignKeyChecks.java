package io.twoshape.postgres.work;

import io.twoshape.postgres.catalog.CatalogColumn;
import io.twoshape.postgres.shape.ShapeLayout;
import io.twoshape.postgres.sql.SqlSession;

/** Checks the foreign keys on translated columns, which the replica role of a conversion skips. */
final class ForeignKeyChecks {
  private static final String CHECKS =
      """
      SELECT format(', CASE WHEN %s AND NOT EXISTS (SELECT FROM %s%s AS parent WHERE (%s) = (%s) FOR KEY SHARE) THEN twoshape.refuse_foreign_key() END',
                    format(CASE confmatchtype WHEN 'f' THEN 'num_nonnulls(%s) > 0' ELSE 'num_nulls(%s) = 0' END, own_names)
                      || CASE WHEN conrelid <> table_id THEN format(' AND %s::regclass IN (SELECT pg_partition_ancestors(t.tableoid))', conrelid) ELSE '' END,
                    CASE relkind WHEN 'r' THEN 'ONLY ' END, confrelid::regclass, parent_names, own_names)
      FROM to_regclass(?) AS table_id, twoshape.list_partition_tree(table_id) AS relation JOIN pg_constraint ON conrelid = relation JOIN pg_class ON pg_class.oid = confrelid,
        LATERAL (SELECT string_agg(format('t.%I', own.attname), ', '), string_agg(format('parent.%I', parent.attname), ', '), bool_or(own.attname = ANY (?::name[]))
                 FROM unnest(conkey, confkey) AS pair (own_number, parent_number)
                   JOIN pg_attribute AS own ON own.attrelid = conrelid AND own.attnum = own_number
                   JOIN pg_attribute AS parent ON parent.attrelid = confrelid AND parent.attnum = parent_number) AS key (own_names, parent_names, has_target)
      WHERE contype = 'f' AND conparentid = 0 AND has_target
      """;

  private ForeignKeyChecks() {}

  /** Returns further items of a RETURNING list, which fail if row t violates a key. */
  static String formatChecks(SqlSession session, ShapeLayout layout) {
    return String.join(
        "",
        session.queryTexts(
            CHECKS,
            layout.stored().quoteName(),
            layout.listTranslations().stream()
                .flatMap(translation -> translation.targets().stream())
                .map(CatalogColumn::name)
                .toList()));
  }
}
