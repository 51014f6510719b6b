package io.twoshape.orchestrator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.ShardStatus.Replication.State;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.orchestrator.api.CommandRequest;
import io.twoshape.orchestrator.api.CommandResult;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** No step gives up the standby while it may hold the only copy. */
class LastCopyTest {
  private final ControlCluster cluster = new ControlCluster(5);

  @ParameterizedTest
  @EnumSource(names = {"READ_FLIP", "SITE_CUTOVER", "CONTRACT"})
  void detachIsRefusedWhileThePrimaryIsSilent(Phase phase) {
    cluster.migrateTo(phase);
    cluster.awaitPurge();
    cluster.runForSeconds(1);
    cluster.store.silentSites = Set.of(cluster.getEpoch().primarySite());

    cluster.assertRefused(new Command.Detach(true, true), "may have its only copy");

    assertThat(cluster.getEpoch().replicating()).isTrue();
  }

  @Test
  void detachNeedsAnAnswerThatIsNewerThanTheCommand() {
    cluster.migrateTo(Phase.SITE_CUTOVER);
    cluster.store.hungSites = Set.of(Site.B);
    CommandRequest detach = cluster.createRequest(new Command.Detach(true));

    assertThat(cluster.awaitResult(detach))
        .isInstanceOfSatisfying(
            CommandResult.Waiting.class,
            waiting ->
                assertThat(waiting.blocker()).contains("primary site have not all answered"));
    assertThat(cluster.getEpoch().replicating()).isTrue();

    cluster.store.hungSites = Set.of(Site.A);
    cluster.assertDone(detach);
  }

  @Test
  void newLeaderTakesNoRollbackFromAPrimaryThatIsBehindItsStandby() {
    cluster.migrateTo(Phase.EXPAND);
    cluster.runForSeconds(1);
    cluster.store.getShard(Site.B, 0).stallsAt = _ -> true;
    ScriptedStore.Shard emptied = cluster.store.getShard(Site.A, 0);
    emptied.epoch = cluster.store.committedEpochs.get(1L);
    emptied.stallsAt = _ -> true;
    cluster.restartMember(cluster.getLeader());

    var _ = cluster.assertBlocked(new Command.Rollback(null, true), "primary");

    cluster.runForSeconds(10);
    assertThat(cluster.getEpoch().replicating()).isTrue();
  }

  @Test
  void detachIsRefusedUntilADivergedShardIsRepaired() {
    cluster.migrateTo(Phase.SITE_CUTOVER);
    cluster.store.getShard(Site.B, 2).streamState = State.DIVERGED;
    cluster.runForSeconds(1);

    cluster.assertRefused(new Command.Detach(true), "has diverged");

    cluster.store.getShard(Site.B, 2).streamState = State.STREAMING;
    cluster.runCommand(new Command.Detach(true));
    assertThat(cluster.getEpoch().replicating()).isFalse();
  }

  @Test
  void detachIsRefusedWhileAConnectingPrimaryIsBehindItsStandby() {
    cluster.migrateTo(Phase.SITE_CUTOVER);
    cluster.runForSeconds(1);
    cluster.store.getShard(Site.B, 2).streamState = State.CONNECTING;
    ScriptedStore.Shard standby = cluster.store.getShard(Site.A, 2);
    standby.stallsAt = _ -> true;
    standby.position += 1000;
    cluster.runForSeconds(1);

    cluster.assertRefused(new Command.Detach(true), "has diverged");
  }

  /** A restored primary that has never reached its standby cannot know that it has diverged. */
  @ParameterizedTest
  @EnumSource(names = {"DIVERGED", "CONNECTING"})
  void stoppedStandbyOfARestoredPrimaryIsGivenUpOnlyWithAcceptLoss(State state) {
    cluster.migrateTo(Phase.EXPAND);
    cluster.store.getShard(Site.A, 2).streamState = state;
    cluster.store.silentSites = Set.of(Site.B);
    cluster.runForSeconds(5);

    var _ = cluster.assertBlocked(new Command.Rollback(null, true), "primary: shard 2");
    cluster.runCommand(new Command.Cancel());
    cluster.assertRefused(new Command.Detach(true), "detach --accept-loss");
    assertThat(cluster.getEpoch().replicating()).isTrue();

    cluster.runCommand(new Command.Detach(true, true));
    cluster.runCommand(new Command.Rollback(null, true));
    assertThat(cluster.getEpoch().phase()).isEqualTo(Phase.BASELINE);
  }

  @Test
  void rollbackSupersedesAPendingStartWhileTheStandbyHasNoCopy() {
    cluster.runForSeconds(5);
    cluster.store.shards.stream()
        .filter(shard -> shard.site == Site.B)
        .forEach(
            shard -> {
              shard.epoch = Epoch.INITIAL;
              shard.stallsAt = _ -> true;
            });
    cluster.store.silentSites = Set.of(Site.A);
    var _ = cluster.startCommand(ControlCluster.createPlan(1, Site.B));
    cluster.waitUntil(() -> cluster.getEpoch().phase() == Phase.EXPAND);

    var _ = cluster.startCommand(new Command.Rollback(null, true));

    cluster.waitUntil(() -> cluster.getEpoch().phase() == Phase.BASELINE);
    assertThat(cluster.getEpoch().replicating()).isFalse();
  }

  @Test
  void rollbackToBaselineWaitsForThePrimary() {
    cluster.migrateTo(Phase.EXPAND);
    cluster.store.silentSites = Set.of(Site.A);

    CommandRequest rollback = cluster.assertBlocked(new Command.Rollback(null, true), "primary");

    cluster.store.silentSites = Set.of(Site.B);
    cluster.assertDone(rollback);
  }
}
