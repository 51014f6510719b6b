package io.twoshape.postgres.shape;

import static io.twoshape.plan.operation.ColumnDependencies.selectIndexes;

import io.twoshape.plan.Plan;
import io.twoshape.plan.operation.ColumnDependencies;
import io.twoshape.plan.operation.Direction;
import io.twoshape.plan.operation.PlanOperation;
import io.twoshape.postgres.catalog.CatalogColumn;
import io.twoshape.postgres.sql.Sql;
import java.util.List;
import java.util.stream.Stream;

/**
 * Protects the values of a transform in which some output does not depend on some input. A row
 * records only one written shape for each operation, and not one for each column.
 */
public final class PartialTransforms {
  private PartialTransforms() {}

  /** Refuses a transform that could be several. */
  public static void requireConnectedColumns(Plan plan) {
    for (PlanOperation operation : plan.operations()) {
      List<List<String>> sets =
          operation.findPartialDependencies().stream()
              .flatMap(dependencies -> dependencies.getComponents().stream())
              .filter(component -> !component.outputs().isEmpty())
              .map(
                  component ->
                      component.inputs().stream()
                          .mapToObj(operation.getInputNames(Direction.UP)::get)
                          .toList())
              .toList();
      if (sets.size() > 1) {
        throw operation
            .getPosition()
            .createError(
                "the column sets "
                    + sets
                    + " are independent; on PostgreSQL, give each its own transform");
      }
    }
  }

  /** Other expressions would derive a written value again, since the row does not mark it. */
  public static void requireSameExpressions(Plan earlier, Plan plan) {
    for (PlanOperation operation : earlier.operations()) {
      if (operation.findPartialDependencies().isPresent()
          && plan.operations().stream()
              .map(PartialTransforms::listExpressions)
              .noneMatch(listExpressions(operation)::equals)) {
        throw plan.document()
            .createError(
                "this plan changes the transform of %s, in which a row can hold written values of both shapes; roll plan %s back to baseline, and run 'migrate discard' first"
                    .formatted(operation.getInputNames(Direction.UP), earlier.name()));
      }
    }
  }

  /**
   * Returns the trigger's statements that undo the derivation of outputs on which an update has no
   * influence. If the shapes then disagree, they refuse it or, without {@code mayRefuse}, do
   * nothing. Targets that a client wrote under an earlier attempt count too, given {@link
   * #requireSameExpressions}.
   */
  static String formatRestoration(ShapeLayout layout, Translation translation, boolean mayRefuse) {
    ColumnDependencies dependencies =
        translation.operation().findPartialDependencies().orElse(null);
    if (dependencies == null) {
      return "";
    }
    StringBuilder statements = new StringBuilder();
    for (Direction direction : Direction.values()) {
      boolean upward = direction == Direction.UP;
      List<CatalogColumn> outputs = translation.getOutputs(direction);
      statements.append(
          """
          IF %1$s AND (OLD.%2$s = %3$s OR OLD.%2$s < 0) AND num_nonnulls(%4$s) > 0 AND num_nonnulls(%5$s) > 0 THEN
            DECLARE restored record := NEW; BEGIN
              %6$s
              restored.%2$s := -NEW.%2$s;
              IF restored.%2$s IS NOT NULL AND %7$s THEN
                IF %8$s <> 'invalid' THEN
                  NEW := restored;
                ELSIF %9$s THEN
                  RAISE USING MESSAGE = %10$s, ERRCODE = 'check_violation';
                END IF;
              END IF;
            END;
          END IF;
          """
              .formatted(
                  upward
                      ? "source_changed AND NOT target_changed"
                      : "target_changed AND NOT source_changed",
                  translation.origin().quoteName(),
                  layout.migration().attempt(),
                  CatalogColumn.formatReferences("NEW", translation.getInputs(direction)),
                  CatalogColumn.formatReferences("OLD", outputs),
                  String.join(
                      "",
                      outputs.stream()
                          .map(
                              output ->
                                  formatAssignment(translation, dependencies, direction, output))
                          .toList()),
                  TranslationFunctions.formatDifference(outputs, "restored", "NEW"),
                  layout.createFunctions(translation).formatInspection("restored"),
                  mayRefuse,
                  Sql.quoteText(dependencies.describeConflict(direction))));
    }
    return statements.toString();
  }

  private static String formatAssignment(
      Translation translation,
      ColumnDependencies dependencies,
      Direction direction,
      CatalogColumn output) {
    List<CatalogColumn> inputs = translation.getInputs(direction);
    List<CatalogColumn> relevantInputs =
        inputs.stream()
            .filter(
                input ->
                    dependencies
                        .findAffectedColumns(
                            direction,
                            selectIndexes(inputs.size(), index -> inputs.get(index).equals(input)))
                        .outputs()
                        .get(translation.getOutputs(direction).indexOf(output)))
            .toList();
    return "IF NOT %s THEN restored.%s := OLD.%2$s; END IF;\n"
        .formatted(
            TranslationFunctions.formatDifference(relevantInputs, "NEW", "OLD"),
            output.quoteName());
  }

  private static List<String> listExpressions(PlanOperation operation) {
    return Stream.of("up", "down", "sql_up", "sql_down")
        .flatMap(key -> operation.getPosition().find(key).stream())
        .flatMap(
            node ->
                node.getKeys().stream().sorted().map(name -> name + ": " + node.get(name).asText()))
        .toList();
  }
}
