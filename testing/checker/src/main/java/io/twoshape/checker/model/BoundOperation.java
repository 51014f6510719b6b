package io.twoshape.checker.model;

import static io.twoshape.plan.operation.ColumnDependencies.selectIndexes;

import io.twoshape.core.row.RefusalException;
import io.twoshape.plan.operation.ColumnDependencies;
import io.twoshape.plan.operation.Direction;
import io.twoshape.plan.operation.PlanOperation;
import io.twoshape.plan.operation.Transform;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One direction of an operation, with the indexes of its columns in the two shapes.
 *
 * @param dependencies null if every output depends on every input
 */
@SuppressWarnings("ArrayRecordComponent")
record BoundOperation(
    PlanOperation operation,
    @Nullable ColumnDependencies dependencies,
    Direction direction,
    int[] inputIndexes,
    int[] outputIndexes) {

  /** Updates {@code output}, and the flags of {@code input}, after a write to an existing row. */
  void applyChange(Cell[] previousInput, Cell[] input, Cell[] output) {
    for (int index : inputIndexes) {
      input[index] = input[index].withWritten(direction, previousInput[index].isWritten(direction));
    }
    // Translation loses information, so unchanged inputs keep their outputs.
    if (Cell.hasDifference(previousInput, input, inputIndexes)
        && !tryCarryEdit(input, output)
        && !tryChangePart(previousInput, input, output)) {
      replaceOutputs(input, output);
    }
  }

  void replaceOutputs(Cell[] input, Cell[] output) {
    boolean anyPresent = false;
    boolean anyFailed = false;
    for (int index : inputIndexes) {
      anyPresent |= input[index].isPresent();
      anyFailed |= input[index].equals(Cell.FAILED);
      input[index] = input[index].withWritten(direction, true);
    }
    @Nullable Object[] results = anyFailed ? null : tryTranslate(input);
    for (int i = 0; i < outputIndexes.length; i++) {
      output[outputIndexes[i]] =
          results == null
              ? Cell.FAILED
              : anyPresent || results[i] != null ? Cell.of(results[i]) : Cell.ABSENT;
    }
  }

  /**
   * Translates every value that was not written again, in an upward instance. If that fails, the
   * values of the earlier attempt stay.
   */
  void deriveAgain(Cell[] source, Cell[] target) {
    Cell[] newSource = source.clone();
    Cell[] newTarget = target.clone();
    if (tryDeriveAgain(newSource, newTarget)
        || Arrays.stream(outputIndexes).noneMatch(index -> target[index].isPresent())) {
      System.arraycopy(newSource, 0, source, 0, source.length);
      System.arraycopy(newTarget, 0, target, 0, target.length);
    }
  }

  private boolean tryDeriveAgain(Cell[] source, Cell[] target) {
    BoundOperation down = reverseDirection();
    if (!down.hasWrittenInput(target)) {
      replaceOutputs(source, target);
    } else if (!hasWrittenInput(source)) {
      down.replaceOutputs(target, source);
    } else if (dependencies != null) {
      return tryDeriveUnwritten(source, target);
    } else if (!down.matchesOutputs(target, source)) {
      if (operation instanceof Transform) {
        return true;
      }
      replaceOutputs(source, target);
    }
    return !hasFailedOutput(target) && !down.hasFailedOutput(source);
  }

  /** Accepts the operation's proposal only if it changes one field and translates down exactly. */
  private boolean tryCarryEdit(Cell[] input, Cell[] output) {
    if (direction == Direction.DOWN
        || Arrays.stream(outputIndexes)
            .noneMatch(index -> output[index].isWritten(Direction.DOWN))) {
      return false;
    }
    @Nullable Object[] texts = readValues(input, inputIndexes);
    @Nullable Object[] fields = readValues(output, outputIndexes);
    @Nullable Object[] edited = operation.carryEdit(fields, texts);
    if (edited == null || !Arrays.equals(operation.translate(Direction.DOWN, edited), texts)) {
      return false;
    }
    int[] changedIndexes =
        IntStream.range(0, fields.length)
            .filter(i -> !Objects.equals(fields[i], edited[i]))
            .toArray();
    if (changedIndexes.length != 1) {
      return false;
    }
    output[outputIndexes[changedIndexes[0]]] =
        Cell.of(edited[changedIndexes[0]]).withWritten(Direction.DOWN, true);
    input[inputIndexes[0]] = input[inputIndexes[0]].withWritten(direction, true);
    return true;
  }

  /**
   * Derives only the outputs that depend on the changed inputs. A write after which the shapes
   * disagree keeps the other written outputs too, if the store accepts it.
   */
  private boolean tryChangePart(Cell[] previousInput, Cell[] input, Cell[] output) {
    if (dependencies == null
        || Arrays.stream(readValues(output, outputIndexes)).allMatch(Objects::isNull)) {
      return false;
    }
    @Nullable Object[] before = readValues(previousInput, inputIndexes);
    @Nullable Object[] after = readValues(input, inputIndexes);
    ColumnDependencies.Columns affected =
        dependencies.findAffectedColumns(
            direction, selectIndexes(after.length, i -> !Objects.equals(before[i], after[i])));
    affected.outputs().stream().forEach(i -> output[outputIndexes[i]] = Cell.of(null));
    affected.inputs().stream()
        .map(i -> inputIndexes[i])
        .forEach(index -> input[index] = input[index].withWritten(direction, true));
    if (!reverseDirection().hasWrittenInput(output)) {
      return false;
    }
    var _ = tryDeriveUnwritten(input, output);
    return true;
  }

  private boolean tryDeriveUnwritten(Cell[] input, Cell[] output) {
    deriveUnwrittenOutputs(input, output);
    reverseDirection().deriveUnwrittenOutputs(output, input);
    return !reverseDirection().hasFailedOutput(input) && checkAgreement(input, output);
  }

  private void deriveUnwrittenOutputs(Cell[] input, Cell[] output) {
    @Nullable Object[] values = readValues(input, inputIndexes);
    for (int i : reverseDirection().findDerivedInputs(output).stream().toArray()) {
      Cell cell = output[outputIndexes[i]];
      try {
        Object value = operation.translateOutput(direction, values, i, cell.value());
        output[outputIndexes[i]] = Objects.equals(value, cell.value()) ? cell : Cell.of(value);
      } catch (RefusalException e) {
        output[outputIndexes[i]] = Cell.FAILED;
      }
    }
  }

  private BoundOperation reverseDirection() {
    return new BoundOperation(
        operation, dependencies, direction.getOpposite(), outputIndexes, inputIndexes);
  }

  private boolean checkAgreement(Cell[] input, Cell[] output) {
    return !hasFailedOutput(output)
        && Objects.requireNonNull(dependencies)
            .checkAgreement(
                direction, readValues(input, inputIndexes), readValues(output, outputIndexes));
  }

  private boolean matchesOutputs(Cell[] input, Cell[] output) {
    return Arrays.equals(tryTranslate(input), readValues(output, outputIndexes));
  }

  private boolean hasWrittenInput(Cell[] input) {
    return findDerivedInputs(input).cardinality() < inputIndexes.length;
  }

  private BitSet findDerivedInputs(Cell[] input) {
    return selectIndexes(inputIndexes.length, i -> !input[inputIndexes[i]].isWritten(direction));
  }

  private boolean hasFailedOutput(Cell[] output) {
    return Arrays.stream(outputIndexes).anyMatch(index -> output[index].equals(Cell.FAILED));
  }

  private @Nullable Object @Nullable [] tryTranslate(Cell[] input) {
    try {
      return operation.translate(direction, readValues(input, inputIndexes));
    } catch (RefusalException e) {
      return null;
    }
  }

  private static @Nullable Object[] readValues(Cell[] cells, int[] indexes) {
    return Arrays.stream(indexes).mapToObj(index -> cells[index].value()).toArray();
  }
}
