package io.twoshape.checker.model;

import io.twoshape.core.row.Mutation;
import io.twoshape.core.schema.Migration;
import io.twoshape.core.schema.Shape;
import io.twoshape.core.schema.Table;
import io.twoshape.plan.Plan;
import io.twoshape.plan.operation.Direction;
import io.twoshape.plan.operation.PlanOperation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One table as a chain of shapes. A row always has every shape, whatever the phase: a client cannot
 * tell a stored shape from one that is translated on read, so backfill and purge change nothing
 * here.
 */
public final class TableModel {
  /**
   * Joins the shapes at its own index and the next. {@code planIndex} counts the plans of all
   * tables.
   */
  private record Link(int planIndex, Derivation up, Derivation down) {}

  private final String name;
  private final List<ShapeModel> shapes = new ArrayList<>();
  private final List<Link> links = new ArrayList<>();

  TableModel(Table initial, List<Plan> plans, int firstShapeId) {
    name = initial.name();
    List<Shape> chain = new ArrayList<>(List.of(initial.shape()));
    Set<String> translatedColumns = new HashSet<>();
    Table table = initial;
    for (int planIndex = 0; planIndex < plans.size(); planIndex++) {
      Plan parsed = plans.get(planIndex);
      if (parsed.table().equals(name) && !parsed.to().equals(parsed.from())) {
        Plan plan = parsed.bindTable(table);
        table =
            parsed
                .attach(table, planIndex + 1L)
                .withStage(Migration.Stage.CONTRACTED)
                .finishMigration();
        links.add(
            new Link(
                planIndex,
                new Derivation(plan, Direction.UP, chain.getLast(), table.shape()),
                new Derivation(plan, Direction.DOWN, table.shape(), chain.getLast())));
        chain.add(table.shape());
        for (PlanOperation operation : plan.operations()) {
          translatedColumns.addAll(operation.getInputNames(Direction.UP));
          translatedColumns.addAll(operation.getOutputNames(Direction.UP));
        }
      }
    }
    for (int i = 0; i < chain.size(); i++) {
      shapes.add(new ShapeModel(firstShapeId + i, this, i, chain.get(i), translatedColumns));
    }
  }

  public String getName() {
    return name;
  }

  List<ShapeModel> getShapes() {
    return shapes;
  }

  public String describeRow(String key) {
    return "row " + name + "/" + key;
  }

  /** Returns the row after a put or a patch of the encoded {@code columns}. */
  public RowState applyWrite(
      @Nullable RowState row, ShapeModel shape, Mutation.Kind kind, byte[] columns) {
    int written = shape.getIndex();
    Cell[][] cells = new Cell[shapes.size()][];
    cells[written] =
        shape.overlayColumns(kind == Mutation.Kind.PATCH ? findCells(row, written) : null, columns);
    // Downward first, because that sets the flags of the cells that later shapes copy.
    for (int i = written; i > 0; i--) {
      Derivation down = links.get(i - 1).down();
      cells[i - 1] = down.deriveCells(cells[i], findCells(row, i), findCells(row, i - 1));
      for (UnparsedRule rule : shapes.get(i - 1).getRules()) {
        rule.clearDroppedFields(cells[i - 1], down::lacksInput);
      }
    }
    for (int i = written; i < links.size(); i++) {
      cells[i + 1] =
          links.get(i).up().deriveCells(cells[i], findCells(row, i), findCells(row, i + 1));
    }
    return new RowState(cells);
  }

  /**
   * Returns {@code row} without what clients wrote in the target shape of plan {@code planIndex}.
   */
  public RowState discardTarget(RowState row, int planIndex) {
    Cell[][] cells = new Cell[shapes.size()][];
    cells[0] = row.getCells(0);
    for (int i = 0; i < links.size(); i++) {
      Link link = links.get(i);
      cells[i + 1] =
          link.planIndex() < planIndex
              ? row.getCells(i + 1)
              : link.up().deriveCells(cells[i], null, null);
    }
    return new RowState(cells);
  }

  /**
   * Returns {@code row} as an expand of plan {@code planIndex} leaves it: with what clients
   * changed, and everything else translated again.
   */
  public RowState deriveAgain(RowState row, int planIndex) {
    Cell[][] cells = new Cell[shapes.size()][];
    Arrays.setAll(cells, row::getCells);
    for (int i = 0; i < links.size(); i++) {
      Link link = links.get(i);
      if (link.planIndex() == planIndex) {
        cells[i] = link.down().deriveAgain(row.getCells(i + 1), row.getCells(i));
        cells[i + 1] = link.up().deriveAgain(row.getCells(i), row.getCells(i + 1));
      }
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
    if (after == null) {
      return true;
    }
    Supplier<Cell[]> patch =
        () -> shape.overlayColumns(null, kind == Mutation.Kind.PATCH ? columns : new byte[0]);
    for (int i = 0; i <= shape.getIndex(); i++) {
      for (UnparsedRule rule : shapes.get(i).getRules()) {
        boolean allowed =
            i == shape.getIndex()
                ? rule.allowsWrite(findCells(before, i), after.getCells(i), patch)
                : rule.allowsLaterWrite(findCells(before, i), after.getCells(i), kind)
                    || !rule.appliesTo(shape.getShape());
        if (!allowed) {
          return false;
        }
      }
    }
    return true;
  }

  private static Cell @Nullable [] findCells(@Nullable RowState row, int shapeIndex) {
    return row == null ? null : row.getCells(shapeIndex);
  }

  /** Returns whether {@code shape} exists once the first {@code planCount} plans are expanded. */
  public boolean isExpanded(ShapeModel shape, int planCount) {
    return shape.getIndex() == 0 || links.get(shape.getIndex() - 1).planIndex() < planCount;
  }

  /**
   * Returns whether {@code shape} is gone once the first {@code planCount} plans are contracted.
   */
  public boolean isRetired(ShapeModel shape, int planCount) {
    return shape.getIndex() < links.size() && links.get(shape.getIndex()).planIndex() < planCount;
  }
}
