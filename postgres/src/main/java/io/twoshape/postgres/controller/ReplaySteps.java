package io.twoshape.postgres.controller;

import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.core.schema.Migration;
import io.twoshape.core.schema.Migration.Stage;
import io.twoshape.core.schema.Table;
import io.twoshape.postgres.sql.DatabaseException;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Derives the steps from the epoch that a database has recorded to the current one. The control log
 * keeps no earlier epoch, and a finished migration's plan is only in the database's record.
 *
 * <p>Each step stands for an epoch that the database has missed, so there are enough numbers.
 */
final class ReplaySteps {
  /**
   * A state that a table must reach before its state in the current epoch.
   *
   * @param attempt the tables of one attempt take their steps together: first the running one, and
   *     then the oldest
   */
  private record TableStep(long attempt, Table table) {}

  private ReplaySteps() {}

  /**
   * Returns {@code current} if it can follow {@code recorded}, and otherwise the next step, as
   * epoch {@code number}. Throws {@link DatabaseException} if no sequence of steps exists.
   */
  static Epoch planNextEpoch(Epoch recorded, Epoch current, long number) {
    List<Table> running = Transitions.listChangingTables(recorded);
    long runningAttempt = running.isEmpty() ? 0 : getMigration(running.getFirst()).attempt();
    List<TableStep> steps =
        current.tables().stream()
            .flatMap(table -> findStep(recorded, table).stream())
            .sorted(
                Comparator.comparing((TableStep step) -> step.attempt() != runningAttempt)
                    .thenComparingLong(TableStep::attempt))
            .toList();
    if (steps.isEmpty()) {
      return current;
    }

    long attempt = steps.getFirst().attempt();
    List<Table> changed =
        steps.stream().filter(step -> step.attempt() == attempt).map(TableStep::table).toList();
    // An epoch has one running attempt, whose tables share a stage. So it had ended before this
    // step.
    if (!running.isEmpty() && !isOneStepOf(running, changed)) {
      changed = running.stream().map(ReplaySteps::endAttempt).toList();
    }
    List<Table> replaced = changed;
    return createEpoch(
        current,
        number,
        Stream.concat(
                recorded.tables().stream().filter(table -> !hasTable(replaced, table)),
                changed.stream())
            .sorted(Comparator.comparingInt(Table::id))
            .toList());
  }

  /** Returns an epoch with the sites of {@code current}, and the phase of {@code tables}. */
  static Epoch createEpoch(Epoch current, long number, List<Table> tables) {
    Phase phase =
        Transitions.findChangingTable(current.withTables(tables))
            .map(table -> getPhase(getMigration(table).stage()))
            .orElse(Phase.BASELINE);
    return new Epoch(
        number,
        phase,
        current.primarySite(),
        current.primarySince(),
        false,
        current.replicating(),
        phase,
        tables,
        current.copyId(),
        current.promotions());
  }

  private static Optional<TableStep> findStep(Epoch recorded, Table current) {
    Table stored = recorded.findTable(current.name());
    Migration migration = findShapeChange(stored);
    int contractCount =
        current.retiredShapes().size() - (stored == null ? 0 : stored.retiredShapes().size());
    if (contractCount > 0) {
      if (stored == null
          || migration == null
          || contractCount > 1
          || !(stored.isContracted() || migration.attempt() == current.shapeAttempt())) {
        throw createMissingPlanError(recorded, current);
      }
      // A later contract has replaced the flag.
      boolean acceptedLoss = current.acceptedLoss() && !current.isContracted();
      return findStepUnlessFinal(migration, planContractStep(stored, acceptedLoss), current);
    }
    if (stored != null && migration != null && !isContinued(migration, findShapeChange(current))) {
      return findStepUnlessFinal(migration, planDiscardStep(stored), current);
    }
    if (stored != null
        && migration == null
        && current.cleanedUp()
        && !stored.cleanedUp()
        && current.migration() != null) {
      return Optional.of(
          new TableStep(
              stored.shapeAttempt(),
              (stored.isContracted() ? stored.finishMigration() : stored).withCleanedUp(true)));
    }
    return findRunningStep(migration == null ? null : stored, current);
  }

  /** Plans within one migration. {@code stored} is null if the database has not begun it. */
  private static Optional<TableStep> findRunningStep(@Nullable Table stored, Table current) {
    Migration target = findShapeChange(current);
    if (target == null) {
      return Optional.empty();
    }
    if (stored == null) {
      return isWritable(target.stage())
          ? createStep(current.withStage(Stage.EXPANDED))
          : Optional.empty();
    }

    Migration migration = getMigration(stored);
    boolean isSameAttempt = migration.attempt() == target.attempt();
    if (migration.stage() == Stage.SOURCE_DISABLED
        && !(isSameAttempt && isWritable(target.stage()))) {
      return createStep(stored.withStage(Stage.FLIPPED));
    }
    if (target.stage() == Stage.DISCARDED) {
      return migration.stage() == Stage.RETAINED || migration.stage() == Stage.DISCARDED
          ? Optional.empty()
          : createStep(stored.withStage(Stage.RETAINED));
    }
    if (!isSameAttempt) {
      if (isWritable(migration.stage())) {
        return createStep(stored.withStage(Stage.EXPANDED));
      }
      return findRunningStep(null, current);
    }
    return migration.stage() == Stage.EXPANDED
            && (target.stage() == Stage.SOURCE_DISABLED || target.stage() == Stage.CONTRACTED)
        ? createStep(stored.withStage(Stage.DUAL))
        : Optional.empty();
  }

  private static Table planContractStep(Table stored, boolean acceptedLoss) {
    return switch (getMigration(stored).stage()) {
      case EXPANDED -> stored.withStage(Stage.DUAL);
      case CONTRACTED -> stored.finishMigration();
      default -> stored.withStage(Stage.CONTRACTED).withAcceptedLoss(acceptedLoss);
    };
  }

  private static Table planDiscardStep(Table stored) {
    return stored.isRolledBack() ? stored.withStage(Stage.DISCARDED) : endAttempt(stored);
  }

  /** Returns the next state on the way to an epoch in which {@code stored} is not changing. */
  private static Table endAttempt(Table stored) {
    return switch (getMigration(stored).stage()) {
      case SOURCE_DISABLED -> stored.withStage(Stage.FLIPPED);
      case CONTRACTED, DISCARDED -> stored.finishMigration();
      default -> stored.withStage(Stage.RETAINED);
    };
  }

  private static Optional<TableStep> findStepUnlessFinal(
      Migration migration, Table next, Table current) {
    return next.migration() == null
            && current.migration() == null
            && next.cleanedUp() == current.cleanedUp()
        ? Optional.empty()
        : Optional.of(new TableStep(migration.attempt(), next));
  }

  private static Optional<TableStep> createStep(Table table) {
    return Optional.of(new TableStep(getMigration(table).attempt(), table));
  }

  /** Returns whether {@code current} keeps the columns of {@code stored}. */
  private static boolean isContinued(Migration stored, @Nullable Migration current) {
    return current != null
        && (current.attempt() == stored.attempt()
            || (stored.stage() != Stage.DISCARDED && !current.hasAllPlans())
            || current.earlierAttempts().stream()
                .anyMatch(earlier -> earlier.number() == stored.attempt()));
  }

  /** Returns null also for a migration that only moves the site. */
  private static @Nullable Migration findShapeChange(@Nullable Table table) {
    return table == null
            || table.migration() == null
            || table.migration().target().name().equals(table.shape().name())
        ? null
        : table.migration();
  }

  /** Returns whether the target shape accepts writes at {@code stage}. */
  private static boolean isWritable(Stage stage) {
    return getPhase(stage).compareTo(Phase.DUAL_SHAPE) >= 0;
  }

  private static Phase getPhase(Stage stage) {
    return switch (stage) {
      case RETAINED, DISCARDED -> Phase.BASELINE;
      case EXPANDED -> Phase.EXPAND;
      case DUAL -> Phase.DUAL_SHAPE;
      case FLIPPED, SOURCE_DISABLED -> Phase.SITE_CUTOVER;
      case CONTRACTED -> Phase.CONTRACT;
    };
  }

  private static boolean isOneStepOf(List<Table> running, List<Table> changed) {
    return running.size() == changed.size()
        && changed.stream().allMatch(table -> hasTable(running, table))
        && changed.stream()
                .map(table -> Optional.ofNullable(table.migration()).map(Migration::stage))
                .distinct()
                .count()
            == 1;
  }

  private static boolean hasTable(List<Table> tables, Table table) {
    return tables.stream().anyMatch(each -> each.id() == table.id());
  }

  private static Migration getMigration(Table table) {
    return Objects.requireNonNull(table.migration());
  }

  private static DatabaseException createMissingPlanError(Epoch recorded, Table current) {
    return new DatabaseException(
        "the database is an old copy from epoch %s, and lacks the plan that gave table %s its shape %s; restore a backup from %s"
            .formatted(
                recorded.number(),
                current.name(),
                current.shape().name(),
                current.shapeAttempt() == 0
                    ? "after that plan's contract"
                    : "epoch " + current.shapeAttempt() + " or later"));
  }
}
