package io.twoshape.plan.operation;

import io.twoshape.core.schema.Column;
import io.twoshape.core.schema.ColumnType;
import io.twoshape.plan.input.YamlNode;
import java.util.List;

/**
 * {@code widen_integer}: contract replaces a column by a {@code bigint} copy of it. No client uses
 * the copy before that, so both shapes have one name and one meaning for the column.
 */
public final class WidenInteger extends SqlOperation {
  WidenInteger(YamlNode node, boolean isNullable) {
    super(
        "'widen_integer'",
        node,
        List.of(node.get("column")),
        List.of(ColumnDeclaration.create(node.get("column"), ColumnType.INTEGER, isNullable)));
  }

  @Override
  public PlanOperation bindColumns(List<Column> sourceColumns) {
    return new WidenInteger(getPosition(), sourceColumns.getFirst().nullable());
  }

  /** A primary key and an identity need NOT NULL inside the transaction of contract. */
  @Override
  public List<String> listRequiredColumns() {
    return getTargets().getFirst().nullable() ? List.of() : getOutputNames(Direction.UP);
  }
}
