package io.twoshape.plan;

import com.google.common.collect.Streams;
import io.twoshape.plan.input.YamlNode;
import io.twoshape.plan.operation.Direction;
import io.twoshape.plan.operation.ObjectDeclaration;
import io.twoshape.plan.operation.PlanOperation;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * What a plan says about the new shape of a table in a SQL database, besides its operations. The
 * database's driver interprets the SQL.
 *
 * @param droppedNames the old columns' indexes and constraints that contract drops
 */
public record TableDeclarations(
    List<ColumnOptions> columns, List<ObjectDeclaration> objects, List<String> droppedNames) {
  public static final List<String> KEYS =
      List.of("new_columns", "indexes", "constraints", "drop_dependents");

  /** Overrides what an operation gives the column {@code name}. */
  public record ColumnOptions(
      YamlNode position,
      String name,
      Optional<String> sqlType,
      Optional<Boolean> nullable,
      Optional<String> sqlDefault) {}

  static TableDeclarations parse(YamlNode plan, List<PlanOperation> operations) {
    List<ObjectDeclaration> objects =
        Streams.concat(
                plan.getList("indexes").stream().map(ObjectDeclaration::parseIndex),
                plan.getList("constraints").stream().map(ObjectDeclaration::parseConstraint),
                operations.stream().flatMap(PlanOperation::streamObjects),
                mapRequiredColumns(operations).entrySet().stream()
                    .map(
                        entry ->
                            ObjectDeclaration.declareNotNull(entry.getValue(), entry.getKey())))
            .toList();
    List<ColumnOptions> columns =
        plan.getList("new_columns").stream().map(TableDeclarations::parseColumn).toList();
    requireDistinctNames(objects, ObjectDeclaration::name, ObjectDeclaration::position);
    requireDistinctNames(columns, ColumnOptions::name, ColumnOptions::position);
    return new TableDeclarations(columns, objects, plan.getTexts("drop_dependents"));
  }

  /** Returns the first operation that makes each column NOT NULL in place, by the column's name. */
  public static Map<String, YamlNode> mapRequiredColumns(List<PlanOperation> operations) {
    Map<String, YamlNode> positions = new LinkedHashMap<>();
    for (PlanOperation operation : operations) {
      operation
          .listRequiredColumns()
          .forEach(name -> positions.putIfAbsent(name, operation.getPosition()));
    }
    return positions;
  }

  public Optional<ColumnOptions> findColumn(String name) {
    return columns.stream().filter(column -> column.name().equals(name)).findFirst();
  }

  /** Throws unless the plan has operations, and one of them produces each of {@link #columns}. */
  void requireNewColumns(YamlNode plan, List<PlanOperation> operations) {
    for (String key : KEYS) {
      if (operations.isEmpty() && plan.find(key).isPresent()) {
        throw plan.get(key).createError("'" + key + "' requires 'operations'");
      }
    }
    for (ColumnOptions column : columns) {
      if (operations.stream()
          .noneMatch(each -> each.getOutputNames(Direction.UP).contains(column.name()))) {
        throw column.position().createError("no operation produces column '" + column.name() + "'");
      }
    }
  }

  private static ColumnOptions parseColumn(YamlNode node) {
    return new ColumnOptions(
        node.allowKeys("name", "sql_type", "nullable", "sql_default"),
        node.get("name").asText(),
        node.find("sql_type").map(YamlNode::asText),
        node.find("nullable").map(YamlNode::asBoolean),
        node.find("sql_default").map(YamlNode::asText));
  }

  private static <T> void requireDistinctNames(
      List<T> items, Function<T, String> getName, Function<T, YamlNode> getPosition) {
    Set<String> names = new HashSet<>();
    for (T item : items) {
      if (!names.add(getName.apply(item))) {
        throw getPosition.apply(item).createError("duplicate name '" + getName.apply(item) + "'");
      }
    }
  }
}
