package io.twoshape.plan.operation;

import io.twoshape.core.row.RefusalException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Which inputs each output of a transform depends on, in both directions. A set holds indexes into
 * the operation's inputs or outputs of one direction.
 */
public final class ColumnDependencies {
  /** The inputs of a direction, and the outputs that belong with them. */
  public record Columns(BitSet inputs, BitSet outputs) {}

  private final PlanOperation operation;
  private final List<Columns> components = new ArrayList<>();
  private final List<BitSet> sourcesByTarget;
  private final List<BitSet> targetsBySource;

  /** {@code listNameTests} has, for each output, whether its expression mentions a column name. */
  ColumnDependencies(
      PlanOperation operation, Function<Direction, List<Predicate<String>>> listNameTests) {
    List<BitSet> up = listMentions(operation, Direction.UP, listNameTests);
    List<BitSet> down = listMentions(operation, Direction.DOWN, listNameTests);
    sourcesByTarget = resolveConstants(up, down);
    targetsBySource = resolveConstants(down, up);
    this.operation = operation;
    for (int sourceIndex = 0; sourceIndex < down.size(); sourceIndex++) {
      addComponent(sourceIndex);
    }
  }

  /** Returns whether some output does not depend on some input. */
  boolean isPartial() {
    return sourcesByTarget.stream().anyMatch(set -> set.cardinality() < targetsBySource.size())
        || targetsBySource.stream().anyMatch(set -> set.cardinality() < sourcesByTarget.size());
  }

  /**
   * Returns the outputs that a write of {@code changedInputs} must derive again, and the inputs
   * that then count as written, because those outputs read them or no longer give them.
   */
  public Columns findAffectedColumns(Direction direction, BitSet changedInputs) {
    BitSet inputs = (BitSet) changedInputs.clone();
    BitSet outputs;
    int inputCount;
    do {
      inputCount = inputs.cardinality();
      outputs = findReaders(listInputSets(direction), inputs);
      inputs.or(findReaders(listInputSets(direction.getOpposite()), outputs));
    } while (inputs.cardinality() > inputCount);
    outputs.stream().mapToObj(listInputSets(direction)::get).forEach(inputs::or);
    return new Columns(inputs, outputs);
  }

  /**
   * Returns whether {@code new == up(old)} or {@code old == down(new)} holds for each set of
   * columns that the expressions connect.
   */
  public boolean checkAgreement(
      Direction direction, @Nullable Object[] inputs, @Nullable Object[] outputs) {
    @Nullable Object[] sources = direction == Direction.UP ? inputs : outputs;
    @Nullable Object[] targets = direction == Direction.UP ? outputs : inputs;
    return components.stream()
        .allMatch(
            component ->
                matchesOutputs(Direction.UP, sources, targets, component.outputs())
                    || matchesOutputs(Direction.DOWN, targets, sources, component.inputs()));
  }

  /** Explains the refusal of a write after which the unaffected outputs would disagree. */
  public String describeConflict(Direction direction) {
    return "the write changes only some of %s, and the shapes would agree only if it replaced a value among %s that does not depend on them; change all of these columns at once, or write the row in the other shape"
        .formatted(operation.getInputNames(direction), operation.getOutputNames(direction));
  }

  private boolean matchesOutputs(
      Direction direction, @Nullable Object[] inputs, @Nullable Object[] outputs, BitSet indexes) {
    try {
      return indexes.stream()
          .allMatch(
              i ->
                  Objects.equals(
                      outputs[i], operation.translateOutput(direction, inputs, i, outputs[i])));
    } catch (RefusalException e) {
      return false;
    }
  }

  /** Returns the upward inputs and outputs of each connected set of columns that has a source. */
  public List<Columns> getComponents() {
    return components;
  }

  private void addComponent(int sourceIndex) {
    if (components.stream().anyMatch(component -> component.inputs().get(sourceIndex))) {
      return;
    }
    BitSet sources = new BitSet();
    BitSet targets = new BitSet();
    sources.set(sourceIndex);
    for (int sourceCount = 0; sourceCount < sources.cardinality(); ) {
      sourceCount = sources.cardinality();
      targets.or(findReaders(sourcesByTarget, sources));
      sources.stream().mapToObj(targetsBySource::get).forEach(targets::or);
      sources.or(findReaders(targetsBySource, targets));
      targets.stream().mapToObj(sourcesByTarget::get).forEach(sources::or);
    }
    components.add(new Columns(sources, targets));
  }

  private List<BitSet> listInputSets(Direction direction) {
    return direction == Direction.UP ? sourcesByTarget : targetsBySource;
  }

  private static List<BitSet> listMentions(
      PlanOperation operation,
      Direction direction,
      Function<Direction, List<Predicate<String>>> listNameTests) {
    List<String> names = operation.getInputNames(direction);
    return listNameTests.apply(direction).stream()
        .map(mentions -> selectIndexes(names.size(), index -> mentions.test(names.get(index))))
        .toList();
  }

  /**
   * A constant, such as a unit, must be reset whenever a value that is computed from it changes.
   */
  private static List<BitSet> resolveConstants(List<BitSet> inputSets, List<BitSet> reverseSets) {
    return IntStream.range(0, inputSets.size())
        .mapToObj(
            output ->
                inputSets.get(output).isEmpty()
                    ? selectIndexes(reverseSets.size(), input -> reverseSets.get(input).get(output))
                    : inputSets.get(output))
        .toList();
  }

  private static BitSet findReaders(List<BitSet> inputSets, BitSet inputs) {
    return selectIndexes(inputSets.size(), output -> inputSets.get(output).intersects(inputs));
  }

  /** Returns the indexes below {@code count} that {@code predicate} accepts. */
  public static BitSet selectIndexes(int count, IntPredicate predicate) {
    return IntStream.range(0, count)
        .filter(predicate)
        .collect(BitSet::new, BitSet::set, BitSet::or);
  }
}
