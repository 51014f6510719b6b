package io.twoshape.plan.operation;

/** The direction of a translation. */
public enum Direction {
  /** From the source shape to the target shape. */
  UP,
  /** From the target shape to the source shape. */
  DOWN;

  public Direction getOpposite() {
    return this == UP ? DOWN : UP;
  }
}
