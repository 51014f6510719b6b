package io.twoshape.postgres.shape;

import io.twoshape.core.schema.Migration;
import io.twoshape.plan.Plan;
import io.twoshape.plan.operation.Direction;
import io.twoshape.plan.operation.PlanOperation;
import java.util.List;
import java.util.stream.Stream;

/**
 * Restricts the plans with a transform in which some output does not depend on some input. A row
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
      if (operation.findPartialDependencies().isPresent() && !hasExpressions(plan, operation)) {
        throw plan.document()
            .createError(
                "this plan changes the transform of %s, in which a row can hold written values of both shapes; roll plan %s back to baseline, and run 'migrate discard' first"
                    .formatted(operation.getInputNames(Direction.UP), earlier.name()));
      }
    }
  }

  /** Returns the earlier attempts in which {@code operation} had its current expressions. */
  static List<Long> listEqualAttempts(ShapeLayout layout, PlanOperation operation) {
    return layout.migration().earlierAttempts().stream()
        .filter(attempt -> hasExpressions(Plan.restore(layout.table(), attempt), operation))
        .map(Migration.Attempt::number)
        .toList();
  }

  private static boolean hasExpressions(Plan plan, PlanOperation operation) {
    return plan.operations().stream()
        .map(PartialTransforms::listExpressions)
        .anyMatch(listExpressions(operation)::equals);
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
