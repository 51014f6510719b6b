package io.twoshape.plan.operation;

import io.twoshape.core.schema.Column;
import io.twoshape.core.schema.ColumnType;
import io.twoshape.plan.input.YamlNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** {@code merge_columns}: joins text columns with a separator. */
public final class MergeColumns extends PlanOperation {
  private final Separator separator;

  MergeColumns(YamlNode node) {
    this(node, true);
  }

  private MergeColumns(YamlNode node, boolean nullable) {
    super(
        node,
        node.get("columns").asList(),
        List.of(ColumnDeclaration.create(node.get("into"), ColumnType.TEXT, nullable)));
    separator = new Separator(node.get("separator"), node.get("columns"));
  }

  public String getSeparator() {
    return separator.getLiteral();
  }

  @Override
  public PlanOperation bindColumns(List<Column> sourceColumns) {
    requireTextColumns(sourceColumns);
    return new MergeColumns(getPosition(), sourceColumns.stream().allMatch(Column::nullable));
  }

  @Override
  public @Nullable Object[] recoverSourceValues(@Nullable Object[] targetValues) {
    // An empty part would have left its separator, so a missing part was null.
    return separator.split(targetValues[0], null);
  }

  @Override
  @Nullable Object[] translateUp(@Nullable Object[] sourceValues) {
    return separator.join(sourceValues);
  }

  @Override
  @Nullable Object[] translateDown(@Nullable Object[] targetValues) {
    // Empty text keeps the translation total when a source column is not nullable.
    return separator.split(targetValues[0], getTargets().getFirst().nullable() ? null : "");
  }
}
