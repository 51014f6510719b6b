package io.twoshape.core.epoch;

import static io.twoshape.core.epoch.Phase.BACKFILL;
import static io.twoshape.core.epoch.Phase.BASELINE;
import static io.twoshape.core.epoch.Phase.CONTRACT;
import static io.twoshape.core.epoch.Phase.DUAL_SHAPE;
import static io.twoshape.core.epoch.Phase.EXPAND;
import static io.twoshape.core.epoch.Phase.READ_FLIP;
import static io.twoshape.core.epoch.Phase.SITE_CUTOVER;

import io.twoshape.core.schema.Migration.Stage;
import io.twoshape.core.schema.Table;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The migration state machine, as a pure function. Gates decide when to call it. */
public final class Transitions {
  private record PhaseRule(Stage stage, @Nullable Phase previous, @Nullable Phase next) {}

  private static final Map<Phase, PhaseRule> RULES =
      Map.of(
          BASELINE, new PhaseRule(Stage.RETAINED, null, null),
          EXPAND, new PhaseRule(Stage.EXPANDED, BASELINE, DUAL_SHAPE),
          DUAL_SHAPE, new PhaseRule(Stage.DUAL, EXPAND, BACKFILL),
          BACKFILL, new PhaseRule(Stage.DUAL, DUAL_SHAPE, READ_FLIP),
          READ_FLIP, new PhaseRule(Stage.FLIPPED, BACKFILL, SITE_CUTOVER),
          SITE_CUTOVER, new PhaseRule(Stage.FLIPPED, READ_FLIP, CONTRACT),
          CONTRACT, new PhaseRule(Stage.CONTRACTED, null, null));

  private Transitions() {}

  /** Returns the epoch after {@code current}, or throws {@link IllegalTransitionException}. */
  public static Epoch applyTransition(Epoch current, Transition transition) {
    boolean decision =
        transition instanceof Transition.HandOver || transition instanceof Transition.Abort;
    requireState(
        current,
        current.sealed() == decision,
        decision ? "no site is sealed" : "a cutover is undecided");
    if (transition instanceof Transition.CreateTables create) {
      return createTables(current, create.tables());
    }
    if (transition instanceof Transition.Expand expand) {
      return enterExpand(current, expand);
    }
    if (transition instanceof Transition.Amend amend) {
      requireMigrating(current);
      requireOldShapeEnabled(current);
      return replaceTables(current, attachAttempt(current, amend.tables()));
    }
    if (transition instanceof Transition.Advance advance) {
      return advancePhase(current, advance);
    }
    if (transition instanceof Transition.Rollback rollback) {
      Phase previous = getPreviousPhase(current);
      requireOldShapeEnabled(current);
      boolean replicating =
          previous == BASELINE ? rollback.replicatedBefore() : current.replicating();
      return enterPhase(current, previous, rollback.movesSite(), replicating);
    }
    if (transition instanceof Transition.HandOver) {
      return current.handOver();
    }
    if (transition instanceof Transition.Abort) {
      return replaceTables(current, current.tables());
    }
    if (transition instanceof Transition.Discard discard) {
      return discardRetainedShape(current, discard.table());
    }
    if (transition instanceof Transition.FinishPurge) {
      requireState(current, isPurging(current), "no purge is running");
      return replaceTables(current, current.tables().stream().map(Table::finishMigration).toList());
    }
    if (transition instanceof Transition.DisableOldShape) {
      return disableOldShape(current);
    }
    if (transition instanceof Transition.EnableOldShape) {
      return enableOldShape(current);
    }
    if (transition instanceof Transition.Cleanup cleanup) {
      requireIdle(current);
      return replaceTables(
          current,
          changeTables(
              current,
              selectCleanupTables(current, cleanup.table()),
              table -> table.withCleanedUp(true)));
    }
    if (transition instanceof Transition.Detach) {
      requireState(current, current.replicating(), "no standby site is attached");
      return createSuccessor(current, current.phase(), false, current.tables());
    }
    throw new IllegalArgumentException("unknown transition " + transition);
  }

  /** Returns the only seal that can follow {@code current}, if any can. */
  public static Optional<Epoch> findNextSeal(Epoch current) {
    return current.replicating()
            && !current.sealed()
            && !isOldShapeDisabled(current)
            && EnumSet.of(READ_FLIP, SITE_CUTOVER).contains(current.phase())
        ? Optional.of(
            enterPhase(
                current, current.phase() == READ_FLIP ? SITE_CUTOVER : READ_FLIP, true, true))
        : Optional.empty();
  }

  /** Returns the phase that an advance enters, or throws {@link IllegalTransitionException}. */
  public static Phase getNextPhase(Epoch current) {
    requireMigrating(current);
    return Objects.requireNonNull(getRule(current.phase()).next());
  }

  /** Returns the phase that a rollback enters, or throws {@link IllegalTransitionException}. */
  public static Phase getPreviousPhase(Epoch current) {
    requireState(current, current.phase() != CONTRACT, "contract cannot be rolled back");
    requireMigrating(current);
    return Objects.requireNonNull(getRule(current.phase()).previous());
  }

  /** Returns whether {@code epoch} is after baseline and before contract. */
  public static boolean isMigrating(Epoch epoch) {
    return getRule(epoch.phase()).next() != null;
  }

  /** Returns whether a contracted or discarded shape is still stored. */
  public static boolean isPurging(Epoch epoch) {
    return !isMigrating(epoch) && findChangingTable(epoch).isPresent();
  }

  /** Returns {@code epoch} itself if no purge is running. */
  public static Epoch getEpochAfterPurge(Epoch epoch) {
    return isPurging(epoch) ? applyTransition(epoch, new Transition.FinishPurge()) : epoch;
  }

  public static boolean isOldShapeDisabled(Epoch epoch) {
    return epoch.tables().stream().anyMatch(Table::isOldShapeDisabled);
  }

  /**
   * Returns the tables that are being migrated or purged, by id. They share an attempt and a stage.
   */
  public static List<Table> listChangingTables(Epoch epoch) {
    return epoch.tables().stream()
        .filter(table -> table.migration() != null && !table.isRolledBack())
        .toList();
  }

  /** Returns the first of {@link #listChangingTables}, which is the only one on the row store. */
  public static Optional<Table> findChangingTable(Epoch epoch) {
    return listChangingTables(epoch).stream().findFirst();
  }

  private static Epoch createTables(Epoch current, List<Table> added) {
    List<Table> tables = new ArrayList<>(current.tables());
    int nextId = tables.stream().mapToInt(Table::id).max().orElse(0) + 1;
    for (Table table : added) {
      boolean unused = tables.stream().noneMatch(other -> other.name().equals(table.name()));
      requireState(current, unused, "table " + table.name() + " already exists");
      tables.add(
          new Table(
              nextId++,
              table.name(),
              table.key(),
              table.shape(),
              null,
              List.of(),
              table.nextColumnId()));
    }
    return replaceTables(current, List.copyOf(tables));
  }

  private static Epoch enterExpand(Epoch current, Transition.Expand expand) {
    requireIdle(current);
    return createSuccessor(
        current,
        EXPAND,
        current.replicating() || expand.movesSite(),
        attachAttempt(current, expand.tables()));
  }

  private static Epoch advancePhase(Epoch current, Transition.Advance advance) {
    Epoch next =
        enterPhase(current, getNextPhase(current), advance.movesSite(), current.replicating());
    if (next.phase() != CONTRACT
        || !findChangingTable(current).orElseThrow().hasTwoReadableShapes()) {
      return next;
    }
    return next.withTables(
        changeTables(
            next,
            listChangingTables(next),
            table -> table.withAcceptedLoss(advance.acceptsLoss())));
  }

  private static Epoch enterPhase(
      Epoch current, Phase phase, boolean movesSite, boolean replicating) {
    if (movesSite
        && EnumSet.of(current.phase(), phase).equals(EnumSet.of(READ_FLIP, SITE_CUTOVER))) {
      requireState(current, replicating, "no standby site is attached");
      return new Epoch(
          current.number() + 1,
          current.phase(),
          current.primarySite(),
          current.primarySince(),
          true,
          replicating,
          phase,
          current.tables(),
          current.copyId(),
          current.promotions());
    }
    return createSuccessor(
        current, phase, replicating, changeStage(current, getRule(phase).stage()));
  }

  /** Returns the tables that a discard of {@code tableName} applies to: those of its attempt. */
  public static List<Table> selectRetainedTables(Epoch current, @Nullable String tableName) {
    long attempt = getAttempt(selectRetainedTable(current, tableName));
    return current.tables().stream()
        .filter(table -> table.hasTwoReadableShapes() && getAttempt(table) == attempt)
        .toList();
  }

  private static long getAttempt(Table table) {
    return Objects.requireNonNull(table.migration()).attempt();
  }

  /** Returns the table that a discard of {@code tableName} names. */
  public static Table selectRetainedTable(Epoch current, @Nullable String tableName) {
    return current.tables().stream()
        .filter(Table::hasTwoReadableShapes)
        .filter(table -> tableName == null || table.name().equals(tableName))
        .max(Comparator.comparingLong(Transitions::getAttempt))
        .orElseThrow(
            () ->
                new IllegalTransitionException(
                    current,
                    "no rolled-back migration has left a shape to discard"
                        + (tableName == null ? "" : " in table " + tableName)));
  }

  private static Epoch discardRetainedShape(Epoch current, @Nullable String tableName) {
    requireIdle(current);
    return replaceTables(
        current,
        changeTables(
            current,
            selectRetainedTables(current, tableName),
            table -> table.withStage(Stage.DISCARDED, current.number() + 1)));
  }

  private static Epoch disableOldShape(Epoch current) {
    requireMigrating(current);
    Table table = findChangingTable(current).orElseThrow();
    requireState(current, table.hasTwoReadableShapes(), "the plan retires no shape");
    requireState(
        current,
        current.phase() == SITE_CUTOVER,
        "the old shape can be disabled only in phase site-cutover; advance to it first");
    requireState(current, !table.isOldShapeDisabled(), "the old shape is already disabled");
    return replaceTables(current, changeStage(current, Stage.SOURCE_DISABLED));
  }

  private static Epoch enableOldShape(Epoch current) {
    requireState(current, current.phase() != CONTRACT, "contract has retired the old shape");
    requireState(current, isOldShapeDisabled(current), "the old shape is not disabled");
    return replaceTables(current, changeStage(current, Stage.FLIPPED));
  }

  /** Returns the tables that a cleanup of {@code tableName} applies to: those of its contract. */
  public static List<Table> selectCleanupTables(Epoch current, @Nullable String tableName) {
    Table named = selectCleanupTable(current, tableName);
    // A release before 0.3.0 recorded no attempt.
    return named.shapeAttempt() == 0
        ? List.of(named)
        : current.tables().stream()
            .filter(table -> table.needsCleanup() && table.shapeAttempt() == named.shapeAttempt())
            .toList();
  }

  private static Table selectCleanupTable(Epoch current, @Nullable String tableName) {
    return current.tables().stream()
        .filter(Table::needsCleanup)
        .filter(table -> tableName == null || table.name().equals(tableName))
        .max(Comparator.comparingLong(Table::shapeAttempt))
        .orElseThrow(
            () -> new IllegalTransitionException(current, describeNoCleanup(current, tableName)));
  }

  private static String describeNoCleanup(Epoch current, @Nullable String tableName) {
    if (tableName == null) {
      return "no contracted table needs a cleanup";
    }
    Table table = current.findTable(tableName);
    if (table == null || table.retiredShapes().isEmpty()) {
      return "table " + tableName + " has not been contracted";
    }
    return table.cleanedUp()
        ? "table " + tableName + " is already cleaned up"
        : "table " + tableName + " keeps a rolled-back shape; run 'migrate discard' first";
  }

  /** A plan or a catalog describes {@code attached}, and neither knows of earlier contracts. */
  private static List<Table> attachAttempt(Epoch current, List<Table> attached) {
    return changeTables(
        current,
        attached,
        table -> {
          Table known = current.findTable(table.name());
          return known == null
              ? table
              : table.withCleanedUp(known.cleanedUp()).withAcceptedLoss(known.acceptedLoss());
        });
  }

  private static List<Table> changeStage(Epoch current, Stage stage) {
    return changeTables(current, listChangingTables(current), table -> table.withStage(stage));
  }

  /** Returns every table of {@code current}, with {@code change} applied to {@code selected}. */
  private static List<Table> changeTables(
      Epoch current, List<Table> selected, UnaryOperator<Table> change) {
    List<Integer> selectedIds = selected.stream().map(Table::id).toList();
    // A driver that reads tables from a catalog adds each with its first migration.
    return Stream.concat(
            current.tables().stream().filter(table -> !selectedIds.contains(table.id())),
            selected.stream().map(change))
        .sorted(Comparator.comparingInt(Table::id))
        .toList();
  }

  private static Epoch replaceTables(Epoch current, List<Table> tables) {
    return createSuccessor(current, current.phase(), current.replicating(), tables);
  }

  private static Epoch createSuccessor(
      Epoch current, Phase phase, boolean replicating, List<Table> tables) {
    return new Epoch(
        current.number() + 1,
        phase,
        current.primarySite(),
        current.primarySince(),
        false,
        replicating,
        phase,
        tables,
        replicating && !current.replicating() ? current.number() + 1 : current.copyId(),
        current.promotions());
  }

  private static PhaseRule getRule(Phase phase) {
    return Objects.requireNonNull(RULES.get(phase));
  }

  /** Throws {@link IllegalTransitionException} during a migration or a purge. */
  public static void requireIdle(Epoch current) {
    requireState(
        current,
        !isMigrating(current),
        "a migration is in progress: finish it or roll it back to baseline first");
    requireState(current, !isPurging(current), "a purge is running");
  }

  /** Throws {@link IllegalTransitionException} at baseline and after contract. */
  public static void requireMigrating(Epoch current) {
    requireState(current, isMigrating(current), "no migration is in progress");
  }

  private static void requireOldShapeEnabled(Epoch current) {
    requireState(
        current,
        !isOldShapeDisabled(current),
        "the old shape is disabled; run 'migrate enable-old-shape' first");
  }

  private static void requireState(Epoch current, boolean condition, String reason) {
    if (!condition) {
      throw new IllegalTransitionException(current, reason);
    }
  }
}
