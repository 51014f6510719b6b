package io.twoshape.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.expectedfailure.ExpectedFailure;
import io.twoshape.protocol.Result;
import io.twoshape.simruntime.MessageFilter;
import io.twoshape.simulator.cluster.SimNode;
import io.twoshape.simulator.workload.Submission;
import io.twoshape.store.control.ControlMessage;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PendingEpochScheduleTest extends ScriptedCluster {
  @Test
  @ExpectedFailure("write with the previous epoch")
  void everyShardRefusesThePreviousEpochOnceOneHasTheNext() {
    advanceTo(Phase.EXPAND);
    long previousEpoch = getEpoch().number();
    SimNode delayedLeader = waitForLeader(Site.A, 1);
    MessageFilter orders = holdMessagesTo(delayedLeader, ControlMessage.PROTOCOL);
    Submission advance = submitAdvance(Phase.DUAL_SHAPE);
    waitUntil(() -> getShardEpoch(Site.A, 0).number() > previousEpoch);

    CompletableFuture<Result> write = new CompletableFuture<>();
    client.probeWrite(
        delayedLeader,
        previousEpoch,
        "v1",
        createPut(findKey(1), "status", "late"),
        write::complete);
    Result result = awaitResult(write, Result.class);
    orders.release();
    harness.awaitSuccess(advance);

    assertThat(result).as("write with the previous epoch").isInstanceOf(Result.Refused.class);
  }
}
