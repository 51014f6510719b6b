package io.twoshape.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.protocol.Result;
import io.twoshape.simruntime.MessageFilter;
import io.twoshape.simulator.cluster.Group;
import io.twoshape.simulator.cluster.SimNode;
import io.twoshape.simulator.workload.AppClient;
import io.twoshape.simulator.workload.Submission;
import io.twoshape.store.StoreNode;
import io.twoshape.store.control.ControlMessage;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What lengthens a failover, inside a cutover or not. The first store node leads shard 0. */
class FailoverScheduleTest extends ScriptedCluster {

  private static final String KEY = findKey(0);

  private final List<SimNode> nodes = getStoreNodes(Site.A);

  @ParameterizedTest
  @ValueSource(ints = {0, 8, 16})
  void remoteWriteCompletesThreeLinkCrossingsAfterTheElection(int writeAgeMillis) {
    AppClient remote = harness.startClient(Site.B);
    runMillis(3000);
    awaitResult(startWrite(remote, createPut(KEY, "status", "old")), Result.Written.class);
    CompletableFuture<Result> write = startWrite(remote, createPut(KEY, "status", "new"));
    network.cutOneWay(nodes.getFirst().getId(), remote.getProcess().getId());
    runMillis(writeAgeMillis);

    nodes.getFirst().getProcess().pause();
    waitUntil(
        () ->
            nodes.stream()
                .skip(1)
                .anyMatch(node -> node.findReplica(0).group().getLeaderId() == node.getId()));
    runMillis(52);

    assertThat(write).isCompletedWithValueMatching(Result.Written.class::isInstance);
  }

  @Test
  void replicaWhoseElectionFailsAnswersAfterTheHoldTimeoutAndThenAtOnce() {
    runMillis(3000);
    nodes.subList(0, 2).forEach(node -> node.getProcess().pause());
    runMillis(200);

    CompletableFuture<Result> held = sendWriteToLastNode();
    runMillis(100);
    assertThat(held).isNotDone();
    runMillis(50);
    assertThat(held).isCompletedWithValueMatching(Result.Retry.class::isInstance);

    runMillis(100);
    CompletableFuture<Result> later = sendWriteToLastNode();
    runMillis(5);
    assertThat(later).isCompletedWithValueMatching(Result.Retry.class::isInstance);
  }

  @Test
  void voterAnswersWithTheWinnerAfterALeaderCrash() {
    runMillis(3000);
    Runnable releaseLogs = holdPool(Site.A, EventLoop.Pool.LOG);
    nodes.getFirst().getProcess().crash();
    runMillis(10);

    CompletableFuture<Result> held = sendWriteToLastNode();
    runMillis(10);
    releaseLogs.run();

    assertThat(awaitResult(held, Result.Retry.class).leaderId()).isEqualTo(nodes.get(1).getId());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void busyShardsReturnToTheirPreferredLeadersInDifferentSeconds(int shard) {
    startLoad();
    runMillis(3000);
    SimNode preferred = nodes.get(shard);
    preferred.getProcess().pause();
    runMillis(1000);

    preferred.getProcess().resume();
    runMillis(1000L * (shard + 1));
    assertThat(waitForLeader(Site.A, shard)).isNotSameAs(preferred);
    runMillis(1000);
    assertThat(waitForLeader(Site.A, shard)).isSameAs(preferred);
  }

  @Test
  void warmUpDelaysACutoverButNoRollback() {
    StoreNode store = nodes.getFirst().findStore();
    advanceTo(Phase.READ_FLIP);
    store.setWarmingUp(true);

    Submission cutover = submitAdvance(Phase.SITE_CUTOVER);
    runMillis(10_000);
    assertThat(cutover.getLastResult()).asString().contains("node 4, which is still warming up");
    store.setWarmingUp(false);
    harness.awaitSuccess(cutover);

    store.setWarmingUp(true);
    rollBackTo(Phase.READ_FLIP);
    store.setWarmingUp(false);
  }

  @Test
  void preferredLeaderTakesItsShardBackOnlyAfterTheSeal() {
    SimNode preferred = nodes.getFirst();
    advanceTo(Phase.READ_FLIP);
    preferred.getProcess().pause();
    submitAdvance(Phase.SITE_CUTOVER);
    waitUntil(() -> getShardEpoch(Site.A, 0).sealed());
    SimNode leader = waitForLeader(Site.A, 0);
    MessageFilter decision = holdMessagesTo(leader, ControlMessage.PROTOCOL);

    preferred.getProcess().resume();
    runMillis(5000);

    assertThat(waitForLeader(Site.A, 0)).isSameAs(leader).isNotSameAs(preferred);
    decision.release();
    waitUntil(() -> preferred.equals(cluster.findLeader(new Group(Site.A, 0))));
  }

  private CompletableFuture<Result> sendWriteToLastNode() {
    CompletableFuture<Result> result = new CompletableFuture<>();
    client.probeWrite(
        nodes.getLast(),
        getEpoch().number(),
        "v1",
        createPut(KEY, "status", "new"),
        result::complete);
    return result;
  }
}
