package io.twoshape.plan.record;

import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.RefusalException;
import io.twoshape.core.row.Row;
import io.twoshape.core.schema.Shape;
import io.twoshape.core.schema.UnparsedConstraint;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/** Enforces one {@link UnparsedConstraint}. */
final class UnparsedGuard {
  private final int unparsedSlot;
  private final int[] fieldSlots;
  private final int[] requiredSlots;
  private final BitSet guardedSlots = new BitSet();
  private final List<String> guardedNames;
  private final String message;

  UnparsedGuard(UnparsedConstraint constraint, Shape shape, SlotIndex index) {
    unparsedSlot = index.findSlot(constraint.unparsedId());
    fieldSlots = constraint.fieldIds().stream().mapToInt(index::findSlot).toArray();
    requiredSlots = constraint.requiredIds().stream().mapToInt(index::findSlot).toArray();
    guardedSlots.set(unparsedSlot);
    Arrays.stream(fieldSlots).forEach(guardedSlots::set);
    List<String> fieldNames = shape.listColumnNames(constraint.fieldIds());
    List<String> unparsedNames = shape.listColumnNames(List.of(constraint.unparsedId()));
    guardedNames = Stream.concat(fieldNames.stream(), unparsedNames.stream()).toList();
    message =
        "%1$s must be null while %2$s has text; to replace that text in shape %4$s, set %2$s to null and supply at least %3$s in the same write; to clear it, PATCH all %5$d columns to null"
            .formatted(
                String.join(", ", fieldNames),
                unparsedNames.getFirst(),
                String.join(", ", shape.listColumnNames(constraint.requiredIds())),
                shape.name(),
                guardedNames.size());
  }

  boolean isUnparsed(Cells cells) {
    return cells.hasValue(unparsedSlot);
  }

  /** Returns whether the record has both unparsed text and a field. */
  boolean isViolated(Cells cells) {
    return isUnparsed(cells) && hasField(cells);
  }

  /**
   * Refuses a write that violates the constraint.
   *
   * @param patch the columns of a PATCH, or empty for a PUT
   */
  void checkWrite(Cells cells, BitSet changed, boolean wasUnparsed, Row patch) {
    if (!changed.intersects(guardedSlots)) {
      return;
    }
    boolean valid =
        isUnparsed(cells)
            ? !hasField(cells)
            : !wasUnparsed || isComplete(cells) || isCleared(cells, patch);
    if (!valid) {
      throw new RefusalException(ErrorCode.BAD_REQUEST, message);
    }
  }

  /**
   * Enforces the constraint after a write in the next shape. That write cannot set the fields in
   * {@code droppedSlots} to null, so its unparsed text does.
   */
  void enforceAfterTargetWrite(Cells cells, BitSet droppedSlots) {
    if (!isViolated(cells)) {
      return;
    }
    for (int slot : fieldSlots) {
      if (droppedSlots.get(slot) && cells.hasValue(slot)) {
        cells.set(slot, null, true);
      }
    }
    if (hasField(cells)) {
      throw new RefusalException(ErrorCode.BAD_REQUEST, message);
    }
  }

  private boolean hasField(Cells cells) {
    return Arrays.stream(fieldSlots).anyMatch(cells::hasValue);
  }

  private boolean isComplete(Cells cells) {
    return hasField(cells)
        && Arrays.stream(requiredSlots)
            .allMatch(
                slot ->
                    cells.get(slot) instanceof String text
                        ? !text.isBlank()
                        : cells.hasValue(slot));
  }

  private boolean isCleared(Cells cells, Row patch) {
    return !hasField(cells) && guardedNames.stream().allMatch(patch::contains);
  }
}
