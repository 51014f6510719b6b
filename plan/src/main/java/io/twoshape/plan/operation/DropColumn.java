package io.twoshape.plan.operation;

import io.twoshape.core.schema.Column;
import io.twoshape.plan.input.YamlNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** {@code drop_column}: rows that are inserted in the target shape get the default value. */
public final class DropColumn extends PlanOperation {
  private final @Nullable Object defaultValue;
  private final boolean discardsUnparsedText;

  /** The default is text until {@link #bindColumns} supplies the column's type. */
  DropColumn(YamlNode node) {
    this(node, node.find("default").map(YamlNode::asText).orElse(null));
  }

  private DropColumn(YamlNode node, @Nullable Object defaultValue) {
    super(node, List.of(node.get("column")), List.of());
    this.defaultValue = defaultValue;
    discardsUnparsedText = node.getBoolean("discard_unparsed", false);
    if (keepsDefault() && defaultValue != null) {
      throw node.createError("'keep_default' cannot be combined with 'default'");
    }
  }

  /** Returns whether new-shape inserts get the column's own default, as a SQL database has one. */
  public boolean keepsDefault() {
    return getPosition().getBoolean("keep_default", false);
  }

  @Override
  public PlanOperation bindColumns(List<Column> sourceColumns) {
    return keepsDefault()
        ? this
        : new DropColumn(
            getPosition(), DefaultValues.parse(getPosition(), sourceColumns.getFirst()));
  }

  @Override
  public boolean discardsUnparsedText() {
    return discardsUnparsedText;
  }

  public @Nullable Object getDefaultValue() {
    return defaultValue;
  }

  @Override
  @Nullable Object[] translateUp(@Nullable Object[] sourceValues) {
    return new Object[0];
  }

  @Override
  @Nullable Object[] translateDown(@Nullable Object[] targetValues) {
    return new @Nullable Object[] {defaultValue};
  }
}
