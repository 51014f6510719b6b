package io.twoshape.plan.operation;

import io.twoshape.core.row.RefusalException;
import io.twoshape.core.schema.Column;
import io.twoshape.plan.format.ColumnValues;
import io.twoshape.plan.input.YamlNode;
import org.jspecify.annotations.Nullable;

/** Parses the {@code default} of a column that only one shape has. */
final class DefaultValues {
  private DefaultValues() {}

  static @Nullable Object parse(YamlNode operation, Column column) {
    if (!column.nullable() && operation.find("default").isEmpty()) {
      throw operation.createError(
          "column '" + column.name() + "' is not nullable, so 'default' is required");
    }
    return parseOptional(operation, "default", column);
  }

  static @Nullable Object parseOptional(YamlNode operation, String key, Column column) {
    YamlNode value = operation.find(key).orElse(null);
    if (value == null) {
      return null;
    }
    try {
      return ColumnValues.parse(column, value.asText());
    } catch (RefusalException e) {
      throw value.createError("invalid '" + key + "': " + e.getMessage());
    }
  }
}
