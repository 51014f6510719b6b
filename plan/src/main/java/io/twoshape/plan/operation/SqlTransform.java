package io.twoshape.plan.operation;

import com.google.common.collect.Lists;
import io.twoshape.plan.input.YamlNode;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** {@code transform} with one SQL expression for each column of either shape. */
public final class SqlTransform extends SqlOperation {
  private final List<YamlNode> up;
  private final List<YamlNode> down;

  SqlTransform(YamlNode node) {
    super(
        "'sql_up' and 'sql_down'",
        node,
        node.get("columns").asList(),
        node.get("into").asList().stream()
            .map(
                item ->
                    ColumnDeclaration.parse(
                        item.allowKeys("name", "type", "sql_type", "nullable"), "name"))
            .toList());
    if (getSources().isEmpty() || getTargets().isEmpty()) {
      throw node.createError("transform requires at least one column in 'columns' and in 'into'");
    }
    up = parseExpressions(node.get("sql_up"), getOutputNames(Direction.UP));
    down = parseExpressions(node.get("sql_down"), getOutputNames(Direction.DOWN));
  }

  /** Returns each output's expression. */
  public List<YamlNode> getExpressions(Direction direction) {
    return direction == Direction.UP ? up : down;
  }

  @Override
  public Optional<ColumnDependencies> findPartialDependencies() {
    return Optional.of(
            new ColumnDependencies(
                this,
                direction ->
                    Lists.transform(getExpressions(direction), SqlTransform::createNameTest)))
        .filter(ColumnDependencies::isPartial);
  }

  /** A name inside a literal counts too, which only assumes one dependency too many. */
  private static Predicate<String> createNameTest(YamlNode expression) {
    return name ->
        Pattern.compile("\\b" + Pattern.quote(name) + "\\b", Pattern.CASE_INSENSITIVE)
            .matcher(expression.asText())
            .find();
  }

  private static List<YamlNode> parseExpressions(YamlNode mapping, List<String> outputNames) {
    return outputNames.stream()
        .map(mapping.allowKeys(outputNames.toArray(String[]::new))::get)
        .toList();
  }
}
