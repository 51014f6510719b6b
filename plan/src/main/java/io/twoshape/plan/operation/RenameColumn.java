package io.twoshape.plan.operation;

import io.twoshape.core.schema.Column;
import io.twoshape.plan.input.YamlNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** {@code rename_column}: both shapes name the same stored cell. */
public final class RenameColumn extends PlanOperation {
  RenameColumn(YamlNode node) {
    this(node, ColumnDeclaration.createText(node.get("to")));
  }

  private RenameColumn(YamlNode node, ColumnDeclaration target) {
    super(node, List.of(node.get("from")), List.of(target));
  }

  @Override
  public PlanOperation bindColumns(List<Column> sourceColumns) {
    Column source = sourceColumns.getFirst();
    return new RenameColumn(
        getPosition(),
        ColumnDeclaration.create(getPosition().get("to"), source.type(), source.nullable()));
  }

  @Override
  public boolean sharesCell() {
    return true;
  }

  @Override
  @Nullable Object[] translateUp(@Nullable Object[] sourceValues) {
    return sourceValues;
  }

  @Override
  @Nullable Object[] translateDown(@Nullable Object[] targetValues) {
    return targetValues;
  }
}
