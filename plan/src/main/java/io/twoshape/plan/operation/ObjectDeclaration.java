package io.twoshape.plan.operation;

import com.google.common.base.Ascii;
import io.twoshape.plan.input.YamlNode;
import java.util.List;

/**
 * An index or a constraint of the new shape.
 *
 * @param definition the SQL that follows the table in CREATE INDEX, or the name in ADD CONSTRAINT
 * @param replacedNames the old columns' indexes and constraints that it takes over from
 */
public record ObjectDeclaration(
    YamlNode position,
    String name,
    ObjectKind kind,
    String definition,
    List<String> replacedNames) {
  private static final int NAME_PREFIX_LENGTH_MAX = 30;

  public enum ObjectKind {
    INDEX,
    UNIQUE_INDEX,
    CONSTRAINT
  }

  public static ObjectDeclaration parseIndex(YamlNode node) {
    boolean isUnique =
        node.allowKeys("name", "unique", "definition", "replaces").getBoolean("unique", false);
    return parse(node, isUnique ? ObjectKind.UNIQUE_INDEX : ObjectKind.INDEX);
  }

  public static ObjectDeclaration parseConstraint(YamlNode node) {
    return parse(node.allowKeys("name", "definition", "replaces"), ObjectKind.CONSTRAINT);
  }

  /** Returns the check that stands for NOT NULL until contract. */
  public static ObjectDeclaration declareNotNull(YamlNode position, String columnName) {
    // Unlike IS NOT NULL, this test does not look at the fields of a composite value.
    String check = "CHECK (" + quoteName(columnName) + " IS DISTINCT FROM NULL)";
    return new ObjectDeclaration(
        position, formatNotNullName(columnName), ObjectKind.CONSTRAINT, check, List.of());
  }

  public static String formatNotNullName(String columnName) {
    String prefix = Ascii.truncate(columnName, NAME_PREFIX_LENGTH_MAX, "").replaceAll("\\W", "_");
    return prefix
        + "_is_not_null"
        + (prefix.equals(columnName) ? "" : "_" + Integer.toHexString(columnName.hashCode()));
  }

  static String quoteName(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  private static ObjectDeclaration parse(YamlNode node, ObjectKind kind) {
    return new ObjectDeclaration(
        node,
        node.get("name").asText(),
        kind,
        node.get("definition").asText(),
        node.getTexts("replaces"));
  }
}
