package io.twoshape.orchestrator;

import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transition;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.core.schema.Migration;
import io.twoshape.core.schema.Shape;
import io.twoshape.core.schema.Table;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;

/** One planned transition. */
record Step(Transition transition, Epoch from, Epoch to) {
  Step(Transition transition, Epoch from) {
    this(transition, from, Transitions.applyTransition(from, transition));
  }

  /** Returns the tables that are migrated or purged after this step. */
  List<Table> listTables() {
    return Transitions.listChangingTables(to);
  }

  /** Returns the first of {@link #listTables}. */
  Table getTable() {
    return Transitions.findChangingTable(to).orElseThrow();
  }

  Migration getMigration() {
    return Objects.requireNonNull(getTable().migration());
  }

  boolean startsAttempt() {
    return transition instanceof Transition.Expand || transition instanceof Transition.Amend;
  }

  /** Returns the epoch after this step and, if it seals, after the handover. */
  Epoch getOutcome() {
    return to.sealed() ? to.handOver() : to;
  }

  /** Returns whether no rollback can undo this step. */
  boolean isIrreversible() {
    return transition instanceof Transition.Discard
        || transition instanceof Transition.Cleanup
        || transition instanceof Transition.Detach
        || (transition instanceof Transition.Advance && to.phase() == Phase.CONTRACT);
  }

  /** Returns whether this step gives up the standby's copy: a detach, or a rollback to baseline. */
  boolean endsReplication() {
    return from.replicating() && !to.replicating();
  }

  /** Returns whether this step may follow a supersedable epoch that is not active yet. */
  boolean isUndo() {
    return transition instanceof Transition.Rollback
        || transition instanceof Transition.EnableOldShape;
  }

  /** Returns whether an undo may follow this step before its epoch is active. */
  boolean isSupersedable() {
    boolean forward =
        transition instanceof Transition.Advance
            || transition instanceof Transition.CreateTables
            || transition instanceof Transition.DisableOldShape
            || startsAttempt();
    return forward && !to.sealed() && to.phase() != Phase.CONTRACT;
  }

  String getDescription() {
    String seal = to.sealed() ? ": seal site " + to.primarySite() : "";
    return switch (transition) {
      case Transition.CreateTables create ->
          "create tables " + create.tables().stream().map(Table::name).toList();
      case Transition.Expand _ ->
          "expand " + formatNames(listTables()) + " with plan " + getMigration().planName();
      case Transition.Amend _ ->
          "amend " + formatNames(listTables()) + " with plan " + getMigration().planName();
      case Transition.Advance _ -> "advance to " + to.phaseAfterHandover() + seal;
      case Transition.Rollback _ -> "roll back to " + to.phaseAfterHandover() + seal;
      case Transition.HandOver _ -> "hand over to site " + to.primarySite();
      case Transition.Abort _ -> "abort the cutover and reopen site " + to.primarySite();
      case Transition.Discard _ -> "discard " + describeShapes(Step::getTargetShape);
      case Transition.DisableOldShape _ -> "disable " + describeShapes(Table::shape);
      case Transition.EnableOldShape _ -> "enable " + describeShapes(Table::shape);
      case Transition.Cleanup cleanup ->
          "clean up " + formatNames(Transitions.selectCleanupTables(from, cleanup.table()));
      case Transition.FinishPurge _ -> "finish the purge";
      case Transition.Detach _ -> "detach site " + to.primarySite().getOther();
    };
  }

  static Shape getTargetShape(Table table) {
    return Objects.requireNonNull(table.migration()).target();
  }

  private static String formatNames(List<Table> tables) {
    return (tables.size() == 1 ? "table " : "tables ")
        + tables.stream().map(Table::name).collect(Collectors.joining(", "));
  }

  private String describeShapes(Function<Table, Shape> selectShape) {
    return listTables().stream()
        .map(table -> "shape " + selectShape.apply(table).name() + " of table " + table.name())
        .collect(Collectors.joining(", "));
  }
}
