package io.twoshape.orchestrator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.core.schema.Table;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.orchestrator.api.CommandRequest;
import io.twoshape.orchestrator.api.HistoryEntry;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The commands disable-old-shape, enable-old-shape and cleanup. */
class OldShapeTest {
  private static final Command DISABLE = new Command.DisableOldShape(false);
  private static final Command ENABLE = new Command.EnableOldShape();

  private final ControlCluster cluster = new ControlCluster(5);

  @Test
  void disableWaitsForTheQuietPeriodUnlessForced() {
    cluster.migrateTo(Phase.SITE_CUTOVER);
    cluster.store.idleTime = Duration.ZERO;

    cluster.assertBlocked(DISABLE, "shape-quiet");
    cluster.runCommand(new Command.DisableOldShape(true));
    assertThat(cluster.getStatus().migration().oldShapeDisabled()).isTrue();

    cluster.runCommand(ENABLE);
    assertThat(cluster.getStatus().migration().oldShapeDisabled()).isFalse();
    assertThat(cluster.getLeader().node.getHistory())
        .extracting(HistoryEntry::action)
        .containsSubsequence(
            "migrate disable-old-shape --force",
            "disable shape v1 of table orders",
            "migrate enable-old-shape",
            "enable shape v1 of table orders");
  }

  @Test
  void rollbackEnablesTheOldShapeAndSealsOnlyOnceThatIsActive() {
    cluster.migrateTo(Phase.SITE_CUTOVER);
    cluster.runCommand(DISABLE);
    long disabledEpoch = cluster.getEpoch().number();
    cluster.store.getShard(Site.B, 0).stallsAt = epoch -> epoch.number() > disabledEpoch;

    CommandRequest rollback = cluster.startCommand(new Command.Rollback(null, false));
    cluster.runForSeconds(3);
    assertThat(cluster.getEpoch().number()).isEqualTo(disabledEpoch + 1);
    assertThat(getTable().isOldShapeDisabled()).isFalse();

    cluster.store.releaseShards();
    cluster.assertDone(rollback);
    assertThat(cluster.getEpoch().primarySite()).isEqualTo(Site.A);
  }

  @Test
  void enableSupersedesADisableThatOneShardCannotInstall() {
    cluster.migrateTo(Phase.SITE_CUTOVER);
    cluster.store.getShard(Site.B, 0).stallsAt = Transitions::isOldShapeDisabled;
    CommandRequest disable = cluster.startCommand(DISABLE);
    cluster.waitUntil(() -> getTable().isOldShapeDisabled());

    cluster.runCommand(ENABLE);

    cluster.assertRefused(disable, "replaced by 'migrate enable-old-shape'");
    assertThat(getTable().getWritableShapes()).hasSize(2);
  }

  @Test
  void detachKeepsTheOldShapeDisabledAndAmendIsRefused() {
    cluster.migrateTo(Phase.SITE_CUTOVER);
    cluster.runCommand(DISABLE);

    cluster.runCommand(new Command.Detach(true));
    assertThat(getTable().isOldShapeDisabled()).isTrue();
    Command.Start plan = ControlCluster.createPlan(1, Site.B);
    cluster.assertRefused(
        new Command.Amend(plan.fileName(), plan.planText()),
        "run 'migrate enable-old-shape' first");

    cluster.runCommand(new Command.Advance(null, false));
    cluster.assertRefused(ENABLE, "contract has retired the old shape");
  }

  @Test
  void planWithoutAShapeChangeHasNothingToDisableOrCleanUp() {
    cluster.runCommand(
        new Command.Start(
            "plan.yaml", "{name: move, table: orders, from: v1, to: v1, target_site: b}"));
    cluster.runCommand(new Command.Advance(Phase.SITE_CUTOVER, false));
    cluster.assertRefused(DISABLE, "the plan retires no shape");

    cluster.runCommand(new Command.Advance(null, false));
    cluster.assertRefused(new Command.Cleanup(null), "no contracted table needs a cleanup");
  }

  @Test
  void cleanupFollowsThePurgeAndRunsOncePerContract() {
    cluster.migrateTo(Phase.SITE_CUTOVER);
    cluster.store.workHeld = true;
    cluster.runCommand(new Command.Advance(null, false));

    CommandRequest cleanup = cluster.assertBlocked(new Command.Cleanup("orders"), "purge");
    cluster.store.workHeld = false;
    cluster.assertDone(cleanup);
    cluster.assertRefused(new Command.Cleanup("orders"), "table orders is already cleaned up");

    cluster.runCommand(ControlCluster.createPlan(2, null));
    cluster.runCommand(new Command.Rollback(null, false));
    cluster.runCommand(new Command.Discard(false));
    cluster.awaitPurge();
    assertThat(getTable().needsCleanup()).isFalse();

    cluster.runCommand(ControlCluster.createPlan(2, null));
    cluster.runCommand(new Command.Advance(Phase.CONTRACT, false));
    cluster.awaitPurge();
    assertThat(getTable().needsCleanup()).isTrue();
    assertThat(cluster.getStatus().migration().cleanupDue()).as("on the row store").isFalse();
  }

  private Table getTable() {
    return cluster.getEpoch().tables().getFirst();
  }
}
