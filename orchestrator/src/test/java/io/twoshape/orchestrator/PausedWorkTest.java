package io.twoshape.orchestrator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.WorkOrder;
import io.twoshape.core.epoch.Phase;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.orchestrator.api.CommandRequest;
import org.junit.jupiter.api.Test;

/** A command that follows a pause never waits for work that the pause has stopped. */
class PausedWorkTest {
  private static final Command ROLLBACK = new Command.Rollback(null, false);

  private final ControlCluster cluster = new ControlCluster(7);
  private final ScriptedStore store = cluster.store;

  @Test
  void cutoverRunsTheBackfillOfAnAmendmentAndThePauseThenHoldsAgain() {
    cluster.migrateTo(Phase.SITE_CUTOVER);
    cluster.runCommand(new Command.Pause());
    cluster.runCommand(new Command.Amend("plan", ControlCluster.createPlan(1, Site.B).planText()));

    cluster.runCommand(ROLLBACK);
    cluster.runCommand(new Command.Advance(Phase.SITE_CUTOVER, false));

    assertThat(store.workOrders.getLast().paused()).isTrue();
  }

  @Test
  void verificationRunsAfterAPauseButStopsAtALaterOne() {
    cluster.migrateTo(Phase.SITE_CUTOVER);
    cluster.runCommand(new Command.Pause());
    cluster.runCommand(new Command.Verify());

    store.workHeld = true;
    CommandRequest verification = cluster.assertBlocked(new Command.Verify(), "0 of 8");
    cluster.runCommand(new Command.Pause());
    store.workHeld = false;
    cluster.runForSeconds(3);
    assertThat(cluster.submitRequest(verification)).asString().contains("work is paused");

    cluster.runCommand(ROLLBACK);
    cluster.assertDone(verification);
  }

  @Test
  void contractRunsACountOfLossyRowsThatThePauseHasStopped() {
    cluster.migrateTo(Phase.SITE_CUTOVER);
    store.stepListeners.add(() -> store.fencesHeld = store.workOrders.getLast().paused());
    cluster.runCommand(new Command.Pause());
    cluster.runForSeconds(1);

    cluster.runCommand(new Command.Advance(Phase.CONTRACT, false));
  }

  @Test
  void commandThatNeedsNoWorkStartsNone() {
    cluster.migrateTo(Phase.READ_FLIP);
    cluster.runCommand(new Command.Pause());
    int firstIndex = store.workOrders.size();

    cluster.runCommand(new Command.Advance(Phase.CONTRACT, false));

    assertThat(store.workOrders.subList(firstIndex, store.workOrders.size()))
        .isNotEmpty()
        .allMatch(WorkOrder::paused);
  }

  @Test
  void commandThatNeedsAPausedPurgeIsRefused() {
    cluster.migrateTo(Phase.SITE_CUTOVER);
    cluster.runCommand(new Command.Pause());
    cluster.runCommand(new Command.Advance(Phase.CONTRACT, false));

    cluster.assertRefused(new Command.Detach(), "'migrate resume'");
    cluster.assertRefused(ControlCluster.createPlan(2, null), "'migrate resume'");
    cluster.assertRefused(new Command.Verify(), "'migrate resume'");
  }
}
