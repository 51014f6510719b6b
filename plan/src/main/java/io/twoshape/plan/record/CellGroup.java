package io.twoshape.plan.record;

import io.twoshape.core.row.RefusalException;
import io.twoshape.core.row.Row;
import io.twoshape.core.schema.Column;
import io.twoshape.plan.format.ColumnValues;
import io.twoshape.plan.operation.AddColumn;
import io.twoshape.plan.operation.Direction;
import io.twoshape.plan.operation.PlanOperation;
import io.twoshape.plan.operation.SplitColumn;
import io.twoshape.plan.operation.Transform;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The source and target cells of one operation. Each group of a record is translated by itself. */
sealed class CellGroup permits PartialCellGroup {
  final PlanOperation operation;
  final int[] sourceSlots;
  final int[] targetSlots;
  private final SlotIndex index;
  private final BitSet sourceSet = new BitSet();
  private final BitSet targetSet = new BitSet();
  private final BitSet allSlots = new BitSet();
  private final @Nullable SplitCells split;
  private final RoundTripCheck roundTrip;

  CellGroup(PlanOperation operation, SlotIndex index, ShapeView source, ShapeView target) {
    this.operation = operation;
    this.index = index;
    sourceSlots = source.getSlots(operation.getInputNames(Direction.UP));
    targetSlots = target.getSlots(operation.getOutputNames(Direction.UP));
    Arrays.stream(sourceSlots).forEach(sourceSet::set);
    Arrays.stream(targetSlots).forEach(targetSet::set);
    allSlots.or(sourceSet);
    allSlots.or(targetSet);
    roundTrip = new RoundTripCheck(operation, sourceSlots, targetSlots);
    split =
        operation instanceof SplitColumn column
            ? new SplitCells(column, sourceSlots[0], targetSlots)
            : null;
  }

  boolean hasSameCells(CellGroup other) {
    return allSlots.equals(other.allSlots);
  }

  boolean isAddedColumn() {
    return operation instanceof AddColumn;
  }

  boolean hasDefaultValue() {
    return operation instanceof AddColumn column && column.getOldShapeValue() != null;
  }

  boolean containsAny(BitSet slots) {
    return allSlots.intersects(slots);
  }

  /** Returns whether the last change to this group was written in the target shape. */
  boolean isTargetWritten(Cells cells) {
    for (int slot : targetSlots) {
      if (cells.isWritten(slot)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether a carried edit, or a write of part of a transform, was the last change. */
  boolean isWrittenInBothShapes(Cells cells) {
    return isTargetWritten(cells)
        && Arrays.stream(sourceSlots).anyMatch(slot -> isWrittenSource(cells, slot));
  }

  /** A null that a save merely added is not marked as derived, so a tombstone decides for nulls. */
  private static boolean isWrittenSource(Cells cells, int slot) {
    return cells.hasValue(slot) ? cells.isWritten(slot) : cells.hasTombstone(slot);
  }

  /** Returns the slots from which the others are derived. The caller must not change the set. */
  BitSet findWrittenSlots(Cells cells) {
    if (!(operation instanceof Transform && isWrittenInBothShapes(cells))) {
      return isTargetWritten(cells) ? targetSet : sourceSet;
    }
    BitSet slots = new BitSet();
    Arrays.stream(sourceSlots).filter(slot -> isWrittenSource(cells, slot)).forEach(slots::set);
    Arrays.stream(targetSlots).filter(cells::isWritten).forEach(slots::set);
    return slots;
  }

  /** Restores the marks of {@code written} after a write, which may have omitted a marked null. */
  void markWritten(Cells cells, BitSet written) {
    if (written.intersects(targetSet) && written.intersects(sourceSet)) {
      markEachCell(cells, written);
    } else if (written.intersects(targetSet)) {
      markTargetWritten(cells);
    }
  }

  /** Marks the cells of {@code written} as written, and the group's others as derived. */
  void markEachCell(Cells cells, BitSet written) {
    boolean targetWritten = Arrays.stream(targetSlots).anyMatch(written::get);
    boolean untranslated = isMarkedUntranslated(cells);
    for (int slot : targetSlots) {
      cells.setWritten(slot, written.get(slot));
    }
    for (int slot : sourceSlots) {
      cells.setWritten(slot, written.get(slot));
      cells.setTombstone(
          slot, cells.hasValue(slot) ? untranslated : targetWritten && written.get(slot));
    }
  }

  /** Marks source values that failed when they were written, by a tombstone beside each. */
  void markUntranslated(Cells cells) {
    Arrays.stream(sourceSlots).filter(cells::hasValue).forEach(cells::addTombstone);
  }

  boolean isMarkedUntranslated(Cells cells) {
    return cells.hasTombstone()
        && Arrays.stream(sourceSlots).filter(cells::hasValue).anyMatch(cells::hasTombstone);
  }

  boolean hasSourceValue(Cells cells) {
    return Arrays.stream(sourceSlots).anyMatch(cells::hasValue);
  }

  /** Removes the targets that depend on a source write whose translation failed. */
  void removeAffectedTargets(Cells cells, BitSet changed, BitSet written) {
    removeOutputs(cells, Direction.UP);
  }

  void clearSourceTombstones(Cells cells) {
    for (int slot : sourceSlots) {
      cells.setTombstone(slot, false);
    }
  }

  /** Derives every cell that no client wrote. A failure changes no cell. */
  void convertCells(Cells cells) {
    if (isWrittenInBothShapes(cells)) {
      convertBothShapes(cells);
    } else {
      deriveOutputs(cells, getDerivationDirection(cells));
      clearSourceTombstones(cells);
    }
  }

  /** After a carried edit, the text is the later write. A transform's cells have no such order. */
  void convertBothShapes(Cells cells) {
    if (operation instanceof Transform) {
      if (!checkAgreement(cells)) {
        throw createDisagreement();
      }
    } else if (!matchesOutputs(cells, Direction.DOWN)) {
      deriveOutputs(cells, Direction.UP);
    }
  }

  /** Derives the other cells from values written in both shapes, even if those disagree. */
  boolean tryConvertConflict(Cells cells) {
    return false;
  }

  RefusalException createDisagreement() {
    return operation.createFailure(
        Direction.UP, "clients wrote values in both shapes, which disagree under this plan");
  }

  /** Returns the direction that derives this group's other cells from those that were written. */
  Direction getDerivationDirection(Cells cells) {
    return isTargetWritten(cells) ? Direction.DOWN : Direction.UP;
  }

  /** Returns the source slots if the target shape has no counterpart of them. */
  IntStream streamDroppedSlots() {
    return targetSlots.length == 0 ? Arrays.stream(sourceSlots) : IntStream.empty();
  }

  List<String> getInputNames(Direction direction) {
    return operation.getInputNames(direction);
  }

  /**
   * Updates the outputs of {@code direction} after a client changed some of its inputs.
   *
   * @param written the result of {@link #findWrittenSlots} before the write
   * @param isDetermined whether the write determines the column of that name
   * @param mayRefuse whether to refuse the write rather than let the shapes disagree
   * @return whether the shapes agree; if not, each has kept the values that clients wrote
   */
  boolean applyChange(
      Cells cells,
      Direction direction,
      BitSet changed,
      BitSet written,
      Predicate<String> isDetermined,
      boolean mayRefuse) {
    @Nullable Object[] edited =
        direction == Direction.UP && isTargetWritten(cells)
            ? operation.carryEdit(readValues(cells, targetSlots), readValues(cells, sourceSlots))
            : null;
    if (edited == null) {
      replaceOutputs(cells, direction);
      return true;
    }
    for (int i = 0; i < edited.length; i++) {
      if (edited[i] != null) {
        cells.set(targetSlots[i], edited[i], false);
      }
    }
    return true;
  }

  /** Derives all outputs of {@code direction} from inputs that count as written. */
  void replaceOutputs(Cells cells, Direction direction) {
    if (direction == Direction.DOWN) {
      markTargetWritten(cells);
    }
    deriveOutputs(cells, direction);
    clearSourceTombstones(cells);
  }

  /** Marks all target cells as written, including those that a patch did not name. */
  void markTargetWritten(Cells cells) {
    for (int slot : targetSlots) {
      if (cells.isPresent(slot)) {
        cells.clearDerived(slot);
      }
    }
    if (targetSlots.length > 0 && !isTargetWritten(cells)) {
      cells.addTombstone(targetSlots[0]);
    }
  }

  /** Replaces the outputs of {@code direction}. A failed translation changes no cell. */
  void deriveOutputs(Cells cells, Direction direction) {
    if (split != null && split.appliesTo(cells, direction)) {
      split.deriveTargets(cells);
      return;
    }
    int[] outputSlots = getOutputSlots(direction);
    @Nullable Object[] outputs = translate(cells, direction);
    boolean hasInput = hasInput(cells, direction);
    for (int i = 0; i < outputs.length; i++) {
      if (hasInput || outputs[i] != null) {
        cells.set(outputSlots[i], outputs[i], true);
      } else {
        cells.remove(outputSlots[i]);
      }
    }
  }

  void removeOutputs(Cells cells, Direction direction) {
    for (int slot : getOutputSlots(direction)) {
      cells.remove(slot);
    }
  }

  /**
   * Returns whether {@code target == up(source)} or {@code source == down(target)}, where null
   * equals absent.
   */
  boolean checkAgreement(Cells cells) {
    boolean targetWritten = isTargetWritten(cells);
    return matchesOutputs(cells, targetWritten ? Direction.DOWN : Direction.UP)
        || matchesOutputs(cells, targetWritten ? Direction.UP : Direction.DOWN);
  }

  /**
   * See {@link RoundTripCheck#findLoss}. A source that is derived from the target loses nothing.
   */
  @Nullable String findLoss(Cells cells) {
    return isTargetWritten(cells) && !isWrittenInBothShapes(cells)
        ? null
        : roundTrip.findLoss(cells);
  }

  KeptValues copySourceValues(Cells cells) {
    Row.Builder values = Row.builder();
    Arrays.stream(sourceSlots)
        .forEach(slot -> values.set(index.getColumn(slot).name(), cells.get(slot)));
    return new KeptValues(
        Arrays.stream(targetSlots).mapToObj(slot -> index.getColumn(slot).id()).toList(),
        values.build());
  }

  boolean hasInput(Cells cells, Direction direction) {
    for (int slot : getInputSlots(direction)) {
      if (cells.isPresent(slot)) {
        return true;
      }
    }
    return false;
  }

  private boolean matchesOutputs(Cells cells, Direction direction) {
    @Nullable Object[] expected;
    try {
      if (split != null && split.appliesTo(cells, direction)) {
        return split.matchesTargets(cells);
      }
      expected = translate(cells, direction);
    } catch (RefusalException e) {
      return false;
    }
    int[] outputSlots = getOutputSlots(direction);
    for (int i = 0; i < expected.length; i++) {
      if (!Objects.equals(cells.get(outputSlots[i]), expected[i])) {
        return false;
      }
    }
    return true;
  }

  private @Nullable Object[] translate(Cells cells, Direction direction) {
    @Nullable Object[] outputs =
        operation.translate(direction, readValues(cells, getInputSlots(direction)));
    for (int i = 0; i < outputs.length; i++) {
      requireAssignable(direction, i, outputs[i]);
    }
    return outputs;
  }

  void requireAssignable(Direction direction, int outputIndex, @Nullable Object value) {
    Column column = index.getColumn(getOutputSlots(direction)[outputIndex]);
    if (!ColumnValues.isAssignable(column, value)) {
      throw operation.createFailure(direction, ColumnValues.createTypeError(column).getMessage());
    }
  }

  static @Nullable Object[] readValues(Cells cells, int[] slots) {
    @Nullable Object[] values = new Object[slots.length];
    for (int i = 0; i < values.length; i++) {
      values[i] = cells.get(slots[i]);
    }
    return values;
  }

  int[] getInputSlots(Direction direction) {
    return direction == Direction.UP ? sourceSlots : targetSlots;
  }

  int[] getOutputSlots(Direction direction) {
    return direction == Direction.UP ? targetSlots : sourceSlots;
  }
}
