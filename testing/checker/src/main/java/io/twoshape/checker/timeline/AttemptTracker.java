package io.twoshape.checker.timeline;

import io.twoshape.checker.history.Event;
import io.twoshape.checker.history.Event.Step.Kind;
import io.twoshape.checker.model.HistoryModel;
import io.twoshape.checker.model.PlanModel;
import io.twoshape.checker.model.ShapeModel;
import io.twoshape.checker.model.TableModel;
import io.twoshape.core.epoch.EpochSummary;
import io.twoshape.core.epoch.Phase;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Follows the reported epochs in order, and finds where attempts start and end. */
final class AttemptTracker {
  private final HistoryModel model;
  private final Map<TableModel, List<Revision>> revisionsByTable = new HashMap<>();

  /** The attempts that are running or rolled back. */
  private final Map<TableModel, PlanModel> openPlans = new HashMap<>();

  private final Set<ShapeModel> contractedShapes = new HashSet<>();
  private final Set<ShapeModel> retiredShapes = new HashSet<>();
  private @Nullable ShapeModel disabledShape;
  private int planNumber = 1;
  private @Nullable EpochSummary previous;

  AttemptTracker(HistoryModel model) {
    this.model = model;
  }

  List<Revision> getRevisions(TableModel table) {
    return revisionsByTable.getOrDefault(table, List.of());
  }

  /**
   * Enters the next reported epoch.
   *
   * @param causes the steps that may have led to it from the last one, in the order of sending
   * @param activeMicros a time by which it was active
   */
  Timeline.KnownEpoch enterEpoch(EpochSummary epoch, List<Event.Step> causes, long activeMicros) {
    EpochSummary before = previous;
    previous = epoch;
    if (before == null) {
      PlanModel plan = model.findPlan(planNumber);
      if (plan != null && isMigrating(epoch)) {
        openPlans.put(plan.getSource().getTable(), plan);
      }
      return describeEpoch(epoch);
    }

    List<Kind> kinds =
        causes.stream()
            .filter(step -> step.after().number() == epoch.number())
            .map(Event.Step::kind)
            .toList();
    if (kinds.contains(Kind.DISCARD) || kinds.contains(Kind.AMEND)) {
      addRevision(
          kinds.contains(Kind.AMEND) ? Kind.AMEND : Kind.DISCARD,
          epoch.number(),
          causes,
          activeMicros);
    } else if (!isMigrating(before)
        && (epoch.phase() != before.phase() || kinds.contains(Kind.ROLLBACK))) {
      // No step reports an expand that was superseded, or that a longer step passed through.
      long expandEpoch = epoch.phase() == Phase.EXPAND ? epoch.number() : before.number() + 1;
      addRevision(Kind.ADVANCE, expandEpoch, causes, activeMicros);
    }
    if (epoch.phase() == Phase.CONTRACT && before.phase() != Phase.CONTRACT) {
      contractPlan(model.findPlan(planNumber++));
    }
    PlanModel plan = model.findPlan(planNumber);
    if (epoch.phase() != Phase.SITE_CUTOVER
        || kinds.contains(Kind.ENABLE)
        || kinds.contains(Kind.ROLLBACK)) {
      disabledShape = null;
    } else if (kinds.contains(Kind.DISABLE) && plan != null) {
      disabledShape = plan.getSource();
    }
    return describeEpoch(epoch);
  }

  private void addRevision(Kind kind, long epoch, List<Event.Step> causes, long activeMicros) {
    List<Event.Step> commands = causes.stream().filter(step -> step.kind() == kind).toList();
    int namedNumber = commands.isEmpty() ? 0 : commands.getLast().planNumber();
    planNumber = namedNumber != 0 ? namedNumber : planNumber + (kind == Kind.AMEND ? 1 : 0);
    PlanModel plan = model.findPlan(planNumber);
    if (plan == null) {
      return;
    }
    TableModel table = plan.getSource().getTable();
    PlanModel earlierPlan =
        kind == Kind.DISCARD ? openPlans.remove(table) : openPlans.put(table, plan);
    revisionsByTable
        .computeIfAbsent(table, _ -> new ArrayList<>())
        .add(
            new Revision(
                epoch,
                commands.isEmpty() ? Long.MIN_VALUE : commands.getFirst().sentMicros(),
                activeMicros,
                table.createChain(plan),
                plan,
                kind == Kind.DISCARD ? null : earlierPlan,
                kind != Kind.ADVANCE || earlierPlan != null));
  }

  private void contractPlan(@Nullable PlanModel plan) {
    if (plan != null) {
      openPlans.remove(plan.getSource().getTable());
      contractedShapes.add(plan.getTarget());
      if (plan.changesShape()) {
        retiredShapes.add(plan.getSource());
      }
    }
  }

  private Timeline.KnownEpoch describeEpoch(EpochSummary epoch) {
    Set<ShapeModel> expandedShapes = new HashSet<>(contractedShapes);
    openPlans.values().forEach(plan -> expandedShapes.add(plan.getTarget()));
    return new Timeline.KnownEpoch(epoch, expandedShapes, Set.copyOf(retiredShapes), disabledShape);
  }

  private static boolean isMigrating(EpochSummary epoch) {
    return epoch.phase() != Phase.BASELINE && epoch.phase() != Phase.CONTRACT;
  }
}
