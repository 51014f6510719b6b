package io.twoshape.postgres;

import io.twoshape.core.schema.Column;
import io.twoshape.core.schema.ColumnType;
import io.twoshape.core.schema.Migration;
import io.twoshape.core.schema.Shape;
import io.twoshape.core.schema.Table;
import io.twoshape.plan.RecordMappers;
import io.twoshape.plan.operation.Direction;
import io.twoshape.postgres.catalog.CatalogColumn;
import io.twoshape.postgres.catalog.CatalogTable;
import io.twoshape.postgres.shape.ShapeLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Derives the columns of a plan's source shape from the catalog. */
final class SourceColumns {
  private SourceColumns() {}

  static Column createColumn(int id, CatalogColumn column) {
    return new Column(
        id, column.name(), column.findPlanType().orElse(ColumnType.TEXT), column.nullable());
  }

  /**
   * Returns the rolled-back table with the columns that it has now. The inputs of its attempts stay
   * as recorded, because their plans must still bind.
   */
  static Table refreshTable(ShapeLayout layout) {
    Table rolledBack = layout.table();
    CatalogTable stored = layout.stored();
    Migration migration = Objects.requireNonNull(rolledBack.migration());
    Set<String> inputNames =
        Stream.concat(Stream.of(migration.describeAttempt()), migration.earlierAttempts().stream())
            .flatMap(attempt -> RecordMappers.parseEarlierOperations(rolledBack, attempt).stream())
            .flatMap(operation -> operation.getInputNames(Direction.UP).stream())
            .collect(Collectors.toSet());
    List<Column> columns = new ArrayList<>();
    for (Column recorded : rolledBack.shape().columns()) {
      if (inputNames.contains(recorded.name())) {
        columns.add(recorded);
      } else {
        stored
            .findColumn(recorded.name())
            .ifPresent(column -> columns.add(createColumn(recorded.id(), column)));
      }
    }
    int nextColumnId = rolledBack.nextColumnId();
    for (CatalogColumn column : stored.columns()) {
      if (!column.name().startsWith(ShapeLayout.COLUMN_PREFIX)
          && !layout.listAddedColumns().contains(column)
          && rolledBack.shape().findColumn(column.name()) == null) {
        columns.add(createColumn(nextColumnId++, column));
      }
    }
    return new Table(
        rolledBack.id(),
        rolledBack.name(),
        rolledBack.key(),
        new Shape(rolledBack.shape().name(), List.copyOf(columns)),
        migration,
        rolledBack.retiredShapes(),
        nextColumnId,
        rolledBack.shapeAttempt());
  }
}
