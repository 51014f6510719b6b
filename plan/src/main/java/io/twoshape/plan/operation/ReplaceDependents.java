package io.twoshape.plan.operation;

import io.twoshape.plan.input.YamlNode;
import java.util.List;

/**
 * {@code replace_dependents}: the application's objects that use an old column until contract, and
 * the SQL with which contract replaces them.
 */
public final class ReplaceDependents extends SqlOperation {
  /** The keys that list objects by name. */
  public static final List<String> NAME_KEYS =
      List.of("views", "triggers", "functions", "policies");

  private final String sql;

  ReplaceDependents(YamlNode node) {
    super(
        "replace_dependents", node.allowKeys("views", "triggers", "functions", "policies", "sql"));
    sql = node.getText("sql", "");
    if (NAME_KEYS.stream().mapToInt(key -> listNames(key).size()).sum() == 0) {
      throw node.createError("replace_dependents requires a name in one of " + NAME_KEYS);
    }
  }

  public List<String> listNames(String key) {
    return getPosition().getTexts(key);
  }

  /** Returns whether a named object is, or calls, a function whose text names the columns. */
  public boolean hasFunctionText() {
    return !listNames("triggers").isEmpty() || !listNames("functions").isEmpty();
  }

  public String getSql() {
    return sql;
  }
}
