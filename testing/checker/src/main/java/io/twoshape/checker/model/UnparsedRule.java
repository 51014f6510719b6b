package io.twoshape.checker.model;

import io.twoshape.core.row.Mutation;
import io.twoshape.core.schema.Column;
import io.twoshape.core.schema.Shape;
import io.twoshape.core.schema.UnparsedConstraint;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A split column is either structured or unparsed, and only complete fields replace unparsed text.
 * Only a PATCH of all its columns clears that text.
 */
final class UnparsedRule {
  private final int unparsedId;
  private final int unparsedIndex;
  private final int[] fieldIndexes;
  private final int[] requiredIndexes;

  UnparsedRule(Shape shape, UnparsedConstraint constraint) {
    List<Integer> columnIds = shape.columns().stream().map(Column::id).toList();
    unparsedId = constraint.unparsedId();
    unparsedIndex = columnIds.indexOf(constraint.unparsedId());
    fieldIndexes = constraint.fieldIds().stream().mapToInt(columnIds::indexOf).toArray();
    requiredIndexes = constraint.requiredIds().stream().mapToInt(columnIds::indexOf).toArray();
  }

  /**
   * Judges a write in this rule's shape.
   *
   * @param patch supplies the cells that a PATCH named; all are absent for a PUT
   */
  boolean allowsWrite(Cell @Nullable [] before, Cell[] after, Supplier<Cell[]> patch) {
    if (!removesText(before, after)) {
      return !isMixed(after);
    }
    if (hasField(after)) {
      return Arrays.stream(requiredIndexes).allMatch(index -> after[index].value() != null);
    }
    Cell[] named = patch.get();
    return named[unparsedIndex].isPresent()
        && Arrays.stream(fieldIndexes).allMatch(index -> named[index].isPresent());
  }

  /**
   * Judges a write in a later shape by its translation to this rule's shape, so the verdict does
   * not depend on which constraints the later shape declares.
   */
  boolean allowsLaterWrite(Cell @Nullable [] before, Cell[] after, Mutation.Kind kind) {
    return removesText(before, after)
        ? hasField(after) || kind == Mutation.Kind.PATCH
        : !isMixed(after);
  }

  /** Returns whether {@code shape} has this rule's unparsed column, under any name. */
  boolean appliesTo(Shape shape) {
    return shape.columns().stream().anyMatch(column -> column.id() == unparsedId);
  }

  /** Sets each field that {@code isDropped} accepts to null, if {@code cells} has unparsed text. */
  void clearDroppedFields(Cell[] cells, IntPredicate isDropped) {
    for (int index : fieldIndexes) {
      if (hasText(cells) && cells[index].value() != null && isDropped.test(index)) {
        cells[index] = Cell.of(null);
      }
    }
  }

  private boolean removesText(Cell @Nullable [] before, Cell[] after) {
    return before != null && hasText(before) && !hasText(after);
  }

  private boolean isMixed(Cell[] cells) {
    return hasText(cells) && hasField(cells);
  }

  private boolean hasText(Cell[] cells) {
    return cells[unparsedIndex].value() != null;
  }

  private boolean hasField(Cell[] cells) {
    return Arrays.stream(fieldIndexes).anyMatch(index -> cells[index].value() != null);
  }
}
