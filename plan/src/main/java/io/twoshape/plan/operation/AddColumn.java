package io.twoshape.plan.operation;

import io.twoshape.core.schema.Column;
import io.twoshape.plan.input.YamlNode;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** {@code add_column}: rows that were inserted in the source shape get a constant value. */
public final class AddColumn extends PlanOperation {
  private final @Nullable Object defaultValue;
  private final @Nullable Object oldShapeValue;

  AddColumn(YamlNode node) {
    super(node, List.of(), List.of(ColumnDeclaration.parse(node, "column")));
    Column column = getTargets().getFirst().toColumn(0);
    defaultValue = DefaultValues.parseOptional(node, "default", column);
    Object separateValue = DefaultValues.parseOptional(node, "old_shape_value", column);
    oldShapeValue = separateValue == null ? defaultValue : separateValue;
    if (oldShapeValue == null && !column.nullable()) {
      throw node.createError(
          "column '%s' is not nullable, so 'old_shape_value' or 'default' is required"
              .formatted(column.name()));
    }
  }

  /** Returns the column's lasting default, in a database that has column defaults. */
  public @Nullable Object getDefaultValue() {
    return defaultValue;
  }

  /** Returns the value of existing rows, and of inserts in the source shape. */
  public @Nullable Object getOldShapeValue() {
    return oldShapeValue;
  }

  public boolean hasSeparateOldShapeValue() {
    return !Objects.deepEquals(oldShapeValue, defaultValue);
  }

  @Override
  @Nullable Object[] translateUp(@Nullable Object[] sourceValues) {
    return new @Nullable Object[] {oldShapeValue};
  }

  @Override
  @Nullable Object[] translateDown(@Nullable Object[] targetValues) {
    return new Object[0];
  }
}
