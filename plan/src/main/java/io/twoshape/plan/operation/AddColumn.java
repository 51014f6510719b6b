package io.twoshape.plan.operation;

import io.twoshape.plan.input.YamlNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** {@code add_column}: rows that were inserted in the source shape get the default value. */
public final class AddColumn extends PlanOperation {
  private final @Nullable Object defaultValue;

  AddColumn(YamlNode node) {
    super(node, List.of(), List.of(ColumnDeclaration.parse(node, "column")));
    defaultValue = DefaultValues.parse(node, getTargets().getFirst().toColumn(0));
  }

  public @Nullable Object getDefaultValue() {
    return defaultValue;
  }

  @Override
  @Nullable Object[] translateUp(@Nullable Object[] sourceValues) {
    return new @Nullable Object[] {defaultValue};
  }

  @Override
  @Nullable Object[] translateDown(@Nullable Object[] targetValues) {
    return new Object[0];
  }
}
