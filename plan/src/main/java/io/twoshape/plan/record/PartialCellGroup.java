package io.twoshape.plan.record;

import static io.twoshape.plan.operation.ColumnDependencies.selectIndexes;

import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.RefusalException;
import io.twoshape.plan.operation.ColumnDependencies;
import io.twoshape.plan.operation.ColumnDependencies.Columns;
import io.twoshape.plan.operation.Direction;
import io.twoshape.plan.operation.PlanOperation;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The group of a transform in which some output does not depend on some input. Each cell is written
 * or derived by itself, so both shapes can hold written cells. A derived cell depends only on
 * written ones.
 */
final class PartialCellGroup extends CellGroup {
  /** The slots that count as written after a write, and the outputs that depend on it. */
  private record Change(BitSet writtenSlots, BitSet affectedSlots) {}

  private final ColumnDependencies dependencies;

  PartialCellGroup(PlanOperation operation, SlotIndex index, ShapeView source, ShapeView target) {
    super(operation, index, source, target);
    dependencies = operation.findPartialDependencies().orElseThrow();
  }

  @Override
  BitSet findWrittenSlots(Cells cells) {
    if (!isWrittenInBothShapes(cells)) {
      return super.findWrittenSlots(cells);
    }
    BitSet slots = new BitSet();
    Arrays.stream(sourceSlots).filter(slot -> isWrittenSource(cells, slot)).forEach(slots::set);
    Arrays.stream(targetSlots).filter(cells::isWritten).forEach(slots::set);
    return slots;
  }

  @Override
  void applyChange(
      Cells cells, Direction direction, BitSet changed, BitSet written, boolean mayRefuse) {
    Change change = describeChange(direction, changed, written);
    int[] outputSlots = getOutputSlots(direction);
    // Outputs that are all null hold nothing to keep, and no expression has run on them.
    if (Arrays.stream(outputSlots).anyMatch(change.writtenSlots()::get)
        && Arrays.stream(outputSlots).anyMatch(cells::hasValue)) {
      if (tryDeriveCells(cells, change)) {
        return;
      }
      if (mayRefuse) {
        throw new RefusalException(ErrorCode.BAD_REQUEST, dependencies.describeConflict(direction));
      }
    }
    replaceOutputs(cells, direction);
  }

  @Override
  void removeAffectedTargets(Cells cells, BitSet changed, BitSet written) {
    Change change = describeChange(Direction.UP, changed, written);
    change.affectedSlots().stream().forEach(cells::remove);
    markWritten(cells, change.writtenSlots());
  }

  @Override
  void markWritten(Cells cells, BitSet written) {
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

  @Override
  void convertBothShapes(Cells cells) {
    if (!tryDeriveCells(cells, new Change(findWrittenSlots(cells), new BitSet()))) {
      throw createDisagreement();
    }
  }

  @Override
  boolean checkAgreement(Cells cells) {
    return super.checkAgreement(cells)
        || dependencies.checkAgreement(
            Direction.UP, readValues(cells, sourceSlots), readValues(cells, targetSlots));
  }

  private Change describeChange(Direction direction, BitSet changed, BitSet written) {
    int[] inputSlots = getInputSlots(direction);
    Columns affected =
        dependencies.findAffectedColumns(
            direction, selectIndexes(inputSlots.length, i -> changed.get(inputSlots[i])));
    Change change = new Change((BitSet) written.clone(), new BitSet());
    affected.inputs().stream().forEach(i -> change.writtenSlots().set(inputSlots[i]));
    affected.outputs().stream()
        .forEach(i -> change.affectedSlots().set(getOutputSlots(direction)[i]));
    change.writtenSlots().andNot(change.affectedSlots());
    return change;
  }

  /**
   * Derives every cell that is not written, unless the shapes would disagree. An unaffected one
   * changes only if an earlier attempt derived it.
   */
  private boolean tryDeriveCells(Cells cells, Change change) {
    @Nullable Object[] sources =
        deriveValues(cells, Direction.DOWN, readValues(cells, targetSlots), change);
    @Nullable Object[] targets = deriveValues(cells, Direction.UP, sources, change);
    if (!dependencies.checkAgreement(Direction.UP, sources, targets)) {
      return false;
    }
    storeValues(cells, sourceSlots, sources, change);
    storeValues(cells, targetSlots, targets, change);
    clearSourceTombstones(cells);
    markWritten(cells, change.writtenSlots());
    return true;
  }

  private @Nullable Object[] deriveValues(
      Cells cells, Direction direction, @Nullable Object[] inputs, Change change) {
    int[] slots = getOutputSlots(direction);
    @Nullable Object[] values = readValues(cells, slots);
    for (int i = 0; i < slots.length; i++) {
      if (!change.writtenSlots().get(slots[i])) {
        values[i] =
            operation.translateOutput(
                direction, inputs, i, change.affectedSlots().get(slots[i]) ? null : values[i]);
        requireAssignable(direction, i, values[i]);
      }
    }
    return values;
  }

  private static void storeValues(
      Cells cells, int[] slots, @Nullable Object[] values, Change change) {
    for (int i = 0; i < slots.length; i++) {
      if (change.affectedSlots().get(slots[i]) || !Objects.equals(cells.get(slots[i]), values[i])) {
        cells.set(slots[i], values[i], true);
      }
    }
  }
}
