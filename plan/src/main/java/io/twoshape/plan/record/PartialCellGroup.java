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
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The group of a transform in which some output does not depend on some input. Each cell is written
 * or derived by itself, so both shapes can hold written cells. A derived cell depends only on
 * written ones.
 */
final class PartialCellGroup extends CellGroup {
  /** The slots that count as written after a write, and the outputs that depend on it. */
  private record Change(BitSet writtenSlots, BitSet affectedSlots) {}

  private record Values(@Nullable Object[] sources, @Nullable Object[] targets) {}

  private final ColumnDependencies dependencies;

  PartialCellGroup(PlanOperation operation, SlotIndex index, ShapeView source, ShapeView target) {
    super(operation, index, source, target);
    dependencies = operation.findPartialDependencies().orElseThrow();
  }

  @Override
  boolean applyChange(
      Cells cells,
      Direction direction,
      BitSet changed,
      BitSet written,
      Predicate<String> isDetermined,
      boolean mayRefuse) {
    Change change = describeChange(direction, changed, written);
    int[] outputSlots = getOutputSlots(direction);
    // Outputs that are all null hold nothing to keep, and no expression has run on them.
    if (Arrays.stream(outputSlots).noneMatch(change.writtenSlots()::get)
        || Arrays.stream(outputSlots).noneMatch(cells::hasValue)) {
      replaceOutputs(cells, direction);
      return true;
    }
    Values values = deriveUnwrittenValues(cells, change);
    BitSet replaced = findReplacedInputs(cells, direction, values, isDetermined);
    if (mayRefuse && !agreesInBothShapes(values)) {
      throw new RefusalException(ErrorCode.BAD_REQUEST, dependencies.describeConflict(direction));
    }
    if (!replaced.isEmpty()) {
      if (mayRefuse) {
        throw new RefusalException(
            ErrorCode.BAD_REQUEST,
            "the amended plan derives another value for column '%s' of this failed row; patch only the column that fails, or change this one too"
                .formatted(getInputNames(direction).get(replaced.nextSetBit(0))));
      }
      replaced.stream().forEach(i -> change.writtenSlots().set(getInputSlots(direction)[i]));
      values = deriveUnwrittenValues(cells, change);
    }
    storeCells(cells, values, change);
    return agreesInBothShapes(values);
  }

  /** Returns the inputs that an earlier attempt derived, and that would not read back as saved. */
  private BitSet findReplacedInputs(
      Cells cells, Direction direction, Values values, Predicate<String> isDetermined) {
    int[] slots = getInputSlots(direction);
    @Nullable Object[] inputs = direction == Direction.UP ? values.sources() : values.targets();
    return selectIndexes(
        slots.length,
        i ->
            !Objects.equals(cells.get(slots[i]), inputs[i])
                && isDetermined.test(getInputNames(direction).get(i)));
  }

  @Override
  void removeAffectedTargets(Cells cells, BitSet changed, BitSet written) {
    Change change = describeChange(Direction.UP, changed, written);
    change.affectedSlots().stream().forEach(cells::remove);
    markWritten(cells, change.writtenSlots());
  }

  @Override
  void markWritten(Cells cells, BitSet written) {
    markEachCell(cells, written);
  }

  @Override
  void convertBothShapes(Cells cells) {
    Change change = new Change(findWrittenSlots(cells), new BitSet());
    Values values = deriveUnwrittenValues(cells, change);
    if (!agreesInBothShapes(values)) {
      throw createDisagreement();
    }
    storeCells(cells, values, change);
  }

  @Override
  boolean tryConvertConflict(Cells cells) {
    if (!isWrittenInBothShapes(cells)) {
      return false;
    }
    Change change = new Change(findWrittenSlots(cells), new BitSet());
    // A target that an earlier call has derived can make an expression run on nulls, and fail.
    @Nullable Object[] writtenTargets = readValues(cells, targetSlots);
    Arrays.setAll(
        writtenTargets, i -> change.writtenSlots().get(targetSlots[i]) ? writtenTargets[i] : null);
    return tryStoreDerivedValues(cells, readValues(cells, targetSlots), change)
        || tryStoreDerivedValues(cells, writtenTargets, change);
  }

  private boolean tryStoreDerivedValues(Cells cells, @Nullable Object[] targets, Change change) {
    try {
      Values values = deriveUnwrittenValues(cells, targets, change);
      storeValues(cells, sourceSlots, values.sources(), change);
      storeValues(cells, targetSlots, values.targets(), change);
      return true;
    } catch (RefusalException e) {
      return false;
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
   * Derives every cell that is not written. An unaffected one changes only if an earlier attempt
   * derived it.
   */
  private Values deriveUnwrittenValues(Cells cells, Change change) {
    return deriveUnwrittenValues(cells, readValues(cells, targetSlots), change);
  }

  private Values deriveUnwrittenValues(Cells cells, @Nullable Object[] targets, Change change) {
    @Nullable Object[] sources = deriveValues(cells, Direction.DOWN, targets, change);
    return new Values(sources, deriveValues(cells, Direction.UP, sources, change));
  }

  private boolean agreesInBothShapes(Values values) {
    return dependencies.checkAgreement(Direction.UP, values.sources(), values.targets());
  }

  private void storeCells(Cells cells, Values values, Change change) {
    storeValues(cells, sourceSlots, values.sources(), change);
    storeValues(cells, targetSlots, values.targets(), change);
    clearSourceTombstones(cells);
    markWritten(cells, change.writtenSlots());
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
