package io.twoshape.plan;

import io.twoshape.core.schema.Shape;
import io.twoshape.core.schema.UnparsedConstraint;
import io.twoshape.plan.operation.Direction;
import io.twoshape.plan.operation.PlanOperation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** Restates the constraints of a plan's source shape in terms of its target shape's columns. */
record InheritedConstraints(Plan plan, Shape source, Shape target) {
  /**
   * Returns the target's form of {@code constraint}, or empty if the plan explicitly ends it.
   * Throws {@link io.twoshape.plan.input.InvalidInputException} if the target cannot enforce it.
   */
  Optional<UnparsedConstraint> translateConstraint(UnparsedConstraint constraint) {
    String unparsed = source.listColumnNames(List.of(constraint.unparsedId())).getFirst();
    List<String> fields = source.listColumnNames(constraint.fieldIds());
    Optional<PlanOperation> reader = findReader(unparsed);
    if (reader.isPresent() && !reader.get().sharesCell()) {
      requireExplicitEnd(reader.get(), unparsed, fields);
      return Optional.empty();
    }
    List<String> required = source.listColumnNames(constraint.requiredIds());
    for (PlanOperation operation : plan.operations()) {
      requireEnforceable(operation, unparsed, fields, required);
    }
    return Optional.of(
        new UnparsedConstraint(
            constraint.unparsedId(),
            listTargetIds(fields.stream().flatMap(field -> listSuccessors(field).stream())),
            listTargetIds(required.stream().map(this::selectRequiredSuccessor))));
  }

  /** An operation that reads the fields too replaces the whole split column. */
  private static void requireExplicitEnd(
      PlanOperation reader, String unparsed, List<String> fields) {
    if (!reader.discardsUnparsedText() && !reader.getInputNames(Direction.UP).containsAll(fields)) {
      throw reader
          .getPosition()
          .createError(
              "column '%s' has the only copy of text that was not split into %s; keep or rename it, read it in one operation with all of those columns, or drop it with 'discard_unparsed: true'"
                  .formatted(unparsed, fields));
    }
  }

  private static void requireEnforceable(
      PlanOperation operation, String unparsed, List<String> fields, List<String> required) {
    List<String> inputs = operation.getInputNames(Direction.UP);
    List<String> otherInputs = new ArrayList<>(inputs);
    if (otherInputs.removeAll(fields) && !otherInputs.isEmpty()) {
      throw operation
          .getPosition()
          .createError(
              "columns %s must be null while '%s' has text, so one operation cannot combine them with %s"
                  .formatted(fields, unparsed, otherInputs));
    }
    if (operation.getTargets().isEmpty() && !Collections.disjoint(inputs, required)) {
      throw operation
          .getPosition()
          .createError(
              "cannot drop column '%s': a write that replaces the text in '%s' must supply it"
                  .formatted(inputs.getFirst(), unparsed));
    }
  }

  /** Of several successors only one is required, since a split may leave the others null. */
  private String selectRequiredSuccessor(String name) {
    List<String> successors = listSuccessors(name);
    return successors.contains(name) ? name : successors.getFirst();
  }

  /** Returns the target columns that hold the value of the source column {@code name}. */
  private List<String> listSuccessors(String name) {
    return findReader(name)
        .map(operation -> operation.getOutputNames(Direction.UP))
        .orElse(List.of(name));
  }

  private Optional<PlanOperation> findReader(String name) {
    return plan.operations().stream()
        .filter(operation -> operation.getInputNames(Direction.UP).contains(name))
        .findFirst();
  }

  private List<Integer> listTargetIds(Stream<String> names) {
    return names
        .distinct()
        .map(name -> Objects.requireNonNull(target.findColumn(name)).id())
        .toList();
  }
}
