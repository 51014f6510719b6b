package io.twoshape.orchestrator;

import io.twoshape.core.driver.DatabaseDriver;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.IllegalTransitionException;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.core.row.RefusalException;
import io.twoshape.core.schema.Table;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.orchestrator.api.CommandRefusedException;
import io.twoshape.plan.Plan;
import io.twoshape.plan.input.InvalidInputException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What compiling a command's plan, and asking the driver about it, has found.
 *
 * @param catalogTables the plan's tables, if the database has a catalog
 */
record PlanInspection(List<Table> catalogTables, @Nullable RuntimeException refusal) {
  static final PlanInspection NONE = new PlanInspection(List.of(), null);

  /**
   * Call it off the event loop: the driver may block, and a process's first compilation loads the
   * expression library, which takes longer than an election timeout.
   */
  static PlanInspection inspectPlan(Command.PlanChange change, Epoch epoch, DatabaseDriver driver) {
    try {
      List<Plan> plans = Plan.parseTables(change.fileName(), change.planText());
      if (change instanceof Command.Amend) {
        var _ = StepPlanner.planAmendment(plans, epoch);
      } else if (Transitions.isMigrating(epoch)) {
        Transitions.requireIdle(epoch);
      }
      List<Table> catalogTables = driver.inspectPlan(change.fileName(), change.planText(), epoch);
      if (catalogTables.isEmpty() && change instanceof Command.Start) {
        var _ = StepPlanner.attachPlans(plans, List.of(), epoch);
      }
      return new PlanInspection(catalogTables, null);
    } catch (RefusalException e) {
      return new PlanInspection(
          List.of(), new CommandRefusedException(String.valueOf(e.getMessage())));
    } catch (IllegalTransitionException | InvalidInputException e) {
      // Without a catalog, the step planner repeats these checks at the epoch that counts.
      return driver.getCapabilities().hasCatalog() ? new PlanInspection(List.of(), e) : NONE;
    } catch (RuntimeException e) {
      return new PlanInspection(List.of(), e);
    }
  }

  /** Returns {@code catalogTables}, or throws the refusal. */
  List<Table> requireAccepted() {
    if (refusal != null) {
      throw refusal;
    }
    return catalogTables;
  }
}
