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
import org.jspecify.annotations.Nullable;

/**
 * The group of a transform in which some output does not depend on some input. Each cell is written
 * or derived by itself, so both shapes can hold written cells. A derived cell depends only on
 * written ones.
 */
final class PartialCellGroup extends CellGroup {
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
    int[] inputSlots = getInputSlots(direction);
    int[] outputSlots = getOutputSlots(direction);
    Columns affected =
        dependencies.findAffectedColumns(
            direction, selectIndexes(inputSlots.length, i -> changed.get(inputSlots[i])));
    // No expression runs on inputs that are all null, so every output depends on that condition.
    if (affected.outputs().cardinality() < outputSlots.length
        && Arrays.stream(inputSlots).anyMatch(cells::hasValue)
        && Arrays.stream(outputSlots).anyMatch(cells::hasValue)) {
      @Nullable Object[] inputs = readValues(cells, inputSlots);
      @Nullable Object[] outputs = deriveValues(cells, direction, inputs, affected.outputs());
      if (dependencies.checkAgreement(direction, inputs, outputs)) {
        BitSet nowWritten = (BitSet) written.clone();
        affected.inputs().stream().forEach(i -> nowWritten.set(inputSlots[i]));
        affected.outputs().stream().forEach(i -> nowWritten.clear(outputSlots[i]));
        storeValues(cells, outputSlots, outputs, affected.outputs());
        markWritten(cells, nowWritten);
        return;
      }
      if (mayRefuse) {
        throw new RefusalException(ErrorCode.BAD_REQUEST, dependencies.describeConflict(direction));
      }
    }
    replaceOutputs(cells, direction);
  }

  @Override
  void replaceOutputs(Cells cells, Direction direction) {
    super.replaceOutputs(cells, direction);
    clearSourceTombstones(cells);
  }

  @Override
  void markWritten(Cells cells, BitSet written) {
    boolean targetWritten = Arrays.stream(targetSlots).anyMatch(written::get);
    for (int slot : targetSlots) {
      cells.setWritten(slot, written.get(slot));
    }
    for (int slot : sourceSlots) {
      cells.setWritten(slot, written.get(slot));
      cells.setTombstone(slot, targetWritten && written.get(slot) && !cells.hasValue(slot));
    }
  }

  @Override
  void convertBothShapes(Cells cells) {
    BitSet written = findWrittenSlots(cells);
    BitSet derivedSources = selectIndexes(sourceSlots.length, i -> !written.get(sourceSlots[i]));
    BitSet derivedTargets = selectIndexes(targetSlots.length, i -> !written.get(targetSlots[i]));
    @Nullable Object[] sources =
        deriveValues(cells, Direction.DOWN, readValues(cells, targetSlots), derivedSources);
    @Nullable Object[] targets = deriveValues(cells, Direction.UP, sources, derivedTargets);
    if (!dependencies.checkAgreement(Direction.UP, sources, targets)) {
      throw createDisagreement();
    }
    storeValues(cells, sourceSlots, sources, derivedSources);
    storeValues(cells, targetSlots, targets, derivedTargets);
  }

  @Override
  boolean checkAgreement(Cells cells) {
    return super.checkAgreement(cells)
        || dependencies.checkAgreement(
            Direction.UP, readValues(cells, sourceSlots), readValues(cells, targetSlots));
  }

  /**
   * Returns the stored outputs of {@code direction}, with those in {@code indexes} derived again.
   */
  private @Nullable Object[] deriveValues(
      Cells cells, Direction direction, @Nullable Object[] inputs, BitSet indexes) {
    @Nullable Object[] values = readValues(cells, getOutputSlots(direction));
    indexes.stream()
        .forEach(
            i -> {
              values[i] = operation.translateOutput(direction, inputs, i);
              requireAssignable(direction, i, values[i]);
            });
    return values;
  }

  private static void storeValues(
      Cells cells, int[] slots, @Nullable Object[] values, BitSet indexes) {
    indexes.stream().forEach(i -> cells.set(slots[i], values[i], true));
  }
}
