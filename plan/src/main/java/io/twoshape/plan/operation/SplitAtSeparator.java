package io.twoshape.plan.operation;

import io.twoshape.core.schema.Column;
import io.twoshape.plan.input.YamlNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** {@code split_column} with a separator. It is lossless, so it needs no unparsed column. */
public final class SplitAtSeparator extends PlanOperation {
  private final Separator separator;

  SplitAtSeparator(YamlNode node) {
    super(
        node,
        List.of(node.get("column")),
        node.get("into").asList().stream().map(ColumnDeclaration::createText).toList());
    separator = new Separator(node.get("separator"), node.get("into"));
  }

  public String getSeparator() {
    return separator.getLiteral();
  }

  @Override
  public PlanOperation bindColumns(List<Column> sourceColumns) {
    requireTextColumns(sourceColumns);
    return this;
  }

  @Override
  public @Nullable Object @Nullable [] carryEdit(
      @Nullable Object[] targetValues, @Nullable Object[] editedSourceValues) {
    return new FieldEdits(this, targetValues.length).carryEdit(targetValues, editedSourceValues[0]);
  }

  @Override
  @Nullable Object[] translateUp(@Nullable Object[] sourceValues) {
    return separator.split(sourceValues[0], null);
  }

  @Override
  @Nullable Object[] translateDown(@Nullable Object[] targetValues) {
    return separator.join(targetValues);
  }
}
