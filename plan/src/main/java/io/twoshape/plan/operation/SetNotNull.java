package io.twoshape.plan.operation;

import io.twoshape.plan.input.YamlNode;
import java.util.List;

/** {@code set_not_null} without a {@code null_value}. The column and its values stay. */
public final class SetNotNull extends SqlOperation {
  private final String columnName;

  private SetNotNull(YamlNode node) {
    super("set_not_null", node);
    columnName = node.get("column").asText();
  }

  /** A replacement of nulls needs a new column, because the old version must read its nulls. */
  static PlanOperation parseSettings(YamlNode node) {
    return node.allowKeys("column", "null_value", "to").find("null_value").isPresent()
        ? new ChangeType("set_not_null", node, false)
        : new SetNotNull(node.allowKeys("column", "null_value"));
  }

  @Override
  public List<String> listRequiredColumns() {
    return List.of(columnName);
  }
}
