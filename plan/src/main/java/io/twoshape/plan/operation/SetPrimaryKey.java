package io.twoshape.plan.operation;

import io.twoshape.plan.input.YamlNode;
import io.twoshape.plan.operation.ObjectDeclaration.ObjectKind;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** {@code set_primary_key}: contract replaces the table's primary key. */
public final class SetPrimaryKey extends SqlOperation {
  /** Contract renames the index in the transaction that gives it this name. */
  public static final String INDEX_NAME = "next_primary_key";

  private final List<String> columnNames;

  SetPrimaryKey(YamlNode node) {
    super("set_primary_key", node.allowKeys("columns", "name"));
    columnNames = node.getTexts("columns");
    if (columnNames.isEmpty() || Set.copyOf(columnNames).size() < columnNames.size()) {
      throw node.createError("'columns' must have at least one column, and none twice");
    }
  }

  /** Returns the name of the new key, unless it takes that of the old one. */
  public Optional<String> findName() {
    return getPosition().find("name").map(YamlNode::asText);
  }

  @Override
  public List<String> listRequiredColumns() {
    return columnNames;
  }

  @Override
  public Stream<ObjectDeclaration> streamObjects() {
    String definition =
        columnNames.stream()
            .map(ObjectDeclaration::quoteName)
            .collect(Collectors.joining(", ", "(", ")"));
    return Stream.of(
        new ObjectDeclaration(
            getPosition(), INDEX_NAME, ObjectKind.UNIQUE_INDEX, definition, List.of()));
  }
}
