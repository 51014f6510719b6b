package io.twoshape.plan.operation;

import io.twoshape.plan.input.YamlNode;

/** {@code rename_table}: the table gets another name in its schema. */
public final class RenameTable extends SqlOperation {
  private final String newName;

  RenameTable(YamlNode node) {
    super("rename_table", node.allowKeys("to"));
    newName = node.get("to").asText();
    if (!newName.matches("[A-Za-z0-9][A-Za-z0-9_-]{0,62}")) {
      throw node.get("to")
          .createError(
              "'to' must have no schema, and at most 63 ASCII letters, digits, '_' and '-'");
    }
  }

  public String getNewName() {
    return newName;
  }
}
