package io.twoshape.checker.model;

import io.twoshape.core.row.RefusalException;
import io.twoshape.core.schema.Shape;
import io.twoshape.plan.Plan;
import io.twoshape.plan.operation.Direction;
import io.twoshape.plan.operation.PlanOperation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Derives one shape of a row from an adjacent one, in one direction of one plan. */
final class Derivation {
  private record BoundOperation(PlanOperation operation, int[] inputIndexes, int[] outputIndexes) {}

  private final Direction direction;
  private final List<BoundOperation> operations = new ArrayList<>();

  // For each output column, the input column that it copies, or -1 if an operation produces it.
  private final int[] copiedIndexes;
  private final int[] undefinedIndexes;

  Derivation(Plan plan, Direction direction, Shape input, Shape output) {
    this.direction = direction;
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
      operations.add(new BoundOperation(operation, inputIndexes, outputIndexes));
      for (int index : outputIndexes) {
        copiedIndexes[index] = -1;
      }
    }
  }

  /**
   * Returns the output shape after a write produced {@code input}. The previous cells are null for
   * an insert. Downward, it also sets the {@link Cell#written} flags of {@code input}.
   */
  Cell[] deriveCells(
      Cell[] input, Cell @Nullable [] previousInput, Cell @Nullable [] previousOutput) {
    Cell[] output =
        previousOutput == null ? new Cell[copiedIndexes.length] : previousOutput.clone();
    copyUntouchedCells(input, output);
    for (BoundOperation bound : operations) {
      // Translation loses information, so unchanged inputs keep their outputs.
      boolean changed =
          previousInput == null || Cell.hasDifference(previousInput, input, bound.inputIndexes());
      if (changed && (previousInput == null || !tryCarryEdit(bound, input, output))) {
        translateCells(bound, input, output);
      }
      if (direction == Direction.DOWN) {
        for (int index : bound.inputIndexes()) {
          input[index] =
              input[index].withWritten(
                  changed || (previousInput != null && previousInput[index].written()));
        }
      }
    }
    return output;
  }

  /** Returns {@code previousOutput} with every value that was not written translated again. */
  Cell[] deriveAgain(Cell[] input, Cell[] previousOutput) {
    Cell[] output = previousOutput.clone();
    if (direction == Direction.UP) {
      copyUntouchedCells(input, output); // An earlier plan's expand may have changed them.
    }
    for (BoundOperation bound : operations) {
      if (direction == Direction.UP
          ? !isWritten(previousOutput, bound.outputIndexes())
          : isWritten(input, bound.inputIndexes())) {
        translateCells(bound, input, output);
      }
    }
    return output;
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

  private static boolean isWritten(Cell[] cells, int[] indexes) {
    return Arrays.stream(indexes).anyMatch(index -> cells[index].written());
  }

  private static @Nullable Object[] readValues(Cell[] cells, int[] indexes) {
    @Nullable Object[] values = new Object[indexes.length];
    for (int i = 0; i < values.length; i++) {
      values[i] = cells[indexes[i]].value();
    }
    return values;
  }

  /** Accepts the operation's proposal only if it changes one field and translates down exactly. */
  private boolean tryCarryEdit(BoundOperation bound, Cell[] input, Cell[] output) {
    if (direction == Direction.DOWN || !isWritten(output, bound.outputIndexes())) {
      return false;
    }
    @Nullable Object[] texts = readValues(input, bound.inputIndexes());
    @Nullable Object[] fields = readValues(output, bound.outputIndexes());
    @Nullable Object[] edited = bound.operation().carryEdit(fields, texts);
    if (edited == null
        || !Arrays.equals(bound.operation().translate(Direction.DOWN, edited), texts)) {
      return false;
    }
    int[] changedIndexes =
        IntStream.range(0, fields.length)
            .filter(i -> !Objects.equals(fields[i], edited[i]))
            .toArray();
    if (changedIndexes.length != 1) {
      return false;
    }
    output[bound.outputIndexes()[changedIndexes[0]]] =
        Cell.of(edited[changedIndexes[0]]).withWritten(true);
    return true;
  }

  private void translateCells(BoundOperation bound, Cell[] input, Cell[] output) {
    boolean anyPresent = false;
    boolean anyFailed = false;
    for (int index : bound.inputIndexes()) {
      anyPresent |= input[index].isPresent();
      anyFailed |= input[index].equals(Cell.FAILED);
    }
    @Nullable Object[] results = anyFailed ? null : tryTranslate(bound, input);
    for (int i = 0; i < bound.outputIndexes().length; i++) {
      output[bound.outputIndexes()[i]] =
          results == null
              ? Cell.FAILED
              : anyPresent || results[i] != null ? Cell.of(results[i]) : Cell.ABSENT;
    }
  }

  private @Nullable Object @Nullable [] tryTranslate(BoundOperation bound, Cell[] input) {
    try {
      return bound.operation().translate(direction, readValues(input, bound.inputIndexes()));
    } catch (RefusalException e) {
      return null;
    }
  }
}
