package io.twoshape.plan.operation;

import io.twoshape.core.schema.Column;
import io.twoshape.plan.input.YamlNode;
import java.util.List;
import java.util.Optional;

/**
 * {@code change_type}, and {@code set_not_null} with a {@code null_value}: one column replaces
 * another. The driver generates each conversion that the plan does not give.
 */
public final class ChangeType extends SqlOperation {
  private final String kind;

  /** {@code isNullable} applies unless the plan has the key {@code nullable}. */
  ChangeType(String kind, YamlNode node, boolean isNullable) {
    super(
        "'" + kind + "'",
        node,
        List.of(node.get("column")),
        List.of(declareTarget(node, node.getBoolean("nullable", isNullable))));
    this.kind = kind;
  }

  static ChangeType parseSettings(YamlNode node) {
    node.allowKeys(
        "column", "sql_type", "to", "nullable", "null_value", "time_zone", "sql_up", "sql_down");
    var _ = node.get("sql_type").asText();
    ChangeType operation = new ChangeType("change_type", node, node.find("null_value").isEmpty());
    if (operation.findNullValue().isPresent()
        && (node.getBoolean("nullable", false) || node.find("sql_up").isPresent())) {
      throw node.createError("'null_value' cannot be combined with 'nullable: true' or 'sql_up'");
    }
    // The meaning of an abbreviation depends on the setting timezone_abbreviations.
    if (operation.findTimeZone().filter(zone -> !zone.matches("UTC|\\w+/[\\w/+-]+")).isPresent()) {
      throw node.get("time_zone")
          .createError("'time_zone' must be UTC or a name such as Europe/Berlin");
    }
    return operation;
  }

  @Override
  public PlanOperation bindColumns(List<Column> sourceColumns) {
    return new ChangeType(
        kind, getPosition(), sourceColumns.getFirst().nullable() && findNullValue().isEmpty());
  }

  /** Returns the plan's own conversion in {@code direction}. */
  public Optional<String> findExpression(Direction direction) {
    return findText(direction == Direction.UP ? "sql_up" : "sql_down");
  }

  /** Returns the new shape's value, as a literal's text, of a null in the old shape. */
  public Optional<String> findNullValue() {
    return findText("null_value");
  }

  /** Returns the zone of the values whose type has none. */
  public Optional<String> findTimeZone() {
    return findText("time_zone");
  }

  private Optional<String> findText(String key) {
    return getPosition().find(key).map(YamlNode::asText);
  }

  private static ColumnDeclaration declareTarget(YamlNode node, boolean isNullable) {
    ColumnDeclaration text =
        ColumnDeclaration.createText(node.find("to").orElse(node.get("column")));
    return new ColumnDeclaration(
        text.position(), text.name(), text.type(), isNullable, node.find("sql_type").orElse(null));
  }
}
