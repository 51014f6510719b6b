package io.twoshape.checker.model;

import io.twoshape.core.row.Mutation;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The plans that relate a table's shapes at one time, oldest first. A row has every shape of its
 * chain, whatever the phase: a client cannot tell a stored shape from one that is translated on
 * read, so backfill and purge change nothing here.
 */
public final class PlanChain {
  private final List<PlanModel> plans;
  private final int shapeCount;

  PlanChain(List<PlanModel> plans, int shapeCount) {
    this.plans = plans;
    this.shapeCount = shapeCount;
  }

  /** Returns the row after a put or a patch of the encoded {@code columns}. */
  public RowState applyWrite(
      @Nullable RowState row, ShapeModel shape, Mutation.Kind kind, byte[] columns) {
    Cell[][] cells = new Cell[shapeCount][];
    cells[shape.getIndex()] =
        shape.overlayColumns(kind == Mutation.Kind.PATCH ? findCells(row, shape) : null, columns);
    int depth = findDepth(shape);
    if (depth < 0) {
      return new RowState(cells);
    }

    // Downward first, because that sets the flags of the cells that later shapes copy.
    for (int i = depth - 1; i >= 0; i--) {
      PlanModel plan = plans.get(i);
      Cell[] source =
          plan.getDown()
              .deriveCells(
                  cells[plan.getTarget().getIndex()],
                  findCells(row, plan.getTarget()),
                  findCells(row, plan.getSource()));
      cells[plan.getSource().getIndex()] = source;
      if (i == depth - 1 && kind == Mutation.Kind.PATCH) {
        plan.getDown()
            .markAddedColumns(cells[shape.getIndex()], () -> shape.overlayColumns(null, columns));
      }
      if (i > 0) {
        plans
            .get(i - 1)
            .getTargetRules()
            .forEach(rule -> rule.clearDroppedFields(source, plan.getDown()::lacksInput));
      }
    }
    for (PlanModel plan : plans.subList(depth, plans.size())) {
      cells[plan.getTarget().getIndex()] =
          plan.getUp()
              .deriveCells(
                  cells[plan.getSource().getIndex()],
                  findCells(row, plan.getSource()),
                  findCells(row, plan.getTarget()));
    }
    return new RowState(cells);
  }

  /**
   * Returns {@code row} as {@code plan}, one of this chain, translates it.
   *
   * @param retainedPlan the earlier attempt whose written columns are kept, if any
   */
  public RowState deriveAgain(RowState row, PlanModel plan, @Nullable PlanModel retainedPlan) {
    Cell[] source = row.findCells(plan.getSource());
    if (!plan.changesShape() || source == null) {
      return row;
    }
    int depth = plans.indexOf(plan);
    Cell[][] cells = new Cell[shapeCount][];
    for (PlanModel earlier : plans.subList(0, depth)) {
      cells[earlier.getSource().getIndex()] =
          Objects.requireNonNull(row.findCells(earlier.getSource()));
    }

    Cell[] retained = plan.getTarget().createEmptyCells();
    Cell[] earlierTarget = retainedPlan == null ? null : row.findCells(retainedPlan.getTarget());
    if (retainedPlan != null && earlierTarget != null) {
      List<String> earlierNames = retainedPlan.getTargetDefinition().getColumnNames();
      List<String> names = plan.getTargetDefinition().getColumnNames();
      retainedPlan
          .getUp()
          .streamTranslatedIndexes()
          .filter(index -> names.contains(earlierNames.get(index)))
          .forEach(
              index -> retained[names.indexOf(earlierNames.get(index))] = earlierTarget[index]);
    }
    cells[plan.getSource().getIndex()] = source.clone();
    cells[plan.getTarget().getIndex()] = retained;
    plan.getUp().deriveAgain(cells[plan.getSource().getIndex()], retained);
    for (PlanModel later : plans.subList(depth + 1, plans.size())) {
      cells[later.getTarget().getIndex()] =
          later.getUp().deriveCells(cells[later.getSource().getIndex()], null, null);
    }
    return new RowState(cells);
  }

  /** Returns whether a write in {@code shape} may turn {@code before} into {@code after}. */
  public boolean isValidChange(
      @Nullable RowState before,
      @Nullable RowState after,
      ShapeModel shape,
      Mutation.Kind kind,
      byte[] columns) {
    int depth = findDepth(shape);
    if (after == null || depth <= 0) {
      return depth >= 0;
    }
    PlanModel last = plans.get(depth - 1);
    Supplier<Cell[]> patch =
        () -> shape.overlayColumns(null, kind == Mutation.Kind.PATCH ? columns : new byte[0]);
    for (PlanModel plan : plans.subList(0, depth)) {
      Cell[] previous = findCells(before, plan.getTarget());
      Cell[] cells = Objects.requireNonNull(after.findCells(plan.getTarget()));
      if (plan.getUp().hasUndefinedOutput(cells)) {
        return false;
      }
      for (UnparsedRule rule : plan.getTargetRules()) {
        boolean allowed =
            plan.equals(last)
                ? rule.allowsWrite(previous, cells, patch)
                : rule.allowsLaterWrite(previous, cells, kind)
                    || !rule.appliesTo(last.getTargetDefinition());
        if (!allowed) {
          return false;
        }
      }
    }
    return true;
  }

  /** Returns the number of plans that lead to {@code shape}, or -1 if it is not in this chain. */
  private int findDepth(ShapeModel shape) {
    for (int i = 0; i < plans.size(); i++) {
      if (plans.get(i).getTarget().equals(shape)) {
        return i + 1;
      }
    }
    return shape.getIndex() == 0 ? 0 : -1;
  }

  private static Cell @Nullable [] findCells(@Nullable RowState row, ShapeModel shape) {
    return row == null ? null : row.findCells(shape);
  }
}
