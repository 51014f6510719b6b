package io.twoshape.postgres.shape;

import com.google.common.collect.ImmutableBiMap;
import io.twoshape.plan.operation.ObjectDeclaration;
import io.twoshape.postgres.sql.Sql;

/**
 * Makes a column of the new shape NOT NULL in place. {@link NewObjects} validates, builds and rolls
 * back the check that stands for that until contract.
 */
record NotNullChange(ShapeLayout layout, String columnName) implements OperationSteps {
  /** The validated check spares SET NOT NULL its scan. */
  @Override
  public String formatConstraints() {
    return "ALTER TABLE %1$s ALTER %2$s SET NOT NULL; ALTER TABLE %1$s DROP CONSTRAINT IF EXISTS %3$s;\n"
        .formatted(
            layout.stored().quoteName(),
            Sql.quoteName(
                ImmutableBiMap.copyOf(layout.mapTargetNames())
                    .inverse()
                    .getOrDefault(columnName, columnName)),
            Sql.quoteName(ObjectDeclaration.formatNotNullName(columnName)));
  }
}
