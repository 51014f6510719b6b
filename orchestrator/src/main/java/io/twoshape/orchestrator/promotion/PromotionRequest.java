package io.twoshape.orchestrator.promotion;

import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Promotions;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.core.schema.Table;
import io.twoshape.orchestrator.api.CommandResult;
import io.twoshape.orchestrator.api.HistoryEntry;
import io.twoshape.orchestrator.log.Change;
import io.twoshape.orchestrator.log.ControlState;
import io.twoshape.orchestrator.log.Goal;
import io.twoshape.orchestrator.log.WorkState;
import io.twoshape.raft.log.LogPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Tells a control node to continue the control log alone, with {@code promoted}.
 *
 * @param expectedEnd the end of that node's log, unless the node leads
 */
public record PromotionRequest(LogPosition expectedEnd, Epoch promoted, String operator) {
  /** Leaves room for recoveries of the control log between two promotions. */
  private static final int INCARNATIONS_PER_PROMOTION = 1000;

  /** Returns an incarnation of the control group that the lost site cannot have reached. */
  public long computeIncarnation() {
    return (long) promoted.promotions().getLastId() * INCARNATIONS_PER_PROMOTION;
  }

  /** Returns the entry's changes. {@code state} may be behind or ahead of the surviving shards. */
  public List<Change> planChanges(ControlState state, long timeMillis) {
    List<Table> tables = Transitions.listChangingTables(promoted);
    List<Change> changes = new ArrayList<>();
    changes.add(new Change.EpochChange(promoted, false));
    // The log may be empty, if the only node with the last promotion was lost.
    changes.add(new Change.MembershipChange(state.getMembership()));
    changes.add(planWork(state.getWork(), tables.stream().findFirst()));
    // No later step may seal, or start the stream again.
    Optional.of(tables)
        .filter(changing -> !changing.isEmpty())
        .or(() -> Optional.ofNullable(state.getScope()).map(Change.Scope::listTables))
        .ifPresent(scoped -> changes.add(new Change.Scope(scoped, null, false)));
    Goal goal = state.getGoal();
    if (goal != null) {
      changes.addAll(
          goal.finishWith(
              new CommandResult.Refused(
                  "site %s was promoted in phase %s, and no further step will run"
                      .formatted(promoted.primarySite(), promoted.phase()),
                  false)));
    }
    String action =
        "promote site %s after the loss of site %s"
            .formatted(promoted.primarySite(), promoted.primarySite().getOther());
    changes.add(
        new Change.Event(
            new HistoryEntry(timeMillis, operator, action, promoted.summarize(), null)));
    return changes;
  }

  /** The lost writes may have corrected rows, so no earlier result counts. */
  private WorkState planWork(WorkState work, Optional<Table> table) {
    WorkState cleared =
        work.skipIds()
            .skipIdsThrough(Promotions.computeFirstNumber(promoted.promotions().getLastId()))
            .resetForTable(table.map(Table::id).orElse(work.tableId()));
    return Transitions.isMigrating(promoted) && promoted.phase().compareTo(Phase.BACKFILL) >= 0
        ? cleared.startRewrite().startVerification()
        : cleared;
  }
}
