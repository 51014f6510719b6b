package io.twoshape.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.orchestrator.api.CommandResult;
import io.twoshape.simulator.cluster.SimNode;
import io.twoshape.simulator.workload.Submission;
import io.twoshape.store.state.ShardChange;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Backfill and verification with a slow link or missing replicas. */
class VerificationScheduleTest extends ScriptedCluster {
  @Test
  void backfillAndVerificationFinishUnderLoadOverASlowLink() {
    network.setRoundTrips(Duration.ofMillis(1), Duration.ofMillis(600));
    load.addClient(client, Duration.ofMillis(10));

    advanceTo(Phase.READ_FLIP);

    assertThat(getStatus().lagMillis()).isGreaterThan(250);
    network.setRoundTrips(Duration.ofMillis(1), Duration.ofMillis(30));
  }

  @Test
  void verifyNamesTheReplicasThatItSkipped() {
    advanceTo(Phase.READ_FLIP);
    assertThat(runVerification()).doesNotContain("skipped");
    SimNode stopped = getStoreNodes(Site.B).getLast();

    stopped.losePower();

    assertThat(runVerification())
        .endsWith("it skipped node " + stopped.getId() + " (its replicas of shards [0, 1])");
  }

  @Test
  void verifyNamesADetachedSite() {
    advanceTo(Phase.CONTRACT);
    harness.runCommand(new Command.Detach());

    assertThat(runVerification()).endsWith("it skipped site a (not attached)");
  }

  @Test
  void leaderInspectsTheRowsOnceTheStandbysInspectorHasStopped() {
    advanceTo(Phase.READ_FLIP);
    SimNode inspector = waitForLeader(Site.B, 0);
    inspector.getProcess().getLoop().holdPool(EventLoop.Pool.BACKGROUND);
    Submission verify = harness.submitCommand(new Command.Verify());
    runMillis(2000);
    assertThat(getInspectorId()).isEqualTo(inspector.getId());

    inspector.losePower();
    harness.awaitSuccess(verify);

    assertThat(getInspectorId()).isEqualTo(waitForLeader(Site.A, 0).getId());
  }

  private int getInspectorId() {
    return listChanges(0, ShardChange.BeginVerification.class).getLast().inspectorId();
  }

  private String runVerification() {
    Submission verify = harness.submitCommand(new Command.Verify());
    harness.awaitSuccess(verify);
    return ((CommandResult.Done) verify.getLastResult()).message();
  }
}
