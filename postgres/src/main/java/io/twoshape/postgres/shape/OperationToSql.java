package io.twoshape.postgres.shape;

import com.google.common.collect.Streams;
import io.twoshape.core.schema.ColumnType;
import io.twoshape.plan.input.YamlNode;
import io.twoshape.plan.operation.AddColumn;
import io.twoshape.plan.operation.ChangeType;
import io.twoshape.plan.operation.Direction;
import io.twoshape.plan.operation.DropColumn;
import io.twoshape.plan.operation.MergeColumns;
import io.twoshape.plan.operation.RenameColumn;
import io.twoshape.plan.operation.SplitAtSeparator;
import io.twoshape.plan.operation.SplitColumn;
import io.twoshape.plan.operation.SqlOperation;
import io.twoshape.plan.operation.SqlTransform;
import io.twoshape.plan.operation.Transform;
import io.twoshape.plan.operation.WidenInteger;
import io.twoshape.postgres.catalog.CatalogColumn;
import io.twoshape.postgres.sql.Sql;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Compiles a {@link Translation} to one expression per output, over the plan's column names. */
final class OperationToSql {
  private OperationToSql() {}

  static List<String> compileOutputs(Translation translation, Direction direction) {
    List<String> inputs =
        translation.operation().getInputNames(direction).stream().map(Sql::quoteName).toList();
    int outputCount = translation.getOutputs(direction).size();
    boolean up = direction == Direction.UP;
    if (!(translation.operation() instanceof SqlOperation
        || translation.operation().sharesCell())) {
      translation.sources().forEach(column -> getPlanType(translation, column));
    }
    return switch (translation.operation()) {
      case SplitAtSeparator split ->
          up
              ? splitText(inputs.getFirst(), split.getSeparator(), outputCount, "NULL")
              : joinParts(inputs, split.getSeparator());
      case MergeColumns merge ->
          up
              ? joinParts(inputs, merge.getSeparator())
              : splitText(
                  inputs.getFirst(),
                  merge.getSeparator(),
                  outputCount,
                  merge.getTargets().getFirst().nullable() ? "NULL" : "''");
      case SplitColumn split ->
          up
              ? Stream.concat(
                      Collections.nCopies(outputCount - 1, "NULL::text").stream(), inputs.stream())
                  .toList()
              : List.of(joinFields(split, inputs));
      // The line break ends a trailing comment.
      case SqlTransform transform ->
          transform.getExpressions(direction).stream()
              .map(sql -> "(" + sql.asText() + "\n)")
              .toList();
      case Transform transform -> compileCel(translation, transform, direction, _ -> {});
      // It is empty if TypeChange generates the conversion.
      case ChangeType change ->
          change.findExpression(direction).stream().map(sql -> "(" + sql + "\n)").toList();
      case RenameColumn _, WidenInteger _ -> inputs;
      case AddColumn _, DropColumn _, SqlOperation _ ->
          throw new IllegalArgumentException(
              "operation " + translation.index() + " translates nothing");
    };
  }

  /** Compiles the operation's {@code recoverSourceValues}, which decides whether a row is lossy. */
  static List<String> compileRecovery(Translation translation) {
    return translation.operation() instanceof MergeColumns merge
        ? splitText(
            Sql.quoteName(merge.getTargets().getFirst().name()),
            merge.getSeparator(),
            translation.sources().size(),
            "NULL")
        : compileOutputs(translation, Direction.DOWN);
  }

  /**
   * Returns whether the operation's CEL counts or orders characters, which depends on the
   * database's encoding.
   */
  static boolean requiresUtf8(Translation translation) {
    Set<String> signatures = new HashSet<>();
    if (translation.operation() instanceof Transform transform) {
      for (Direction direction : Direction.values()) {
        var _ = compileCel(translation, transform, direction, signatures::add);
      }
    }
    return signatures.stream().anyMatch(signature -> signature.matches("(size|_[<>]=?_)\\[text.*"));
  }

  private static List<String> compileCel(
      Translation translation,
      Transform transform,
      Direction direction,
      Consumer<String> onOverload) {
    Map<String, ColumnType> inputTypes = new LinkedHashMap<>();
    Streams.forEachPair(
        transform.getInputNames(direction).stream(),
        translation.getInputs(direction).stream(),
        (name, column) -> inputTypes.put(name, getPlanType(translation, column)));
    CelToSql compiler = new CelToSql(transform.getPosition(), inputTypes, onOverload);
    return Streams.zip(
            transform.getTrees(direction).stream(),
            translation.getOutputs(direction).stream(),
            (tree, output) -> compiler.compileOutput(tree, getPlanType(translation, output)))
        .toList();
  }

  private static ColumnType getPlanType(Translation translation, CatalogColumn column) {
    return column
        .findPlanType()
        .orElseThrow(
            () ->
                translation
                    .operation()
                    .getPosition()
                    .createError(
                        "column '%s' has type %s, so it needs a transform with 'sql_up' and 'sql_down'"
                            .formatted(column.name(), column.type())));
  }

  private static List<String> splitText(
      String text, String separator, int partCount, String missingPart) {
    String literal = Sql.quoteText(separator);
    List<String> expressions = new ArrayList<>();
    // string_to_array gives empty text no part at all.
    String parts =
        "(CASE %1$s COLLATE \"C\" WHEN '' THEN ARRAY[''] ELSE string_to_array(%1$s COLLATE \"C\", %2$s) END)"
            .formatted(text, literal);
    for (int number = 1; number <= partCount; number++) {
      String part =
          number < partCount
              ? parts + "[" + number + "]"
              : "twoshape.join_parts(%s, VARIADIC %s[%s:])".formatted(literal, parts, number);
      expressions.add(
          "CASE WHEN %s IS NOT NULL THEN coalesce(%s, %s) END".formatted(text, part, missingPart));
    }
    return expressions;
  }

  private static List<String> joinParts(List<String> parts, String separator) {
    return List.of(
        "twoshape.join_parts(%s, %s)"
            .formatted(Sql.quoteText(separator), String.join(", ", parts)));
  }

  private static String joinFields(SplitColumn split, List<String> targets) {
    YamlNode join =
        split
            .findSqlJoin()
            .orElseThrow(
                () ->
                    split
                        .getPosition()
                        .createError(
                            "PostgreSQL cannot run a Java translator inside a write; add 'deferred_refinement' with 'sql_join', or use a transform with 'sql_up' and 'sql_down'"));
    return "CASE WHEN num_nonnulls(%s) = 0 THEN %s ELSE twoshape.require_value((%s\n)::text) END"
        .formatted(
            String.join(", ", targets.subList(0, targets.size() - 1)),
            targets.getLast(),
            join.asText());
  }
}
