package io.twoshape.plan.record;

import io.twoshape.core.row.RefusalException;
import io.twoshape.plan.operation.Direction;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Derives the cells of a record that the current attempt has not converted. Where its plan fails,
 * the newest earlier plan that succeeds gives the values, so an amendment makes no row unreadable.
 * A value that failed when it was written gets no result from a plan before that write.
 */
final class RecordConverter {
  /** {@code groups} compiles the attempt's plan, which most records never need. */
  record EarlierAttempt(long number, Supplier<List<CellGroup>> groups) {
    Optional<CellGroup> findCounterpart(CellGroup group) {
      return groups.get().stream().filter(group::hasSameCells).findFirst();
    }
  }

  /**
   * Why the current plan cannot convert a group.
   *
   * @param readable whether an earlier plan, or a conflicting write, gives its values instead
   * @param untranslated whether a source value failed when it was written
   */
  record Failure(RefusalException cause, boolean readable, boolean untranslated) {}

  private final List<CellGroup> groups;
  private final List<EarlierAttempt> earlierAttempts;

  /** {@code earlierAttempts} has the newest first. */
  RecordConverter(List<CellGroup> groups, List<EarlierAttempt> earlierAttempts) {
    this.groups = groups;
    this.earlierAttempts = earlierAttempts;
  }

  /** Converts each group that can be translated, and returns the failures in plan order. */
  Map<CellGroup, Failure> convertCells(Cells cells) {
    Map<CellGroup, Failure> failures = Map.of();
    for (CellGroup group : groups) {
      Failure failure = convertGroup(cells, group);
      if (failure != null) {
        failures = new LinkedHashMap<>(failures);
        failures.put(group, failure);
      }
    }
    return failures;
  }

  /** Derives the outputs of {@code direction}. Returns why some are unreadable, or null. */
  @Nullable RefusalException refreshOutputs(Cells cells, Direction direction) {
    RefusalException cause = null;
    for (CellGroup group : groups) {
      Failure failure =
          group.getDerivationDirection(cells) == direction || group.isWrittenInBothShapes(cells)
              ? convertGroup(cells, group)
              : null;
      if (cause == null
          && failure != null
          && !failure.readable()
          && !(direction == Direction.DOWN && group.isMarkedUntranslated(cells))) {
        cause = failure.cause();
      }
    }
    return cause;
  }

  private @Nullable Failure convertGroup(Cells cells, CellGroup group) {
    if (group.isAddedColumn() && !group.hasInput(cells, Direction.DOWN)) {
      restoreTombstone(cells, group);
    }
    if (cells.getAttempt() != 0 && group.isWrittenInBothShapes(cells)) {
      // An attempt can resolve such a group for good, whether or not its backfill stored that.
      earlierAttempts.reversed().stream()
          .filter(attempt -> attempt.number() > cells.getAttempt())
          .forEach(attempt -> tryConvert(cells, group, attempt));
    }
    try {
      if (earlierAttempts.isEmpty() && cells.getAttempt() != 0) {
        // A release before 0.3.0 began this later attempt, and its replicas must end up equal.
        group.deriveOutputs(cells, group.getDerivationDirection(cells));
      } else {
        group.convertCells(cells);
      }
      return null;
    } catch (RefusalException e) {
      boolean untranslated = group.isMarkedUntranslated(cells);
      return new Failure(
          e,
          !group.operation.lacksTimeZoneDatabase()
              && (tryEarlierPlans(cells, group, untranslated ? cells.getFailedAttempt() : 0)
                  || tryConvertConflict(cells, group)),
          untranslated);
    }
  }

  /** Repeats the result of a write after which the shapes disagreed, with that write's plan. */
  private boolean tryConvertConflict(Cells cells, CellGroup group) {
    // Only a source cell with a value can hold the mark.
    return (group.isMarkedUntranslated(cells) || !group.hasSourceValue(cells))
        && earlierAttempts.stream()
            .filter(attempt -> attempt.number() == cells.getFailedAttempt())
            .findFirst()
            .map(attempt -> attempt.findCounterpart(group))
            .orElse(Optional.of(group))
            .filter(writer -> writer.tryConvertConflict(cells))
            .isPresent();
  }

  /** Stops at a plan that this node cannot compile, since other nodes may use that one. */
  private boolean tryEarlierPlans(Cells cells, CellGroup group, long afterAttempt) {
    return earlierAttempts.stream()
        .takeWhile(attempt -> attempt.number() > afterAttempt)
        .takeWhile(attempt -> attempt.findCounterpart(group).isPresent())
        .anyMatch(attempt -> tryConvert(cells, group, attempt));
  }

  /**
   * Release 0.1.0 stored no tombstones. Only a client can have removed a default that it stored.
   */
  private void restoreTombstone(Cells cells, CellGroup group) {
    for (EarlierAttempt attempt : earlierAttempts) {
      if (attempt.number() == cells.getAttempt()
          && attempt.findCounterpart(group).filter(CellGroup::hasDefaultValue).isPresent()) {
        group.markTargetWritten(cells);
      }
    }
  }

  private static boolean tryConvert(Cells cells, CellGroup group, EarlierAttempt attempt) {
    try {
      Optional<CellGroup> counterpart = attempt.findCounterpart(group);
      counterpart.ifPresent(earlier -> earlier.convertCells(cells));
      return counterpart.isPresent();
    } catch (RefusalException e) {
      return false;
    }
  }
}
