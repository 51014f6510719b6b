package io.twoshape.postgres.work;

import io.twoshape.postgres.catalog.CatalogColumn;
import io.twoshape.postgres.shape.ShapeLayout;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks the constraints on translated columns that PostgreSQL enforces by triggers, which the
 * replica role of a conversion skips: foreign keys, and deferrable unique or exclusion constraints.
 * It also checks that no generated column changes.
 */
public final class ForeignKeyChecks {
  /**
   * The statement's snapshot has the row before the update, and an unchanged value needs no check.
   * Waiting for a parent while the batch is locked would deadlock with the application.
   */
  private static final String CHECKS =
      """
      SELECT pg_constraint.oid, has_target,
        is_readable AND has_any_column_privilege(confrelid, 'UPDATE') AND has_schema_privilege(relnamespace, 'USAGE') AND NOT row_security_active(confrelid),
        format(', CASE WHEN NOT (%s) OR EXISTS (SELECT FROM %s AS stored WHERE %s AND record_image_eq(ROW(%s), ROW(%s))) THEN NULL
                       WHEN NOT EXISTS (SELECT FROM %s%s AS parent WHERE %s FOR KEY SHARE NOWAIT) THEN twoshape.refuse_foreign_key() END',
                    format(CASE confmatchtype WHEN 'f' THEN 'num_nonnulls(%s) > 0' ELSE 'num_nulls(%s) = 0' END, own_names)
                      || CASE WHEN conrelid <> table_id THEN format(' AND %s::regclass IN (SELECT pg_partition_ancestors(t.tableoid))', conrelid) ELSE '' END,
                    table_id, ?::text, stored_names, own_names, CASE relkind WHEN 'r' THEN 'ONLY ' END, confrelid::regclass, parent_condition),
        (SELECT format('conversion cannot check foreign key %I without firing trigger %I; run GRANT SELECT, UPDATE ON %s TO %I, which must also have USAGE on its schema and bypass its row policies, or drop the key until contract',
                       conname, tgname, confrelid::regclass, current_user)
         FROM twoshape.list_partition_tree(table_id) AS member JOIN pg_trigger ON tgrelid = member WHERE NOT tgisinternal AND tgenabled = 'O' AND tgname !~ 'twoshape_' LIMIT 1)
      FROM to_regclass(?) AS table_id, twoshape.list_partition_tree(table_id) AS relation JOIN pg_constraint ON conrelid = relation JOIN pg_class ON pg_class.oid = confrelid,
        LATERAL (SELECT string_agg(format('t.%I', own.attname), ', '), string_agg(format('stored.%I', own.attname), ', '),
                   string_agg(format('parent.%I OPERATOR(%s.%s) t.%I%s', parent.attname, oprnamespace::regnamespace, oprname, own.attname, ' COLLATE ' || nullif(parent.attcollation, 0)::regcollation), ' AND '),
                   bool_or(own.attname = ANY (?::name[])), bool_and(has_column_privilege(confrelid, parent_number, 'SELECT'))
                 FROM unnest(conkey, confkey, conpfeqop) AS pair (own_number, parent_number, operator_id) JOIN pg_operator ON pg_operator.oid = operator_id
                   JOIN pg_attribute AS own ON own.attrelid = conrelid AND own.attnum = own_number
                   JOIN pg_attribute AS parent ON parent.attrelid = confrelid AND parent.attnum = parent_number) AS key (own_names, stored_names, parent_condition, has_target, is_readable)
      WHERE contype = 'f' AND conparentid = 0
      """;

  /** A row's check would miss the other rows of its statement, so only PostgreSQL checks these. */
  private static final String DEFERRABLE_CONSTRAINTS =
      """
      SELECT pg_constraint.oid, EXISTS (
          SELECT FROM pg_attribute WHERE attrelid = conrelid AND attname = ANY (?::name[]) AND (attnum = ANY (conkey) OR EXISTS (
            SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = conindid AND refobjid = conrelid AND refobjsubid = attnum))),
        false, '',
        (SELECT format('conversion cannot check the deferrable constraint %I without firing trigger %I; drop the constraint until contract, or add it again as NOT DEFERRABLE', conname, tgname)
         FROM twoshape.list_partition_tree(table_id) AS member JOIN pg_trigger ON tgrelid = member WHERE NOT tgisinternal AND tgenabled = 'O' AND tgname !~ 'twoshape_' LIMIT 1)
      FROM to_regclass(?) AS table_id, twoshape.list_partition_tree(table_id) AS relation JOIN pg_constraint ON conrelid = relation
      WHERE contype IN ('p', 'u', 'x') AND condeferrable AND conparentid = 0
      """;

  /**
   * The replica role also skips the actions of a key that references the table, so a referenced
   * value must stay. The driver's own keys are built again after an amendment.
   */
  private static final String REFERENCES =
      """
      SELECT pg_constraint.oid, has_target, true,
        format(', CASE WHEN EXISTS (SELECT FROM %s AS stored WHERE %s AND num_nulls(%s) = 0 AND ROW(%3$s) IS DISTINCT FROM ROW(%s)
                                    AND EXISTS (SELECT FROM %s AS child WHERE %s)) THEN twoshape.refuse_foreign_key() END',
               table_id, ?::text, stored_names, own_names, conrelid::regclass, child_condition), NULL
      FROM to_regclass(?) AS table_id JOIN pg_constraint ON confrelid = table_id,
        LATERAL (SELECT string_agg(format('t.%I', own.attname), ', '), string_agg(format('stored.%I', own.attname), ', '),
                   string_agg(format('stored.%I OPERATOR(%s.%s) child.%I', own.attname, oprnamespace::regnamespace, oprname, child.attname), ' AND '),
                   bool_or(own.attname = ANY (?::name[]))
                 FROM unnest(confkey, conkey, conpfeqop) AS pair (own_number, child_number, operator_id) JOIN pg_operator ON pg_operator.oid = operator_id
                   JOIN pg_attribute AS own ON own.attrelid = confrelid AND own.attnum = own_number
                   JOIN pg_attribute AS child ON child.attrelid = conrelid AND child.attnum = child_number) AS key (own_names, stored_names, child_condition, has_target)
      WHERE contype = 'f' AND conparentid = 0 AND conname !~ '^twoshape_'
      """;

  /** An update computes these again, and a user's function may depend on the session's settings. */
  private static final String GENERATED_COLUMNS =
      """
      SELECT pg_attrdef.oid, true, true,
        format(', CASE WHEN EXISTS (SELECT FROM %s AS stored WHERE %s AND NOT record_image_eq(ROW(stored.%3$I), ROW(t.%3$I))) THEN twoshape.refuse_generated_value() END',
               adrelid::regclass, ?::text, attname), NULL
      FROM pg_attrdef JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum
      WHERE adrelid = to_regclass(?) AND attgenerated = 's'
        AND EXISTS (SELECT FROM pg_depend WHERE classid = pg_attrdef.tableoid AND objid = pg_attrdef.oid AND refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass))
        AND NOT EXISTS (SELECT FROM pg_attribute AS input WHERE input.attrelid = adrelid AND input.attname = ANY (?::name[]) AND adbin::text ~ (':varattno ' || input.attnum || ' '))
      """;

  /** PostgreSQL's own check runs as the parent's owner, but only outside the replica role. */
  private static final String SERVER_CHECK_SETTINGS =
      """
      SELECT set_config('session_replication_role', 'origin', true) WHERE current_setting('session_replication_role') = 'replica';
      SET LOCAL lock_timeout = '10ms';
      """;

  /**
   * @param hasAccess whether the driver's role can read and lock every row of the parent
   * @param triggerBlocker why PostgreSQL cannot check the key instead, or null
   */
  private record ForeignKey(
      String id,
      boolean hasTarget,
      boolean hasAccess,
      String check,
      @Nullable String triggerBlocker) {}

  private final ShapeLayout layout;
  private final List<ForeignKey> keys;

  public ForeignKeyChecks(SqlSession session, ShapeLayout layout) {
    this.layout = layout;
    String table = layout.stored().quoteName();
    String sameRow =
        "(%s) = (%s)"
            .formatted(
                CatalogColumn.formatReferences("stored", layout.stored().key()),
                CatalogColumn.formatReferences("t", layout.stored().key()));
    List<String> targets =
        layout.listTranslations().stream()
            .flatMap(translation -> translation.targets().stream())
            .map(CatalogColumn::name)
            .toList();
    keys =
        session.queryRows(
            String.join(
                "UNION ALL\n", CHECKS, REFERENCES, GENERATED_COLUMNS, DEFERRABLE_CONSTRAINTS),
            row ->
                new ForeignKey(
                    row.getString(1),
                    row.getBoolean(2),
                    row.getBoolean(3),
                    row.getString(4),
                    row.getString(5)),
            sameRow,
            table,
            targets,
            sameRow,
            table,
            targets,
            sameRow,
            table,
            targets,
            targets,
            table);
  }

  boolean isEmpty() {
    return keys.stream().noneMatch(ForeignKey::hasTarget);
  }

  /** Returns a message for each key that neither the driver nor PostgreSQL can check. */
  public List<String> listBlockers() {
    return streamTargetKeys(false).flatMap(key -> Stream.ofNullable(key.triggerBlocker())).toList();
  }

  /** Returns the statements that precede the update. Throws if a key cannot be checked. */
  String formatSettings() {
    List<String> blockers = listBlockers();
    if (!blockers.isEmpty()) {
      throw new DatabaseException(blockers.getFirst());
    }
    // A check locks a row inside the statement; see twoshape.lock_rows.
    return (streamTargetKeys(true).findAny().isPresent()
            ? "SET LOCAL enable_partition_pruning = off;"
            : "")
        + (streamTargetKeys(false).findAny().isPresent() ? SERVER_CHECK_SETTINGS : "");
  }

  /**
   * Returns further items of a RETURNING list, which fail if row t violates a key, or if the table
   * has got another key since the catalog was read.
   */
  String formatChecks() {
    return streamTargetKeys(true).map(ForeignKey::check).collect(Collectors.joining())
        + """
        , CASE WHEN EXISTS (SELECT FROM twoshape.list_partition_tree(%1$s) AS relation JOIN pg_constraint ON conrelid = relation
                            WHERE (contype = 'f' OR contype IN ('p', 'u', 'x') AND condeferrable) AND conparentid = 0 AND oid <> ALL ('{%2$s}'))
                 OR EXISTS (SELECT FROM pg_trigger JOIN pg_constraint ON pg_constraint.oid = tgconstraint WHERE tgrelid = %1$s AND confrelid = tgrelid
                            AND conparentid = 0 AND conname !~ '^twoshape_' AND pg_constraint.oid <> ALL ('{%2$s}')) THEN twoshape.refuse_outdated_key_checks() END
        """
            .formatted(layout.stored().formatId(), Sql.formatList(keys, ForeignKey::id));
  }

  private Stream<ForeignKey> streamTargetKeys(boolean hasAccess) {
    return keys.stream().filter(key -> key.hasTarget() && key.hasAccess() == hasAccess);
  }
}
