package io.twoshape.orchestrator;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.core.schema.Migration;
import io.twoshape.core.schema.Table;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.orchestrator.api.CommandResult;
import io.twoshape.orchestrator.api.HistoryEntry;
import io.twoshape.orchestrator.log.Change;
import io.twoshape.orchestrator.log.ControlState;
import io.twoshape.orchestrator.log.Goal;
import io.twoshape.orchestrator.log.WorkState;
import io.twoshape.plan.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Replaces the entries that a recovered control log lacks with what the shards hold. */
final class RecoveryPlanner {
  private RecoveryPlanner() {}

  /** {@code newest} is the latest epoch of the surviving site, which is primary in it. */
  static List<Change> planChanges(ControlState state, Epoch newest, long timeMillis) {
    List<Change> changes = new ArrayList<>(List.of(planWork(state, newest)));
    Epoch epoch = state.getEpoch();
    String action = "recover the control log, which ended at epoch " + epoch.number();
    Goal goal = state.getGoal();
    if (newest.number() > epoch.number()) {
      epoch = newest;
      changes.add(new Change.EpochChange(epoch, false));
      List<Table> tables = Transitions.listChangingTables(newest);
      if (!tables.isEmpty()) {
        changes.add(deriveScope(state, newest, tables));
      }
      if (goal != null) {
        changes.addAll(
            goal.finishWith(
                new CommandResult.Refused(
                    "the control log was recovered in phase %s, and no further step will run"
                        .formatted(newest.phase()),
                    false)));
      }
    } else if (!epoch.sealed() && goal != null && mayHaveSealedAtTarget(goal, epoch)) {
      // The target may have logged the seal, and a silent node may hold it.
      epoch = Transitions.findNextSeal(epoch).orElse(epoch);
      changes.add(new Change.EpochChange(epoch, false));
    }
    changes.add(
        new Change.Event(
            new HistoryEntry(
                timeMillis, LeaderContext.AUTOMATIC_OPERATOR, action, epoch.summarize(), null)));
    return changes;
  }

  /**
   * The voters are at the target in a rollback that they have not followed, or after an upgrade.
   */
  private static boolean mayHaveSealedAtTarget(Goal goal, Epoch epoch) {
    return goal.voterSite() == epoch.primarySite().getOther()
        || (goal.command() instanceof Command.Rollback && epoch.phase() == Phase.SITE_CUTOVER);
  }

  /** The log's results hold only if it lacks nothing but cutovers. A purge starts by itself. */
  private static WorkState planWork(ControlState state, Epoch newest) {
    Epoch logged = state.getEpoch();
    WorkState work = state.getWork().skipIds();
    if (newest.number() <= logged.number()
        || (newest.phase().compareTo(Phase.READ_FLIP) >= 0
            && newest.tables().equals(logged.tables()))) {
      return work;
    }
    WorkState cleared =
        work.resetForTable(
            Transitions.findChangingTable(newest).map(Table::id).orElse(work.tableId()));
    return Transitions.isMigrating(newest) && newest.phase().compareTo(Phase.BACKFILL) >= 0
        ? cleared.startRewrite().startVerification()
        : cleared;
  }

  private static Change.Scope deriveScope(ControlState state, Epoch newest, List<Table> tables) {
    Migration migration = Objects.requireNonNull(tables.getFirst().migration());
    Site target =
        Plan.parseTables(migration.planName(), migration.planText()).getFirst().targetSite();
    Epoch logged = state.getEpoch();
    Change.Scope running = Transitions.isMigrating(logged) ? state.getScope() : null;
    // A plan may name the site that was already primary.
    boolean movesSite =
        newest.phase().compareTo(Phase.SITE_CUTOVER) < 0
            ? target == newest.primarySite().getOther()
            : target == newest.primarySite()
                && (newest.primarySince() > logged.number()
                    || (running != null && running.targetSite() == target));
    return movesSite && newest.replicating()
        ? new Change.Scope(
            tables, target, running == null ? logged.replicating() : running.replicatedBefore())
        : new Change.Scope(tables, null, newest.replicating());
  }
}
