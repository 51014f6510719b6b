package io.twoshape.postgres.upgrade;

import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.schema.Table;
import io.twoshape.postgres.catalog.CatalogColumn;
import io.twoshape.postgres.shape.ShapeLayout;
import io.twoshape.postgres.shape.TableLock;
import io.twoshape.postgres.shape.TargetCheck;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import java.util.ArrayList;
import java.util.List;

/** Protects a table that release 0.2.0 contracted, until its cleanup. */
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
        AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = conrelid AND starts_with(tgname, 'twoshape_required_' || ? || '_'))
        AND NOT EXISTS (SELECT FROM pg_class WHERE oid IN (SELECT twoshape.list_partition_tree(conrelid)) AND NOT pg_has_role(relowner, 'USAGE'))
      """;

  /**
   * That release moved only the partitioned table, and retired no name. Its partitions stay where
   * they are, because maintenance jobs and a move's stream name them there.
   */
  private static final String UNPROTECTED_PARTITIONS =
      """
      SELECT relid, nspname FROM pg_class AS root JOIN pg_namespace ON pg_namespace.oid = relnamespace, pg_partition_tree(root.oid) JOIN pg_class AS partition ON partition.oid = relid
      WHERE nspname = ? AND root.relname = ? AND partition.relnamespace <> root.relnamespace AND pg_has_role(partition.relowner, 'USAGE')
        AND NOT EXISTS (SELECT FROM twoshape.list_retired_names(twoshape.format_removal_hint(root.oid)))
        AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = relid AND tgname = 'twoshape_retired')
      """;

  private record Split(String table, List<String> columnNames) {}

  private ContractUpgrade() {}

  public static boolean hasRetiredShape(Table table) {
    return !table.finishMigration().retiredShapes().isEmpty() && !table.cleanedUp();
  }

  /** Returns one script for each transaction that {@code table} needs. */
  public static List<String> planScripts(SqlSession session, Epoch epoch, Table table) {
    List<String> scripts =
        new ArrayList<>(List.of(planRequiredFieldTriggers(session, epoch, table)));
    Table contracted = table.finishMigration();
    scripts.addAll(
        session.queryRows(
            UNPROTECTED_PARTITIONS,
            row ->
                formatPartitionTrigger(
                    row.getString(1), row.getString(2), contracted.retiredShapes().getLast()),
            ShapeLayout.formatShapeSchema(table.name(), contracted.shape().name()),
            ShapeLayout.getUnqualifiedName(table)));
    scripts.removeIf(String::isEmpty);
    return scripts;
  }

  /** The owner can move the table back before the script gets its lock. */
  private static String formatPartitionTrigger(String partition, String schema, String shape) {
    String creation =
        "CREATE OR REPLACE TRIGGER twoshape_retired BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON %s FOR EACH STATEMENT WHEN (pg_trigger_depth() = 0) EXECUTE FUNCTION twoshape.check_partition_writer(%s, %s)"
            .formatted(partition, Sql.quoteText(schema), Sql.quoteText(shape));
    return TableLock.formatLock(partition, partition)
        + """
        SELECT twoshape.run_script(%s) FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace
        WHERE pg_class.oid = pg_partition_root(%s::regclass) AND nspname = %s;
        """
            .formatted(Sql.quoteText(creation), Sql.quoteText(partition), Sql.quoteText(schema));
  }

  private static String planRequiredFieldTriggers(SqlSession session, Epoch epoch, Table table) {
    StringBuilder script = new StringBuilder();
    int triggerCount = 0;
    for (RecordedSplit recorded : RecordedSplit.listSplits(session, table)) {
      for (Split split :
          session.queryRows(
              UNPROTECTED_SPLITS,
              row -> new Split(row.getString(1), SqlSession.readTexts(row, 2)),
              ShapeLayout.getUnqualifiedName(table),
              epoch.tables().stream().map(ShapeLayout::getUnqualifiedName).toList(),
              recorded.storedNames().getLast(),
              recorded.storedNames().size(),
              recorded.attempt())) {
        for (TargetCheck check :
            TargetCheck.listRequiredFieldChecks(
                split.columnNames().stream()
                    .map(name -> new CatalogColumn(name, "text", true, "NULL"))
                    .toList(),
                recorded.listNames(),
                recorded.requiredIndexes())) {
          script
              .append(TableLock.formatLock(split.table(), split.table()))
              .append(check.formatTrigger(split.table(), recorded.attempt(), triggerCount++));
        }
      }
    }
    return script.toString();
  }
}
