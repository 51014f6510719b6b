package io.twoshape.checker.model;

import io.twoshape.core.schema.Shape;
import io.twoshape.plan.Plan;
import io.twoshape.plan.operation.Direction;
import io.twoshape.plan.operation.PlanOperation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Derives one shape of a row from an adjacent one, in one direction of one plan. */
final class Derivation {
  private final List<BoundOperation> operations = new ArrayList<>();

  // For each output column, the input column that it copies, or -1 if an operation produces it.
  private final int[] copiedIndexes;
  private final int[] undefinedIndexes;

  Derivation(Plan plan, Direction direction, Shape input, Shape output) {
    copiedIndexes = findIndexes(input, output.getColumnNames());
    undefinedIndexes =
        IntStream.range(0, copiedIndexes.length)
            .filter(index -> output.columns().get(index).equals(ShapeModel.UNDEFINED_COLUMN))
            .toArray();
    for (PlanOperation operation : plan.operations()) {
      int[] outputIndexes = findIndexes(output, operation.getOutputNames(direction));
      int[] inputIndexes = findIndexes(input, operation.getInputNames(direction));
      if (operation.sharesCell()) {
        copiedIndexes[outputIndexes[0]] = inputIndexes[0];
        continue;
      }
      operations.add(
          new BoundOperation(
              operation,
              operation.findPartialDependencies().orElse(null),
              direction,
              inputIndexes,
              outputIndexes));
      for (int index : outputIndexes) {
        copiedIndexes[index] = -1;
      }
    }
  }

  /**
   * Returns the output shape after a write produced {@code input}. The previous cells are null for
   * an insert. It also sets the {@link Cell#isWritten} flags of {@code input}.
   */
  Cell[] deriveCells(
      Cell[] input, Cell @Nullable [] previousInput, Cell @Nullable [] previousOutput) {
    Cell[] output =
        previousOutput == null ? new Cell[copiedIndexes.length] : previousOutput.clone();
    copyUntouchedCells(input, output);
    for (BoundOperation bound : operations) {
      if (previousInput == null) {
        bound.replaceOutputs(input, output);
      } else {
        bound.applyChange(previousInput, input, output);
      }
    }
    return output;
  }

  /** Downward, marks the added columns of {@code input} that {@code patch} names as written. */
  void markAddedColumns(Cell[] input, Supplier<Cell[]> patch) {
    for (BoundOperation bound : operations) {
      if (bound.outputIndexes().length == 0 && patch.get()[bound.inputIndexes()[0]].isPresent()) {
        bound.replaceOutputs(input, new Cell[0]);
      }
    }
  }

  /** Upward, translates every value of either shape that was not written again, in place. */
  void deriveAgain(Cell[] source, Cell[] target) {
    copyUntouchedCells(source, target); // An earlier plan's expand may have changed them.
    operations.forEach(bound -> bound.deriveAgain(source, target));
  }

  /** Returns whether the output column at {@code outputIndex} has no counterpart in the input. */
  boolean lacksInput(int outputIndex) {
    return operations.stream()
        .anyMatch(
            bound -> bound.inputIndexes().length == 0 && bound.outputIndexes()[0] == outputIndex);
  }

  /** Returns the output columns that an operation produces. */
  IntStream streamTranslatedIndexes() {
    return operations.stream().flatMapToInt(bound -> Arrays.stream(bound.outputIndexes()));
  }

  /** Returns whether {@code output} has a column of another attempt's definition only. */
  boolean hasUndefinedOutput(Cell[] output) {
    return undefinedIndexes.length > 0
        && Arrays.stream(undefinedIndexes).anyMatch(index -> output[index].isPresent());
  }

  private void copyUntouchedCells(Cell[] input, Cell[] output) {
    for (int index : undefinedIndexes) {
      output[index] = Cell.ABSENT;
    }
    for (int i = 0; i < output.length; i++) {
      if (copiedIndexes[i] >= 0) {
        output[i] = input[copiedIndexes[i]];
      }
    }
  }

  private static int[] findIndexes(Shape shape, List<String> names) {
    return names.stream().mapToInt(shape.getColumnNames()::indexOf).toArray();
  }
}
