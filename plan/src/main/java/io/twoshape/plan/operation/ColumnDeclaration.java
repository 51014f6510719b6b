package io.twoshape.plan.operation;

import io.twoshape.core.row.Limits;
import io.twoshape.core.schema.Column;
import io.twoshape.core.schema.ColumnType;
import io.twoshape.plan.input.YamlNode;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A column as a schema or plan file declares it, before it has an id.
 *
 * @param sqlType a type of a SQL database, whose values the plan treats as text
 */
public record ColumnDeclaration(
    YamlNode position, String name, ColumnType type, boolean nullable, @Nullable YamlNode sqlType) {
  private static final Pattern NAME = Pattern.compile("[A-Za-z][A-Za-z0-9_]{0,62}");

  /** Parses the keys {@code name}, {@code type} and {@code nullable}. */
  public static ColumnDeclaration parse(YamlNode node) {
    return parse(node.allowKeys("name", "type", "nullable"), "name");
  }

  static ColumnDeclaration parse(YamlNode node, String nameKey) {
    YamlNode sqlType = node.find("sql_type").orElse(null);
    if (sqlType != null) {
      if (node.find("type").isPresent()) {
        throw sqlType.createError("a column has either 'type' or 'sql_type'");
      }
      ColumnDeclaration text = createText(node.get(nameKey));
      return new ColumnDeclaration(
          text.position, text.name, text.type, node.getBoolean("nullable", true), sqlType);
    }
    return create(
        node.get(nameKey),
        node.get("type").asEnum(ColumnType.class),
        node.getBoolean("nullable", true));
  }

  static ColumnDeclaration createText(YamlNode name) {
    return create(name, ColumnType.TEXT, true);
  }

  static ColumnDeclaration create(YamlNode name, ColumnType type, boolean nullable) {
    if (!NAME.matcher(name.asText()).matches()) {
      throw name.createError(
          "column name '"
              + name.asText()
              + "' must start with a letter and have at most 63 ASCII letters, digits and underscores");
    }
    return new ColumnDeclaration(name, name.asText(), type, nullable, null);
  }

  /** Adds the name to {@code usedNames}. Case is ignored, as it is in CSV headers. */
  public void reserveName(Set<String> usedNames) {
    if (!usedNames.add(name.toLowerCase(Locale.ROOT))) {
      throw position.createError("duplicate column '" + name + "'");
    }
    if (usedNames.size() > Limits.COLUMN_COUNT_MAX) {
      throw position.createError(
          "the shape exceeds the limit of " + Limits.COLUMN_COUNT_MAX + " columns");
    }
  }

  public Column toColumn(int id) {
    return new Column(id, name, type, nullable);
  }
}
