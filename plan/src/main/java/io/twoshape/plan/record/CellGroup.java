package io.twoshape.plan.record;

import io.twoshape.core.row.RefusalException;
import io.twoshape.core.schema.Column;
import io.twoshape.plan.format.ColumnValues;
import io.twoshape.plan.operation.Direction;
import io.twoshape.plan.operation.PlanOperation;
import io.twoshape.plan.operation.SplitColumn;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The source and target cells of one operation. Each group of a record is translated by itself. */
final class CellGroup {
  private final PlanOperation operation;
  private final SlotIndex index;
  private final int[] sourceSlots;
  private final int[] targetSlots;
  private final BitSet allSlots = new BitSet();
  private final @Nullable SplitCells split;
  private final RoundTripCheck roundTrip;

  CellGroup(PlanOperation operation, SlotIndex index, ShapeView source, ShapeView target) {
    this.operation = operation;
    this.index = index;
    sourceSlots = source.getSlots(operation.getInputNames(Direction.UP));
    targetSlots = target.getSlots(operation.getOutputNames(Direction.UP));
    IntStream.concat(Arrays.stream(sourceSlots), Arrays.stream(targetSlots)).forEach(allSlots::set);
    roundTrip = new RoundTripCheck(operation, sourceSlots, targetSlots);
    split =
        operation instanceof SplitColumn column
            ? new SplitCells(column, sourceSlots[0], targetSlots)
            : null;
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

  /** Updates the target cells after a client changed the source cells. */
  void applySourceChange(Cells cells) {
    @Nullable Object[] edited =
        isTargetWritten(cells)
            ? operation.carryEdit(readValues(cells, targetSlots), readValues(cells, sourceSlots))
            : null;
    if (edited == null) {
      deriveOutputs(cells, Direction.UP);
      return;
    }
    for (int i = 0; i < edited.length; i++) {
      if (edited[i] != null) {
        cells.set(targetSlots[i], edited[i], false);
      }
    }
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
    return isTargetWritten(cells) ? null : roundTrip.findLoss(cells);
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
      Column column = index.getColumn(getOutputSlots(direction)[i]);
      if (!ColumnValues.isAssignable(column, outputs[i])) {
        throw operation.createFailure(direction, ColumnValues.createTypeError(column).getMessage());
      }
    }
    return outputs;
  }

  private static @Nullable Object[] readValues(Cells cells, int[] slots) {
    @Nullable Object[] values = new Object[slots.length];
    for (int i = 0; i < values.length; i++) {
      values[i] = cells.get(slots[i]);
    }
    return values;
  }

  private int[] getInputSlots(Direction direction) {
    return direction == Direction.UP ? sourceSlots : targetSlots;
  }

  private int[] getOutputSlots(Direction direction) {
    return direction == Direction.UP ? targetSlots : sourceSlots;
  }
}
