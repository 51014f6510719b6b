package io.twoshape.postgres.shape;

import io.twoshape.plan.operation.ObjectDeclaration.ObjectKind;
import io.twoshape.postgres.catalog.CatalogColumn;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * An index or a constraint that uses a replaced column, or a foreign key that references one in any
 * table of the plan. The old version needs it until contract.
 *
 * @param partitionName null unless it is defined on one partition
 * @param indexName null for a constraint
 * @param usesPlainColumns whether it is an index whose expressions use no replaced column
 * @param isBuildable false for an exclusion constraint and an invalid index
 * @param keyAdoption null unless it is the primary key; the DDL that makes its successor the key
 */
record Dependent(
    String relationName,
    @Nullable String partitionName,
    String name,
    ObjectKind kind,
    String definition,
    List<String> columnNames,
    @Nullable String indexName,
    boolean usesPlainColumns,
    boolean isBuildable,
    @Nullable String tablespace,
    @Nullable String comment,
    @Nullable String keyAdoption) {
  static List<Dependent> listDependents(
      SqlSession session, ShapeLayout layout, List<ShapeLayout> planLayouts) {
    List<String> planTables = new ArrayList<>();
    List<String> planColumns = new ArrayList<>();
    for (ShapeLayout each : planLayouts) {
      for (CatalogColumn column : each.listReplacedColumns()) {
        planTables.add(each.stored().quoteName());
        planColumns.add(column.name());
      }
    }
    return session.queryRows(
        Sql.loadScript("replaced-dependents"),
        row ->
            new Dependent(
                row.getString(1),
                row.getBoolean(2) ? null : row.getString(1),
                row.getString(3),
                ObjectKind.valueOf(row.getString(4)),
                // The catalog's functions ignore the snapshot.
                Optional.ofNullable(row.getString(5))
                    .orElseThrow(
                        () ->
                            DatabaseException.createConflict(
                                "an index or a constraint was dropped meanwhile")),
                SqlSession.readTexts(row, 6),
                row.getString(7),
                row.getBoolean(8),
                row.getBoolean(9),
                row.getString(10),
                row.getString(11),
                row.getString(12)),
        layout.stored().quoteName(),
        layout.listReplacedColumns().stream().map(CatalogColumn::name).toList(),
        layout.listWidenedColumns().stream().map(CatalogColumn::name).toList(),
        planTables,
        planColumns);
  }

  boolean isForeignKey() {
    return kind == ObjectKind.CONSTRAINT && definition.startsWith("FOREIGN KEY");
  }

  String describeObject() {
    return (indexName == null ? "constraint " : "index ") + name + " on " + relationName;
  }

  /** The standby may lack one that the owner has created only at the primary. */
  String formatRemoval() {
    return indexName == null
        ? "ALTER TABLE %s DROP CONSTRAINT IF EXISTS %s;\n"
            .formatted(relationName, Sql.quoteName(name))
        : "DROP INDEX IF EXISTS " + indexName + ";\n";
  }
}
