package io.twoshape.plan;

import io.twoshape.core.schema.Migration;
import io.twoshape.core.schema.Table;
import io.twoshape.plan.operation.ColumnDeclaration;
import io.twoshape.plan.operation.Direction;
import io.twoshape.plan.operation.PlanOperation;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Replaces a running plan by one that differs only in how it computes values. */
final class Amendment {
  private Amendment() {}

  static Table replacePlan(Table current, Plan plan, long attempt) {
    Migration migration = Objects.requireNonNull(current.migration(), "migration");
    Plan running = Plan.restore(current, migration);
    requireEqual("'table'", plan, running, Plan::table);
    requireEqual("'from'", plan, running, Plan::from);
    requireEqual("'to'", plan, running, Plan::to);
    requireEqual(
        "'target_site'", plan, running, each -> Objects.toString(each.targetSite(), "none"));
    requireEqual(
        "the operations' columns", plan.bindTable(current), running, Amendment::listSignatures);

    // As a second attempt after a rollback, which keeps the ids of the target columns.
    Table amended = plan.attach(current.withStage(Migration.Stage.RETAINED), attempt);
    // The constraints may differ, because release 0.1.0 did not carry all of them to a later shape.
    if (!Objects.requireNonNull(amended.migration())
        .target()
        .columns()
        .equals(migration.target().columns())) {
      throw plan.document()
          .createError("an amendment cannot change the column order of shape " + plan.to());
    }
    return amended.withStage(migration.stage());
  }

  static void requireSameTables(List<Plan> plans, List<Table> running) {
    requireEqual(
        "'table'",
        plans.getFirst(),
        plans.stream().map(Plan::table).sorted().collect(Collectors.joining(", ")),
        running.stream().map(Table::name).sorted().collect(Collectors.joining(", ")));
  }

  private static void requireEqual(
      String subject, Plan plan, Plan running, Function<Plan, Object> property) {
    requireEqual(subject, plan, property.apply(plan), property.apply(running));
  }

  private static void requireEqual(String subject, Plan plan, Object actual, Object expected) {
    if (!actual.equals(expected)) {
      throw plan.document()
          .createError(
              "an amendment cannot change %s from %s to %s; roll back to baseline and start this plan instead"
                  .formatted(subject, expected, actual));
    }
  }

  private static List<String> listSignatures(Plan plan) {
    return plan.operations().stream()
        .filter(PlanOperation::hasColumns)
        .map(Amendment::formatSignature)
        .sorted()
        .toList();
  }

  private static String formatSignature(PlanOperation operation) {
    return operation.getInputNames(Direction.UP).stream().sorted().toList()
        + (operation.sharesCell() ? " renamed to " : " -> ")
        + operation.getTargets().stream().map(Amendment::formatColumn).toList();
  }

  private static String formatColumn(ColumnDeclaration column) {
    return column.name() + " " + column.type() + (column.nullable() ? "" : " not null");
  }
}
