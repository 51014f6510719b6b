package io.twoshape.checker.model;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The immutable content of one row in every shape of its table. */
public final class RowState {
  private final Cell[][] cellsByShape;

  RowState(Cell[][] cellsByShape) {
    this.cellsByShape = cellsByShape;
  }

  /** Returns whether a read in {@code shape} would return a row with {@code digest}. */
  public boolean matchesDigest(ShapeModel shape, long digest) {
    Cell[] cells = getCells(shape.getIndex());
    return shape.computeDigest(cells) == digest && !Arrays.asList(cells).contains(Cell.FAILED);
  }

  Cell[] getCells(int shapeIndex) {
    return cellsByShape[shapeIndex];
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
