package io.twoshape.cli.operator;

import io.twoshape.cli.CommandException;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.IllegalTransitionException;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.core.schema.Table;
import io.twoshape.orchestrator.api.Command.Cleanup;
import io.twoshape.orchestrator.api.CommandRequest;
import io.twoshape.server.config.ClusterConfig;
import io.twoshape.server.driver.DriverProvider;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Confirms a cleanup, and runs it on the tables that the prompt has named. */
record CleanupRunner(ControlSession session, ClusterConfig config) {
  void runCleanup(Cleanup requested, boolean confirmed, @Nullable Duration timeout) {
    Epoch epoch = session.getClient().getEpochRecord();
    List<Table> tables = selectTables(epoch, requested);
    Cleanup goal = new Cleanup(tables.getFirst().name(), requested.force());
    Confirmation.confirmCleanup(
        session.planSteps(goal).getFirst(),
        DriverProvider.loadProvider(config)
            .listCleanupWarnings(config, epoch.primarySite(), tables),
        confirmed);
    // A purge ends with an epoch of its own, at any moment.
    session.runCommand(
        goal, Transitions.isPurging(epoch) ? CommandRequest.ANY_EPOCH : epoch.number(), timeout);
  }

  private static List<Table> selectTables(Epoch epoch, Cleanup requested) {
    try {
      Epoch purged = Transitions.getEpochAfterPurge(epoch);
      Transitions.requireIdle(purged);
      return Transitions.selectCleanupTables(purged, requested.table());
    } catch (IllegalTransitionException e) {
      throw CommandException.forFailure(String.valueOf(e.getMessage()));
    }
  }
}
