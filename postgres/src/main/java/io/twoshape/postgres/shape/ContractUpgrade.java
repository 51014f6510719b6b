package io.twoshape.postgres.shape;

import com.google.common.base.Ascii;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.schema.Table;
import io.twoshape.core.schema.UnparsedConstraint;
import io.twoshape.postgres.catalog.CatalogColumn;
import io.twoshape.postgres.sql.SqlSession;
import java.util.List;
import java.util.stream.Stream;

/** Generates the triggers of {@link ContractScript} for a table that release 0.2.0 contracted. */
public final class ContractUpgrade {
  /**
   * The constraint of a split follows a moved table and renamed columns. Its first column is the
   * unparsed one. A renamed table is the only one with that constraint, and has no other plan's
   * name.
   */
  private static final String UNPROTECTED_SPLITS =
      """
      SELECT conrelid::regclass, ARRAY(
        SELECT attname::text FROM unnest(conkey[2:] || conkey[1]) WITH ORDINALITY AS key (attnum, index) JOIN pg_attribute USING (attnum) WHERE attrelid = conrelid ORDER BY index)
      FROM pg_constraint AS split JOIN pg_class ON pg_class.oid = conrelid
      WHERE (relname = ? OR relname <> ALL (?::name[]) AND NOT EXISTS (SELECT FROM pg_constraint WHERE conname = split.conname AND coninhcount = 0 AND oid <> split.oid))
        AND conname = ? AND cardinality(conkey) = ?
        AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = conrelid AND starts_with(tgname, 'twoshape_required_'))
        AND NOT EXISTS (SELECT FROM pg_class WHERE oid IN (SELECT twoshape.list_partition_tree(conrelid)) AND NOT pg_has_role(relowner, 'USAGE'))
      """;

  private record Split(String table, List<String> columnNames) {}

  private ContractUpgrade() {}

  /** Returns whether the table's last migration has split a column and been contracted. */
  public static boolean hasContractedSplit(Table table) {
    return !table.hasTwoReadableShapes() && !table.getDefaultReadShape().constraints().isEmpty();
  }

  /** Returns an empty script if {@code table} has its triggers, or no longer has the split. */
  public static String planTriggers(SqlSession session, Epoch epoch, Table table) {
    Table contracted = table.finishMigration();
    StringBuilder script = new StringBuilder();
    int triggerCount = 0;
    for (UnparsedConstraint constraint : contracted.shape().constraints()) {
      List<String> names =
          Stream.concat(constraint.fieldIds().stream(), Stream.of(constraint.unparsedId()))
              .map(id -> contracted.shape().listColumnNames(List.of(id)).getFirst())
              .toList();
      for (Split split :
          session.queryRows(
              UNPROTECTED_SPLITS,
              row -> new Split(row.getString(1), SqlSession.readTexts(row, 2)),
              ShapeLayout.getUnqualifiedName(table),
              epoch.tables().stream().map(ShapeLayout::getUnqualifiedName).toList(),
              Ascii.truncate(
                  ShapeLayout.COLUMN_PREFIX + constraint.unparsedId() + "_" + names.getLast(),
                  ShapeLayout.NAME_LENGTH_MAX,
                  ""),
              names.size())) {
        for (TargetCheck check :
            TargetCheck.listRequiredFieldChecks(
                split.columnNames().stream()
                    .map(name -> new CatalogColumn(name, "text", true, "NULL"))
                    .toList(),
                names,
                constraint.requiredIds().stream().map(constraint.fieldIds()::indexOf).toList())) {
          script
              .append(TableLock.formatLock(split.table(), split.table()))
              .append(
                  check.formatTrigger(split.table(), contracted.shapeAttempt(), triggerCount++));
        }
      }
    }
    return script.toString();
  }
}
