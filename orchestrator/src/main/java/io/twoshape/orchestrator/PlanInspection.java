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
import org.jspecify.annotations.Nullable;

/**
 * What compiling a command's plan, and asking the driver about it, has found.
 *
 * @param catalogTable the plan's table, if the database has a catalog
 */
record PlanInspection(@Nullable Table catalogTable, @Nullable RuntimeException refusal) {
  static final PlanInspection NONE = new PlanInspection(null, null);

  /**
   * Call it off the event loop: the driver may block, and a process's first compilation loads the
   * expression library, which takes longer than an election timeout.
   */
  static PlanInspection inspectPlan(Command.PlanChange change, Epoch epoch, DatabaseDriver driver) {
    try {
      Plan plan = Plan.parse(change.fileName(), change.planText());
      if (change instanceof Command.Amend) {
        var _ = StepPlanner.planAmendment(plan, epoch);
      } else if (Transitions.isMigrating(epoch)) {
        Transitions.requireIdle(epoch);
      }
      Table catalogTable =
          driver.inspectPlan(change.fileName(), change.planText(), epoch).orElse(null);
      if (catalogTable == null && change instanceof Command.Start) {
        var _ = plan.attach(plan.selectTable(epoch.tables()), epoch.number() + 1);
      }
      return new PlanInspection(catalogTable, null);
    } catch (RefusalException e) {
      return new PlanInspection(null, new CommandRefusedException(String.valueOf(e.getMessage())));
    } catch (IllegalTransitionException | InvalidInputException e) {
      // Without a catalog, the step planner repeats these checks at the epoch that counts.
      return driver.getCapabilities().hasCatalog() ? new PlanInspection(null, e) : NONE;
    } catch (RuntimeException e) {
      return new PlanInspection(null, e);
    }
  }

  /** Returns {@code catalogTable}, or throws the refusal. */
  @Nullable Table requireAccepted() {
    if (refusal != null) {
      throw refusal;
    }
    return catalogTable;
  }
}
