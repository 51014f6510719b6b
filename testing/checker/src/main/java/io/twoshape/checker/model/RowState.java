package io.twoshape.checker.model;

import java.util.Arrays;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** The immutable content of one row in every shape of its {@link PlanChain}. */
public final class RowState {
  private final Cell[] @Nullable [] cellsByShape;

  RowState(Cell[] @Nullable [] cellsByShape) {
    this.cellsByShape = cellsByShape;
  }

  /** Returns whether a read in {@code shape} would return a row with {@code digest}. */
  public boolean matchesDigest(ShapeModel shape, long digest) {
    Cell[] cells = findCells(shape);
    return cells != null
        && shape.computeDigest(cells) == digest
        && !Arrays.asList(cells).contains(Cell.FAILED);
  }

  /** Returns whether a read in {@code shape} cannot tell this row from {@code other}. */
  public boolean hasEqualValues(RowState other, ShapeModel shape) {
    return Arrays.equals(
        findCells(shape), other.findCells(shape), Comparator.comparingInt(Cell::hash));
  }

  Cell @Nullable [] findCells(ShapeModel shape) {
    return cellsByShape[shape.getIndex()];
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof RowState state && Arrays.deepEquals(cellsByShape, state.cellsByShape);
  }

  @Override
  public int hashCode() {
    return Arrays.deepHashCode(cellsByShape);
  }
}
